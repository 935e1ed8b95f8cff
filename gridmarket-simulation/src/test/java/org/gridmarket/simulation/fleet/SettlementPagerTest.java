package org.gridmarket.simulation.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.gridmarket.client.Settlement;
import org.gridmarket.core.InvalidInputException;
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
