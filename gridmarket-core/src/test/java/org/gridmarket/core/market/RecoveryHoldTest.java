package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.DeviceDetail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recovered market fills nothing until an operator has confirmed its limits. Each order of 5 kWh needs the whole limit of a slot. */
class RecoveryHoldTest {
    private static final int EPOCH = 7;
    private static final int LIMIT_WATTS = 10_000;
    private static final int ORDER_WH = 5000;

    private final TestGrid grid = GridBuilder.describeTree(4 * LIMIT_WATTS, 4 * LIMIT_WATTS, LIMIT_WATTS)
            .assignShard("gsp", 0)
            .assignShard("substation", 0)
            .assignShard("left", 1)
            .assignShard("right", 2)
            .build();

    @Test
    void feederQueuesOrdersUntilItsOwnEpochIsConfirmed() {
        recoverShard("left");

        grid.place("a", buy(ORDER_WH));
        grid.place("b", sell(ORDER_WH).withSlots(2, 2));
        grid.place("c", buy(ORDER_WH));
        confirmMarket("left", EPOCH - 1);

        assertThat(grid.getQueries("left").countRecoveringMarkets()).isZero();
        assertThat(listEnergiesWh("a", "b", "c")).containsExactly(0L, 0L, (long) ORDER_WH);
        confirmMarket("left", EPOCH);
        assertThat(listEnergiesWh("a", "b")).containsOnly((long) ORDER_WH);
    }

    @Test
    void cancelsAndDeratingsTakeEffectMeanwhile() {
        grid.place("a", buy(ORDER_WH));
        grid.place("b", buy(ORDER_WH).withSlots(2, 2));
        grid.runTicks(40);
        recoverShard("left");
        recoverShard("substation");

        grid.cancel("b");
        grid.setLimits("substation", LIMIT_WATTS / 2, LIMIT_WATTS);
        grid.runTicks(40);

        assertThat(listEnergiesWh("a", "b")).containsExactly(ORDER_WH / 2L, 0L);
        assertThat(grid.getChangeStatus("substation").isPending()).isFalse();
    }

    @Test
    void cancelOfAnOffsettingFillStartsNoQueuedOrder() {
        grid.enrolDevice(TestGrid.createDevice("e", "left"));
        grid.enrolDevice(TestGrid.createDevice("f", "left"));
        grid.place("a", buy(ORDER_WH));
        grid.runTicks(40);
        grid.place("b", sell(ORDER_WH));
        grid.runTicks(40);
        grid.setLimits("left", 1, 1);
        grid.runTicks(40);
        assertThat(listEnergiesWh("a", "b")).containsOnly((long) ORDER_WH);
        recoverShard("left");

        grid.place("e", sell(ORDER_WH));
        grid.place("f", buy(ORDER_WH));
        grid.cancel("b");
        grid.runTicks(40);

        assertThat(listEnergiesWh("e", "f")).containsOnly(0L);
    }

    @Test
    void parentGrantsNoMoreHeadroom() {
        grid.setLimits("substation", 0, LIMIT_WATTS);
        grid.runTicks(40);
        recoverShard("substation");

        // The limit disappears, as it does if the recovery has lost it.
        grid.setLimits("substation", LIMIT_WATTS, LIMIT_WATTS);
        grid.place("a", buy(ORDER_WH));
        confirmMarket("gsp", EPOCH);

        assertThat(listEnergiesWh("a")).containsExactly(0L);
        confirmMarket("substation", EPOCH);
        assertThat(listEnergiesWh("a")).containsExactly((long) ORDER_WH);
    }

    @Test
    void holdSurvivesASnapshotAndAMove() {
        recoverShard("left");
        TestShard shard = grid.getShard("left");
        shard.rollBack(Snapshots.takeSnapshot(shard.getEngine()));

        grid.moveMarket("left", grid.getShard("right"));
        grid.place("a", buy(ORDER_WH));
        grid.runTicks(40);

        assertThat(listEnergiesWh("a")).containsExactly(0L);
        assertThat(grid.getQueries("right").getUnconfirmedEpochs()).isEqualTo(Map.of("left", EPOCH));
    }

    @ParameterizedTest
    @CsvSource({"substation, 2", "left, 1"})
    void addedFeederJoinsTheHoldOfItsParentOrItsShard(String recoveredId, int shardIndex) {
        recoverShard(recoveredId);
        NetworkNode node = new NetworkNode("added", "substation", NodeKind.FEEDER, LIMIT_WATTS, LIMIT_WATTS);
        grid.addMarket(new Operation.AddMarket(node, List.of("gsp", "substation"), List.of()), shardIndex);
        grid.apply(new Operation.OpenMarket(
                "added",
                false,
                grid.getQueries("substation").getUnconfirmedEpochs().getOrDefault("substation", 0)));
        grid.apply(new Operation.AddChild("substation", "added"));
        grid.enrolDevice(TestGrid.createDevice("e", "added"));
        grid.enrolDevice(TestGrid.createDevice("f", "added"));
        grid.runTicks(40);

        grid.place("e", buy(ORDER_WH));
        grid.place("f", sell(ORDER_WH));
        grid.runTicks(40);

        assertThat(listEnergiesWh("e", "f")).containsOnly(0L);
        confirmMarket("substation", EPOCH);
        assertThat(listEnergiesWh("e", "f")).containsOnly(0L);
        confirmMarket("gsp", EPOCH);
        confirmMarket("added", EPOCH);
        assertThat(listEnergiesWh("e", "f")).containsOnly((long) ORDER_WH);
    }

    @Test
    void deratingOfARolledBackParentIsPendingUntilTheFlowFits() {
        TestGrid tree = GridBuilder.describeTree(LIMIT_WATTS, 2 * LIMIT_WATTS, 2 * LIMIT_WATTS)
                .addNode("other", "gsp", 2 * LIMIT_WATTS)
                .addDevices("other", "e")
                .assignShard("substation", 1)
                .build();
        tree.place("e", buy(ORDER_WH));
        tree.runPriceRounds();
        TestShard shard = tree.getShard("substation");
        var snapshotWithoutAllowance = Snapshots.takeSnapshot(shard.getEngine());
        tree.cancel("e");
        tree.place("a", buy(4500));
        tree.runPriceRounds();
        tree.setChecksEnabled(false);
        shard.rollBack(snapshotWithoutAllowance);
        shard.changeLeader(0);
        tree.applyInput(shard, engine -> engine.beginRecovery(EPOCH));

        derateFirstFutureSlot(tree, "substation");
        tree.runTicks(40);

        assertThat(tree.getFlowWatts("substation", 1)).isEqualTo(9000);
        assertThat(tree.getChangeStatus("substation").isPending()).isTrue();
        tree.apply(new Operation.ConfirmChildren("substation"));
        for (int tick = 0; tick < 200 && tree.getChangeStatus("substation").isPending(); tick++) {
            tree.runTicks(1);
        }
        assertThat(tree.getChangeStatus("substation").isPending()).isFalse();
        assertThat(tree.getFlowWatts("substation", 1)).isLessThanOrEqualTo(2000);
    }

    @ParameterizedTest
    @CsvSource({"substation, 0", "gsp, 0", "gsp, 2"})
    void deratingIsPendingUntilARecoveredFeederHasReportedItsFlow(String nodeId, int substationShard) {
        TestGrid tree = createTreeWithLostCancel(substationShard);
        // The feeder announces its recovery, and sends no rows until it has a response.
        tree.getNetwork().setPolicy(message -> message.recipientId().equals("left") ? List.of() : List.of(0));
        tree.runTicks(2);

        derateFirstFutureSlot(tree, nodeId);
        tree.runTicks(200);

        assertThat(sumScheduledWatts(tree, "a")).isEqualTo(LIMIT_WATTS);
        assertThat(tree.getChangeStatus(nodeId).isPending()).isTrue();
        assertThat(sumScheduledWatts(tree, "e")).isEqualTo(nodeId.equals("gsp") ? 2000 : LIMIT_WATTS);
        tree.getNetwork().clearFaults();
        for (int tick = 0; tick < 200 && tree.getChangeStatus(nodeId).isPending(); tick++) {
            tree.runTicks(1);
        }
        assertThat(tree.getChangeStatus(nodeId).isPending()).isFalse();
        assertThat(nodeId.equals("gsp") ? sumScheduledWatts(tree, "a", "e") : sumScheduledWatts(tree, "a"))
                .isLessThanOrEqualTo(2000);
    }

    @Test
    void flowOfAnUnannouncedRecoveryIsShownAndCurtailedFromFirstContact() {
        TestGrid tree = createTreeWithLostCancel(0);
        tree.getNetwork().isolateMarket("left");
        derateFirstFutureSlot(tree, "substation");
        tree.runTicks(40);
        assertThat(tree.getChangeStatus("substation").isPending()).isFalse();

        tree.getNetwork().clearFaults();
        long maxExcessWatts = 0;
        for (int tick = 0; tick < 200; tick++) {
            tree.runTicks(1);
            maxExcessWatts =
                    Math.max(maxExcessWatts, tree.getChangeStatus("substation").excessWatts());
        }

        assertThat(maxExcessWatts).isEqualTo(LIMIT_WATTS - 2000);
        assertThat(sumScheduledWatts(tree, "a")).isLessThanOrEqualTo(2000);
    }

    /** Feeder "left" recovers with a fill whose allowance it had released to feeder "other". */
    private static TestGrid createTreeWithLostCancel(int substationShard) {
        TestGrid tree = GridBuilder.describeTree(LIMIT_WATTS, 2 * LIMIT_WATTS, 2 * LIMIT_WATTS)
                .addNode("other", "gsp", 2 * LIMIT_WATTS)
                .addDevices("other", "e")
                .assignShard("left", 1)
                .assignShard("substation", substationShard)
                .build();
        tree.place("a", buy(ORDER_WH));
        tree.runPriceRounds();
        TestShard shard = tree.getShard("left");
        var snapshotWithFill = Snapshots.takeSnapshot(shard.getEngine());
        tree.cancel("a");
        tree.place("e", buy(ORDER_WH));
        tree.runPriceRounds();
        tree.setChecksEnabled(false);
        shard.rollBack(snapshotWithFill);
        shard.changeLeader(0);
        tree.applyInput(shard, engine -> engine.beginRecovery(EPOCH));
        return tree;
    }

    /** Reads the schedules, because the fixture's model of the flows still has the lost events. */
    private static long sumScheduledWatts(TestGrid tree, String... deviceIds) {
        return Arrays.stream(deviceIds)
                .flatMap(deviceId -> tree.getDevice(deviceId).orders().stream())
                .flatMap(order -> order.schedule().stream())
                .mapToLong(DeviceDetail.Fill::powerWatts)
                .sum();
    }

    private static void derateFirstFutureSlot(TestGrid tree, String nodeId) {
        tree.apply(
                new Operation.SetLimit(nodeId, TestGrid.toSlotMillis(1), TestGrid.toSlotMillis(2), 2000, LIMIT_WATTS));
    }

    private void recoverShard(String marketId) {
        grid.setChecksEnabled(false);
        grid.applyInput(grid.getShard(marketId), shard -> shard.beginRecovery(EPOCH));
        grid.getQueries(marketId)
                .listUnconfirmedParentIds()
                .forEach(id -> grid.apply(new Operation.ConfirmChildren(id)));
        grid.runTicks(40);
    }

    private void confirmMarket(String marketId, int epoch) {
        grid.applyInput(grid.getShard(marketId), shard -> shard.confirmRecovery(Map.of(marketId, epoch)));
        grid.runTicks(40);
    }

    private List<Long> listEnergiesWh(String... deviceIds) {
        return List.of(deviceIds).stream()
                .map(id -> Math.abs(grid.sumEnergyWh(id)))
                .toList();
    }
}
