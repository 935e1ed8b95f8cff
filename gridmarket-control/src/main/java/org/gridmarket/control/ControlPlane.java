package org.gridmarket.control;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.replication.ReplicatedLog;
import org.gridmarket.replication.ReplicationHost;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in cluster management. One thread follows the control state. A second reconciles the node's replicas and
 * leaderships with it. A third changes the membership of the shards that the node leads, and a fourth their parameters, and the markets that they need.
 */
public final class ControlPlane implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlPlane.class);
    private static final long RECONCILE_INTERVAL_MILLIS = 500;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private final String nodeId;
    private final ControlCache cache;
    private final ShardHost shardHost;
    private final LocalReplicas replicas;
    private final MembershipReconciler membership;
    private final ParameterReconciler parameters;
    private final List<LeaderTask> leaderTasks = new CopyOnWriteArrayList<>();
    private final NodeReplacer replacer;
    private final ControlPeers peers;
    private final LeaderBalancer leaderBalancer;
    private final UpgradeCompleter upgradeCompleter;
    private final NodePause pause;
    private final NodeStatusReporter reporter;
    private final MemoryAdmission memoryAdmission = new MemoryAdmission(this::fetchStatus);
    private final ExecutorService threads = Executors.newFixedThreadPool(4, new DefaultThreadFactory("control", true));

    private interface Step {
        void run() throws IOException, InterruptedException;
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
        replicas = new LocalReplicas(
                nodeId,
                directory,
                shardHost,
                () -> new ControlReplica(replication, directory.getLogDirectory(), initialState, cache));
        pause = new NodePause(cache, shardHost);
        reporter = new NodeStatusReporter(cache, shardHost, replicas, pause, memoryAdmission);
        peers = new ControlPeers(transport, cache, replicas::findControlReplica, reporter::describeNode);
        replacer = new NodeReplacer(peers, createProposer());
        membership = new MembershipReconciler(peers, createProposer());
        parameters = new ParameterReconciler(peers, createProposer());
        leaderBalancer = new LeaderBalancer(nodeId, peers);
        upgradeCompleter = new UpgradeCompleter(nodeId, cache, peers);
    }

    /** Updates the cache and starts the node's replicas. With an empty disk it blocks until a peer responds. */
    public void start() throws IOException, InterruptedException {
        ControlFollower follower = new ControlFollower(nodeId, cache, peers);
        follower.catchUp();
        replicas.startAssignedReplicas(getView());
        threads.execute(() -> repeatStep(() -> followChanges(follower)));
        threads.execute(() -> repeatStep(this::reconcileReplicas));
        threads.execute(() -> repeatStep(this::reconcileMembership));
        threads.execute(() -> repeatStep(this::reconcileParameters));
    }

    /** Records, for status reports, that the node accepts clients. */
    public void markServing() {
        reporter.setServing(true);
    }

    /** Stops serving in status reports, and transfers the node's leaderships. It blocks. A paused shard must get no further entry. */
    public void transferLeaderships() throws InterruptedException {
        reporter.setServing(false);
        if (!pause.isPaused()) {
            new LeadershipHandover(peers, getView()).transferShards(getLocalLogs());
        }
    }

    public NodePause getPause() {
        return pause;
    }

    CompletableFuture<ClusterStatus> collectStatus() {
        return StatusCollector.collectClusterStatus(peers, getView());
    }

    /** Assigns a node's replicas to a spare, and returns before they have moved. It blocks. */
    public ControlView replaceNode(String nodeId) throws InterruptedException {
        return replacer.drainNode(nodeId);
    }

    public ControlView getView() {
        return cache.getView();
    }

    PrefixTokenTimes createPrefixTokenTimes() {
        return new PrefixTokenTimes(shardHost.getClock(), getView().getClock().speed());
    }

    public ControlProposer createProposer() {
        return new ControlProposer(cache, peers);
    }

    public OperatorChanges createOperatorChanges() {
        return new OperatorChanges(createProposer(), cache.getVersionHistory(), shardHost);
    }

    /** Returns this node's replicas by shard id. */
    public Map<Integer, ReplicatedLog<?>> getLocalLogs() {
        return replicas.getLogs();
    }

    /** Throws {@link InvalidInputException} if a reachable node of {@code nodeIds} cannot take {@code addedBytes} and leave room for orders. It blocks. */
    public void checkMemory(List<String> nodeIds, long addedBytes) {
        memoryAdmission.checkMemory(nodeIds, addedBytes);
    }

    /** See {@link MemoryAdmission#admitMove}. It blocks. */
    public void admitMove(MarketMove move, long marketBytes, List<MarketMove> runningMoves) throws IOException {
        memoryAdmission.admitMove(move, marketBytes, runningMoves, getView()::getReplicaNodeIds);
    }

    private NodeStatus fetchStatus(String peerId) {
        return peers.fetchStatus(peerId);
    }

    private void followChanges(ControlFollower follower) throws InterruptedException {
        follower.followChanges();
        if (getLocalLogs().values().stream().anyMatch(log -> log.getLeaderHint() == null)) {
            follower.pollRandomMember();
        }
    }

    /** Needs no control leader, so it never waits for one. */
    private void reconcileReplicas() throws IOException, InterruptedException {
        Thread.sleep(RECONCILE_INTERVAL_MILLIS);
        replicas.startAssignedReplicas(getView());
        pause.applyPause();
        for (Map.Entry<Integer, ReplicatedLog<?>> entry : getLocalLogs().entrySet()) {
            leaderBalancer.checkShard(
                    entry.getKey(), entry.getValue(), getView().getReplicaNodeIds(entry.getKey()));
        }
        replicas.deleteRetiredReplicas(getView(), peers);
        reporter.sampleLeaders();
    }

    private void reconcileMembership() throws InterruptedException {
        Thread.sleep(RECONCILE_INTERVAL_MILLIS);
        restoreLostMembership();
        Map<Integer, ReplicatedLog<?>> logs = getLocalLogs();

        for (Map.Entry<Integer, ReplicatedLog<?>> entry : logs.entrySet()) {
            membership.reconcileShard(getView().getShard(entry.getKey()), entry.getValue());
        }
        replacer.repairCell(Maps.transformValues(logs, ReplicatedLog::getStatus));
        ReplicatedLog<?> controlLog = logs.get(CellLayout.CONTROL_SHARD_ID);
        upgradeCompleter.completeUpgradeIfReady(controlLog);
        if (controlLog != null && controlLog.isElected() && !getView().isUpgradePending()) {
            commitIfNeeded(createPrefixTokenTimes()::stampStoredExpiries);
        }
    }

    private void restoreLostMembership() throws InterruptedException {
        ControlView lostView = cache.findViewBeforeRecovery();
        if (lostView != null) {
            commitIfNeeded(view -> MembershipChanges.restoreMembership(view, lostView));
        }
    }

    /** Sends no message while the cached state needs no change. */
    private void commitIfNeeded(Function<ControlView, ControlChange> planner) throws InterruptedException {
        if (!planner.apply(getView()).equals(ControlChanges.NONE)) {
            createProposer().updateState(planner);
        }
    }

    /** Periodic work for each shard that this node leads. It may block. */
    public interface LeaderTask {
        void run(ShardLeader leader, ControlView view) throws InterruptedException;
    }

    /** Runs {@code task} on one thread after each reconciliation of a shard's parameters, unless the node is paused. */
    public void addLeaderTask(LeaderTask task) {
        leaderTasks.add(task);
    }

    private void reconcileParameters() throws InterruptedException {
        ControlView view = getView();
        for (ShardLeader leader : shardHost.listLeaders()) {
            parameters.reconcileShard(leader, view);
            if (!pause.isPaused()) {
                for (LeaderTask task : leaderTasks) {
                    task.run(leader, view);
                }
            }
        }
        try {
            cache.awaitNewerVersion(view.getVersion(), RECONCILE_INTERVAL_MILLIS)
                    .get();
        } catch (ExecutionException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private void repeatStep(Step step) {
        try {
            while (!threads.isShutdown()) {
                try {
                    step.run();
                } catch (IOException | RuntimeException exception) {
                    LOGGER.error("A control step failed and will be repeated", exception);
                    Thread.sleep(RECONCILE_INTERVAL_MILLIS);
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    /** Stops the threads. The replication host closes the logs. */
    @Override
    public void close() {
        threads.shutdownNow();
        MoreExecutors.shutdownAndAwaitTermination(threads, CLOSE_TIMEOUT);
    }
}
