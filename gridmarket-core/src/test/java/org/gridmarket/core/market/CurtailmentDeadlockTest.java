package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.market.CapacityChangeTest.createBalancedTree;
import static org.gridmarket.core.market.CapacityChangeTest.setBaseLoad;

import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.api.Test;

/** Curtailments of netted flows that have almost no headroom for their turns. */
class CurtailmentDeadlockTest {
    @Test
    void limitRaisedBehindPendingForecastAllowsTurns() {
        TestGrid grid = createBalancedTree(4);
        grid.setLimits("substation", 0, 0);
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("gsp");
        setBaseLoad(grid, "left", 36_000);
        grid.runPriceRounds();

        grid.setLimits("substation", 1000, 0);
        grid.getNetwork().clearFaults();

        assertChangesBecomeEffective(grid);
    }

    @Test
    void limitRaisedBehindPendingMarginAllowsTurns() {
        TestGrid grid = createBalancedTree(4);
        grid.setLimits("substation", 3, 0);
        grid.runPriceRounds();
        grid.setLimits("left", 5000, 40_000);
        grid.runPriceRounds();
        grid.apply(new Operation.SetMargin("substation", 2000));
        grid.runPriceRounds();

        grid.setLimits("substation", 1000, 0);

        assertChangesBecomeEffective(grid);
    }

    @Test
    void unusedReservationIsReturned() {
        TestGrid grid = createBalancedTree(4);
        grid.setLimits("gsp", 0, 0);
        grid.runPriceRounds();
        setBaseLoad(grid, "left", 36_000);
        grid.runPriceRounds();

        grid.setLimits("gsp", 1000, 0);

        assertChangesBecomeEffective(grid);
    }

    @Test
    void parentsOwnChangeDoesNotReserveChildsForecast() {
        TestGrid grid = createBalancedTree(4);
        grid.setLimits("substation", 1000, 0);
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("gsp");
        setBaseLoad(grid, "left", 5000);
        grid.runPriceRounds();
        grid.setLimits("substation", 2000, 0);
        grid.runPriceRounds();

        grid.setLimits("left", 9000, 40_000);
        grid.runPriceRounds();
        grid.getNetwork().clearFaults();

        assertChangesBecomeEffective(grid);
    }

    @Test
    void partSlotFillYieldsToAncestorsDerating() {
        TestGrid grid = createBalancedTree(4);
        grid.place("b", buy(250));
        grid.runPriceRounds();
        grid.place("e", toGoldPartSlot(sell(10_000).withPower(10_499)));
        grid.runPriceRounds();

        grid.setLimits("gsp", 498, 100_000);

        assertChangesBecomeEffective(grid);
    }

    @Test
    void deadlockLastsUntilCurtailedHeadroomIsReleased() {
        TestGrid grid = describeTreeWithoutCurtailmentDelay()
                .addNode("buyers", "gsp", 2500)
                .addNode("sellers", "gsp", 3000)
                .addDevices("buyers", "e")
                .addDevices("sellers", "f")
                .assignShard("substation", 1)
                .assignShard("gsp", 2)
                .build();
        grid.place("e", buy(1250));
        grid.place("f", sell(1500));
        grid.place("c", buy(1750));
        grid.runPriceRounds();
        grid.place("a", toGoldPartSlot(buy(10_000).withPower(7000)));
        grid.place("d", toGoldPartSlot(sell(10_000).withPower(3500)));
        grid.runPriceRounds();

        // The interruption ends the first deadlock after the feeders' curtailments and before their releases.
        grid.setLimits("gsp", 10_000, 0);
        grid.runTicks(4);
        grid.setLimits("gsp", 10_000, 500);
        grid.runTicks(2);
        grid.setLimits("gsp", 10_000, 0);

        assertChangesBecomeEffective(grid);
    }

    @Test
    void repayingRetainedCapacityOrdersNoOppositeCut() {
        TestGrid grid = describeTreeWithoutCurtailmentDelay()
                .addNode("sellers", "gsp", 40_000)
                .addDevices("sellers", "f")
                .assignShard("substation", 1)
                .assignShard("left", 1)
                .build();
        grid.place("a", buy(5000));
        grid.place("f", sell(5000));
        grid.runPriceRounds();
        grid.setLimits("gsp", 1000, 0);
        grid.runPriceRounds();

        grid.setLimits("sellers", 40_000, 9990);
        grid.runTicks(2);
        grid.setLimits("gsp", 0, 0);
        grid.setLimits("left", 9980, 40_000);

        assertChangesBecomeEffective(grid);
        assertThat(grid.getFlowWatts("left", 1)).isBetween(9950L, 9980L);
    }

    @Test
    void deadlockOutlastsALoanWhileBothDirectionsAreFull() {
        TestGrid grid = new GridBuilder()
                .set(Parameter.CURTAILMENT_DELAY_MILLIS, 0)
                .addNode("gsp", null, 10_000)
                .addNode("left", "gsp", 40_000)
                .addNode("right", "gsp", 40_000)
                .addDevices("left", "a", "b")
                .addDevices("right", "c")
                .assignShard("gsp", 1)
                .build();
        grid.place("a", buy(5001));
        grid.place("c", sell(5000));
        grid.runPriceRounds();
        grid.place("b", toGoldPartSlot(sell(5000).withPower(902)));
        grid.runPriceRounds();

        grid.setLimits("gsp", 0, 900);

        assertChangesBecomeEffective(grid);
    }

    @Test
    void pendingChangeRetainsCapacityAfterADeratingEndsInsideTheSlot() {
        TestGrid grid =
                GridBuilder.describeTree(10_000, 40_000, 40_000).assignShards(4).build();
        grid.place("a", buy(5000));
        grid.place("c", sell(5000));
        grid.runPriceRounds();
        long deratingEndMillis = toSlotMillis(1) + 10 * TestGrid.MINUTE_MILLIS;
        grid.apply(new Operation.SetLimit("gsp", toSlotMillis(1), deratingEndMillis, 0, 0));
        grid.runPriceRounds();
        grid.setLimits("right", 40_000, 8000);
        grid.runPriceRounds();
        grid.setLimits("gsp", 0, 0);
        grid.runPriceRounds();

        grid.advanceTo(deratingEndMillis);

        assertChangesBecomeEffective(grid);
    }

    @Test
    void finishedCurtailmentInsideTheDeadbandIsNotOrderedAgain() {
        TestGrid grid = describeTreeWithoutCurtailmentDelay()
                .set(Parameter.DEADBAND_PERMILLE, 30)
                .addNode("sellers", "gsp", 40_000)
                .addDevices("sellers", "f")
                .assignShard("left", 1)
                .build();
        grid.place("a", buy(5000).withSlots(4, 4));
        grid.place("f", sell(5000).withSlots(4, 4));
        grid.runPriceRounds();
        grid.setLimits("gsp", 100, 0);
        grid.runPriceRounds();
        grid.setLimits("substation", 9900, 9900);
        grid.runTicks(10);

        grid.setLimits("substation", 9890, 9890);

        assertChangesBecomeEffective(grid);
        assertThat(grid.getFlowWatts("left", 4)).isEqualTo(9890);
    }

    private static TestOrder toGoldPartSlot(TestOrder order) {
        return order.withLevel(ServiceLevel.GOLD).withWindow(toSlotMillis(1), toSlotMillis(2) - 1000);
    }

    private static void assertChangesBecomeEffective(TestGrid grid) {
        grid.runTicks(120);

        assertThat(grid.listMarketIds())
                .noneMatch(id -> grid.getChangeStatus(id).isPending());
        grid.finishAudit();
    }

    private static GridBuilder describeTreeWithoutCurtailmentDelay() {
        return GridBuilder.describeTree(10_000, 40_000, 40_000)
                .set(Parameter.CURVE_INTERVAL_MILLIS, 500)
                .set(Parameter.CURTAILMENT_DELAY_MILLIS, 0);
    }
}
