package org.gridmarket.client;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.protocol.v1.OpenStream;

/**
 * A flow of events or quotes that survives changes of leader.
 *
 * <p>Its listener gets one call at a time for each shard, and concurrent calls for different shards. A slow listener
 * slows the shard's stream instead of filling a queue.
 */
public abstract sealed class Subscription implements AutoCloseable permits EventSubscription, QuoteSubscription {
    private final Set<String> marketIds;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private volatile Map<Integer, List<String>> marketIdsByShardId = Map.of();

    /** An empty {@code marketIds} covers every shard. */
    Subscription(Collection<String> marketIds) {
        this.marketIds = Collections.unmodifiableSet(new LinkedHashSet<>(marketIds));
    }

    /**
     * Returns a future that completes on {@link #close}. It fails if the token is rejected, a market is unknown, the
     * listener throws or the client is closed.
     */
    public final CompletableFuture<Void> getCompletion() {
        return completion;
    }

    /** Stops delivery. A call of the listener that has already begun may still be running. */
    @Override
    public final void close() {
        completion.complete(null);
    }

    final void fail(Throwable failure) {
        completion.completeExceptionally(Futures.unwrap(failure));
    }

    final Set<String> getMarketIds() {
        return marketIds;
    }

    final List<String> listMarketIds(int shardId) {
        return marketIdsByShardId.getOrDefault(shardId, List.of());
    }

    boolean coversShard(int shardId) {
        return !completion.isDone() && marketIdsByShardId.containsKey(shardId);
    }

    /** Groups the markets by shard, and returns the shards whose streams must be reopened. */
    Set<Integer> assignShards(RoutingTable table) {
        Map<Integer, List<String>> previous = marketIdsByShardId;
        Map<Integer, List<String>> current = marketIds.isEmpty()
                ? table.shards().keySet().stream().collect(Collectors.toMap(id -> id, id -> List.of()))
                : marketIds.stream()
                        .filter(table.markets()::containsKey)
                        .collect(Collectors.groupingBy(table::getShardId));
        marketIdsByShardId = current;
        return Stream.concat(previous.keySet().stream(), current.keySet().stream())
                .filter(shardId -> !Objects.equals(previous.get(shardId), current.get(shardId)))
                .collect(Collectors.toSet());
    }

    /** Adds this subscription to the request that opens a shard's stream. */
    abstract void addRequest(OpenStream.Builder open);
}
