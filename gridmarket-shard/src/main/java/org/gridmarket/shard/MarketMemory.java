package org.gridmarket.shard;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import org.gridmarket.protocol.control.MemoryState;

/** The estimated memory of a node's markets, and the part of its heap that they may take. */
public record MarketMemory(long usedBytes, long limitBytes) {
    /** Queues, caches and subscriptions. */
    private static final long MAX_OTHER_BYTES = 256L << 20;

    /** Returns this process's limit. It leaves room for the snapshot of one of three shards. */
    static long computeLimitBytes() {
        long oldGenerationBytes = Math.min(
                // G1 reports the whole heap as the limit of its old generation, even with a fixed young one.
                readVmOption("MaxHeapSize") - readVmOption("NewSize"),
                ManagementFactory.getMemoryPoolMXBeans().stream()
                        .filter(pool -> pool.getType() == MemoryType.HEAP)
                        .mapToLong(pool -> pool.getUsage().getMax())
                        .filter(bytes -> bytes > 0)
                        .max()
                        .orElse(Runtime.getRuntime().maxMemory()));
        return (oldGenerationBytes - Math.min(MAX_OTHER_BYTES, oldGenerationBytes / 4)) / 4 * 3;
    }

    private static long readVmOption(String name) {
        return Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue());
    }

    /** Returns the use from which the node takes no more devices. The rest is for their orders. */
    public long getEnrolmentLimitBytes() {
        return limitBytes / 5 * 4;
    }

    /** Returns the use from which the node takes no more supply and limits for the next week. Orders stop below it. */
    public long getOperatorLimitBytes() {
        return limitBytes + limitBytes / 8;
    }

    /** Returns the most that the supply curves may take. They grow without any operation, as slots enter the horizon. */
    public long getCurveLimitBytes() {
        return limitBytes / 4;
    }

    public MemoryState getState() {
        if (usedBytes >= getOperatorLimitBytes()) {
            return MemoryState.MEMORY_EXHAUSTED;
        }
        if (usedBytes < getEnrolmentLimitBytes()) {
            return MemoryState.MEMORY_OK;
        }
        return usedBytes < limitBytes ? MemoryState.MEMORY_LOW : MemoryState.MEMORY_CRITICAL;
    }
}
