package org.gridmarket.server.launcher;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.control.MaintenanceGrpc;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.protocol.v1.GetCallerRequest;
import org.gridmarket.protocol.v1.RoutingServiceGrpc;

/**
 * Sends an operator's {@link NodeRequest} to its node, or through any node if this host has no connection to that one. One node
 * that forwarded a whole backup would limit its speed, and need a connection to every other. Thread-safe.
 */
final class NodeCaller {
    private static final int MAX_CONCURRENT_HANDSHAKES = 32;
    private static final long CONNECT_TIMEOUT_SECONDS = 2;

    private final GridClient client;
    private final Set<String> connectedIds = ConcurrentHashMap.newKeySet();

    NodeCaller(GridClient client) {
        this.client = client;
    }

    /** Finds out which of {@code nodeIds} this host can reach. It blocks. */
    void connectNodes(List<String> nodeIds) {
        for (List<String> batchIds : Lists.partition(nodeIds, MAX_CONCURRENT_HANDSHAKES)) {
            Futures.await(Futures.gather(batchIds, this::connectNode));
        }
    }

    private CompletableFuture<Boolean> connectNode(String nodeId) {
        return client.callNode(nodeId, RoutingServiceGrpc.getGetCallerMethod(), GetCallerRequest.getDefaultInstance())
                .orTimeout(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .handle((caller, failure) -> failure == null ? connectedIds.add(nodeId) : connectedIds.remove(nodeId));
    }

    CompletableFuture<NodeResponse> callNode(NodeRequest request) {
        return connectedIds.contains(request.getNodeId())
                ? client.callNode(request.getNodeId(), MaintenanceGrpc.getCallNodeMethod(), request)
                : client.callAnyNode(MaintenanceGrpc.getCallNodeMethod(), request);
    }
}
