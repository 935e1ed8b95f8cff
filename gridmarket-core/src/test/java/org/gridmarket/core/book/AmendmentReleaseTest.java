package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.ORDER_ID;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which energy an amendment releases, and at what amount. */
class AmendmentReleaseTest {
    private static final int LOW_PRICE = 5000;
    private static final int HIGH_PRICE = 30_000;

    private final TestGrid grid = GridBuilder.describeFeeder(100_000).build();

    private void publishTwoTranches(int slot) {
        grid.publishSupply(
                "feeder",
                toSlotMillis(slot),
                toSlotMillis(slot + 1),
                new Tranche(LOW_PRICE, 4000),
                new Tranche(HIGH_PRICE, 100_000));
        grid.runPriceRounds();
    }

    @ParameterizedTest
    @CsvSource({"BUY, 0, 1", "BUY, 1, 0", "BUY, 2, 3", "SELL, 0, 1", "SELL, 2, 3"})
    void narrowerWindowReleasesOnlyTheEnergyOutsideIt(Side side, int startMinutes, int endMinutes) {
        TestOrder order = TestOrder.of(side, 3000).withPower(6000);
        grid.place("a", order);
        grid.setPrice("feeder", 1, side == Side.BUY ? 30 * ENERGY_PRICE : 0);
        grid.runPriceRounds();

        RecordedEvent decision = grid.amend(
                "a",
                order.withWindow(
                        toSlotMillis(1) + startMinutes * MINUTE_MILLIS, toSlotMillis(2) - endMinutes * MINUTE_MILLIS));

        long releasedWh = 100L * (startMinutes + endMinutes);
        assertThat(decision.changes()).extracting(RecordedEvent.Change::kind).containsOnly(FillKind.RELEASE);
        assertThat(decision.filledWh()).isEqualTo(3000 - releasedWh);
        assertThat(decision.sumAmounts()).isEqualTo(-side.getDirection().getSign() * releasedWh * ENERGY_PRICE);
        grid.finishAudit();
    }

    @Test
    void laterStartInTheRunningSlotKeepsTheRestOfTheFill() {
        TestOrder order = buy(3000).withPower(6000);
        grid.place("a", order);
        grid.advanceTo(toSlotMillis(1) + 10 * MINUTE_MILLIS);

        RecordedEvent decision =
                grid.amend("a", order.withWindow(toSlotMillis(1) + 20 * MINUTE_MILLIS, toSlotMillis(2)));

        assertThat(decision.changes())
                .singleElement()
                .satisfies(change -> assertThat(change.endMillis()).isEqualTo(toSlotMillis(1) + 20 * MINUTE_MILLIS));
        grid.finishAudit();
    }

    @Test
    void fillThatIsLoweredAndShortenedIsValuedAsOneTrade() {
        grid.enrolDevice(new Device("ev", "home", "feeder", DeviceKind.EV, 7000, 0));
        publishTwoTranches(1);
        grid.place("ev", buy(3500));
        grid.runPriceRounds();

        RecordedEvent decision = grid.submit(
                "ev", Action.AMEND, ORDER_ID, buy(100), grid.getQuote("feeder").version());

        assertThat(decision.sumAmounts()).isEqualTo(-1500L * HIGH_PRICE - 1900L * LOW_PRICE);
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 1500, 2500, 6000})
    void lowerEnergyReleasesTheDearestTranchesOfAllFills(int releasedWh) {
        int middlePrice = 20_000;
        grid.setPrice("feeder", 2, middlePrice);
        publishTwoTranches(1);
        TestOrder order = buy(7000).withSlots(1, 2).withPower(7000);
        grid.place("a", order);

        RecordedEvent decision = grid.amend("a", order.withEnergy(7000 - releasedWh));

        long highWh = Math.min(1500, releasedWh);
        long middleWh = Math.min(3500, releasedWh - highWh);
        assertThat(decision.sumAmounts())
                .isEqualTo(
                        -highWh * HIGH_PRICE - middleWh * middlePrice - (releasedWh - highWh - middleWh) * LOW_PRICE);
        grid.finishAudit();
    }

    /** Leaves "a" with a fill of 3,500 Wh in slot 3, on which an opposite fill of "b" relies. */
    private TestOrder placeOffsetOrder(Side side) {
        grid.setLimits("feeder", side == Side.BUY ? 20_000 : 0, side == Side.BUY ? 0 : 20_000);
        TestOrder order = TestOrder.of(side, 3500).withSlots(3, 3);
        grid.place("a", order);
        grid.place("b", (side == Side.BUY ? sell(3500) : buy(3500)).withSlots(3, 3));
        return order;
    }

    @ParameterizedTest
    @EnumSource(Side.class)
    void pendingReleaseOutsideTheWindowLeavesTheNewWindowItsEnergy(Side side) {
        TestOrder order = placeOffsetOrder(side);

        RecordedEvent decision = grid.amend("a", order.withSlots(1, 1));

        assertThat(decision.pendingReleaseWh()).isEqualTo(3500);
        assertThat(Math.abs(grid.getFlowWatts("feeder", 1))).isEqualTo(7000);
        grid.cancel("b");
        grid.runPriceRounds();
        assertThat(grid.getLastEvent("a").filledWh()).isEqualTo(3500);
        assertThat(grid.getLastEvent("a").status()).isEqualTo(OrderStatus.FILLED);
        assertThat(Math.abs(grid.getFlowWatts("feeder", 1))).isEqualTo(7000);
        grid.finishAudit();
    }

    @Test
    void pendingReleaseThatIsDeliveredBeforeTheWindowReleasesNothingInsideIt() {
        TestOrder order = placeOffsetOrder(Side.BUY).withSlots(5, 5);
        grid.amend("a", order);

        grid.advanceThroughGates(4);
        grid.advanceTo(toSlotMillis(4) + MINUTE_MILLIS);
        RecordedEvent decision = grid.amend("a", order);

        assertThat(decision.changes()).isEmpty();
        assertThat(grid.getFlowWatts("feeder", 5)).isEqualTo(7000);
        grid.finishAudit();
    }

    @Test
    void deadlineThatReturnsOverADeliveredPendingReleaseCountsIt() {
        TestOrder order = placeOffsetOrder(Side.BUY);
        grid.amend("a", order.withSlots(1, 1));
        grid.advanceThroughGates(3);
        grid.advanceTo(toSlotMillis(3) + 15 * MINUTE_MILLIS);

        RecordedEvent decision = grid.amend("a", buy(7000).withSlots(1, 5));

        assertThat(decision.filledWh()).isEqualTo(7000);
    }

    @Test
    void windowThatReturnsToADeliveredPendingReleaseCountsIt() {
        TestOrder order = placeOffsetOrder(Side.BUY);
        grid.amend("a", order.withSlots(5, 5));
        grid.advanceThroughGates(4);
        grid.advanceTo(toSlotMillis(4) + MINUTE_MILLIS);

        RecordedEvent decision = grid.amend("a", order.withSlots(3, 5));

        assertThat(decision.filledWh()).isEqualTo(3500);
        assertThat(grid.getFlowWatts("feeder", 5)).isZero();
        grid.finishAudit();
    }

    @Test
    void windowThatReturnsToAPendingReleaseHoldsItsEnergyOnce() {
        TestOrder order = placeOffsetOrder(Side.BUY);
        grid.amend("a", order.withSlots(1, 1));

        RecordedEvent decision = grid.amend("a", order);

        assertThat(decision.filledWh()).isEqualTo(3500);
        assertThat(decision.pendingReleaseWh()).isZero();
        assertThat(grid.getFlowWatts("feeder", 1)).isZero();
        grid.finishAudit();
    }
}
