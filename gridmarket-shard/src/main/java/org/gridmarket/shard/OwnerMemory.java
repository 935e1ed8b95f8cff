package org.gridmarket.shard;

import com.google.common.base.Splitter;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.network.Device;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds the owners that may not take the last tenth of a node's memory. An owner is an aggregator id, or the prefixes of a token that has
 * sent commands. Measuring reads every device, so it happens only while memory is scarce, a few feeders after each entry.
 * One thread updates it, and any may read it.
 */
final class OwnerMemory {
    private static final long MIN_PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long DEVICES_PER_MILLISECOND = 25;

    /** Commands take the memory, so a pass is shorter while there are many. */
    private static final long DEVICES_PER_COMMAND = 2;

    private static final int SHARDS_PER_NODE = 3;

    /** Precedes each prefix in the name of an owner. No id contains it. */
    private static final String PREFIX_MARK = "\n";

    private final Map<String, String> ownersByPrefix = new HashMap<>();
    private volatile Map<String, Long> bytesByOwner = Map.of();
    private @Nullable Pass pass;
    private int maxPrefixLength;
    private long entryNanos = System.nanoTime();

    /** A feeder is read whole, and later entries repay the debt. */
    private long deviceBudget;

    /** One measurement, with the markets that it has yet to read. */
    private record Pass(Iterator<String> marketIds, Object2LongOpenHashMap<String> bytesByOwner, long startNanos) {}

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

    /** Continues the measurement after {@code entry}, and returns the number of devices that it has read. */
    int recordEntry(LogEntry entry, int commandCount, long nowNanos, ShardQueries queries) {
        // A slow entry earns no more than a tick, or it would slow the next one too.
        long elapsedMillis = Math.min(MarketShard.TICK_MILLIS, TimeUnit.NANOSECONDS.toMillis(nowNanos - entryNanos));
        entryNanos = nowNanos;
        if (entry.getMemoryState() == MemoryState.MEMORY_OK) {
            bytesByOwner = Map.of();
            ownersByPrefix.clear();
            pass = null;
            return 0;
        }
        entry.getCommandBatchesList().forEach(this::recordPrefixes);
        deviceBudget = Math.min(0, deviceBudget)
                + DEVICES_PER_MILLISECOND * elapsedMillis
                + DEVICES_PER_COMMAND * commandCount;
        if (pass == null || (!pass.marketIds().hasNext() && nowNanos - pass.startNanos() > MIN_PASS_INTERVAL_NANOS)) {
            pass = new Pass(queries.listSortedMarketIds().iterator(), new Object2LongOpenHashMap<>(), nowNanos);
        }
        int deviceCount = 0;
        while (deviceCount < deviceBudget && pass.marketIds().hasNext()) {
            deviceCount += queries.visitOrderBytes(
                    pass.marketIds().next(),
                    ownersByPrefix.isEmpty() ? null : this::findPrefixOwner,
                    pass.bytesByOwner()::addTo);
        }
        deviceBudget -= deviceCount;
        if (!pass.marketIds().hasNext()) {
            bytesByOwner = pass.bytesByOwner();
        }
        return deviceCount;
    }

    private void recordPrefixes(ScopedCommandBatch batch) {
        List<String> prefixes = batch.getDeviceIdPrefixesList();
        if (!prefixes.contains("") && !ownersByPrefix.keySet().containsAll(prefixes)) {
            String owner = PREFIX_MARK + String.join(PREFIX_MARK, prefixes);
            for (String prefix : prefixes) {
                ownersByPrefix.put(prefix, owner);
                maxPrefixLength = Math.max(maxPrefixLength, prefix.length());
            }
        }
    }

    private String findPrefixOwner(String deviceId) {
        for (int length = Math.min(maxPrefixLength, deviceId.length()); length > 0; length--) {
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
