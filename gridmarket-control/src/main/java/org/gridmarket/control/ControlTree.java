package org.gridmarket.control;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.control.placement.CellLayout;

/**
 * The tree along which control changes spread, so that no node serves all others. Its root is the control shard, and the other
 * members follow in order. journal/cost-per-node.md has the counts.
 */
final class ControlTree {
    /** The children of one node. A TLS handshake with each costs a one-core node a fraction of an election timeout. */
    static final int FAN_OUT = 16;

    private ControlTree() {}

    /** Returns the nodes between {@code nodeId} and the control shard, starting with its parent. */
    static List<String> listAncestorIds(ControlView view, String nodeId) {
        List<String> nodeIds = new ArrayList<>(view.getNodeIds());
        nodeIds.removeAll(view.getReplicaNodeIds(CellLayout.CONTROL_SHARD_ID));
        List<String> ancestorIds = new ArrayList<>();
        for (int index = nodeIds.indexOf(nodeId) / FAN_OUT - 1; index >= 0; index = index / FAN_OUT - 1) {
            ancestorIds.add(nodeIds.get(index));
        }
        return ancestorIds;
    }
}
