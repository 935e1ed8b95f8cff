package org.gridmarket.core.network;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** A validated forest of nodes: ids are unique, parents exist, feeders are leaves, and there is no cycle. */
public final class Network {
    private final Map<String, NetworkNode> nodesById = new LinkedHashMap<>();
    private final Map<String, List<NetworkNode>> childrenById = new HashMap<>();

    /** Throws {@link InvalidInputException} if {@code nodes} do not form such a forest. */
    public Network(List<NetworkNode> nodes) {
        for (NetworkNode node : nodes) {
            if (nodesById.put(node.id(), node) != null) {
                throw new InvalidInputException("node id '" + node.id() + "' is defined twice");
            }
        }
        nodes.forEach(node -> getAncestorIds(node.id()));
        for (NetworkNode node : nodes) {
            String parentId = node.parentId();
            if (parentId == null) {
                continue;
            }
            if (getNode(parentId).kind() == NodeKind.FEEDER) {
                throw new InvalidInputException("node '" + node.id() + "' has the feeder '" + parentId
                        + "' as its parent; a node with children must be a substation or a gsp");
            }
            childrenById.computeIfAbsent(parentId, id -> new ArrayList<>()).add(node);
        }
    }

    /** Returns all nodes in their original order. */
    public List<NetworkNode> getNodes() {
        return List.copyOf(nodesById.values());
    }

    /** Returns the network for a study whose devices are invented, and so are at no bus of the model. */
    public Network withoutDeviceBounds() {
        return new Network(getNodes().stream()
                .map(node -> node.withDeviceBound(DeviceBound.NONE))
                .toList());
    }

    public List<NetworkNode> getRoots() {
        return nodesById.values().stream()
                .filter(node -> node.parentId() == null)
                .toList();
    }

    public @Nullable NetworkNode findNode(String nodeId) {
        return nodesById.get(nodeId);
    }

    public NetworkNode getNode(String nodeId) {
        NetworkNode node = findNode(nodeId);
        if (node == null) {
            throw new InvalidInputException("node '" + nodeId + "' is not in the network");
        }
        return node;
    }

    public List<NetworkNode> getChildren(String nodeId) {
        return Collections.unmodifiableList(childrenById.getOrDefault(nodeId, List.of()));
    }

    /** Returns the ids from the root down to the parent of {@code nodeId}. */
    public List<String> getAncestorIds(String nodeId) {
        List<String> path = new ArrayList<>(List.of(nodeId));
        for (String id = getNode(nodeId).parentId();
                id != null;
                id = getNode(id).parentId()) {
            int firstIndex = path.indexOf(id);
            path.add(id);
            if (firstIndex >= 0) {
                throw new InvalidInputException(
                        "the network has a cycle: " + String.join(" -> ", path.subList(firstIndex, path.size())));
            }
            if (path.size() > InputBounds.MAX_NETWORK_DEPTH) {
                throw new InvalidInputException("node '" + nodeId + "' is deeper than " + InputBounds.MAX_NETWORK_DEPTH
                        + " levels, or on a cycle");
            }
        }
        Collections.reverse(path);
        return List.copyOf(path.subList(0, path.size() - 1));
    }

    public String getRootId(String nodeId) {
        List<String> ancestorIds = getAncestorIds(nodeId);
        return ancestorIds.isEmpty() ? nodeId : ancestorIds.get(0);
    }
}
