package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.FileRow;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.view.MarketDetail;
import org.junit.jupiter.api.Test;

/** Adds and removes limits that overlap an operator's planned outage, which has begun. */
class OverlappingLimitsTest {
    private static final long END_MILLIS = toSlotMillis(6);

    private final TestGrid grid = new GridBuilder()
            .addNode("gsp", null, 1_000_000)
            .addNode("feeder", "gsp", 20_000)
            .addDevices("feeder", "a")
            .build();

    OverlappingLimitsTest() {
        // The fixture's model of a node knows only the rows of one file.
        grid.setChecksEnabled(false);
        grid.apply(new Operation.AddLimit("feeder", "outage", toSlotMillis(2), END_MILLIS, 0, 0));
        grid.advanceTo(toSlotMillis(3));
    }

    @Test
    void higherLimitWithTheSamePeriodLiftsNothing() {
        grid.apply(new Operation.AddLimit("feeder", "higher", toSlotMillis(2), END_MILLIS, 15_000, 15_000));
        grid.place("a", buy(1000).withSlots(4, 4));
        grid.runTicks(20);

        assertThat(grid.sumEnergyWh("a")).isZero();
    }

    @Test
    void removalLeavesTheLimitBeneathAndIsRefusedWhenRepeated() {
        grid.apply(new Operation.AddLimit("feeder", "standing", 0, END_MILLIS, 12_000, ScheduledLimit.UNCHANGED));
        Operation removal = new Operation.RemoveLimit("feeder", "outage");

        grid.apply(removal);

        assertThatThrownBy(() -> grid.apply(removal)).hasMessageContaining("has no limit 'outage'");
        assertThat(listImportLimits()).containsExactly(12_000L, 12_000L, 12_000L, 20_000L);
    }

    @Test
    void rowReplacesOnlyEarlierRowsOfItsFile() {
        applyRow(1, 1, 3, 7, 4000);
        applyRow(2, 1, 5, 6, 6000);
        applyRow(1, 2, 4, 6, 9000);
        assertThat(listImportLimits()).containsExactly(0L, 0L, 0L, 4000L);

        grid.apply(new Operation.RemoveLimit("feeder", "outage"));

        assertThat(listImportLimits()).containsExactly(4000L, 9000L, 6000L, 4000L);
    }

    @Test
    void repeatedRowRestoresNeitherAReplacedNorARemovedLimit() {
        grid.apply(new Operation.RemoveLimit("feeder", "outage"));
        applyRow(1, 1, 3, 5, 9000);
        applyRow(1, 2, 3, 4, 4000);
        applyRow(1, 3, 5, 6, 1000);
        grid.apply(new Operation.RemoveLimit("feeder", new FileRow(1, 3).formatLimitId()));

        applyRow(1, 1, 3, 5, 9000);
        applyRow(1, 3, 5, 6, 1000);

        assertThat(listImportLimits()).containsExactly(4000L, 9000L, 20_000L, 20_000L);
    }

    @Test
    void replacementRemovesOnlyThePartsInItsDirectionAndPeriod() {
        grid.apply(new Operation.AddLimit(
                "feeder", "window", toSlotMillis(4), toSlotMillis(5), 7000, ScheduledLimit.UNCHANGED, false, true));

        assertThat(listImportLimits()).containsExactly(0L, 7000L, 0L, 20_000L);
        assertThat(listSlots().get(1).exportFlow().limitWatts()).isZero();
    }

    @Test
    void limitAboveTheRatingNeedsConfirmation() {
        long endMillis = toSlotMillis(7);
        assertThatThrownBy(() -> grid.apply(new Operation.AddLimit("feeder", "typo", 0, endMillis, 80_000, 1)))
                .hasMessageContainingAll("80", "rating", "aboveRating");
        assertThat(listImportLimits()).endsWith(20_000L);

        grid.apply(new Operation.AddLimit("feeder", "winter", 0, endMillis, 80_000, 1, true, false));

        assertThat(listImportLimits()).containsExactly(0L, 0L, 0L, 80_000L);
    }

    @Test
    void idOfALiveLimitOrOfAnotherSourceIsRefused() {
        assertThatThrownBy(() -> grid.apply(new Operation.AddLimit("feeder", "outage", 0, END_MILLIS, 1, 1)))
                .hasMessageContaining("already has a limit");
        assertThatThrownBy(() -> new Operation.AddLimit("feeder", new FileRow(1, 1).formatLimitId(), 0, 1, 1, 1))
                .hasMessageContaining("reserved prefix");
    }

    private void applyRow(int fileHash, int number, int startSlot, int endSlot, long watts) {
        grid.apply(new Operation.SetLimit(
                "feeder", toSlotMillis(startSlot), toSlotMillis(endSlot), watts, watts, new FileRow(fileHash, number)));
    }

    /** Returns slots 3 to 6. */
    private List<MarketDetail.Slot> listSlots() {
        return grid.getQueries("feeder").findMarket("feeder").slots().subList(0, 4);
    }

    private List<Long> listImportLimits() {
        return listSlots().stream().map(slot -> slot.importFlow().limitWatts()).toList();
    }
}
