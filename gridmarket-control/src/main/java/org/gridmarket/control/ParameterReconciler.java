package org.gridmarket.control;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.Operation;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.shard.ShardLeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the parameters of each shard that this node leads to those of the control state. It keeps no state, so the next
 * leader completes an interrupted change.
 */
final class ParameterReconciler {
    private static final Logger LOGGER = LoggerFactory.getLogger(ParameterReconciler.class);

    private final ControlProposer proposer;

    ParameterReconciler(ControlProposer proposer) {
        this.proposer = proposer;
    }

    /** Runs one step, which also opens a new shard to markets. It sends no message while the shard matches {@code cachedView}. */
    void reconcileShard(ShardLeader leader, ControlView cachedView) throws InterruptedException {
        int shardId = leader.getReplica().getShardId();
        boolean forming = cachedView.getShard(shardId).getForming();
        if (!forming && cachedView.getParameters().equals(leader.getState().getParameters())) {
            return;
        }
        // An outdated cache would undo the change that an earlier leader applied.
        MarketParameters parameters = proposer.readLatestView().getParameters();
        if (applyParameters(leader, parameters) && forming) {
            proposer.updateState(view -> MembershipChanges.finishForming(view, shardId, parameters));
        }
    }

    private static boolean applyParameters(ShardLeader leader, MarketParameters parameters)
            throws InterruptedException {
        OperationBatch batch = OperationBatch.newBuilder()
                .addOperations(OperationCodec.encode(new Operation.Configure(parameters))
                        .toByteString())
                .build();
        CompletableFuture<ApplyOperationsResponse> result = new CompletableFuture<>();
        String error;
        try {
            error = leader.offerOperations(batch, result) ? result.get().getError() : "the operation queue is full";
        } catch (ExecutionException exception) {
            error = String.valueOf(exception.getMessage());
        }
        if (!error.isEmpty()) {
            LOGGER.warn(
                    "The parameters of shard {} will be set again: {}",
                    leader.getReplica().getShardId(),
                    error);
        }
        return error.isEmpty();
    }
}
