package org.gridmarket.core.mixed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.gridmarket.core.audit.TreeAudit;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.simulation.RandomChoices;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.MarketDetail;

/**
 * One seed of forced recoveries that lose fills, cancels, added markets and switches, which the ledger of {@link MixedSimulation} cannot
 * undo. It plays the operator of the runbook and the shards' leaders, and checks the real network: each feeder is below the parent of its last
 * confirmed switch, and each device follows its last schedule until its aggregator has read it again. All orders buy in one slot.
 */
final class LossyRecoverySimulation {
    private static final String ROOT_ID = "gsp";
    private static final int SHARD_COUNT = 3;
    private static final int RECOVERY_COUNT = 2;
    private static final int MAX_MARKET_COUNT = 12;
    private static final int BASE_WATTS = 500;
    private static final int MAX_ROUNDING_WATTS = 10;
    private static final int TIMEOUT_TICKS = 400;

    private final RandomChoices random;
    private final TestGrid grid;

    /** Before its gate, the deadband may leave part of the slot's headroom unsold. */
    private final boolean isAfterGate;

    private final Map<String, Long> countsByName = new HashMap<>();

    /** The real network, parents first. Each feeder has one device with its own id. */
    private final Map<String, NetworkNode> nodesById = new LinkedHashMap<>();

    /** By feeder, the power that its device still follows although its shard has lost entries. */
    private final Map<String, Long> staleWattsByFeederId = new HashMap<>();

    private final List<String> trace = new ArrayList<>();
    private TestShard failingShard;
    private List<ByteBuffer> survivorSnapshot;
    private int epoch;
    private int orderCount;

    LossyRecoverySimulation(long seed) {
        random = new RandomChoices(seed);
        GridBuilder builder = new GridBuilder();
        for (NetworkNode node : List.of(
                new NetworkNode(ROOT_ID, null, NodeKind.GSP, random.drawInt(12_000, 30_000), 30_000),
                drawNode(1, ROOT_ID, NodeKind.SUBSTATION),
                drawNode(2, ROOT_ID, NodeKind.SUBSTATION),
                drawNode(3, "n1", NodeKind.FEEDER),
                drawNode(4, "n2", NodeKind.FEEDER))) {
            builder.addNode(node.id(), node.parentId(), node.importLimitWatts(), node.exportLimitWatts())
                    .assignShard(node.id(), nodesById.size() % SHARD_COUNT);
            nodesById.put(node.id(), node);
        }
        listIds(NodeKind.FEEDER).forEach(id -> builder.addDevices(id, id).addSetup(createForecast(id)));
        grid = builder.build();
        // The grid's own model cannot forget events.
        grid.setChecksEnabled(false);
        isAfterGate = seed % 4 == 0;
        if (isAfterGate) {
            grid.advanceTo(TestGrid.toSlotMillis(1) - TestGrid.MINUTE_MILLIS);
        }
    }

    /** Throws {@link AssertionError} at the first violation. Returns how often each kind of loss occurred. */
    Map<String, Long> runRecoveries() {
        for (int index = 0; index < RECOVERY_COUNT; index++) {
            failingShard = random.chooseElement(grid.getShards());
            runSteps();
            takeSurvivorSnapshot();
            runSteps();
            loseEntries();
            followRunbook();
            checkIdleNetwork();
        }
        return countsByName;
    }

    /** Returns the inputs so far, and each market's state in the traded slot. */
    String describeRun() {
        return String.join("\n", trace) + "\n" + describeState();
    }

    private String describeState() {
        return nodesById.values().stream()
                .filter(node -> exists(node.id()))
                .map(node -> "  %s below %s on shard %d, stale %s W: %s"
                        .formatted(
                                node.id(),
                                node.parentId(),
                                grid.getShards().indexOf(grid.getShard(node.id())),
                                staleWattsByFeederId.get(node.id()),
                                grid.getMarket(node.id()).slots().get(1).importFlow()))
                .collect(Collectors.joining("\n"));
    }

    private NetworkNode drawNode(int number, String parentId, NodeKind kind) {
        return new NetworkNode("n" + number, parentId, kind, random.drawInt(8000, 20_000), 20_000);
    }

    private static Operation createForecast(String feederId) {
        return new Operation.SetBaseLoad(feederId, List.of(new BaseLoad(TestGrid.toSlotMillis(1), BASE_WATTS)));
    }

    private void takeSurvivorSnapshot() {
        trace.add("SNAPSHOT");
        survivorSnapshot = Snapshots.takeSnapshot(failingShard.getEngine());
    }

    // Inputs

    private void runSteps() {
        for (int count = random.drawInt(3, 14); count > 0; count--) {
            int percentile = random.drawInt(0, 99);
            if (percentile < 55) {
                submitCommand();
            } else if (percentile < 75 && nodesById.size() < MAX_MARKET_COUNT) {
                boolean isFeeder = random.drawChance(60);
                addMarket(
                        isFeeder
                                ? drawNode(
                                        nodesById.size(),
                                        random.chooseElement(listIds(NodeKind.SUBSTATION)),
                                        NodeKind.FEEDER)
                                : drawNode(nodesById.size(), ROOT_ID, NodeKind.SUBSTATION),
                        random.chooseElement(grid.getShards()));
            } else if (percentile < 87) {
                switchFeeder(
                        random.chooseElement(listIds(NodeKind.FEEDER)),
                        random.chooseElement(listIds(NodeKind.SUBSTATION)));
            } else {
                moveMarket(
                        random.chooseElement(List.copyOf(nodesById.keySet())), random.chooseElement(grid.getShards()));
            }
            runTicks(random.drawInt(0, 12));
        }
    }

    private void submitCommand() {
        String id = random.chooseElement(listIds(NodeKind.FEEDER));
        if (staleWattsByFeederId.containsKey(id)) {
            return;
        }
        trace.add("COMMAND of " + id);
        List<DeviceDetail.Order> orders = grid.getDevice(id).orders();
        if (!orders.isEmpty() && random.drawChance(45)) {
            grid.submit(id, Action.CANCEL, random.chooseElement(orders).orderId(), null, Command.NO_QUOTE);
        } else {
            grid.submit(id, Action.PLACE, "o" + ++orderCount, buy(random.drawInt(1000, 5000)), Command.NO_QUOTE);
        }
    }

    private void addMarket(NetworkNode node, TestShard shard) {
        trace.add("ADD " + node);
        List<String> ancestorIds =
                node.kind() == NodeKind.FEEDER ? List.of(ROOT_ID, node.parentId()) : List.of(ROOT_ID);
        grid.addMarket(
                new Operation.AddMarket(node, ancestorIds, List.of()),
                grid.getShards().indexOf(shard));
        if (node.kind() == NodeKind.FEEDER) {
            grid.apply(createForecast(node.id()));
            grid.enrolDevice(TestGrid.createDevice(node.id(), node.id()));
        }
        MarketDetail parent = grid.getMarket(node.parentId());
        boolean isKnownToPeers = parent.childIds().contains(node.id())
                || nodesById.values().stream()
                        .anyMatch(other -> node.id().equals(other.parentId()) && exists(other.id()));
        grid.apply(new Operation.OpenMarket(node.id(), false, parent.unconfirmedEpoch(), epoch, isKnownToPeers));
        grid.apply(new Operation.AddChild(node.parentId(), node.id()));
        // The operator connects a new feeder only once its base load is reserved.
        if (!nodesById.containsKey(node.id())) {
            runTicks(8);
            runUntil(
                    "the addition of " + node.id(),
                    () -> !grid.getChangeStatus(node.id()).isPending());
            nodesById.put(node.id(), node);
        }
    }

    private void switchFeeder(String feederId, String parentId) {
        String oldParentId = grid.getMarket(feederId).overview().node().parentId();
        if (oldParentId.equals(parentId)) {
            return;
        }
        trace.add("SWITCH " + feederId + " from " + oldParentId + " to " + parentId);
        List.of(ROOT_ID, oldParentId, parentId).forEach(id -> moveMarket(id, grid.getShard(feederId)));
        runUntil(
                "the link of " + feederId,
                () -> grid.getMarket(oldParentId).childIds().contains(feederId));
        grid.apply(new Operation.BeginSwitch(feederId, List.of(ROOT_ID, parentId)));
        runUntil(
                "the switch of " + feederId,
                () -> isReserved(grid.getMarket(feederId).overview().openSwitch()));
        grid.apply(new Operation.ConfirmSwitch(feederId, grid.getMarketMillis()));
        nodesById.put(feederId, nodesById.get(feederId).withParentId(parentId));
    }

    private boolean isReserved(FeederSwitch open) {
        return open.phase() == FeederSwitch.Phase.TRANSFERRED
                && open.versionsByMarketId().entrySet().stream()
                        .allMatch(entry -> grid.getChangeStatus(entry.getKey()).effectiveVersion() >= entry.getValue());
    }

    /** The survivor has every arrival, because the repair of a lost one belongs to the handoff. It can miss departures. */
    private void moveMarket(String marketId, TestShard destination) {
        if (!grid.getShard(marketId).equals(destination)) {
            trace.add("MOVE " + marketId);
            grid.moveMarket(marketId, destination);
            if (destination.equals(failingShard)) {
                takeSurvivorSnapshot();
            }
        }
    }

    // The recovery

    private void loseEntries() {
        listIds(NodeKind.FEEDER).stream()
                .filter(id -> grid.getShard(id).equals(failingShard))
                .forEach(id -> staleWattsByFeederId.put(id, sumScheduledWatts(id)));
        trace.add("RECOVERY of shard " + grid.getShards().indexOf(failingShard) + " after\n" + describeState());
        failingShard.rollBack(survivorSnapshot);
        epoch++;
        grid.applyInput(failingShard, engine -> {
            engine.getQueries().listMarketIds().stream()
                    .filter(id -> !grid.getShard(id).equals(failingShard))
                    .forEach(engine::removeMarket);
            engine.beginRecovery(epoch);
        });
        staleWattsByFeederId.forEach((id, watts) -> {
            long keptWatts = exists(id) ? sumScheduledWatts(id) : 0;
            if (keptWatts != watts) {
                addCount(keptWatts < watts ? "lost fills" : "revived fills");
            }
        });
    }

    private void followRunbook() {
        runCommandsAndTicks();
        for (NetworkNode node : List.copyOf(nodesById.values())) {
            if (node.kind() == NodeKind.SUBSTATION && !exists(node.id())) {
                addCount("lost substations");
                addMarket(node, failingShard);
            }
        }
        for (String feederId : listIds(NodeKind.FEEDER)) {
            if (!exists(feederId)) {
                addCount("lost feeders");
                addMarket(nodesById.get(feederId), failingShard);
            }
        }
        runCommandsAndTicks();
        for (String feederId : listIds(NodeKind.FEEDER)) {
            String parentId = nodesById.get(feederId).parentId();
            if (!grid.getMarket(feederId).overview().node().parentId().equals(parentId)) {
                addCount("lost switches");
                switchFeeder(feederId, parentId);
            }
        }
        runUntil(
                "the reconciliation",
                () -> listQueries().stream().allMatch(shard -> shard.countRecoveringMarkets() == 0));
        runCommandsAndTicks();
        trace.add("CONFIRM");
        staleWattsByFeederId.clear();
        grid.getShards()
                .forEach(shard -> grid.applyInput(
                        shard,
                        engine -> engine.confirmRecovery(engine.getQueries().getUnconfirmedEpochs())));
    }

    private void runCommandsAndTicks() {
        for (int count = 0; count < 4; count++) {
            submitCommand();
            runTicks(random.drawInt(0, 16));
        }
    }

    private void runUntil(String description, BooleanSupplier condition) {
        for (int tick = 0; !condition.getAsBoolean(); tick++) {
            assertThat(tick).as("ticks until " + description).isLessThan(TIMEOUT_TICKS);
            runTicks(1);
        }
    }

    private void runTicks(int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            grid.runTicks(1);
            for (ShardQueries shard : listQueries()) {
                shard.listDueTransfers().forEach(grid::apply);
                shard.listUnconfirmedParentIds().forEach(this::confirmChildren);
            }
            checkFlows(
                    id -> staleWattsByFeederId.containsKey(id) ? staleWattsByFeederId.get(id) : sumScheduledWatts(id));
        }
    }

    private void confirmChildren(String parentId) {
        List<NetworkNode> nodes = listQueries().stream()
                .flatMap(shard -> shard.listOpenNodes().stream())
                .toList();
        if (!parentId.equals(ROOT_ID)
                || nodes.stream().allMatch(node -> node.parentId() == null || exists(node.parentId()))) {
            grid.apply(new Operation.ConfirmChildren(
                    parentId,
                    nodes.stream()
                            .filter(node -> parentId.equals(node.parentId()))
                            .map(NetworkNode::id)
                            .toList()));
        }
    }

    // Checks

    private void checkFlows(ToLongFunction<String> getFeederWatts) {
        for (NetworkNode node : nodesById.values()) {
            assertThat(sumFlowWatts(node.id(), getFeederWatts))
                    .as("flow through " + node.id())
                    .isLessThanOrEqualTo(node.importLimitWatts());
        }
    }

    private long sumFlowWatts(String marketId, ToLongFunction<String> getFeederWatts) {
        return listIds(NodeKind.FEEDER).stream()
                .filter(id -> listPathIds(id).contains(marketId))
                .mapToLong(id -> BASE_WATTS + getFeederWatts.applyAsLong(id))
                .sum();
    }

    private void checkIdleNetwork() {
        runTicks(80);
        TreeAudit audit = new TreeAudit();
        for (int index = 0; index < SHARD_COUNT; index++) {
            audit.addShard(index, listQueries().get(index).listTreeNodes(), List.of());
            assertThat(listQueries().get(index).countRecoveringMarkets()).isZero();
        }
        Violations violations = new Violations();
        audit.check(violations);
        assertThat(violations.listExamples()).isEmpty();
        for (String id : listIds(NodeKind.FEEDER)) {
            assertThat(grid.getQuote(id).slots())
                    .as("prices of " + id)
                    .isNotEmpty()
                    .allMatch(slot -> slot.energyPrice() == TestGrid.ENERGY_PRICE);
            long minUnsoldWatts = listPathIds(id).stream()
                    .mapToLong(pathId ->
                            nodesById.get(pathId).importLimitWatts() - sumFlowWatts(pathId, this::sumScheduledWatts))
                    .min()
                    .orElseThrow();
            if (isAfterGate
                    && grid.getDevice(id).orders().stream()
                            .anyMatch(order -> order.filledWh() < order.terms().energyWh())) {
                assertThat(minUnsoldWatts)
                        .as("unsold headroom of " + id + ", which has a queue")
                        .isLessThanOrEqualTo(MAX_ROUNDING_WATTS);
            }
        }
    }

    // Observations

    private long sumScheduledWatts(String feederId) {
        return grid.getDevice(feederId).orders().stream()
                .flatMap(order -> order.schedule().stream())
                .mapToLong(DeviceDetail.Fill::powerWatts)
                .sum();
    }

    private List<String> listPathIds(String feederId) {
        return List.of(feederId, Objects.requireNonNull(nodesById.get(feederId).parentId()), ROOT_ID);
    }

    private List<String> listIds(NodeKind kind) {
        return nodesById.values().stream()
                .filter(node -> node.kind() == kind)
                .map(NetworkNode::id)
                .toList();
    }

    private List<ShardQueries> listQueries() {
        return grid.getShards().stream()
                .map(shard -> shard.getEngine().getQueries())
                .toList();
    }

    private boolean exists(String marketId) {
        return grid.getQueries(marketId).hasMarket(marketId);
    }

    private void addCount(String name) {
        countsByName.merge(name, 1L, Long::sum);
    }
}
