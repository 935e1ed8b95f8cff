package org.gridmarket.client;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import java.util.Map;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.ChangeFeeds;
import org.gridmarket.protocol.v1.OpenStream;
import org.jspecify.annotations.Nullable;

/** The subscriptions that share one call to a shard, each for its own devices. It is not thread-safe. */
final class SharedFeeds {

    private final int shardId;
    private final BiMap<Integer, EventSubscription> subscriptionsById = HashBiMap.create();
    private int lastId;

    SharedFeeds(int shardId) {
        this.shardId = shardId;
    }

    /** Opens and closes feeds to match {@code requested}, and returns the request that tells the shard, or null if none changed. */
    @Nullable
    ChangeFeeds update(Map<EventSubscription, DeviceScope> requested) {
        ChangeFeeds.Builder change = ChangeFeeds.newBuilder();
        subscriptionsById.forEach((id, subscription) -> {
            if (!subscription.coversShard(shardId)) {
                change.addClosedIds(id);
            }
        });
        change.getClosedIdsList().forEach(subscriptionsById::remove);
        requested.forEach((subscription, scope) -> {
            if (!subscriptionsById.containsValue(subscription) && subscription.coversShard(shardId)) {
                subscriptionsById.put(++lastId, subscription);
                OpenStream.Builder open = OpenStream.newBuilder().setShardId(shardId);
                subscription.addRequest(open);
                change.addOpenedBuilder()
                        .setId(lastId)
                        .setEvents(open.getEvents())
                        .addAllDeviceIdPrefixes(scope.prefixes())
                        .setAggregatorId(scope.aggregatorId());
            }
        });
        return change.getOpenedCount() + change.getClosedIdsCount() == 0 ? null : change.build();
    }

    /** Returns null for a closed feed, whose last items may still arrive. */
    @Nullable
    EventSubscription find(int id) {
        return subscriptionsById.get(id);
    }

    /** Closes a feed, which the next update opens again from its position. */
    ChangeFeeds close(int id) {
        subscriptionsById.remove(id);
        return ChangeFeeds.newBuilder().addClosedIds(id).build();
    }

    boolean isEmpty() {
        return subscriptionsById.isEmpty();
    }

    void clear() {
        subscriptionsById.clear();
    }
}
