package org.gridmarket.simulation.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.gridmarket.client.Settlement;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.junit.jupiter.api.Test;

class SettlementPagerTest {
    private static final int MAX_ROW_COUNT = 10;
    private static final List<SettlementRow> ROWS = LongStream.range(100, 150)
            .mapToObj(millis -> new SettlementRow(millis, "node", Money.ZERO))
            .toList();

    private long position;
    private int queryCount;
    private int eventCountPerQuery;

    @Test
    void closedSlotsArePagedWhileEventsArrive() {
        eventCountPerQuery = 1;

        Settlement settlement = new SettlementPager(this::queryPeriod, 145, 150).readPeriod(0, 1000);

        assertThat(settlement.rows()).isEqualTo(ROWS);
        assertThat(settlement.positionsByShardId()).containsEntry(1, position);
    }

    @Test
    void openSlotsArePagedOnlyAtOnePosition() {
        SettlementPager pager = new SettlementPager(this::queryPeriod, 100, 120);
        assertThat(pager.readPeriod(0, 1000).rows()).isEqualTo(ROWS);

        eventCountPerQuery = 1;
        assertThat(pager.readPeriod(0, 1000)).isNull();
    }

    @Test
    void emptyTimeBeyondTheHorizonCostsNoQuery() {
        Settlement settlement = new SettlementPager(this::queryPeriod, 100, 150).readPeriod(100, 1L << 40);

        assertThat(settlement.rows()).isEqualTo(ROWS);
        assertThat(queryCount).as("8 pages and their 7 refused periods").isEqualTo(15);
    }

    @Test
    @ExpectedFailure("a page cannot be read at the position of an earlier page")
    void openSlotsOfSeveralPagesAreReadWhileTheyTrade() {
        eventCountPerQuery = 1;
        SettlementPager pager = new SettlementPager(this::queryPeriod, 100, 120);

        assertThatCode(() -> pager.readAllSlots(settlement -> true, () -> 0)).doesNotThrowAnyException();
    }

    @Test
    void oneSlowReadIsRepeated() throws InterruptedException {
        assertReadHasTheReleaseOfEachFill(1);
    }

    @Test
    @ExpectedFailure("the second slow read is accepted, although its shards have answered at different times")
    void twoSlowReadsGiveNoFillWithoutItsRelease() throws InterruptedException {
        assertReadHasTheReleaseOfEachFill(2);
    }

    /**
     * The n-th event of shard 1 is a release that frees the headroom for the n-th fill of shard 2. In a slow read, shard 2 answers one
     * second and one such pair after shard 1.
     */
    private void assertReadHasTheReleaseOfEachFill(int slowReadCount) throws InterruptedException {
        SettlementPager pager = new SettlementPager(
                (fromMillis, toMillis) -> {
                    long releaseCount = position;
                    position += ++queryCount <= slowReadCount ? 1 : 0;
                    return new Settlement(List.of(), Map.of(1, releaseCount, 2, position), toMillis);
                },
                100,
                120);

        Map<Integer, Long> positions = pager.readAllSlots(settlement -> true, () -> TimeUnit.SECONDS.toNanos(position))
                .positionsByShardId();

        assertThat(positions.get(2)).as("fills, against releases").isLessThanOrEqualTo(positions.get(1));
    }

    private Settlement queryPeriod(long fromMillis, long toMillis) {
        queryCount++;
        position += eventCountPerQuery;
        List<SettlementRow> rows = ROWS.stream()
                .filter(row -> row.slotStartMillis() >= fromMillis && row.slotStartMillis() < toMillis)
                .toList();
        if (rows.size() > MAX_ROW_COUNT) {
            throw new InvalidInputException("the period has " + rows.size() + " rows");
        }
        return new Settlement(rows, Map.of(1, position), toMillis);
    }
}
