package org.gridmarket.shard;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.protocol.v1.log.LogEntry;

/**
 * Finds the owners that may not take the last tenth of a node's memory. Measuring visits every device, so it happens only while memory
 * is scarce. One thread updates it, and any may read it.
 */
final class OwnerMemory {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int SHARDS_PER_NODE = 3;

    private volatile Map<String, Long> bytesByOwner = Map.of();
    private long measurementNanos;

    void recordEntry(LogEntry entry, long nowNanos, Supplier<Map<String, Long>> measurement) {
        if (entry.getMemoryState() == MemoryState.MEMORY_OK) {
            bytesByOwner = Map.of();
        } else if (bytesByOwner.isEmpty() || nowNanos - measurementNanos > INTERVAL_NANOS) {
            bytesByOwner = measurement.get();
            measurementNanos = nowNanos;
        }
    }

    /** Returns the owners that hold more than the shard's part of the free memory. A shard's only owner may take all of it. */
    List<String> listFullOwners(MarketMemory node) {
        Map<String, Long> measured = bytesByOwner;
        long freeBytes = node.limitBytes() - node.usedBytes();
        if (measured.size() < 2 || freeBytes > node.limitBytes() / 10) {
            return List.of();
        }
        return measured.entrySet().stream()
                .filter(owner -> owner.getValue() > freeBytes / SHARDS_PER_NODE)
                .map(Map.Entry::getKey)
                .toList();
    }
}
