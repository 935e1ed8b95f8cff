package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.ScheduledLimit;
import org.junit.jupiter.api.Test;

/** Changes limits that end together, after a planned outage among them has begun. */
class OverlappingLimitsTest {
    private static final long NO_START = 0;
    private static final long OUTAGE_START_MILLIS = toSlotMillis(2);

    private final TestGrid grid = new GridBuilder()
            .addNode("gsp", null, 1_000_000)
            .addNode("feeder", "gsp", 20_000)
            .addDevices("feeder", "a")
            .build();

    OverlappingLimitsTest() {
        // The fixture's model of a node applies the latest limit, not the lowest.
        grid.setChecksEnabled(false);
        setImportLimit(OUTAGE_START_MILLIS, 0);
        setImportLimit(NO_START, 15_000);
        grid.advanceTo(toSlotMillis(3));
    }

    @Test
    void removalByListedStartKeepsTheOutageWhenRepeated() {
        long listedStartMillis = listLimits().get(0).startMillis();

        setImportLimit(listedStartMillis, ScheduledLimit.NORMAL);
        assertThatThrownBy(() -> setImportLimit(listedStartMillis, ScheduledLimit.NORMAL))
                .isInstanceOf(InvalidInputException.class);

        grid.place("a", buy(1000).withSlots(4, 4));
        grid.runTicks(20);
        assertThat(grid.sumEnergyWh("a")).isZero();
    }

    @Test
    void removalWithoutStartKeepsTheOutageWhenRepeated() {
        setImportLimit(NO_START, ScheduledLimit.NORMAL);
        assertThatThrownBy(() -> setImportLimit(NO_START, ScheduledLimit.NORMAL))
                .hasMessageContaining("replace");

        assertThat(listLimits()).extracting(ScheduledLimit::watts).containsExactly(0L);
    }

    @Test
    void removalOfTheOutageKeepsTheOtherLimit() {
        setImportLimit(OUTAGE_START_MILLIS, ScheduledLimit.NORMAL);

        assertThat(listLimits()).extracting(ScheduledLimit::watts).containsExactly(15_000L);
    }

    @Test
    void higherLimitSupersedesOnlyTheUnplannedLimit() {
        setImportLimit(NO_START, 16_000);
        setImportLimit(toSlotMillis(3) - 1, 17_000);

        assertThat(listLimits()).extracting(ScheduledLimit::watts).containsExactly(0L, 17_000L);
    }

    @Test
    void outageThatIsRaisedByItsStartStaysPlanned() {
        setImportLimit(OUTAGE_START_MILLIS, 1000);
        setImportLimit(NO_START, 16_000);

        assertThat(listLimits()).extracting(ScheduledLimit::watts).containsExactly(1000L, 16_000L);
    }

    @Test
    void removalIsRefusedIfAReplacementGaveTwoLimitsItsPeriod() {
        grid.apply(new Operation.SetLimit(
                "feeder",
                NO_START,
                toSlotMillis(4),
                ScheduledLimit.NORMAL,
                ScheduledLimit.UNCHANGED,
                /* replace= */ true));

        assertThatThrownBy(() -> setImportLimit(toSlotMillis(4), ScheduledLimit.NORMAL))
                .hasMessageContaining("2 limits");

        assertThat(listLimits()).extracting(ScheduledLimit::watts).containsExactlyInAnyOrder(0L, 15_000L);
    }

    private List<ScheduledLimit> listLimits() {
        return grid.getQueries("feeder").findMarket("feeder").scheduledLimits();
    }

    private void setImportLimit(long startMillis, long watts) {
        grid.apply(new Operation.SetLimit("feeder", startMillis, toSlotMillis(6), watts, ScheduledLimit.UNCHANGED));
        grid.runTicks(20);
    }
}
