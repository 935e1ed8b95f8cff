package org.gridmarket.server.maintenance;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;

/** Sends requests to nodes. */
@FunctionalInterface
interface LeaderSender {

    CompletableFuture<NodeResponse> sendRequest(NodeRequest request);

    /** Sends a request that only a leader answers to each of its shard's replicas in turn. */
    default CompletableFuture<NodeResponse> askLeader(List<String> nodeIds, NodeRequest request) {
        CompletableFuture<NodeResponse> response =
                sendRequest(request.toBuilder().setNodeId(nodeIds.get(0)).build());
        return nodeIds.size() == 1
                ? response
                : response.exceptionallyCompose(failure -> askLeader(nodeIds.subList(1, nodeIds.size()), request));
    }
}
