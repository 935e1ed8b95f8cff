package org.gridmarket.server.control;

import com.google.common.util.concurrent.MoreExecutors;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.replication.ReplicatedLog;
import org.gridmarket.replication.ReplicationHost;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.server.placement.CellLayout;
import org.gridmarket.server.shard.ShardHost;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in cluster management. One thread follows the control state. Another reconciles the node with it: it
 * starts the replicas that the state assigns to the node, and returns shards to their preferred leaders.
 */
public final class ControlPlane implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlPlane.class);
    private static final long RECONCILE_INTERVAL_MILLIS = 500;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private final String nodeId;
    private final ControlCache cache;
    private final ShardHost shardHost;
    private final Supplier<ControlReplica> replicaFactory;
    private final ControlPeers peers;
    private final LeaderBalancer leaderBalancer;
    private final ExecutorService threads = Executors.newFixedThreadPool(2, new DefaultThreadFactory("control", true));
    private volatile @Nullable ControlReplica replica;
    private volatile boolean serving;

    private interface Step {
        void run() throws InterruptedException;
    }

    public ControlPlane(
            ControlDirectory directory,
            ControlState initialState,
            ControlCache cache,
            NodeTransport transport,
            ReplicationHost replication,
            ShardHost shardHost) {
        this.nodeId = transport.getNodeId();
        this.cache = cache;
        this.shardHost = shardHost;
        replicaFactory = () -> new ControlReplica(replication, directory.getLogDirectory(), initialState, cache);
        peers = new ControlPeers(
                transport, cache, () -> replica, () -> StatusReports.describeNode(serving, cache, getLocalLogs()));
        leaderBalancer = new LeaderBalancer(nodeId, peers);
    }

    /** Updates the cache and starts the node's replicas. With an empty disk it blocks until a peer responds. */
    public void start() throws InterruptedException {
        ControlFollower follower = new ControlFollower(nodeId, cache, peers);
        follower.catchUp();
        startAssignedReplicas();
        threads.execute(() -> repeatStep(follower::followChanges));
        threads.execute(() -> repeatStep(this::reconcileNode));
    }

    /** Records, for status reports, that the node accepts clients. */
    public void markServing() {
        serving = true;
    }

    ControlView getView() {
        return cache.getView();
    }

    public ControlProposer createProposer() {
        return new ControlProposer(cache, peers);
    }

    /** Returns this node's replicas by shard id. */
    Map<Integer, ReplicatedLog<?>> getLocalLogs() {
        Map<Integer, ReplicatedLog<?>> logs = new TreeMap<>();
        ControlReplica controlReplica = replica;
        if (controlReplica != null) {
            logs.put(CellLayout.CONTROL_SHARD_ID, controlReplica.getLog());
        }
        shardHost.listReplicas().forEach(shard -> logs.put(shard.getShardId(), shard.getLog()));
        return logs;
    }

    /** Asks every node for its status. It does not need the control shard. */
    CompletableFuture<ClusterStatus> collectStatus() {
        ControlState state = getView().getState();
        List<CompletableFuture<NodeStatus>> responses =
                state.getMembersList().stream().map(this::requestStatus).toList();
        return CompletableFuture.allOf(responses.toArray(CompletableFuture[]::new))
                .thenApply(ignored -> StatusReports.describeCluster(
                        state, responses.stream().map(CompletableFuture::join).toList()));
    }

    private CompletableFuture<NodeStatus> requestStatus(Member member) {
        return peers.requestStatus(member.getId())
                .exceptionally(failure -> NodeStatus.getDefaultInstance())
                .thenApply(status -> status.toBuilder().setMember(member).build());
    }

    private void reconcileNode() throws InterruptedException {
        Thread.sleep(RECONCILE_INTERVAL_MILLIS);
        startAssignedReplicas();
        for (Map.Entry<Integer, ReplicatedLog<?>> entry : getLocalLogs().entrySet()) {
            leaderBalancer.checkShard(
                    entry.getKey(), entry.getValue(), getView().getReplicaNodeIds(entry.getKey()));
        }
    }

    private void startAssignedReplicas() {
        for (ShardAssignment shard : getView().listShardsOfNode(nodeId)) {
            if (shard.getId() != CellLayout.CONTROL_SHARD_ID) {
                shardHost.startReplica(shard.getId());
            } else if (replica == null) {
                replica = replicaFactory.get();
            }
        }
    }

    private void repeatStep(Step step) {
        try {
            while (!threads.isShutdown()) {
                try {
                    step.run();
                } catch (RuntimeException exception) {
                    LOGGER.error("A control step failed and will be repeated", exception);
                    Thread.sleep(RECONCILE_INTERVAL_MILLIS);
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    /** Stops both threads. The replication host closes the logs. */
    @Override
    public void close() {
        threads.shutdownNow();
        MoreExecutors.shutdownAndAwaitTermination(threads, CLOSE_TIMEOUT);
    }
}
