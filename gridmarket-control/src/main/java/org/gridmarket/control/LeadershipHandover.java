package org.gridmarket.control;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ReplicaReport;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.replication.ReplicatedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Transfers a stopping node's leaderships, while it still votes and its clients have not started to reconnect. */
final class LeadershipHandover {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipHandover.class);

    /** An election replaces a transfer that takes longer. */
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private static final long POLL_INTERVAL_MILLIS = 20;

    private final ControlPeers peers;
    private final ControlView view;
    private final long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();

    LeadershipHandover(ControlPeers peers, ControlView view) {
        this.peers = peers;
        this.view = view;
    }

    /** Blocks until the successors lead, or for {@link #TIMEOUT}. */
    void transferShards(Map<Integer, ReplicatedLog<?>> logsByShardId) throws InterruptedException {
        try {
            for (Map.Entry<Integer, ReplicatedLog<?>> entry : logsByShardId.entrySet()) {
                if (entry.getValue().getStatus().state() == ReplicaStatus.State.LEADER) {
                    transferShard(entry.getKey(), entry.getValue());
                }
            }
        } catch (TimeoutException exception) {
            LOGGER.warn("The transfers of leadership did not end in {} s", TIMEOUT.toSeconds());
        }
    }

    private void transferShard(int shardId, ReplicatedLog<?> log) throws InterruptedException, TimeoutException {
        List<String> candidateIds = new ArrayList<>(view.getReplicaNodeIds(shardId));
        candidateIds.remove(peers.getNodeId());
        for (String candidateId : candidateIds) {
            try {
                // A peer that is stopping too does not serve.
                if (fetchStatus(candidateId).getServing()) {
                    awaitResult(log.transferLeadership(candidateId));
                    awaitLeader(shardId, candidateId);
                    LOGGER.info("Transferred shard {} to {} before the shutdown", shardId, candidateId);
                    return;
                }
            } catch (ExecutionException exception) {
                LOGGER.info("Cannot transfer shard {} to {}: {}", shardId, candidateId, exception.getMessage());
            }
        }
    }

    private void awaitLeader(int shardId, String nodeId)
            throws InterruptedException, ExecutionException, TimeoutException {
        while (StatusReports.findReplica(fetchStatus(nodeId), shardId)
                .filter(ReplicaReport::getLeader)
                .isEmpty()) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    private NodeStatus fetchStatus(String nodeId) throws InterruptedException, ExecutionException, TimeoutException {
        return awaitResult(peers.requestStatus(nodeId));
    }

    private <T> T awaitResult(CompletableFuture<T> future)
            throws InterruptedException, ExecutionException, TimeoutException {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
            throw new TimeoutException();
        }
        return future.get(remainingNanos, TimeUnit.NANOSECONDS);
    }
}
