package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A base load that is unknown, or may not flow, permits no fill, offsets nothing, and stops no curtailment. */
class UnknownBaseLoadTest {
    private static Operation.SetBaseLoad createForecast(String marketId, int slot, long watts) {
        return new Operation.SetBaseLoad(marketId, List.of(new BaseLoad(toSlotMillis(slot), watts)));
    }

    private static void addFeeder(TestGrid grid, boolean needsForecast) {
        NetworkNode node = new NetworkNode("added", "substation", NodeKind.FEEDER, 20_000, 20_000);
        grid.addMarket(new Operation.AddMarket(node, List.of("gsp", "substation"), List.of()), 1);
        grid.apply(new Operation.OpenMarket("added", needsForecast, 0));
        grid.apply(new Operation.AddChild("substation", "added"));
        grid.runPriceRounds();
    }

    private static TestGrid createTreeWithSilentChild() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .assignShard("right", 1)
                .build();
        grid.place("a", buy(25_000).withPower(50_000));
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("added");
        addFeeder(grid, false);
        return grid;
    }

    @ParameterizedTest
    @CsvSource({"substation, 10000", "substation, 0", "gsp, 10000", "gsp, 0"})
    void deratingFinishesBesideAChildThatHasNeverReported(String marketId, long limitWatts) {
        TestGrid grid = createTreeWithSilentChild();

        grid.setLimits(marketId, limitWatts, limitWatts);
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("left", 1)).isEqualTo(limitWatts);
        assertThat(grid.getChangeStatus(marketId).isPending()).isFalse();
        grid.finishAudit();
    }

    @Test
    void grantsWaitForTheFirstSummaryOfEveryChild() {
        TestGrid grid = createTreeWithSilentChild();
        grid.cancel("a");
        grid.place("c", buy(45_000).withPower(90_000));
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("right", 1)).isLessThanOrEqualTo(50_000);

        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(90_000);
        grid.finishAudit();
    }

    @Test
    void feederWithoutForecastCrossesNoOrders() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .assignShard("right", 1)
                .build();
        addFeeder(grid, true);
        List.of("buyer", "seller").forEach(id -> grid.enrolDevice(TestGrid.createDevice(id, "added")));
        grid.place("buyer", buy(5000));
        grid.place("seller", sell(5000));
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh("buyer")).isZero();

        grid.apply(createForecast("added", 1, 0));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("buyer")).isEqualTo(5000);
        grid.finishAudit();
    }

    /** The base load of "left" offsets 60 kW of an order on "right", below a substation of 50 kW. */
    private static TestGrid createOffsetTree(Side side) {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 50_000, 200_000)
                .addSetup(createForecast("left", 1, side == Side.SELL ? 60_000 : -60_000))
                .assignShards(4)
                .build();
        grid.setLimits("substation", side == Side.SELL ? 200_000 : 50_000, side == Side.SELL ? 50_000 : 200_000);
        grid.place("c", TestOrder.of(side, 50_000).withPower(100_000));
        grid.runPriceRounds();
        assertThat(Math.abs(grid.getFlowWatts("right", 1))).isEqualTo(100_000);
        return grid;
    }

    @ParameterizedTest
    @CsvSource({"SELL, -50000", "BUY, 50000"})
    void baseLoadInAnOutageOffsetsNoSibling(Side side, long expectedWatts) {
        TestGrid grid = createOffsetTree(side);

        grid.apply(new Operation.AddLimit("left", "work", toSlotMillis(1), toSlotMillis(2), 0, 0));
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(expectedWatts);
        assertThat(grid.getChangeStatus("left").isPending()).isFalse();

        grid.apply(new Operation.RemoveLimit("left", "work"));
        grid.runPriceRounds();
        assertThat(Math.abs(grid.getFlowWatts("right", 1))).isEqualTo(100_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation"})
    void outageIsPendingWhileAFillReliesOnItsBaseLoad(String marketId) {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 200_000, 200_000)
                .addNode("other", "gsp", 200_000)
                .addDevices("other", "e")
                .addSetup(createForecast("left", 1, 60_000))
                .assignShard("other", 1)
                .build();
        grid.setLimits("gsp", 200_000, 50_000);
        grid.place("e", sell(50_000).withPower(100_000));
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("other");

        grid.setLimits(marketId, 0, 0);
        grid.runPriceRounds();
        assertThat(grid.getChangeStatus(marketId).isPending()).isTrue();

        grid.getNetwork().clearFaults();
        grid.runPriceRounds();
        assertThat(grid.getChangeStatus(marketId).isPending()).isFalse();
        assertThat(grid.getFlowWatts("other", 1)).isEqualTo(-50_000);
        grid.finishAudit();
    }

    @Test
    void oldIssueOfAnEndedHalfHourFreesNoGap() {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 200_000, 100_000).build();
        Operation.SetBaseLoad oldIssue = createForecast("left", 0, 10_000).withIssueTime(TestGrid.START_MILLIS - 1000);
        grid.apply(oldIssue);
        grid.apply(createForecast("left", 0, 80_000));
        grid.advanceTo(toSlotMillis(1));
        grid.apply(createForecast("left", 1, 10_000));

        // The grid's model of the settings has no issue times.
        grid.applyInput(grid.getShard("left"), engine -> engine.apply(oldIssue));
        grid.place("a", buy(50_000).withPower(100_000).withSlots(3, 3));
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("left", 3)).isEqualTo(20_000);
        assertThat(grid.getQueries("left").getSettings("left").listOutdatedStarts(oldIssue))
                .containsExactly(toSlotMillis(0));
    }
}
