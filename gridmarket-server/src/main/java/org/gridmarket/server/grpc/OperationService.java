package org.gridmarket.server.grpc;

import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.protocol.v1.ApplyOperationsRequest;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.OperationServiceGrpc;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.server.shard.ShardHost;

/** Passes an operator's operations to a shard's log. */
final class OperationService extends OperationServiceGrpc.OperationServiceImplBase {
    private final ShardHost host;

    OperationService(ShardHost host) {
        this.host = host;
    }

    @Override
    public void applyOperations(ApplyOperationsRequest request, StreamObserver<ApplyOperationsResponse> observer) {
        Statuses.respond(observer, () -> {
            Caller.getCurrent().requireOperator();
            OperationBatch.Builder batch = OperationBatch.newBuilder();
            request.getOperationsList().forEach(operation -> batch.addOperations(operation.toByteString()));
            CompletableFuture<ApplyOperationsResponse> result = new CompletableFuture<>();
            if (!host.requireLeader(request.getShardId()).offerOperations(batch.build(), result)) {
                throw Statuses.createOverload("the operation queue of shard " + request.getShardId() + " is full");
            }
            return result;
        });
    }
}
