package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.order.ServiceLevel.BRONZE;
import static org.gridmarket.core.order.ServiceLevel.GOLD;
import static org.gridmarket.core.order.ServiceLevel.SILVER;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.EventType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of levels on one feeder, where the cut of a whole-slot fill needs opposite headroom. */
class CurtailmentOrderTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void partSlotGoldWaitsForTheGrantThatBronzeNeeds(int shardCount) {
        TestGrid grid = createOffsetFeeder(shardCount);

        grid.setLimits("left", 10_000, 100_000);
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("left").isPending()).isFalse();
        assertNeverCurtailed(grid, "gold");
        assertThat(grid.sumEnergyWh("a")).isEqualTo(3500);
    }

    @Test
    void wholeSlotGoldLeavesBronzeTheHeadroomOfACurtailedOffset() {
        TestGrid grid = describeFeeder(3000).build();
        grid.place("a", buy(5000).withLevel(BRONZE));
        grid.place("gold", buy(5000).withLevel(GOLD));
        grid.place("b", sell(5000).withLevel(GOLD));
        grid.place("c", toHalfSlot(sell(2250).withLevel(SILVER), 9000));
        grid.runPriceRounds();

        grid.setLimits("feeder", 2000, 3000);
        grid.runPriceRounds();

        assertNeverCurtailed(grid, "gold");
        assertThat(grid.sumEnergyWh("a")).isEqualTo(1000);
    }

    /** A part-slot fill must fit between the two limits, whatever the whole-slot fills are. */
    @Test
    void partSlotGoldLosesOnlyWhatBronzeCannot() {
        TestGrid grid = describeFeeder(1000).build();
        grid.place("a", buy(5000).withLevel(BRONZE));
        grid.place("b", sell(5000));
        grid.place("gold", toHalfSlot(buy(1250).withLevel(GOLD), 5000));
        grid.runPriceRounds();

        grid.setLimits("feeder", 2000, 1000);
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("feeder").isPending()).isFalse();
        assertThat(List.of("a", "b", "gold")).map(grid::sumEnergyWh).containsExactly(4500L, -5000L, 750L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bronzeThatReliesOnAnEmptiedSideGoesBeforePartSlotGold(boolean isDeviceRemoved) {
        TestGrid grid = describeFeeder(4000).build();
        grid.place("a", buy(5000));
        grid.place("b", sell(3000).withLevel(BRONZE));
        grid.place("gold", toHalfSlot(sell(750).withLevel(GOLD), 3000));
        grid.runPriceRounds();

        if (isDeviceRemoved) {
            grid.apply(new Operation.RemoveDevices("feeder", List.of("a")));
        } else {
            grid.apply(new Operation.SetMargin("feeder", 6000));
            grid.setLimits("feeder", 1, 10_000);
        }
        grid.runPriceRounds();

        assertNeverCurtailed(grid, "gold");
        assertThat(List.of("a", "b")).map(grid::sumEnergyWh).containsExactly(0L, -500L);
    }

    /** Both sells must lose 2 kW in the first half of the slot once the buyer has gone. */
    @Test
    void partSlotSilverGoesBeforeGoldIsCrossedForALimitInsideTheSlot() {
        TestGrid grid = describeFeeder(20_000).build();
        grid.place("a", buy(5000));
        grid.place("gold", sell(3000).withLevel(GOLD));
        grid.place("b", toHalfSlot(sell(500), 2000));
        grid.apply(
                new Operation.SetLimit("feeder", toSlotMillis(1), toSlotMillis(1) + 15 * MINUTE_MILLIS, 200_000, 4000));
        grid.runPriceRounds();

        grid.apply(new Operation.RemoveDevices("feeder", List.of("a")));
        grid.runPriceRounds();

        assertThat(grid.getEvents())
                .filteredOn(event -> event.type() == EventType.CURTAILED)
                .extracting(RecordedEvent::deviceId)
                .containsExactly("b", "gold");
    }

    /** The sells must lose 4 kW in the first half of the slot once the buyer has gone, and bronze has 6 kW. */
    @Test
    void partSlotGoldStaysWhileBronzeCanBeCrossedForALimitInsideTheSlot() {
        TestGrid grid = describeFeeder(20_000).build();
        grid.place("a", buy(5000));
        grid.place("b", sell(3000).withLevel(BRONZE));
        grid.place("gold", toHalfSlot(sell(500).withLevel(GOLD), 2000));
        grid.apply(
                new Operation.SetLimit("feeder", toSlotMillis(1), toSlotMillis(1) + 15 * MINUTE_MILLIS, 200_000, 4000));
        grid.runPriceRounds();

        grid.apply(new Operation.RemoveDevices("feeder", List.of("a")));
        grid.runPriceRounds();

        assertNeverCurtailed(grid, "gold");
        assertThat(grid.sumEnergyWh("a")).isZero();
        grid.finishAudit();
    }

    /** The first limit leaves silver a part-slot fill on top of its whole-slot one. Both cuts of the margin are silver's. */
    @Test
    void cutOfAPartSlotFillHidesNoExcessInTheRestOfTheSlot() {
        TestGrid grid = new GridBuilder()
                .addNode("feeder", null, 10_000)
                .addDevices("feeder", "a", "gold")
                .build();
        grid.place("a", buy(4500).withPower(9000));
        grid.place("gold", buy(500).withPower(1000).withLevel(GOLD));
        grid.apply(
                new Operation.SetLimit("feeder", toSlotMillis(1) + 15 * MINUTE_MILLIS, toSlotMillis(2), 8000, 10_000));
        grid.runPriceRounds();

        grid.apply(new Operation.SetMargin("feeder", 4000));
        grid.runPriceRounds();

        assertNeverCurtailed(grid, "gold");
    }

    /** Every link is fresh, but the request and the grant cross eight links, which takes over 3 s. */
    @Test
    void goldWaitsForASlowGrant() {
        TestGrid grid = createPledgedFeeder();
        grid.getNetwork().setPolicy(message -> List.of(250));

        grid.setLimits("left", 10_000, 100_000);
        grid.runTicks(60);

        assertThat(grid.getChangeStatus("left").isPending()).isFalse();
        assertNeverCurtailed(grid, "gold");
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation", "other", "far"})
    void goldDoesNotWaitForAMarketThatIsCutOff(String marketId) {
        TestGrid grid = createPledgedFeeder();
        grid.getNetwork().isolateMarket(marketId);

        grid.setLimits("left", 10_000, 100_000);
        grid.runTicks(24);

        assertThat(grid.getChangeStatus("left").isPending()).isFalse();
        assertThat(List.of("a", "gold")).map(grid::sumEnergyWh).containsExactly(5000L, 0L);
    }

    /** A change of leader takes up to 2 s, and a link is stale after 1.5 s. */
    @ParameterizedTest
    @ValueSource(strings = {"left", "substation", "other", "far"})
    void goldWaitsForAMarketThatIsCutOffBriefly(String marketId) {
        TestGrid grid = createPledgedFeeder();
        grid.getNetwork().isolateMarket(marketId);

        grid.setLimits("left", 10_000, 100_000);
        grid.runTicks(12);
        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("left").isPending()).isFalse();
        assertNeverCurtailed(grid, "gold");
    }

    /** Such a market neither grants nor releases until it has been told of all its children. */
    @ParameterizedTest
    @ValueSource(strings = {"gsp", "substation", "other"})
    void goldDoesNotWaitForAnUnfinishedRecovery(String marketId) {
        TestGrid grid = createPledgedFeeder();
        grid.getShard(marketId).changeLeader(0);
        grid.applyInput(grid.getShard(marketId), shard -> shard.beginRecovery(1));
        grid.runPriceRounds();

        grid.setLimits("left", 10_000, 100_000);
        grid.runTicks(24);

        assertThat(grid.getChangeStatus("left").isPending()).isFalse();
    }

    @Test
    void goldWaitsIfTheMarketThatIsCutOffHoldsNothingThatBronzeNeeds() {
        TestGrid grid = createPledgedFeeder();
        grid.getNetwork().isolateMarket("right");
        grid.runPriceRounds();

        grid.setLimits("left", 10_000, 100_000);
        grid.runTicks(60);

        assertThat(grid.getChangeStatus("left").isPending()).isFalse();
        assertNeverCurtailed(grid, "gold");
    }

    /** The buys rely on silver sells of other feeders. The new export limit is below the generation, so the sells must then rely on the buys. */
    @ParameterizedTest
    @CsvSource({"left, 1", "left, 3", "left, 7", "right, 1", "right, 3", "right, 7", "far-1, 1", "far-1, 7", "far-2, 7"
    })
    void goldStaysWhileTheNettingChangesDirection(String feederId, int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .addNode("other", "gsp", 100_000)
                .addNode("far-1", "other", 100_000)
                .addNode("far-2", "other", 100_000)
                .addDevices("far-1", "e")
                .addDevices("far-2", "f")
                .addDevices(feederId, "gold")
                .addSetup(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), -7000))))
                .assignShards(shardCount)
                .build();
        grid.setLimits("gsp", 13_000, 100_000);
        grid.place("c", sell(5000));
        grid.place("e", sell(8000).withPower(16_000));
        grid.place("gold", toHalfSlot(sell(1000).withLevel(GOLD), 4000));
        grid.place("a", buy(8000).withPower(16_000).withLevel(GOLD));
        grid.place("f", buy(6000).withPower(12_000).withLevel(GOLD));
        grid.runTicks(40);
        assertThat(List.of("a", "f", "gold")).map(grid::sumEnergyWh).containsExactly(8000L, 6000L, -1000L);

        grid.setLimits("gsp", 13_000, 5000);
        grid.runTicks(60);

        assertThat(grid.getChangeStatus("gsp").isPending()).isFalse();
        assertNeverCurtailed(grid, "gold");
        assertThat(grid.sumEnergyWh("c") + grid.sumEnergyWh("e")).isNegative();
    }

    private static GridBuilder describeFeeder(long exportWatts) {
        return new GridBuilder()
                .addNode("feeder", null, 200_000, exportWatts)
                .addDevices("feeder", "a", "b", "c", "gold");
    }

    /** Returns a feeder with 20 kW each of base load, bronze and sells, and 3 kW of gold. Its sibling holds part of the export headroom. */
    private static TestGrid createOffsetFeeder(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 1_000_000, 100_000)
                .addDevices("left", "gold")
                .assignShards(shardCount)
                .build();
        grid.setLimits("substation", 1_000_000, 1);
        grid.apply(new Operation.SetBaseLoad(
                "left", List.of(new BaseLoad(toSlotMillis(0), 20_000), new BaseLoad(toSlotMillis(1), 20_000))));
        grid.runPriceRounds();
        grid.place("a", buy(10_000).withPower(20_000).withLevel(BRONZE));
        grid.place("gold", toHalfSlot(buy(750).withLevel(GOLD), 3000));
        grid.place("b", sell(10_000).withPower(20_000).withLevel(GOLD));
        grid.runPriceRounds();
        return grid;
    }

    /** Returns a tree that may export nothing, in which the sell on "far" relies on 10 kW of bronze on "left", beside 3 kW of gold. */
    private static TestGrid createPledgedFeeder() {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 1_000_000, 100_000)
                .addNode("other", "gsp", 1_000_000)
                .addNode("far", "other", 100_000)
                .addDevices("left", "gold")
                .addDevices("far", "seller")
                .assignShards(6)
                .build();
        grid.setLimits("gsp", 1_000_000, 0);
        grid.runPriceRounds();
        grid.place("a", buy(5000).withLevel(BRONZE));
        grid.place("gold", toHalfSlot(buy(750).withLevel(GOLD), 3000));
        grid.place("seller", sell(5000));
        grid.runTicks(200);
        assertThat(List.of("a", "gold", "seller")).map(grid::sumEnergyWh).containsExactly(5000L, 750L, -5000L);
        return grid;
    }

    private static TestOrder toHalfSlot(TestOrder order, long watts) {
        return order.withPower(watts).withWindow(toSlotMillis(1), toSlotMillis(1) + 15 * MINUTE_MILLIS);
    }

    private static void assertNeverCurtailed(TestGrid grid, String deviceId) {
        assertThat(grid.sumEnergyWh(deviceId)).isNotZero();
        assertThat(grid.listEvents(deviceId)).noneMatch(event -> event.type() == EventType.CURTAILED);
    }
}
