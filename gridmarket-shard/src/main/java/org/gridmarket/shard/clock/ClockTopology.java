package org.gridmarket.shard.clock;

import java.util.List;

/** The placement from which a node selects the clocks that it compares. */
public interface ClockTopology {
    /** Returns every node of the cluster, this one included, in the same order on all nodes. */
    List<String> getNodeIds();

    /** Returns the nodes that hold the same shards as {@code nodeId}, that one included, and those being replaced last. For a spare, those of any one shard. */
    default List<String> getCellNodeIds(String nodeId) {
        return getNodeIds();
    }

    /** Returns an empty string if the cluster has no sites. */
    default String getSite(String nodeId) {
        return "";
    }
}
