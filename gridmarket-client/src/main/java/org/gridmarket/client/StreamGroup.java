package org.gridmarket.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.gridmarket.protocol.access.DeviceScope;
import org.jspecify.annotations.Nullable;

/** One stream per shard for one token. The streams carry commands, routed by feeder, at most one subscription, and a gateway's shared feeds. */
final class StreamGroup {
    private static final int NO_SHARD = -1;

    /** How soon a subscription notices a new shard or a moved market. */
    private static final Duration MAX_TABLE_AGE = Duration.ofSeconds(5);

    /** A command that awaits a fresh routing table. {@code refusingShardId} did not know its device. */
    private record Unrouted(PendingCommand command, int refusingShardId) {}

    private final Routing routing;
    private final String token;
    private final LongAdder overloadRefusals;
    private final boolean usesRelays;
    private final Map<Set<String>, CellStream> cellsByAddresses = new ConcurrentHashMap<>();
    private final Map<Integer, ShardStream> streamsByShardId = new ConcurrentHashMap<>();
    private final Map<String, List<Unrouted>> unroutedByFeederId = new ConcurrentHashMap<>();
    private final Map<EventSubscription, DeviceScope> sharedFeeds = new ConcurrentHashMap<>();
    private volatile long maxSilenceNanos;
    private volatile List<Integer> unreachableShardIds = List.of();
    private volatile @Nullable Subscription subscription;
    private long subscribedTableVersion;

    /** The table by which the queued commands were routed. It is empty while they are being routed again. */
    private volatile RoutingTable commandTable = RoutingTable.EMPTY;

    private volatile boolean tableRequested;
    private volatile boolean retryRequested;

    StreamGroup(Routing routing, String token, LongAdder overloadRefusals, boolean usesRelays) {
        this.usesRelays = usesRelays;
        this.routing = routing;
        this.token = token;
        this.overloadRefusals = overloadRefusals;
    }

    String getToken() {
        return token;
    }

    @Nullable
    Subscription getSubscription() {
        return subscription;
    }

    Map<EventSubscription, DeviceScope> getSharedFeeds() {
        return sharedFeeds;
    }

    /** Returns the stream to the nodes that hold {@code shardId}, or null if the group calls the leader directly. */
    @Nullable
    CellStream findCell(int shardId) {
        Set<String> addresses = routing.getTable().listReplicas(shardId).stream()
                .map(RoutingTable.Node::grpcAddress)
                .collect(Collectors.toSet());
        return usesRelays && !addresses.isEmpty()
                ? cellsByAddresses.computeIfAbsent(
                        addresses, key -> new CellStream(routing.getConnections(), token, List.copyOf(key)))
                : null;
    }

    boolean usesRelays() {
        return usesRelays;
    }

    /** Returns whether a relay now carries a call. */
    boolean usesGateway() {
        return streamsByShardId.values().stream().anyMatch(ShardStream::isRelayed);
    }

    long getMaxSilenceNanos() {
        return maxSilenceNanos;
    }

    List<Integer> listUnreachableShardIds() {
        return unreachableShardIds;
    }

    /** Starts to carry the events of {@code scope}, beside any number of other such feeds. */
    synchronized void addSharedFeed(EventSubscription feed, DeviceScope scope) {
        feed.assignShards(routing.getTable()).forEach(this::getStream);
        sharedFeeds.put(feed, scope);
        streamsByShardId.values().forEach(ShardStream::updateFeeds);
    }

    void countOverloadRefusals(int commandCount) {
        overloadRefusals.add(commandCount);
    }

    long getTableVersion() {
        return commandTable.version();
    }

    void route(PendingCommand command) {
        if (!tryRoute(command)) {
            synchronized (this) {
                followTable();
                if (!tryRoute(command)) {
                    reroute(command, NO_SHARD);
                }
            }
        }
    }

    private boolean tryRoute(PendingCommand command) {
        RoutingTable table = commandTable;
        RoutingTable.Market feeder = table.markets().get(command.feederId());
        return feeder != null
                && !unroutedByFeederId.containsKey(command.feederId())
                && getStream(feeder.shardId()).tryEnqueue(command, table.version());
    }

    /** Asks for a refresh of the table, because a market is moving. It takes no lock, so a stream may hold its own. */
    void requestTable(boolean retriesHeldCommands) {
        tableRequested = true;
        if (retriesHeldCommands) {
            retryRequested = true;
        }
    }

    /**
     * Adopts the latest table. The held commands and all unanswered commands of moved feeders go to their shards in the
     * order of submission, before any new command. One that the old shard has decided is a repeat on the new one.
     */
    private synchronized void followTable() {
        RoutingTable previous = commandTable;
        RoutingTable table = routing.getTable();
        if (table.version() == previous.version() && !retryRequested) {
            return;
        }
        retryRequested = false;
        sharedFeeds.keySet().forEach(feed -> feed.assignShards(table).forEach(this::getStream));
        commandTable = RoutingTable.EMPTY;
        Set<String> movedIds = table.findMovedMarketIds(previous);
        long nowNanos = System.nanoTime();
        List<PendingCommand> commands = new ArrayList<>();
        streamsByShardId.values().forEach(stream -> commands.addAll(stream.removeCommands(movedIds)));
        commands.sort(PendingCommand.compareBySubmission(nowNanos));
        for (PendingCommand command : commands) {
            if (command.deadlineNanos() - nowNanos > 0) {
                getStream(table.getShardId(command.feederId())).enqueue(command);
            } else {
                routing.getConnections().runCallback(() -> command.callback().accept(CommandOutcomes.MOVING));
            }
        }
        commandTable = table;
    }

    /** Routes {@code command} after a refresh, in case its feeder is new or has moved. Later commands wait behind it. */
    @SuppressWarnings("FutureReturnValueIgnored") // routeWaiting handles the failure.
    synchronized void reroute(PendingCommand command, int refusingShardId) {
        List<Unrouted> waiting = unroutedByFeederId.computeIfAbsent(command.feederId(), id -> new ArrayList<>());
        waiting.add(new Unrouted(command, refusingShardId));
        if (waiting.size() == 1) {
            (refusingShardId == NO_SHARD ? routing.resolve(token, List.of(command.feederId())) : routing.refresh(token))
                    .whenComplete((table, failure) -> routeWaiting(command.feederId(), failure));
        }
    }

    private synchronized void detachSubscription() {
        subscription = null;
        streamsByShardId.values().forEach(ShardStream::disconnect);
    }

    /** Starts to carry {@code newSubscription} and returns true, unless the group already carries one. */
    synchronized boolean trySubscribe(Subscription newSubscription) {
        if (subscription != null) {
            return false;
        }
        openStreams(newSubscription);
        return true;
    }

    void maintain(long nowNanos) {
        followTable();
        maintainSubscription();
        sharedFeeds.keySet().removeIf(feed -> feed.getCompletion().isDone());
        cellsByAddresses.values().forEach(cell -> cell.maintain(nowNanos));
        long silenceNanos = 0;
        for (ShardStream stream : streamsByShardId.values()) {
            stream.maintain(nowNanos);
            silenceNanos = Math.max(silenceNanos, stream.getSilenceNanos(nowNanos));
        }
        maxSilenceNanos = silenceNanos;
        unreachableShardIds = streamsByShardId.entrySet().stream()
                .filter(entry -> entry.getValue().isLeaderUnreachable(nowNanos))
                .map(Map.Entry::getKey)
                .toList();
        if (!sharedFeeds.isEmpty()) {
            routing.refreshIfOlderThan(MAX_TABLE_AGE, token);
        }
        if (tableRequested) {
            tableRequested = false;
            routing.refreshIfOlderThan(RoutedCall.RETRY_DELAY, token);
        }
    }

    void close() {
        ClientException closed = ClientException.createClosed();
        streamsByShardId.values().forEach(stream -> stream.fail(closed));
        cellsByAddresses.values().forEach(CellStream::close);
    }

    private synchronized void maintainSubscription() {
        Subscription current = subscription;
        if (current == null) {
            return;
        }
        if (current.getCompletion().isDone()) {
            detachSubscription();
        } else if (routing.getTable().version() != subscribedTableVersion) {
            openStreams(current);
        } else {
            routing.refreshIfOlderThan(MAX_TABLE_AGE, token);
        }
    }

    private void openStreams(Subscription current) {
        RoutingTable table = routing.getTable();
        subscribedTableVersion = table.version();
        Set<Integer> changedShardIds = current.assignShards(table);
        subscription = current;
        changedShardIds.forEach(shardId -> getStream(shardId).disconnect());
    }

    private synchronized void routeWaiting(String feederId, @Nullable Throwable failure) {
        followTable();
        RoutingTable.Market feeder = commandTable.markets().get(feederId);
        List<PendingCommand> unroutable = new ArrayList<>();
        for (Unrouted unrouted : unroutedByFeederId.getOrDefault(feederId, List.of())) {
            if (feeder != null && feeder.shardId() != unrouted.refusingShardId()) {
                getStream(feeder.shardId()).enqueue(unrouted.command());
            } else {
                unroutable.add(unrouted.command());
            }
        }
        unroutedByFeederId.remove(feederId);
        if (!unroutable.isEmpty()) {
            CommandResult result =
                    failure == null ? new CommandResult.UnknownDevice() : Futures.toCommandResult(failure);
            routing.getConnections()
                    .runCallback(() ->
                            unroutable.forEach(command -> command.callback().accept(result)));
        }
    }

    private ShardStream getStream(int shardId) {
        return streamsByShardId.computeIfAbsent(shardId, id -> new ShardStream(this, routing, id));
    }
}
