package org.gridmarket.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
import org.gridmarket.core.market.Operation;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.WireLimits;
import org.gridmarket.protocol.v1.ApplyOperationsRequest;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.protocol.v1.OperationServiceGrpc;

/**
 * Applies an operator's changes. A future completes when they are committed. It fails with {@link
 * InvalidInputException} for an operation that a shard rejects, or with {@link ClientException}.
 *
 * <p>Calls are not ordered with respect to each other: wait for one future before making a call that depends on it.
 */
public final class Operations {
    /** Small enough that applying one request does not delay a shard's ticks. */
    private static final int TARGET_REQUEST_BYTES = 256 << 10;

    private final Routing routing;
    private final String token;

    Operations(Routing routing, String token) {
        this.routing = routing;
        this.token = token;
    }

    /** Applies {@code operation} on the shard of its market, or on every shard if it names no market. */
    public CompletableFuture<Void> apply(Operation operation) {
        return applyAll(List.of(operation));
    }

    /** Applies each shard's operations in order, up to its first invalid one. Shards proceed independently. */
    public CompletableFuture<Void> applyAll(List<? extends Operation> operations) {
        List<Operation> copy = List.copyOf(operations);
        List<String> marketIds = copy.stream()
                .filter(Operation.OnMarket.class::isInstance)
                .map(operation -> ((Operation.OnMarket) operation).marketId())
                .toList();
        return (marketIds.size() < copy.size() ? routing.refresh(token) : routing.resolve(token, marketIds))
                .thenCompose(table -> CompletableFuture.allOf(groupByShard(copy, table).entrySet().stream()
                        .map(entry -> applyOnShard(entry.getKey(), entry.getValue()))
                        .toArray(CompletableFuture[]::new)));
    }

    /** Applies {@code operations} on one shard, in order, whether or not the routing table lists their markets. */
    public CompletableFuture<Void> applyOnShard(int shardId, List<? extends Operation> operations) {
        List<ApplyOperationsRequest> requests = splitIntoRequests(shardId, operations);
        CompletableFuture<Void> applied = CompletableFuture.allOf(routing.resolve(token, List.of()));
        for (ApplyOperationsRequest request : requests) {
            applied = applied.thenCompose(previous -> sendRequest(request));
        }
        return applied;
    }

    private CompletableFuture<Void> sendRequest(ApplyOperationsRequest request) {
        Limits.checkRange(
                "encoded size of an operation in bytes", request.getSerializedSize(), 0, WireLimits.MAX_REQUEST_BYTES);
        return routing.callLeader(
                        request.getShardId(),
                        new UnaryRequest<>(token, OperationServiceGrpc.getApplyOperationsMethod(), request))
                .thenAccept(response -> {
                    if (response.getAppliedCount() < request.getOperationsCount()) {
                        throw new InvalidInputException(response.getError());
                    }
                });
    }

    private static Map<Integer, List<Operation>> groupByShard(List<Operation> operations, RoutingTable table) {
        Map<Integer, List<Operation>> operationsByShardId = new HashMap<>();
        for (Operation operation : operations) {
            Set<Integer> shardIds = operation instanceof Operation.OnMarket onMarket
                    ? Set.of(table.getShardId(onMarket.marketId()))
                    : table.shards().keySet();
            shardIds.forEach(shardId -> operationsByShardId
                    .computeIfAbsent(shardId, id -> new ArrayList<>())
                    .add(operation));
        }
        return operationsByShardId;
    }

    private static List<ApplyOperationsRequest> splitIntoRequests(int shardId, List<? extends Operation> operations) {
        List<ApplyOperationsRequest.Builder> requests = new ArrayList<>();
        int byteCount = 0;
        for (Operation operation : operations) {
            OperationProto.Operation message = OperationCodec.encode(operation);
            if (requests.isEmpty() || byteCount + message.getSerializedSize() > TARGET_REQUEST_BYTES) {
                requests.add(ApplyOperationsRequest.newBuilder().setShardId(shardId));
                byteCount = 0;
            }
            requests.get(requests.size() - 1).addOperations(message);
            byteCount += message.getSerializedSize();
        }
        return requests.stream().map(ApplyOperationsRequest.Builder::build).toList();
    }
}
