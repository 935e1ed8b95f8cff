package org.gridmarket.core.audit;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.gridmarket.core.market.TreeNode;
import org.jspecify.annotations.Nullable;

/** Checks that the markets of all shards, in their last states, store the same tree. It is thread-safe. */
public final class TreeAudit {
    private final Map<String, TreeNode> nodesById = new TreeMap<>();
    private final Map<String, Integer> shardIdsByMarketId = new HashMap<>();
    private final Set<String> movingIds = new HashSet<>();

    /** Adds the last state of one shard. The shard retains the packages of {@code departedIds}, which may be on no shard yet. */
    public synchronized void addShard(int shardId, List<TreeNode> nodes, Collection<String> departedIds) {
        movingIds.addAll(departedIds);
        for (TreeNode node : nodes) {
            nodesById.put(node.id(), node);
            shardIdsByMarketId.put(node.id(), shardId);
        }
    }

    public synchronized void check(Violations violations) {
        movingIds.removeAll(nodesById.keySet());
        for (TreeNode node : nodesById.values()) {
            if (node.isAttached() && node.parentId() != null && !movingIds.contains(node.parentId())) {
                checkParent(node, nodesById.get(node.parentId()), violations);
            }
            for (String peerId : node.outdatedPeerIds()) {
                report(
                        node,
                        "has not reconciled with '" + peerId + "', which knew an earlier market of that id",
                        violations);
            }
            for (String feederId : node.reservedFeederIds()) {
                TreeNode feeder = nodesById.get(feederId);
                if (!movingIds.contains(feederId)
                        && !node.isRecovering()
                        && (feeder == null || !feeder.switchAncestorIds().contains(node.id()))) {
                    report(
                            node,
                            "reserves capacity for a switch that feeder '" + feederId + "' does not have",
                            violations);
                }
            }
            for (String ancestorId : node.switchAncestorIds()) {
                if (!movingIds.contains(ancestorId)
                        && !Objects.equals(shardIdsByMarketId.get(ancestorId), shardIdsByMarketId.get(node.id()))) {
                    report(node, "has an open switch, but '" + ancestorId + "' is not on its shard", violations);
                }
            }
        }
    }

    private static void checkParent(TreeNode node, @Nullable TreeNode parent, Violations violations) {
        if (parent == null) {
            report(node, "has the parent '" + node.parentId() + "', which no shard has", violations);
        } else if (!parent.childIds().contains(node.id()) && !parent.isRecovering() && !node.isRecovering()) {
            report(node, "is not a child of its parent '" + parent.id() + "'", violations);
        } else if (parent.isRetired() && !node.isRetired() && !node.isRecovering()) {
            report(node, "is active below the retired market '" + parent.id() + "'", violations);
        }
    }

    private static void report(TreeNode node, String problem, Violations violations) {
        violations.add(Check.TREE, "market '" + node.id() + "' " + problem);
    }
}
