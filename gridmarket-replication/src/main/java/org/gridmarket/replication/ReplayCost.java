package org.gridmarket.replication;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Remembers the CPU time that recent entries took, to estimate what a backlog costs. One thread records, and any may read. */
final class ReplayCost {
    private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int MAX_CHECKPOINT_COUNT = 8192;
    private static final int MEAN_ENTRY_COUNT = 32;

    /** The entries of a backlog can cost more than the recent ones, and a starting replica has measured none. */
    private static final long MIN_ENTRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** The total after each of some entries. */
    private final NavigableMap<Long, Long> totalNanosByIndex = new TreeMap<>(Map.of(0L, 0L));

    private volatile long totalNanos;
    private volatile long meanEntryNanos;

    /** @param isTypical false if later entries will not repeat the entry's work, such as its copies for a snapshot */
    synchronized void recordEntry(long index, long cpuNanos, boolean isTypical) {
        if (isTypical) {
            meanEntryNanos += (cpuNanos - meanEntryNanos) / MEAN_ENTRY_COUNT;
        }
        addCost(index, cpuNanos);
    }

    /** Records an estimate for the entries of a loaded snapshot, which a peer needs only if it is clearly behind that. */
    synchronized void recordSnapshot(long index, long cpuNanos) {
        addCost(Math.max(totalNanosByIndex.lastKey(), index - MEAN_ENTRY_COUNT / 2), cpuNanos);
    }

    private synchronized void addCost(long index, long cpuNanos) {
        totalNanos += cpuNanos;
        if (totalNanos - totalNanosByIndex.lastEntry().getValue() >= RESOLUTION_NANOS) {
            totalNanosByIndex.put(index, totalNanos);
        }
        if (totalNanosByIndex.size() > MAX_CHECKPOINT_COUNT) {
            totalNanosByIndex.pollFirstEntry();
        }
    }

    long getTotalNanos() {
        return totalNanos;
    }

    /** Returns about the total after the entry at {@code index}, or more if that entry is no longer remembered. */
    synchronized long getTotalNanosAt(long index) {
        return totalNanosByIndex
                .floorEntry(Math.max(index, totalNanosByIndex.firstKey()))
                .getValue();
    }

    /** Returns about the cost of the applied entries after {@code index}. */
    synchronized long estimateNanos(long index) {
        return totalNanos - getTotalNanosAt(index);
    }

    /** Estimates the cost of {@code entryCount} entries that this replica has not applied. */
    Backlog estimateBacklog(long entryCount) {
        return entryCount <= 0
                ? Backlog.EMPTY
                : new Backlog(entryCount, entryCount * Math.max(MIN_ENTRY_NANOS, meanEntryNanos));
    }
}
