package org.gridmarket.shard;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.network.Device;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;

/**
 * Finds the owners that may not take the last tenth of a node's memory. An owner is an aggregator id, or the prefixes of a token that has
 * sent commands. Measuring visits every device, so it happens only while memory is scarce. One thread updates it, and any may read it.
 */
final class OwnerMemory {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int SHARDS_PER_NODE = 3;

    /** Precedes each prefix in the name of an owner. No id contains it. */
    private static final String PREFIX_MARK = "\n";

    private final Map<String, String> ownersByPrefix = new HashMap<>();
    private volatile Map<String, Long> bytesByOwner = Map.of();
    private long measurementNanos;

    /** Returns a test of a device's id and aggregator id, for a result of {@link #listFullOwners}. */
    static BiPredicate<String, String> createDeviceFilter(List<String> owners) {
        List<DeviceScope> scopes = owners.stream()
                .map(owner -> owner.startsWith(PREFIX_MARK)
                        ? new DeviceScope(
                                Splitter.on(PREFIX_MARK).splitToList(owner.substring(1)), Device.NO_AGGREGATOR)
                        : new DeviceScope(List.of(), owner))
                .toList();
        return (deviceId, aggregatorId) -> scopes.stream().anyMatch(scope -> scope.contains(deviceId, aggregatorId));
    }

    void recordEntry(LogEntry entry, long nowNanos, ShardQueries queries) {
        if (entry.getMemoryState() == MemoryState.MEMORY_OK) {
            bytesByOwner = Map.of();
            ownersByPrefix.clear();
            return;
        }
        entry.getCommandBatchesList().forEach(this::recordPrefixes);
        if (bytesByOwner.isEmpty() || nowNanos - measurementNanos > INTERVAL_NANOS) {
            bytesByOwner = queries.estimateOrderBytesByOwner(ownersByPrefix.isEmpty() ? null : this::findPrefixOwner);
            measurementNanos = nowNanos;
        }
    }

    private void recordPrefixes(ScopedCommandBatch batch) {
        List<String> prefixes = batch.getDeviceIdPrefixesList();
        if (!prefixes.contains("") && !ownersByPrefix.keySet().containsAll(prefixes)) {
            String owner = PREFIX_MARK + String.join(PREFIX_MARK, prefixes);
            prefixes.forEach(prefix -> ownersByPrefix.put(prefix, owner));
        }
    }

    private String findPrefixOwner(String deviceId) {
        for (int length = deviceId.length(); length > 0; length--) {
            String owner = DeviceScope.isPrefixLength(deviceId, length)
                    ? ownersByPrefix.get(deviceId.substring(0, length))
                    : null;
            if (owner != null) {
                return owner;
            }
        }
        return Device.NO_AGGREGATOR;
    }

    /** Returns the owners that hold more than the shard's part of the free memory. A shard's only owner may take all of it. */
    List<String> listFullOwners(MarketMemory node) {
        Map<String, Long> measured = bytesByOwner;
        long freeBytes = node.limitBytes() - node.usedBytes();
        if (measured.size() < 2 || freeBytes > node.limitBytes() / 10) {
            return List.of();
        }
        return measured.entrySet().stream()
                .filter(owner -> !owner.getKey().isEmpty() && owner.getValue() > freeBytes / SHARDS_PER_NODE)
                .map(Map.Entry::getKey)
                .toList();
    }
}
