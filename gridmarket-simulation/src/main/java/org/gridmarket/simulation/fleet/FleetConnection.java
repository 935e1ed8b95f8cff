package org.gridmarket.simulation.fleet;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.EventListener;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.MarketClock;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.client.ShardState;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.simulation.statistics.EventTotals;
import org.gridmarket.simulation.statistics.SlotGrid;
import org.jspecify.annotations.Nullable;

/** One partition's client: its markets, the cluster's clock, its events, and the first asynchronous failure. */
final class FleetConnection implements AutoCloseable {
    /** The real time between two checks of the clock for input that is due. */
    static final long POLL_MILLIS = 2;

    private static final long FINALITY_POLL_MILLIS = 100;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(10);

    private final ClusterFile cluster;
    private final Scenario scenario;
    private final Partition partition;
    private final RoutingTable routing;
    private final List<String> feederIds;
    private final GridClient client;
    private final FleetClock clock;
    private final EventTotals totals;
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final Violations violations = new Violations();
    private final EventAudit audit = new EventAudit(violations);

    /** For each shard of another partition, the position after its last decision for this partition's feeders. */
    private final Map<Integer, Long> requiredPositionsByShardId = new ConcurrentHashMap<>();

    private volatile boolean closed;
    private volatile @Nullable FleetConnection otherConnection;
    private @Nullable EventSubscription subscription;

    FleetConnection(ClusterFile cluster, Scenario scenario, Partition partition) {
        this.cluster = cluster;
        this.scenario = scenario;
        this.partition = partition;
        MarketClock reading;
        try (GridClient probe = GridClient.create(ClientOptions.of(cluster).withTimeout(CONNECT_TIMEOUT))) {
            routing = Futures.await(probe.getQueries().getRoutingTable());
            reading = Futures.await(probe.getQueries().getTradingClock());
        }
        for (NetworkNode node : scenario.getNetwork().getNodes()) {
            if (!routing.markets().containsKey(node.id())) {
                throw new InvalidInputException(
                        "network.csv: node_id '" + node.id() + "' has no market in the cluster");
            }
        }
        feederIds = scenario.getNetwork().getNodes().stream()
                .filter(node -> node.kind() == NodeKind.FEEDER && ownsMarket(node.id()))
                .map(NetworkNode::id)
                .toList();
        totals = new EventTotals(SlotGrid.startingAt(
                scenario.getStartMillis(), scenario.getParameters().getSlotMillis()));
        client = GridClient.create(ClientOptions.of(cluster).withTimeout(OUTAGE_TIMEOUT));
        clock = new FleetClock(reading, client.getQueries()::getTradingClock);
    }

    GridClient getClient() {
        return client;
    }

    boolean ownsMarket(String marketId) {
        return partition.containsShard(
                Objects.requireNonNull(routing.markets().get(marketId)).initialShardId());
    }

    List<String> getFeederIds() {
        return feederIds;
    }

    /** Returns the shards whose events and settlement this partition records. */
    Set<Integer> listShardIds() {
        return Sets.filter(
                Futures.await(client.getQueries().getRoutingTable()).shards().keySet(), partition::containsShard);
    }

    /** Returns the market time, and requests a new reading if one is due. Only the fleet's thread may call it. */
    long pollClock() {
        rethrowFailure();
        clock.refreshReading(System.nanoTime());
        return clock.getMarketMillis(System.nanoTime());
    }

    double computeRealMillisUntil(long marketMillis) {
        return toRealMillis(marketMillis - clock.getMarketMillis(System.nanoTime()));
    }

    double toRealMillis(long marketDurationMillis) {
        return marketDurationMillis / clock.getSpeed();
    }

    /**
     * Subscribes to events, and returns once the past ones have been delivered. The two listeners receive the same
     * events unless a feeder has moved between the shards of two partitions.
     *
     * @param feederListener receives the events of the feeders whose commands this partition sends
     * @param shardListener receives the events that the partition's shards emit, which their settlement covers
     */
    void subscribeEvents(Consumer<DecodedEvent> feederListener, EventListener shardListener) {
        Set<String> followedFeederIds = Set.copyOf(feederIds);
        subscription = client.subscribeEvents(
                EventSelection.FROM_START
                        .withFeeders(partition.count() == 1 ? List.of() : feederIds)
                        .withWholeShards(partition::containsShard),
                (shardId, event) -> {
                    if (partition.count() == 1
                            || (routing.markets().containsKey(event.getFeederId())
                                    && ownsMarket(event.getFeederId()))) {
                        synchronized (totals) {
                            totals.add(event);
                            // The subscription follows only the scenario's feeders to the shards of other partitions.
                            if (partition.count() == 1 || followedFeederIds.contains(event.getFeederId())) {
                                audit.accept(event);
                            }
                        }
                        if (!partition.containsShard(shardId) && event.getCommand() != null) {
                            requiredPositionsByShardId.put(shardId, event.getPosition() + 1);
                        }
                        feederListener.accept(event);
                    }
                    if (partition.containsShard(shardId)) {
                        shardListener.onEvent(shardId, event);
                    }
                });
        watchForFailure(subscription.getCompletion());
        awaitPastEvents(listUsedShardIds());
    }

    /** Returns the partition's shards, and those that its feeders have moved to. */
    private Set<Integer> listUsedShardIds() {
        Set<Integer> shardIds = new HashSet<>(listShardIds());
        feederIds.forEach(feederId -> shardIds.add(routing.getShardId(feederId)));
        return shardIds;
    }

    /** Returns a market time that no later decision for this partition precedes, whatever the nodes' clocks read. */
    long readEarliestShardMillis() {
        return Futures.await(Futures.gather(listUsedShardIds(), client.getQueries()::getShard)).values().stream()
                .mapToLong(ShardState::marketMillis)
                .min()
                .orElseGet(this::pollClock);
    }

    /** Returns {@link #requiredPositionsByShardId} once it includes every command that has been decided. */
    Map<Integer, Long> readRequiredPositions() throws InterruptedException {
        client.awaitIdle();
        rethrowFailure();
        RoutingTable table = Futures.await(client.getQueries().getRoutingTable());
        awaitPastEvents(feederIds.stream()
                .map(table::getShardId)
                .filter(shardId -> !partition.containsShard(shardId))
                .collect(Collectors.toSet()));
        return Map.copyOf(requiredPositionsByShardId);
    }

    private void awaitPastEvents(Set<Integer> shardIds) {
        Map<Integer, CompletableFuture<ShardState>> states = Maps.toMap(shardIds, client.getQueries()::getShard);
        awaitEvents(Maps.transformValues(states, state -> Futures.await(state).historyPosition()));
    }

    /**
     * Waits until the ended slots are final, because a supply point posts its last correction after its feeders have closed.
     *
     * @return the start of the running slot
     */
    long awaitFinalSlots() throws InterruptedException {
        long nowMillis = pollClock();
        long slotStartMillis = nowMillis - nowMillis % scenario.getParameters().getSlotMillis();
        long startNanos = System.nanoTime();
        RoutingTable table = Futures.await(client.getQueries().getRoutingTable());
        for (NetworkNode root : scenario.getNetwork().getRoots()) {
            while (partition.containsShard(table.getShardId(root.id()))
                    && Futures.await(client.getQueries().getMarket(root.id())).finalBeforeMillis() < slotStartMillis) {
                if (System.nanoTime() - startNanos > OUTAGE_TIMEOUT.toNanos()) {
                    throw new InvalidInputException("market '" + root.id() + "' has not closed its ended slots within "
                            + OUTAGE_TIMEOUT.toMinutes() + " minutes");
                }
                Thread.sleep(FINALITY_POLL_MILLIS);
            }
        }
        return slotStartMillis;
    }

    void awaitEvents(Map<Integer, Long> positionsByShardId) {
        if (subscription != null) {
            Futures.await(subscription.awaitPositions(positionsByShardId));
        }
    }

    /** Sends a command after the device's earlier ones. It blocks while the client has too many pending. */
    void sendCommand(OrderRow row, String feederId, Consumer<CommandResult> callback) throws InterruptedException {
        client.awaitCapacity();
        CommandRequest request = new CommandRequest(row.deviceId(), row.action(), row.orderId(), row.terms());
        watchForFailure(client.submitNext(request, feederId).thenAccept(callback));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback stores the failure.
    void watchForFailure(CompletableFuture<?> future) {
        future.whenComplete((result, exception) -> {
            if (exception != null) {
                recordFailure(Futures.unwrap(exception));
            }
        });
    }

    /** Stores the first failure. Those that {@link #close} causes are ignored. */
    void recordFailure(Throwable exception) {
        if (!closed) {
            failure.compareAndSet(null, exception);
        }
    }

    void rethrowFailure() {
        Throwable exception = failure.get();
        if (exception != null) {
            Throwables.throwIfUnchecked(exception);
            throw new IllegalStateException(exception);
        }
    }

    Violations getViolations() {
        return violations;
    }

    FleetFigures getFigures() {
        synchronized (totals) {
            return new FleetFigures(
                    clock.getMarketMillis(System.nanoTime()),
                    totals.getCommandCount(),
                    totals.countRefusals(),
                    totals.getEventCount(),
                    totals.boughtWh.computeSum(),
                    totals.soldWh.computeSum(),
                    totals.curtailedWh.computeSum());
        }
    }

    /** Returns a connection for {@code otherPartition}, which {@link #close} also closes. */
    FleetConnection openConnection(Partition otherPartition) {
        FleetConnection other = new FleetConnection(cluster, scenario, otherPartition);
        otherConnection = other;
        if (closed) {
            other.close();
        }
        return other;
    }

    Partition getPartition() {
        return partition;
    }

    @Override
    public void close() {
        closed = true;
        FleetConnection other = otherConnection;
        if (other != null) {
            other.close();
        }
        client.close();
    }
}
