package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.Capacities.setCapacities;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.market.CapacityChangeTest.setBaseLoad;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose base load or margin alone exceeds a limit. The grid checks after each input that no fill adds to that. */
class NegativeCapacityTest {
    @ParameterizedTest
    @CsvSource({"left, BUY", "left, SELL", "substation, BUY", "substation, SELL", "gsp, BUY", "gsp, SELL"})
    void fillsExistOnlyWhileReliefCoversBaseLoad(String nodeId, Side side) {
        long sign = side.getDirection().getSign();
        Side oppositeSide = side == Side.BUY ? Side.SELL : Side.BUY;
        TestGrid grid = createTree();
        setBaseLoad(grid, nodeId, sign * 23_000);
        grid.runPriceRounds();
        grid.place("a", TestOrder.of(side, 3500));

        grid.place("b", TestOrder.of(oppositeSide, 1000));
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh("a")).isZero();

        grid.amend("b", TestOrder.of(oppositeSide, 3500));
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh("a")).isEqualTo(sign * 2000);

        setBaseLoad(grid, nodeId, sign * 28_000);
        assertChangesBecomeEffective(grid);
        assertThat(grid.sumEnergyWh("a")).isZero();
        assertThat(grid.sumEnergyWh("b")).isEqualTo(-sign * 3500);
    }

    /** The cut of the buys needs export headroom. The order to free it must outlast the grant's way through two links. */
    @Test
    void orderThatAnOverloadWaitsForLastsUntilItsCutIsDone() {
        TestGrid grid = GridBuilder.describeTree(40_000, 40_000, 40_000)
                .addNode("third", "gsp", 40_000)
                .addDevices("third", "e")
                .assignShard("gsp", 1)
                .assignShard("left", 1)
                .assignShard("third", 2)
                .build();
        grid.place("a", buy(4000));
        grid.place("b", buy(500));
        grid.place("c", sell(2000).withLevel(ServiceLevel.GOLD));
        grid.place("d", sell(500).withLevel(ServiceLevel.BRONZE));
        grid.place("e", sell(3500).withWindow(toSlotMillis(1), toSlotMillis(2) - 1000));
        grid.runTicks(6);

        grid.setLimits("gsp", 0, 2500);
        grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), 1000))));

        assertChangesBecomeEffective(grid);
    }

    @Test
    void sellerIsCurtailedBelowTheCoveringPowerOnceNoBuyRemains() {
        TestGrid grid = createCoveredTree();

        grid.setLimits("left", 20_000, 1000);

        assertChangesBecomeEffective(grid);
        assertThat(grid.getFlowWatts("left", 1)).isEqualTo(-1000);
        assertThat(grid.getFlowWatts("right", 1)).isZero();
    }

    @Test
    void sellerKeepsCoveringBaseLoadWhileAFeederThatMayBuyIsCutOff() {
        TestGrid grid = createCoveredTree();
        grid.cancel("c");
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("right");

        grid.setLimits("left", 20_000, 0);
        grid.runTicks(60);
        grid.place("d", buy(3500));
        assertThat(grid.getFlowWatts("substation", 1)).isLessThanOrEqualTo(-3000);
        assertThat(grid.getChangeStatus("left").isPending()).isTrue();

        grid.getNetwork().clearFaults();

        assertChangesBecomeEffective(grid);
        assertThat(grid.getFlowWatts("left", 1)).isZero();
        assertThat(grid.getFlowWatts("right", 1)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"substation", "gsp"})
    void exportDeratingCurtailsTheReliefThatBaseLoadNeeds(String nodeId) {
        TestGrid grid = createCoveredTree();
        setBaseLoad(grid, "gsp", -23_000);
        grid.runPriceRounds();

        if (nodeId.equals("gsp")) {
            grid.setLimits("gsp", 20_000, 0);
        } else {
            grid.apply(new Operation.SetMargin("substation", 43_000));
        }

        assertChangesBecomeEffective(grid);
        assertThat(grid.getFlowWatts("left", 1)).isZero();
        assertThat(grid.getFlowWatts("right", 1)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation"})
    void marginAboveBothLimitsCurtailsFillsThatOffsetEachOther(String nodeId) {
        TestGrid grid = createTree();
        grid.place("a", buy(3500));
        grid.place("b", sell(3500));

        grid.apply(new Operation.SetMargin(nodeId, 21_000));

        assertChangesBecomeEffective(grid);
        assertThat(Direction.BOTH)
                .allMatch(direction -> grid.getNode("left").getSoldWatts(TestGrid.toSlotMillis(1), direction) == 0);
    }

    /** The substation's flow must stay at exactly 3 kW while it has a sell, so only curtailing that sell lets "a" go. */
    @Test
    void rowIsDrainedWhereTheOppositeLimitCarriesExactlyTheRelief() {
        TestGrid grid = createTree();
        setBaseLoad(grid, "substation", -3000);
        grid.place("a", buy(1000));
        grid.place("c", buy(2000));
        grid.place("d", sell(1500));
        grid.runPriceRounds();
        setCapacities(grid, "substation", 0, 0);
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh("d")).isEqualTo(-1500);

        grid.setLimits("left", 0, 20_000);

        assertChangesBecomeEffective(grid);
        assertThat(grid.getFlowWatts("left", 1)).isZero();
    }

    /** The substation can use no import allowance before its buy is gone, and that needs the export that "e" holds. */
    @Test
    void headroomThatANegativeCapacityCannotUseGoesToASibling() {
        TestGrid grid = GridBuilder.describeTree(20_000, 20_000, 20_000)
                .addNode("third", "gsp", 20_000)
                .addDevices("third", "e")
                .assignShards(5)
                .build();
        setBaseLoad(grid, "substation", 25_000);
        grid.setLimits("gsp", 21_000, 20_000);
        grid.runPriceRounds();
        grid.place("a", sell(3000));
        grid.place("c", buy(500));
        grid.place("e", sell(1000));
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("substation", 1)).isEqualTo(-5000);
        grid.getNetwork().isolateMarket("third");

        grid.apply(new Operation.SetMargin("gsp", 43_000));
        grid.runTicks(2);
        grid.apply(new Operation.SetMargin("substation", 43_000));
        grid.runPriceRounds();
        grid.getNetwork().clearFaults();

        assertChangesBecomeEffective(grid);
    }

    /** The node loses 3 kW. It carries 4 kW of gold, and bronze that covers the substation's base load and an opposite fill. */
    @ParameterizedTest
    @CsvSource({
        "primary, BUY, b",
        "primary, SELL, b",
        "gsp, BUY, b",
        "gsp, SELL, b",
        "primary, BUY, c",
        "primary, SELL, c",
        "gsp, BUY, c",
        "gsp, SELL, c"
    })
    void deratingKeepsGoldBesideAnOverloadedSubtree(String nodeId, Side side, String oppositeDeviceId) {
        TestGrid grid = createCoveredOverload(side, oppositeDeviceId);

        grid.setLimits(nodeId, side == Side.BUY ? 1000 : 40_000, side == Side.BUY ? 40_000 : 1000);

        assertChangesBecomeEffective(grid);
        assertThat(grid.listEvents("e")).noneMatch(event -> event.type() == EventType.CURTAILED);
    }

    private static TestGrid createCoveredOverload(Side side, String oppositeDeviceId) {
        long sign = side.getDirection().getSign();
        TestGrid grid = new GridBuilder()
                .addNode("gsp", null, 40_000)
                .addNode("primary", "gsp", 40_000)
                .addNode("substation", "primary", 20_000)
                .addNode("left", "substation", 20_000)
                .addNode("right", "substation", 20_000)
                .addNode("third", "primary", 20_000)
                .addDevices("left", "a", "b")
                .addDevices("right", "c")
                .addDevices("third", "e")
                .assignShards(6)
                .build();
        setBaseLoad(grid, "substation", -sign * 3000);
        grid.place("a", TestOrder.of(side, 3000).withLevel(ServiceLevel.BRONZE));
        grid.place(oppositeDeviceId, TestOrder.of(side == Side.BUY ? Side.SELL : Side.BUY, 1500));
        grid.place("e", TestOrder.of(side, 2000).withLevel(ServiceLevel.GOLD));
        grid.runPriceRounds();
        grid.setLimits("substation", side == Side.BUY ? 3000 : 0, side == Side.BUY ? 0 : 3000);
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh(oppositeDeviceId)).isEqualTo(-sign * 1500);
        assertThat(grid.getFlowWatts("gsp", 1)).isEqualTo(sign * 7000);
        return grid;
    }

    private static void assertChangesBecomeEffective(TestGrid grid) {
        grid.runTicks(120);

        assertThat(grid.listMarketIds())
                .noneMatch(id -> grid.getChangeStatus(id).isPending());
        grid.finishAudit();
    }

    /** Returns a substation whose base load is 3 kW above its limit, with 7 kW sold on the left and 4 kW bought on the right. */
    private static TestGrid createCoveredTree() {
        TestGrid grid = createTree();
        setBaseLoad(grid, "substation", 23_000);
        grid.runPriceRounds();
        grid.place("a", sell(3500));
        grid.place("c", buy(3500));
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(4000);
        return grid;
    }

    private static TestGrid createTree() {
        return GridBuilder.describeTree(20_000, 20_000, 20_000).assignShards(4).build();
    }
}
