package org.gridmarket.replication;

import java.util.NavigableMap;
import java.util.TreeMap;

/** Remembers the CPU time that recent entries took, to estimate what they would cost a peer. It is thread-safe. */
final class ReplayCost {
    private static final int ENTRIES_PER_BUCKET = 16;
    private static final int MAX_BUCKET_COUNT = 4096;

    private final NavigableMap<Long, Long> nanosByFirstIndex = new TreeMap<>();

    synchronized void recordEntry(long index, long cpuNanos) {
        nanosByFirstIndex.merge(index - index % ENTRIES_PER_BUCKET, cpuNanos, Long::sum);
        if (nanosByFirstIndex.size() > MAX_BUCKET_COUNT) {
            nanosByFirstIndex.pollFirstEntry();
        }
    }

    /** Records an estimate for the entries of a loaded snapshot, which a peer needs only if it is clearly behind that. */
    void recordSnapshot(long index, long cpuNanos) {
        recordEntry(index - ENTRIES_PER_BUCKET, cpuNanos);
    }

    /** Returns about the cost of the entries after {@code index}, or less if they are not all remembered. */
    synchronized long estimateNanos(long index) {
        return nanosByFirstIndex.tailMap(index).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
