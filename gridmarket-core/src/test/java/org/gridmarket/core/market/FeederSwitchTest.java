package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.time.TickPace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** "moving" has the devices "a" and "b" and starts below "old", beside "staying" with "c". Below "new" is "host" with "d". */
class FeederSwitchTest {
    private static final List<String> NEW_PATH = List.of("gsp", "new");

    private static GridBuilder describeNetwork(long gspWatts, long oldWatts, long newWatts) {
        return new GridBuilder()
                .addNode("gsp", null, gspWatts)
                .addNode("old", "gsp", oldWatts)
                .addNode("new", "gsp", newWatts)
                .addNode("moving", "old", 100_000)
                .addNode("staying", "old", 100_000)
                .addNode("host", "new", 100_000)
                .addDevices("moving", "a", "b")
                .addDevices("staying", "c")
                .addDevices("host", "d")
                .assignShard("staying", 1)
                .assignShard("host", 2);
    }

    private static Operation createBaseLoad(String marketId, long watts) {
        return new Operation.SetBaseLoad(marketId, List.of(new BaseLoad(toSlotMillis(1), watts)));
    }

    private static void placeOrder(TestGrid grid, String deviceId, TestOrder order) {
        grid.place(deviceId, order);
        grid.runPriceRounds();
    }

    private static void runTransfers(TestGrid grid) {
        for (int tick = 0; tick < 60; tick++) {
            grid.runTicks(1);
            grid.getQueries("moving").listDueTransfers().forEach(grid::apply);
        }
    }

    private static void reserveSwitch(TestGrid grid, List<String> ancestorIds) {
        grid.apply(new Operation.BeginSwitch("moving", ancestorIds));
        runTransfers(grid);
    }

    private static void confirmSwitch(TestGrid grid) {
        grid.apply(new Operation.ConfirmSwitch("moving", grid.getMarketMillis() + 1000));
        grid.runPriceRounds();
    }

    private static List<Long> listEnergyWh(TestGrid grid) {
        return Stream.of("a", "b", "c", "d").map(grid::sumEnergyWh).toList();
    }

    private static void finishAudit(TestGrid grid) {
        grid.advanceThroughGates(3);
        grid.finishAudit();
        assertThat(grid.listSupplyViolations()).isEmpty();
    }

    @Test
    void newParentCurtailsByLevelAndTheOldOneReleasesAtTheConfirmation() {
        TestGrid grid = describeNetwork(100_000, 25_000, 27_000)
                .addSetup(createBaseLoad("moving", 5000))
                .build();
        placeOrder(grid, "a", buy(5000).withLevel(ServiceLevel.GOLD));
        placeOrder(grid, "b", buy(5000).withLevel(ServiceLevel.BRONZE));
        placeOrder(grid, "d", buy(5000));
        placeOrder(grid, "c", buy(5000).withLevel(ServiceLevel.GOLD));

        grid.apply(new Operation.BeginSwitch("moving", NEW_PATH));
        assertThatThrownBy(() -> confirmSwitch(grid)).hasMessageContaining("not reserved");
        runTransfers(grid);
        assertThat(listEnergyWh(grid)).containsExactly(5000L, 1000L, 0L, 5000L);

        confirmSwitch(grid);
        assertThat(listEnergyWh(grid)).containsExactly(5000L, 1000L, 5000L, 5000L);
        assertThat(grid.getMarket("new").childIds()).containsExactly("host", "moving");
        assertThat(grid.getMarket("moving").overview().node().parentId()).isEqualTo("new");
        finishAudit(grid);
    }

    @Test
    void fullCommonAncestorCountsTheFlowOnce() {
        TestGrid grid = describeNetwork(35_000, 100_000, 100_000)
                .addSetup(createBaseLoad("moving", 5000))
                .build();
        Stream.of("a", "c", "d").forEach(deviceId -> placeOrder(grid, deviceId, buy(5000)));
        placeOrder(grid, "b", buy(5000));
        int eventCount = grid.getEvents().size();

        for (List<String> ancestorIds : List.of(NEW_PATH, List.of("gsp", "old"))) {
            reserveSwitch(grid, ancestorIds);
            confirmSwitch(grid);
        }

        assertThat(grid.getEvents()).hasSize(eventCount);
        assertThat(listEnergyWh(grid)).containsExactly(5000L, 0L, 5000L, 5000L);
        finishAudit(grid);
    }

    @Test
    void abandonmentRestoresWhatTheNewParentCurtailed() {
        TestGrid grid = describeNetwork(100_000, 50_000, 10_000).build();
        placeOrder(grid, "a", buy(21_000).withPower(42_000));
        reserveSwitch(grid, NEW_PATH);
        assertThat(grid.sumEnergyWh("a")).isEqualTo(5000);

        grid.apply(new Operation.AbandonSwitch("moving"));
        runTransfers(grid);

        assertThat(grid.getMarket("moving").overview().openSwitch()).isNull();
        assertThat(grid.getMarket("old").childIds()).contains("moving");
        assertThat(grid.sumEnergyWh("a")).isEqualTo(21_000);
        finishAudit(grid);
    }

    @Test
    void neitherParentReliesOnTheExportsOfASwitchingFeeder() {
        TestGrid grid = describeNetwork(100_000, 4000, 4000)
                .addSetup(createBaseLoad("moving", -2000))
                .build();
        placeOrder(grid, "a", sell(1000));
        placeOrder(grid, "c", buy(5000));
        placeOrder(grid, "d", buy(5000));
        assertThat(listEnergyWh(grid)).containsExactly(-1000L, 0L, 4000L, 2000L);

        reserveSwitch(grid, NEW_PATH);
        assertThat(listEnergyWh(grid)).containsExactly(-1000L, 0L, 2000L, 2000L);

        confirmSwitch(grid);
        assertThat(listEnergyWh(grid)).containsExactly(-1000L, 0L, 2000L, 4000L);
        finishAudit(grid);
    }

    @Test
    void outageOfTheOldParentCurtailsTheFeederWhileItMayBeConnected() {
        TestGrid grid = describeNetwork(100_000, 50_000, 50_000).build();
        placeOrder(grid, "a", buy(5000));
        reserveSwitch(grid, NEW_PATH);

        grid.setLimits("old", 0, 0);
        grid.runPriceRounds();
        assertThat(grid.getChangeStatus("old").isPending()).isFalse();
        assertThat(grid.sumEnergyWh("a")).isZero();

        confirmSwitch(grid);
        assertThat(grid.sumEnergyWh("a")).isEqualTo(5000);
    }

    /** Below "old", the sell of "a" relies on the buy of "c". Below "gsp", that relies on the sell of "d", which "new" must curtail. */
    @ParameterizedTest
    @ValueSource(longs = {3000, 10_000})
    void newParentCurtailsAFillOnWhichTheReservedFlowRelies(long newWatts) {
        TestGrid grid = describeNetwork(100_000, 100_000, 100_000).build();
        grid.setLimits("old", 100_000, 4000);
        placeOrder(grid, "d", sell(2500).withLevel(ServiceLevel.BRONZE));
        placeOrder(grid, "c", buy(3000));
        placeOrder(grid, "a", sell(5000).withLevel(ServiceLevel.GOLD));
        reserveSwitch(grid, NEW_PATH);
        grid.setLimits("gsp", 1000, 100_000);
        grid.runPriceRounds();
        assertThat(listEnergyWh(grid)).containsExactly(-5000L, 0L, 3000L, -2500L);

        grid.setLimits("new", 100_000, newWatts);
        grid.runTicks(60);

        assertThat(grid.getChangeStatus("new").isPending()).isFalse();
        confirmSwitch(grid);
        finishAudit(grid);
    }

    @Test
    void deratingOfASiblingCurtailsTheReservedFlowThatReliesOnIt() {
        TestGrid grid = describeNetwork(100_000, 100_000, 100_000).build();
        grid.setLimits("old", 100_000, 4000);
        placeOrder(grid, "c", buy(3000));
        placeOrder(grid, "a", sell(5000));
        reserveSwitch(grid, NEW_PATH);
        assertThat(listEnergyWh(grid)).containsExactly(-5000L, 0L, 3000L, 0L);

        grid.setLimits("staying", 2000, 2000);
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("staying").isPending()).isFalse();
        assertThat(listEnergyWh(grid)).containsExactly(-3000L, 0L, 1000L, 0L);
        confirmSwitch(grid);
        finishAudit(grid);
    }

    /** "new" is full without the feeder. The buy of "d", which is cut off, relies on the sell of the removed "c". */
    @Test
    void allowanceThatHasComeWithTheFeederReturnsNoPledgeOfASibling() {
        TestGrid grid = new GridBuilder()
                .addNode("gsp", null, 100_000)
                .addNode("old", "gsp", 100_000)
                .addNode("old-lower", "old", 100_000)
                .addNode("moving", "old-lower", 100_000)
                .addNode("new", "gsp", 10_000, 100_000)
                .addNode("lower", "new", 100_000)
                .addNode("seller", "lower", 100_000)
                .addNode("buyer", "lower", 100_000)
                .addDevices("moving", "a", "b")
                .addDevices("seller", "c")
                .addDevices("buyer", "d")
                .assignShard("buyer", 1)
                .build();
        placeOrder(grid, "a", buy(4000));
        placeOrder(grid, "c", sell(2500));
        placeOrder(grid, "d", buy(7500).withPower(15_000));
        grid.apply(new Operation.BeginSwitch("moving", List.of("gsp", "new", "lower")));
        grid.getNetwork().isolateMarket("buyer");
        grid.apply(new Operation.RemoveDevices("seller", List.of("c")));
        grid.runPriceRounds();
        assertThat(listEnergyWh(grid)).containsExactly(4000L, 0L, -2500L, 7500L);

        runTransfers(grid);
        assertThat(grid.sumEnergyWh("a")).isLessThan(4000);
        assertThat(grid.sumEnergyWh("c")).isEqualTo(-2500);

        grid.getNetwork().clearFaults();
        grid.runPriceRounds();
        confirmSwitch(grid);
        assertThat(grid.sumEnergyWh("c")).isZero();
        assertThat(grid.getFlowWatts("new", 1)).isEqualTo(10_000);
        finishAudit(grid);
    }

    /** The net flow is 0, so only the new parent's report that it has fills again can hold up the reservation. */
    @Test
    void offsetFillsAreCurtailedBeforeTheSwitchToAnOverloadIsReserved() {
        for (int tickCount = 0; tickCount < TickPace.INTERVAL_TICKS; tickCount++) {
            TestGrid grid = new GridBuilder()
                    .addNode("gsp", null, 100_000)
                    .addNode("old", "gsp", 50_000)
                    .addNode("oldParent", "old", 50_000)
                    .addNode("moving", "oldParent", 50_000)
                    .addNode("new", "gsp", 50_000)
                    .addNode("newParent", "new", 50_000)
                    .addNode("host", "newParent", 50_000)
                    .addDevices("moving", "a", "b")
                    .addSetup(createBaseLoad("host", 4000))
                    .addSetup(new Operation.SetLimit("new", toSlotMillis(1), toSlotMillis(2), 1000, 50_000))
                    .build();
            Paces.setMinLevel(grid, TickPace.Level.SATURATED);
            placeOrder(grid, "a", buy(1000));
            placeOrder(grid, "b", sell(1000));
            grid.apply(new Operation.BeginSwitch("moving", List.of("gsp", "new", "newParent")));
            grid.runTicks(20 + tickCount);
            grid.apply(grid.getQueries("moving").listDueTransfers().get(0));

            for (int tick = 0; tick < 60 && grid.getChangeStatus("new").isPending(); tick++) {
                grid.runTicks(1);
            }

            assertThat(grid.sumEnergyWh("a")).isZero();
            confirmSwitch(grid);
        }
    }

    /** A busy shard clears each row of the old parent only in one tick of an interval. */
    @Test
    void feederThatReturnsToAnOutageMakesNoFill() {
        for (int tickCount = 0; tickCount < TickPace.INTERVAL_TICKS; tickCount++) {
            TestGrid grid = describeNetwork(100_000, 50_000, 50_000).build();
            Paces.setMinLevel(grid, TickPace.Level.SATURATED);
            grid.setLimits("old", 0, 0);
            grid.runPriceRounds();
            reserveSwitch(grid, NEW_PATH);
            placeOrder(grid, "a", buy(1000));
            placeOrder(grid, "b", sell(1000));
            grid.runTicks(tickCount);

            grid.apply(new Operation.AbandonSwitch("moving"));
            runTransfers(grid);

            assertThat(grid.getMarket("old").childIds()).contains("moving");
            assertThat(grid.listEvents("a")).allMatch(event -> event.changes().isEmpty());
        }
    }

    @Test
    void rentStaysWithTheMarketThatEarnedIt() {
        TestGrid grid = describeNetwork(100_000, 12_000, 100_000)
                .set(Parameter.MAX_CURVE_RENT, 5000)
                .build();
        placeOrder(grid, "c", buy(5000));
        placeOrder(grid, "a", buy(500));
        List<SettlementRow> rows = grid.listSettlement();
        assertThat(grid.getQueries("moving").listSettlement(0, InputBounds.MAX_TIME_MILLIS))
                .extracting(SettlementRow::nodeId)
                .contains("old");

        reserveSwitch(grid, NEW_PATH);
        confirmSwitch(grid);
        grid.moveMarket("moving", grid.getShard("host"));

        assertThat(grid.listSettlement()).containsExactlyInAnyOrderElementsOf(rows);
        grid.advanceThroughGates(3);
        grid.finishAudit();
    }

    /** The feeder's shard loses the switch. The departure of {@code movedId} survives, with the state that followed the switch. */
    private static TestGrid loseSwitchBeforeAMove(String movedId) {
        TestGrid grid = describeNetwork(25_000, 15_000, 50_000).build();
        placeOrder(grid, "a", buy(5000));
        TestShard shard = grid.getShard("moving");
        List<ByteBuffer> snapshot = Snapshots.takeSnapshot(shard.getEngine());
        reserveSwitch(grid, NEW_PATH);
        confirmSwitch(grid);
        grid.moveMarket(movedId, grid.getShard("staying"));

        shard.rollBack(snapshot);
        shard.changeLeader(0);
        grid.applyInput(shard, engine -> {
            engine.removeMarket(movedId);
            engine.beginRecovery(1);
        });
        for (int round = 0; round < 3; round++) {
            grid.runPriceRounds();
            grid.getShards().stream()
                    .flatMap(other -> other.getEngine().getQueries().listUnconfirmedParentIds().stream())
                    .toList()
                    .forEach(id -> grid.apply(new Operation.ConfirmChildren(id)));
        }
        grid.getShards()
                .forEach(other -> grid.applyInput(
                        other,
                        engine -> engine.confirmRecovery(engine.getQueries().getUnconfirmedEpochs())));
        grid.runPriceRounds();
        return grid;
    }

    @ParameterizedTest
    @ValueSource(strings = {"old", "new", "gsp", "moving"})
    void flowIsCountedAfterARecoveryLosesTheSwitchButKeepsALaterMove(String movedId) {
        TestGrid grid = loseSwitchBeforeAMove(movedId);

        placeOrder(grid, "c", buy(5000));
        placeOrder(grid, "d", buy(10_000).withPower(20_000));

        String parentId = grid.getMarket("moving").overview().node().parentId();
        assertThat(grid.getMarket(parentId).childIds()).contains("moving");
        assertThat(grid.sumEnergyWh("a")).isEqualTo(5000);
        assertThat(grid.sumEnergyWh("c") + grid.sumEnergyWh("d")).isLessThanOrEqualTo(7500);
        assertThat(grid.sumEnergyWh("c")).isLessThanOrEqualTo(parentId.equals("old") ? 2500 : 5000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"old", "new", "gsp", "moving"})
    void otherParentDropsTheFeederAfterSuchARecovery(String movedId) {
        TestGrid grid = loseSwitchBeforeAMove(movedId);

        String parentId = grid.getMarket("moving").overview().node().parentId();
        assertThat(grid.getMarket(parentId.equals("old") ? "new" : "old").childIds())
                .doesNotContain("moving");
        placeOrder(grid, "c", buy(1000));
        placeOrder(grid, "d", buy(10_000).withPower(20_000));
        assertThat(listEnergyWh(grid)).containsExactly(5000L, 0L, 1000L, 6500L);
        grid.advanceThroughGates(2);
        assertThat(grid.getMarket("gsp").finalBeforeMillis()).isEqualTo(toSlotMillis(2));
    }

    /** A signal from before the switch arrives after it, and its rejection arrives after the switch back. */
    @Test
    void delayedRejectionDoesNotDetachAFeederThatHasReturned() {
        TestGrid grid = describeNetwork(100_000, 50_000, 50_000).build();
        TestShard shard = grid.getShard("moving");
        grid.moveMarket("old", grid.getShard("staying"));
        List<MarketMessage> signals = recordMessages(grid, "old", "moving", grid::runPriceRounds);
        grid.moveMarket("old", shard);
        reserveSwitch(grid, NEW_PATH);
        confirmSwitch(grid);
        List<MarketMessage> rejections =
                recordMessages(grid, "moving", "old", () -> grid.applyInput(shard, engine -> engine.deliver(signals)));
        reserveSwitch(grid, List.of("gsp", "old"));
        confirmSwitch(grid);

        grid.applyInput(shard, engine -> engine.deliver(rejections));

        assertThat(rejections).isNotEmpty();
        assertThat(grid.getMarket("old").childIds()).contains("moving");
    }

    private static List<MarketMessage> recordMessages(
            TestGrid grid, String senderId, String recipientId, Runnable inputs) {
        List<MarketMessage> messages = new ArrayList<>();
        grid.getNetwork().setPolicy(message -> {
            if (message.senderId().equals(senderId) && message.recipientId().equals(recipientId)) {
                messages.add(message);
            }
            return List.of(0);
        });
        inputs.run();
        grid.getNetwork().clearFaults();
        return messages;
    }

    @Test
    void otherSupplyPointOrDepthIsRefused() {
        TestGrid grid = describeNetwork(100_000, 50_000, 50_000).build();

        assertThatThrownBy(() -> reserveSwitch(grid, List.of("other", "new")))
                .hasMessageContaining("must stay below 'gsp'");
        assertThatThrownBy(() -> reserveSwitch(grid, List.of("gsp"))).hasMessageContaining("has 0 ancestors");
        assertThatThrownBy(() -> reserveSwitch(grid, List.of("gsp", "old"))).hasMessageContaining("already");
        assertThat(grid.getMarket("moving").overview().openSwitch()).isNull();
    }
}
