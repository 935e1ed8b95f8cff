package org.gridmarket.server.grpc;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.gridmarket.shard.ShardLeader;

/**
 * Tells all streams of a leader about an entry in one task. The apply thread then wakes one thread, and the responses for a peer's
 * clients leave in one frame. It is thread-safe.
 */
final class EntryDispatcher {
    private final Executor executor;
    private final Map<ShardLeader, Group> groupsByLeader = new HashMap<>();

    EntryDispatcher(Executor executor) {
        this.executor = executor;
    }

    synchronized void addListener(ShardLeader leader, ShardLeader.Listener listener) {
        Group group = groupsByLeader.computeIfAbsent(leader, key -> new Group());
        group.listeners.add(listener);
        // Adding the group again has no effect, unless the leader has stopped. The new listener must then hear of that.
        leader.addListener(group);
    }

    synchronized void removeListener(ShardLeader leader, ShardLeader.Listener listener) {
        Group group = groupsByLeader.get(leader);
        if (group != null && group.listeners.remove(listener) && group.listeners.isEmpty()) {
            groupsByLeader.remove(leader);
            leader.removeListener(group);
        }
    }

    private final class Group implements ShardLeader.Listener {
        final Set<ShardLeader.Listener> listeners = ConcurrentHashMap.newKeySet();

        @Override
        public void onEntryApplied(boolean isTick) {
            executor.execute(() -> listeners.forEach(listener -> listener.onEntryApplied(isTick)));
        }

        @Override
        public void onLeaderStop() {
            listeners.forEach(ShardLeader.Listener::onLeaderStop);
        }
    }
}
