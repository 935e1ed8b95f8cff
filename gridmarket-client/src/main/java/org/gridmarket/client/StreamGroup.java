package org.gridmarket.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One stream per shard for one token. The streams carry commands, routed by feeder, and at most one subscription. */
final class StreamGroup {
    private static final int NO_SHARD = -1;

    /** How soon a subscription notices a new shard or a moved market. */
    private static final Duration MAX_TABLE_AGE = Duration.ofSeconds(5);

    /** A command that awaits a fresh routing table. {@code refusingShardId} did not know its device. */
    private record Unrouted(PendingCommand command, int refusingShardId) {}

    private final Routing routing;
    private final String token;
    private final LongAdder overloadRefusals;
    private final Map<Integer, ShardStream> streamsByShardId = new ConcurrentHashMap<>();
    private final Map<String, List<Unrouted>> unroutedByFeederId = new ConcurrentHashMap<>();
    private volatile @Nullable Subscription subscription;
    private long subscribedTableVersion;

    StreamGroup(Routing routing, String token, LongAdder overloadRefusals) {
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

    void countOverloadRefusals(int commandCount) {
        overloadRefusals.add(commandCount);
    }

    void route(PendingCommand command) {
        RoutingTable.Market feeder = routing.getTable().markets().get(command.feederId());
        if (feeder == null || unroutedByFeederId.containsKey(command.feederId())) {
            reroute(command, NO_SHARD);
        } else {
            getStream(feeder.shardId()).enqueue(command);
        }
    }

    /** Routes {@code command} after a refresh, in case its feeder is new or has moved. Later commands wait behind it. */
    @SuppressWarnings("FutureReturnValueIgnored") // routeWaiting handles the failure.
    synchronized void reroute(PendingCommand command, int refusingShardId) {
        List<Unrouted> waiting = unroutedByFeederId.computeIfAbsent(command.feederId(), id -> new ArrayList<>());
        waiting.add(new Unrouted(command, refusingShardId));
        if (waiting.size() == 1) {
            routing.refresh(token).whenComplete((table, failure) -> routeWaiting(command.feederId(), failure));
        }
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
        maintainSubscription();
        streamsByShardId.values().forEach(stream -> stream.maintain(nowNanos));
    }

    void close() {
        ClientException closed = ClientException.createClosed();
        streamsByShardId.values().forEach(stream -> stream.fail(closed));
    }

    private synchronized void maintainSubscription() {
        Subscription current = subscription;
        if (current == null) {
            return;
        }
        if (current.getCompletion().isDone()) {
            subscription = null;
            streamsByShardId.values().forEach(ShardStream::disconnect);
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
        RoutingTable.Market feeder = routing.getTable().markets().get(feederId);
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
