package org.gridmarket.shard.audit;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.log.MoveRecord;
import org.gridmarket.shard.ShardView;

/** Finds the events that a forced recovery lost from the shard that emitted them, and that a move had copied to another shard. */
final class LostEventFinder implements StoredShard.Visitor {
    private record Key(String deviceId, long sequence) {}

    private final Set<String> marketIds;
    private final Set<Key> emittedKeys = new HashSet<>();
    private final Map<Key, DeviceEvent> arrivedEvents = new HashMap<>();

    /** The copies of a move that may still fail. */
    private final Map<Key, DeviceEvent> pendingEvents = new HashMap<>();

    private LostEventFinder(Set<String> marketIds) {
        this.marketIds = marketIds;
    }

    /** Replays {@code shards} once more, unless {@code marketIds} is empty. It holds the events of those markets in memory. */
    static List<DeviceEvent> findEvents(List<StoredShard> shards, Set<String> marketIds) throws IOException {
        LostEventFinder finder = new LostEventFinder(marketIds);
        for (StoredShard shard : marketIds.isEmpty() ? List.<StoredShard>of() : shards) {
            finder.pendingEvents.clear();
            shard.replay(finder);
        }
        finder.arrivedEvents.keySet().removeAll(finder.emittedKeys);
        return List.copyOf(finder.arrivedEvents.values());
    }

    @Override
    public void onStart(long index, ShardView view, HistoryPrefix prefix) throws IOException {
        prefix.read(this);
    }

    @Override
    public void onEvent(DeviceEvent event) {
        if (marketIds.contains(event.getFeederId())) {
            emittedKeys.add(new Key(event.getDeviceId(), event.getSequence()));
        }
    }

    @Override
    public void onCopiedEvent(byte[] bytes, int offset, int length) {
        DeviceEvent event = DecodedEvent.decode(Arrays.copyOfRange(bytes, offset, offset + length), 0, length);
        if (marketIds.contains(event.getFeederId())) {
            pendingEvents.put(new Key(event.getDeviceId(), event.getSequence()), event);
        }
    }

    @Override
    public void onMove(MoveRecord record) {
        pendingEvents.forEach((key, event) -> {
            if (record.getMove().getMarketIdsList().contains(event.getFeederId())) {
                arrivedEvents.put(key, event);
            }
        });
        pendingEvents
                .values()
                .removeIf(event -> record.getMove().getMarketIdsList().contains(event.getFeederId()));
    }
}
