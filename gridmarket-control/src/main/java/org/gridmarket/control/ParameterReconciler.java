package org.gridmarket.control;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.Operation;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.control.ReplicaReport;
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

    /** About three heartbeats. */
    private static final long REPLICATION_WAIT_MILLIS = 500;

    private final ControlPeers peers;
    private final ControlProposer proposer;

    ParameterReconciler(ControlPeers peers, ControlProposer proposer) {
        this.peers = peers;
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
        MarketParameters parameters = proposer.readLatestViewThroughTree().getParameters();
        if (applyParameters(leader, parameters) && forming) {
            // A forced recovery from a replica that has never heard of the shard would not wait for its markets.
            ControlView announced = proposer.updateState(view -> MembershipChanges.announceOpening(view, shardId));
            if (isOnEveryControlReplica(announced)) {
                proposer.updateState(view -> MembershipChanges.finishForming(view, shardId, parameters));
            }
        }
    }

    /** Returns whether each member of the control shard soon has all that its leader has applied by now. */
    private boolean isOnEveryControlReplica(ControlView view) throws InterruptedException {
        ReplicaReport leader = view.getReplicaNodeIds(CellLayout.CONTROL_SHARD_ID).stream()
                .map(this::fetchControlReport)
                .filter(ReplicaReport::getLeader)
                .findAny()
                .orElse(null);
        Thread.sleep(REPLICATION_WAIT_MILLIS);
        return leader != null
                && leader.getMemberNodeIdsList().stream()
                        .map(this::fetchControlReport)
                        .allMatch(member -> member.getTerm() == leader.getTerm()
                                && Math.min(member.getAppliedIndex(), member.getLastLogIndex())
                                        >= leader.getAppliedIndex());
    }

    private ReplicaReport fetchControlReport(String nodeId) {
        return StatusReports.findReplica(peers.fetchStatus(nodeId), CellLayout.CONTROL_SHARD_ID)
                .orElse(ReplicaReport.getDefaultInstance());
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
