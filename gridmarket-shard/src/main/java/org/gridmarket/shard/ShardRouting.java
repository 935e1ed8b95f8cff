package org.gridmarket.shard;

import java.util.List;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.shard.clock.ClockTopology;

/** The node's cached view of placement. Its methods are called on the apply thread, so they must not block. */
public interface ShardRouting extends ClockTopology {
    int NO_SHARD = -1;

    /** Returns the shard that hosts {@code marketId}, or {@link #NO_SHARD}. */
    int findShardId(String marketId);

    /** Returns the version of the routing table. */
    default long getVersion() {
        return 0;
    }

    default List<Integer> listShardIds() {
        return List.of();
    }

    /** Returns the markets that the table assigns to {@code shardId}. */
    default List<MarketAssignment> listMarkets(int shardId) {
        return List.of();
    }

    /** Returns the nodes that hold a replica of {@code shardId}, or an empty list for an unknown shard. */
    List<String> getReplicaNodeIds(int shardId);

    /** Returns whether the cluster is loaded. Until then a simulated clock stays at its start. */
    boolean isClockStarted();

    /** Returns whether the earlier release may still be needed, so that no entry or snapshot of this one may be written. */
    default boolean isUpgradePending() {
        return false;
    }
}
