package org.gridmarket.shard;

/**
 * A replica's load. The counters are totals since the replica started, and include the replay of its log.
 *
 * @param applyNanos the real time spent applying entries
 * @param refusedCommandCount the commands that this replica, as leader, refused with a retry-after
 * @param queuedCommandCount the commands that now wait for an entry
 */
public record ShardLoad(
        long entryCount,
        long commandCount,
        long applyNanos,
        long refusedCommandCount,
        long queuedCommandCount,
        long historyBytes) {}
