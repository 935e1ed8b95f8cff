package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.audit.TreeAudit;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.DeviceDetail;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The 10 kW supply point is on shard 0 with "north", its feeder "north-1" and "south". Shards 1 and 2 have only an idle feeder each. */
class TreeStructureTest {
    private static final int LIMIT_WATTS = 10_000;
    private static final List<String> SOUTH_PATH = List.of("gsp", "south");

    private final TestGrid grid = new GridBuilder()
            .addNode("gsp", null, LIMIT_WATTS)
            .addNode("north", "gsp", LIMIT_WATTS)
            .addNode("north-1", "north", LIMIT_WATTS)
            .addNode("idle-1", "gsp", 1)
            .addNode("idle-2", "gsp", 1)
            .addDevices("north-1", "a")
            .assignShard("idle-1", 1)
            .assignShard("idle-2", 2)
            .build();

    @BeforeEach
    void addEmptySubstation() {
        addMarket("south", NodeKind.SUBSTATION, List.of("gsp"), 0, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void feederThatIsAddedAgainFitsItsParentAndPaysThePrice(int newShardIndex) {
        Runnable rollback = prepareRollback(1);
        addFeeder(List.of("gsp", "north"), 1, 0);
        placeOrder("b");
        grid.cancel("b");
        placeOrder("a");
        grid.runTicks(400);
        rollback.run();
        confirmRecoveries();

        addFeeder(List.of("gsp", "north"), newShardIndex, newShardIndex == 1 ? 0 : 1);
        placeOrder("b");
        assertThat(sumWatts("b")).isZero();
        confirmRecoveries();

        assertThat(List.of(sumWatts("a"), sumWatts("b"))).containsExactly(9000L, 1000L);
        assertThat(grid.getQuote("added").slots())
                .isEqualTo(grid.getQuote("north-1").slots());
        assertThat(listTreeViolations()).isEmpty();
    }

    @Test
    void substationThatIsAddedAgainCurtailsItsSurvivingFeeder() {
        Runnable rollback = prepareRollback(1);
        addMarket("east", NodeKind.SUBSTATION, List.of("gsp"), 1, 0);
        addFeeder(List.of("gsp", "east"), 2, 0);
        placeOrder("b");
        rollback.run();
        confirmRecoveries();
        assertThat(listTreeViolations()).singleElement().asString().contains("'east', which no shard has");

        addMarket("east", NodeKind.SUBSTATION, List.of("gsp"), 1, 0);
        grid.setLimits("east", 2000, LIMIT_WATTS);
        grid.runTicks(80);

        assertThat(grid.getChangeStatus("east").isPending()).isTrue();
        confirmRecoveries();
        assertThat(grid.getChangeStatus("east").isPending()).isFalse();
        assertThat(sumWatts("b")).isEqualTo(2000);
        assertThat(listTreeViolations()).isEmpty();
    }

    @Test
    void intactParentKeepsTheBaseLoadOfAFeederThatItsRecoveredChildHasLost() {
        addMarket("east", NodeKind.SUBSTATION, List.of("gsp"), 1, 0);
        Runnable rollback = prepareRollback(1);
        addFeeder(List.of("gsp", "east"), 2, 0);
        grid.apply(new Operation.SetBaseLoad("added", List.of(new BaseLoad(toSlotMillis(1), 8000))));
        placeOrder("a");
        grid.getNetwork().isolateMarket("added");

        rollback.run();
        grid.runTicks(80);

        assertThat(sumWatts("a")).isEqualTo(2000);
    }

    @Test
    void recoveredRootResellsNoHeadroomOfACutOffGrandchild() {
        addFeeder(SOUTH_PATH, 1, 0);
        placeOrder("a");
        Runnable rollback = prepareRollback(0);
        grid.cancel("a");
        placeOrder("b");
        grid.getNetwork().isolateMarket("added");
        rollback.run();
        confirmRecoveries();

        grid.cancel("a");
        grid.enrolDevice(TestGrid.createDevice("c", "north-1"));
        placeOrder("c");

        assertThat(List.of(sumWatts("b"), sumWatts("c"))).containsExactly(9000L, 0L);
    }

    @Test
    void headroomOfALostFillIsNotResoldBeforeTheConfirmation() {
        addFeeder(List.of("gsp", "north"), 1, 0);
        Runnable rollback = prepareRollback(1);
        placeOrder("b");
        placeOrder("a");

        rollback.run();
        grid.runTicks(80);

        assertThat(sumWatts("a")).isEqualTo(1000);
        confirmRecoveries();
        assertThat(sumWatts("a")).isEqualTo(9000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "gsp"})
    void unconfirmedFeederReturnsTheHeadroomThatADeratingNeeds(String deratedId) {
        addFeeder(List.of("gsp", "north"), 1, 0);
        Runnable rollback = prepareRollback(1);
        placeOrder("b");
        rollback.run();
        grid.runTicks(80);

        grid.setLimits(deratedId, 2000, 2000);
        grid.runTicks(80);

        assertThat(grid.getChangeStatus(deratedId).isPending()).isFalse();
    }

    @Test
    void headroomOfALostForecastIsNotResoldBeforeTheConfirmation() {
        addFeeder(List.of("gsp", "north"), 1, 0);
        Runnable rollback = prepareRollback(1);
        grid.apply(new Operation.SetBaseLoad("added", List.of(new BaseLoad(toSlotMillis(1), 8000))));
        grid.runTicks(40);

        rollback.run();
        grid.runTicks(80);

        assertThat(getImportCapacityWatts("north")).isEqualTo(2000);
        confirmRecoveries();
        assertThat(getImportCapacityWatts("north")).isEqualTo(LIMIT_WATTS);
    }

    @Test
    void intactFeederCrossesNoOrdersBelowAnUnconfirmedAncestor() {
        addFeeder(SOUTH_PATH, 1, 0);
        grid.enrolDevice(TestGrid.createDevice("c", "added"));
        grid.moveMarket("gsp", grid.getShard("idle-2"));
        Runnable rollback = prepareRollback(2);
        grid.setLimits("gsp", 0, 0);
        grid.runTicks(40);
        grid.place("c", sell(4500).withPower(9000));
        placeOrder("b");

        rollback.run();
        grid.apply(new Operation.ConfirmChildren("gsp"));
        grid.runTicks(80);

        assertThat(List.of(sumWatts("b"), sumWatts("c"))).containsOnly(0L);
        confirmRecoveries();
        assertThat(sumWatts("b")).isEqualTo(9000);
    }

    @Test
    void parentOfALostSwitchJoinsTheHold() {
        grid.apply(new Operation.SetBaseLoad("north-1", List.of(new BaseLoad(toSlotMillis(1), 8000))));
        addFeeder(SOUTH_PATH, 1, 0);
        Runnable rollback = prepareRollback(0);
        switchToSouth();
        grid.moveMarket("south", grid.getShard("idle-2"));
        grid.moveMarket("gsp", grid.getShard("idle-2"));
        placeOrder("b");
        long oldWatts = sumWatts("b");

        rollback.run();
        grid.applyInput(
                grid.getShard("north"), engine -> List.of("south", "gsp").forEach(engine::removeMarket));
        for (int round = 0; round < 3; round++) {
            confirmChildren();
            grid.runTicks(40);
        }

        assertThat(grid.getMarket("south").childIds()).containsExactly("added");
        assertThat(grid.getMarket("south").unconfirmedEpoch()).isEqualTo(1);
        assertThat(sumWatts("b")).isLessThanOrEqualTo(oldWatts);
    }

    @Test
    void switchDuringTheHoldCountsItsBaseLoadOnce() {
        grid.apply(new Operation.SetBaseLoad("north-1", List.of(new BaseLoad(toSlotMillis(1), 4000))));
        grid.runTicks(40);
        prepareRollback(0).run();
        confirmChildren();
        grid.runTicks(40);

        switchToSouth();

        assertThat(getImportCapacityWatts("gsp")).isEqualTo(LIMIT_WATTS - 4000);
    }

    private void switchToSouth() {
        grid.apply(new Operation.BeginSwitch("north-1", SOUTH_PATH));
        for (int tick = 0; tick < 80; tick++) {
            grid.runTicks(1);
            grid.getQueries("north-1").listDueTransfers().forEach(grid::apply);
        }
        grid.apply(new Operation.ConfirmSwitch("north-1", grid.getMarketMillis()));
        grid.runTicks(40);
    }

    @Test
    void newSubstationWaitsForNoOtherShardAfterAConfirmedRecovery() {
        prepareRollback(1).run();
        confirmRecoveries();

        addMarket("east", NodeKind.SUBSTATION, List.of("gsp"), 1, 0);
        grid.setLimits("gsp", LIMIT_WATTS / 2, LIMIT_WATTS);
        grid.runTicks(80);

        assertThat(grid.getChangeStatus("gsp").isPending()).isFalse();
    }

    @Test
    void repeatedOpeningDoesNotDeclareTheChildrenComplete() {
        prepareRollback(0).run();

        grid.apply(new Operation.OpenMarket("south"));

        assertThat(grid.getQueries("south").listUnconfirmedParentIds()).contains("south");
    }

    /** The parent resends neither its curves nor its unchanged rows to a feeder that has not announced a loss. */
    @Test
    void slotWithoutACurveHasNoPrice() {
        addFeeder(List.of("gsp", "north"), 1, 0);
        grid.runTicks(400);
        grid.setChecksEnabled(false);
        grid.applyInput(grid.getShard("added"), engine -> engine.removeMarket("added"));
        addFeeder(List.of("gsp", "north"), 1, 0);

        grid.setLimits("north", LIMIT_WATTS / 2, LIMIT_WATTS / 2);
        placeOrder("b");

        assertThat(grid.getQuote("added").slots()).isEmpty();
        assertThat(sumWatts("b")).isZero();
        assertThat(listTreeViolations()).singleElement().asString().contains("has not reconciled with 'north'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gsp", "north", "south", "north-1"})
    void noMarketLeavesAnOpenSwitchAlone(String marketId) {
        grid.apply(new Operation.BeginSwitch("north-1", SOUTH_PATH));
        MarketShard engine = grid.getShard("gsp").getEngine();

        assertThatThrownBy(() -> engine.prepareDeparture(List.of(marketId)))
                .hasMessageContaining("open switch, so [gsp, north, north-1, south] move only together");
        grid.moveMarket(marketId, grid.getShard("idle-1"));
        assertThat(grid.getQueries("idle-1").listMarketIds()).hasSize(5);
        assertThat(listTreeViolations()).isEmpty();
    }

    @Test
    void reservationOfALostSwitchEnds() {
        grid.apply(new Operation.SetBaseLoad("north-1", List.of(new BaseLoad(toSlotMillis(1), -4000))));
        grid.runPriceRounds();
        grid.apply(new Operation.BeginSwitch("north-1", SOUTH_PATH));
        grid.apply(new Operation.EndReservation("north", "north-1"));
        assertThat(getImportCapacityWatts("north")).isEqualTo(LIMIT_WATTS);
        Runnable rollback = prepareRollback(0);
        grid.apply(new Operation.AbandonSwitch("north-1"));
        TestShard shard = grid.getShard("gsp");
        grid.moveMarket("north-1", grid.getShard("idle-1"));
        rollback.run();
        grid.applyInput(shard, engine -> engine.removeMarket("north-1"));
        confirmRecoveries();
        assertThat(listTreeViolations()).singleElement().asString().contains("'north' reserves capacity");

        shard.getEngine().getQueries().listUnmatchedReservations().forEach(grid::apply);
        grid.runPriceRounds();

        assertThat(getImportCapacityWatts("north")).isEqualTo(LIMIT_WATTS + 4000);
        assertThat(listTreeViolations()).isEmpty();
    }

    @Test
    void retiredParentTakesOnlyARetiredChild() {
        grid.apply(new Operation.RetireMarket("south", false));

        assertThatThrownBy(() -> addFeeder(SOUTH_PATH, 1, 0)).hasMessageContaining("'south' is retired");
        grid.apply(new Operation.AddChild("south", "added", true));
        grid.runPriceRounds();
        assertThat(listTreeViolations()).singleElement().asString().contains("active below the retired market");
        grid.apply(new Operation.RetireMarket("added", false));
        grid.runPriceRounds();
        assertThat(grid.getChangeStatus("added").isPending()).isFalse();
        assertThat(listTreeViolations()).isEmpty();
    }

    @Test
    void destinationOfAPreparingSwitchCannotRetire() {
        grid.apply(new Operation.BeginSwitch("north-1", SOUTH_PATH));

        assertThatThrownBy(() -> grid.apply(new Operation.RetireMarket("south", false)))
                .hasMessageContaining("takes part in a switch");
    }

    @Test
    void lateAttachmentToAFormerParentHasNoEffect() {
        grid.apply(new Operation.BeginSwitch("north-1", SOUTH_PATH));
        grid.runTicks(40);
        grid.apply(grid.getQueries("north-1").listDueTransfers().get(0));

        grid.apply(new Operation.AddChild("north", "north-1"));

        assertThat(grid.getMarket("north").childIds()).isEmpty();
    }

    private void addFeeder(List<String> ancestorIds, int shardIndex, int recoveryEpoch) {
        addMarket("added", NodeKind.FEEDER, ancestorIds, shardIndex, recoveryEpoch);
        grid.enrolDevice(TestGrid.createDevice("b", "added"));
    }

    private void addMarket(String id, NodeKind kind, List<String> ancestorIds, int shardIndex, int recoveryEpoch) {
        String parentId = ancestorIds.get(ancestorIds.size() - 1);
        grid.addMarket(
                new Operation.AddMarket(
                        new NetworkNode(id, parentId, kind, LIMIT_WATTS, LIMIT_WATTS), ancestorIds, List.of()),
                shardIndex);
        grid.apply(new Operation.OpenMarket(
                id, false, 0, recoveryEpoch, grid.getMarket(parentId).childIds().contains(id)));
        grid.apply(new Operation.AddChild(parentId, id));
        grid.runPriceRounds();
    }

    private Runnable prepareRollback(int shardIndex) {
        TestShard shard = grid.getShards().get(shardIndex);
        List<ByteBuffer> snapshot = Snapshots.takeSnapshot(shard.getEngine());
        return () -> {
            grid.setChecksEnabled(false);
            shard.rollBack(snapshot);
            grid.applyInput(shard, engine -> engine.beginRecovery(1));
        };
    }

    private void confirmChildren() {
        grid.getShards().stream()
                .flatMap(shard -> shard.getEngine().getQueries().listUnconfirmedParentIds().stream())
                .toList()
                .forEach(id -> grid.apply(new Operation.ConfirmChildren(id)));
    }

    private void confirmRecoveries() {
        confirmChildren();
        for (TestShard shard : grid.getShards()) {
            grid.applyInput(
                    shard, engine -> engine.confirmRecovery(engine.getQueries().getUnconfirmedEpochs()));
        }
        grid.runTicks(80);
    }

    /** Orders 9 kW in slot 1. */
    private void placeOrder(String deviceId) {
        grid.place(deviceId, buy(4500).withPower(9000));
        grid.runTicks(40);
    }

    private long sumWatts(String deviceId) {
        return grid.getDevice(deviceId).orders().stream()
                .flatMap(order -> order.schedule().stream())
                .mapToLong(DeviceDetail.Fill::powerWatts)
                .sum();
    }

    private long getImportCapacityWatts(String marketId) {
        return grid.getMarket(marketId).slots().get(1).importFlow().capacityWatts();
    }

    private List<String> listTreeViolations() {
        TreeAudit audit = new TreeAudit();
        for (int index = 0; index < grid.getShards().size(); index++) {
            audit.addShard(
                    index, grid.getShards().get(index).getEngine().getQueries().listTreeNodes(), List.of());
        }
        Violations violations = new Violations();
        audit.check(violations);
        return new ArrayList<>(violations.listExamples());
    }
}
