package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.Capacities.setCapacities;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NettingTest {
    /** Returns a tree in which "a" imports 20 kW through a 10 kW substation, relying on 10 kW that "c" exports. */
    static TestGrid createNettedTree(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 10_000, 40_000)
                .set(Parameter.CURTAILMENT_DELAY_MILLIS, 750)
                .set(Parameter.CURVE_INTERVAL_MILLIS, 500)
                .assignShards(shardCount)
                .build();
        grid.place("c", sell(5000));
        grid.place("a", buy(10_000).withPower(20_000));
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("left", 1)).isEqualTo(20_000);
        return grid;
    }

    private static long getImportAllowance(TestGrid grid, String marketId) {
        return grid.getMarket(marketId).slots().get(1).importFlow().allowanceWatts();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void finishedReleaseLeavesTheCurves(int shardCount) {
        TestGrid grid = createNettedTree(shardCount);
        grid.cancel("c");
        grid.runPriceRounds();

        grid.setLimits("substation", 100_000, 100_000);
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("right", 1)).isZero();
        assertThat(grid.getMarkets().values())
                .extracting(market -> market.slots().get(1).importFlow().queuedWatts())
                .containsOnly(0L);
    }

    @ParameterizedTest
    @CsvSource({"SELL, BUY", "BUY, SELL"})
    void cancelKeepsThePartThatOthersRelyOn(Side reliefSide, Side relyingSide) {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.place("a", TestOrder.of(reliefSide, 4000));
        assertThat(grid.place("b", TestOrder.of(relyingSide, 8000).withPower(16_000))
                        .status())
                .isEqualTo(OrderStatus.FILLED);

        assertThat(grid.cancel("a"))
                .extracting(RecordedEvent::filledWh, RecordedEvent::pendingReleaseWh)
                .containsExactly(3000L, 3000L);
        grid.cancel("b");
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("a").type()).isEqualTo(EventType.RELEASED);
        assertThat(grid.getFlowWatts("feeder", 1)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void obligationHoldsSellerUntilBuyerCancels(int shardCount) {
        TestGrid grid = createNettedTree(shardCount);
        assertThat(getImportAllowance(grid, "right")).isEqualTo(-10_000);

        assertThat(grid.cancel("c").pendingReleaseWh()).isEqualTo(5000);
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(-10_000);

        grid.cancel("a");
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("right", 1)).isZero();
        assertThat(grid.getFlowWatts("left", 1)).isZero();
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void unusedObligationIsLifted(int shardCount) {
        TestGrid grid = createNettedTree(shardCount);
        grid.cancel("a");
        grid.runPriceRounds();

        assertThat(getImportAllowance(grid, "right")).isNotNegative();
        assertThat(grid.cancel("c").filledWh()).isZero();
    }

    @Test
    void overlappingFillsAreReleasedAsDistinctIntervals() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.place("a", sell(2000));
        grid.place("b", buy(7000).withPower(14_000));
        grid.amend("a", sell(9000).withWindow(toSlotMillis(1) + 15 * TestGrid.MINUTE_MILLIS, toSlotMillis(2)));
        grid.advanceTo(toSlotMillis(1) + 20 * TestGrid.MINUTE_MILLIS);

        grid.cancel("b");

        assertThat(grid.cancel("a").pendingReleaseWh()).isZero();
        grid.finishAudit();
    }

    @Test
    void orderTakesMorePowerOnTopOfFillThatCannotBeReleased() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.place("a", sell(2000));
        grid.place("b", buy(7000).withPower(14_000));
        long middleMillis = toSlotMillis(1) + 15 * TestGrid.MINUTE_MILLIS;

        assertThat(grid.amend("a", sell(9000).withWindow(middleMillis, toSlotMillis(2))))
                .extracting(RecordedEvent::filledWh, RecordedEvent::pendingReleaseWh)
                .containsExactly(3498L, 2000L);
        assertThat(grid.getNode("feeder").getFlowWatts(middleMillis)).isEqualTo(14_000 - 10_000);

        assertThat(grid.amend("a", sell(9000).withPower(6000)))
                .extracting(RecordedEvent::filledWh, RecordedEvent::pendingReleaseWh)
                .containsExactly(2499L, 0L);
        assertThat(grid.getNode("feeder").getFlowWatts(middleMillis)).isEqualTo(14_000 - 6000);
        grid.finishAudit();
    }

    @Test
    void buyAndSellCrossAtZeroAllowance() {
        TestGrid grid = createCrossedFeeder();

        assertThat(grid.getLastEvent("a").filledWh()).isEqualTo(3000);
        assertThat(grid.getLastEvent("b").status()).isEqualTo(OrderStatus.FILLED);
        assertThat(grid.cancel("b").pendingReleaseWh()).isEqualTo(3000);
        grid.finishAudit();
    }

    @Test
    void crossedOrdersAreReleasedOnceBothCancel() {
        TestGrid grid = createCrossedFeeder();
        grid.cancel("a");
        grid.cancel("b");
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("a").filledWh()).isZero();
        assertThat(grid.getLastEvent("b").filledWh()).isZero();
    }

    @Test
    void oppositeReleasesLeaveTheTopBand() {
        TestGrid grid = GridBuilder.describeTree(1, 10_000, 10_000)
                .addSetup(new Operation.SetMargin("gsp", 1))
                .addDevices("left", "e")
                .set(Parameter.DEADBAND_PERMILLE, 30)
                .assignShards(4)
                .build();
        grid.place("a", buy(3000).withSlots(4, 4));
        grid.place("b", sell(3000).withSlots(4, 4));
        grid.runPriceRounds();
        grid.cancel("b");
        // This queue holds the curve at the feeder's capacity. It starts inside the slot, so it yields the slot.
        grid.place("e", buy(40_000).withPower(20_000).withWindow(toSlotMillis(4) + 1000, toSlotMillis(8)));
        grid.runPriceRounds();
        assertThat(grid.getMarket("left").slots().get(4).importFlow().curveWatts())
                .endsWith(6000);

        setCapacities(grid, "gsp", 6000, 0);
        for (int tick = 0; tick < 20 && grid.getLastEvent("b").filledWh() > 0; tick++) {
            grid.runTicks(1);
        }
        grid.cancel("a");
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("b").filledWh()).isZero();
        assertThat(grid.getMarket("left").slots().get(4).importFlow().curveWatts())
                .endsWith(10_000);
    }

    private static TestGrid createCrossedFeeder() {
        TestGrid grid = GridBuilder.describeFeederWithoutHeadroom().build();
        grid.place("a", buy(4000));
        grid.place("b", sell(3000));
        grid.runPriceRounds();
        return grid;
    }
}
