package org.gridmarket.server.launcher;

import com.google.common.collect.Maps;
import io.grpc.MethodDescriptor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.ControlView;
import org.gridmarket.control.StatusReports;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.protocol.control.AddNodesRequest;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.GetControlStateRequest;
import org.gridmarket.protocol.control.GetRecoveryRequest;
import org.gridmarket.protocol.control.MaintenanceGrpc;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.NodeReference;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.PauseReference;
import org.gridmarket.protocol.control.RecoveryReport;
import org.gridmarket.protocol.control.ReplacementDelay;
import org.gridmarket.protocol.control.ReplicaReport;
import org.gridmarket.protocol.control.SetSitesRequest;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.protocol.control.ShardStatus;

/** An operator's side of the {@code Maintenance} service. The methods block. */
public final class ClusterMaintenance {
    private static final long RESUME_TIMEOUT_SECONDS = 3;

    /** How long a pause waits for an election or a reconciliation to end. */
    private static final long SETTLE_TIMEOUT_SECONDS = 10;

    private static final long SETTLE_POLL_MILLIS = 200;

    /** How long a node may take to confirm a pause, and how long it may then be unreachable. */
    private static final long PAUSE_TIMEOUT_SECONDS = 5;

    private static final int MAX_PAUSE_ATTEMPTS = 5;

    private final GridClient client;
    private final ClusterMonitor monitor;
    private final NodeCaller nodes;

    public ClusterMaintenance(GridClient client) {
        this(client, () -> {});
    }

    /** @param failureCheck runs during each wait, and ends it by throwing */
    ClusterMaintenance(GridClient client, Runnable failureCheck) {
        this.client = client;
        nodes = new NodeCaller(client);
        monitor = new ClusterMonitor(client, failureCheck);
    }

    public ControlState readState() {
        return callMethod(MaintenanceGrpc.getGetControlStateMethod(), GetControlStateRequest.getDefaultInstance());
    }

    /** Writes a bundle for each host, and makes the nodes members, or completes an interrupted call. The caller starts them. */
    public List<Member> addNodes(
            ClusterDirectory directory, List<String> hosts, List<String> sites, int basePort, boolean formsCells)
            throws IOException {
        try (Closeable lock = directory.lockMembership()) {
            return addNodesUnderLock(directory, hosts, sites, basePort, formsCells);
        }
    }

    private List<Member> addNodesUnderLock(
            ClusterDirectory directory, List<String> hosts, List<String> sites, int basePort, boolean formsCells)
            throws IOException {
        ControlState state = readState();
        List<Member> lastMembers = state.getMembersList()
                .subList(Math.max(0, state.getMembersCount() - hosts.size()), state.getMembersCount());
        if (lastMembers.stream().map(Member::getHost).toList().equals(hosts)
                && isAdditionUnfinished(directory, new ControlView(state), lastMembers, formsCells)) {
            directory.updateMembership(state);
            return lastMembers;
        }
        List<Member> members = directory.createBundles(state, hosts, sites, basePort);
        try {
            callMethod(
                    MaintenanceGrpc.getAddNodesMethod(),
                    AddNodesRequest.newBuilder()
                            .addAllMembers(members)
                            .setFormCells(formsCells)
                            .build());
        } catch (InvalidInputException refusal) {
            for (Member member : members) {
                DurableFiles.deleteRecursively(directory.getBundleDirectory(member.getId()));
            }
            throw refusal;
        }
        directory.updateMembership(readState());
        return members;
    }

    /** Returns whether all of {@code members} are in cells that have not formed, or are spares that cluster.json lacks. */
    private static boolean isAdditionUnfinished(
            ClusterDirectory directory, ControlView view, List<Member> members, boolean formsCells) {
        List<String> listedIds = ClusterFile.read(directory.getClusterFilePath()).nodes().stream()
                .map(ClusterFile.Node::id)
                .toList();
        return members.stream()
                .map(Member::getId)
                .allMatch(id -> Files.exists(directory.getBundleDirectory(id))
                        && (formsCells
                                ? view.listShardsOfNode(id).stream().anyMatch(ShardAssignment::getForming)
                                : view.listShardsOfNode(id).isEmpty() && !listedIds.contains(id)));
    }

    /** Moves a node's replicas to a spare. The move continues if this call is interrupted. */
    public void drainNode(String nodeId) throws InterruptedException {
        long drainVersion = callMethod(
                        MaintenanceGrpc.getDrainNodeMethod(),
                        NodeReference.newBuilder().setNodeId(nodeId).build())
                .getControlVersion();
        monitor.awaitStatus(status -> listDrainProblems(status, nodeId, drainVersion));
    }

    /** Throws if the replacement of a dead spare has given the replicas back. */
    static List<String> listDrainProblems(ClusterStatus status, String nodeId, long drainVersion) {
        List<ShardAssignment> shards = status.getShardsList().stream()
                .map(ShardStatus::getAssignment)
                .filter(shard -> shard.getReplicaNodeIdsList().contains(nodeId))
                .toList();
        if (status.getControlVersion() > drainVersion
                && shards.stream()
                        .anyMatch(shard -> !shard.getRetiringNodeIdsList().contains(nodeId))) {
            throw new ClusterException(nodeId + " keeps its replicas, because another node failed during the drain");
        }
        return shards.stream()
                .map(shard -> nodeId + " still holds shard " + shard.getId())
                .toList();
    }

    /** Returns the ids of the removed nodes, which are three for a cell that has never opened. */
    public List<String> removeNode(ClusterDirectory directory, String nodeId) throws IOException {
        try (Closeable lock = directory.lockMembership()) {
            List<ShardAssignment> shards = new ControlView(readState()).listShardsOfNode(nodeId);
            callMethod(
                    MaintenanceGrpc.getRemoveNodeMethod(),
                    NodeReference.newBuilder().setNodeId(nodeId).build());
            directory.updateMembership(readState());
            return CellLayout.listUnopenedShards(shards).isEmpty()
                    ? List.of(nodeId)
                    : shards.get(0).getReplicaNodeIdsList();
        }
    }

    public void setSites(Map<String, String> sitesByNodeId) {
        callMethod(
                MaintenanceGrpc.getSetSitesMethod(),
                SetSitesRequest.newBuilder()
                        .putAllSitesByNodeId(Maps.transformValues(sitesByNodeId, ClusterSpecification::normalizeName))
                        .build());
    }

    public void setReplacementDelay(int seconds) {
        callMethod(
                MaintenanceGrpc.getSetReplacementDelayMethod(),
                ReplacementDelay.newBuilder().setSeconds(seconds).build());
    }

    /** Lists the unconfirmed markets and tokens. For up to {@code timeout} it waits for the shards that cannot list their markets yet. */
    public RecoveryReport readRecovery(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            RecoveryReport report =
                    callMethod(MaintenanceGrpc.getGetRecoveryMethod(), GetRecoveryRequest.getDefaultInstance());
            if (report.getProblemsCount() == 0 || System.nanoTime() - deadlineNanos > 0) {
                return report;
            }
            Thread.sleep(SETTLE_POLL_MILLIS);
        }
    }

    public void confirmRecovery(RecoveryReport report) {
        callMethod(MaintenanceGrpc.getConfirmRecoveryMethod(), report.getItems());
    }

    /** Returns one line for each of the node's replicas that was waiting. */
    public List<String> overrideRejoinGate(String nodeId) {
        return Futures.await(callNode(nodeId, NodeRequest.newBuilder().setOverrideRejoinGate(true)))
                .getResultsList();
    }

    /** As {@link #pauseCluster}, but while no move runs. A paused cluster cannot end a move, and a backup waits for that. */
    public void pauseBetweenMoves() throws InterruptedException {
        for (int attempt = 1; attempt <= MAX_PAUSE_ATTEMPTS; attempt++) {
            if (awaitPausableStatus().getNodesList().stream().noneMatch(NodeStatus::getPaused)) {
                monitor.awaitStatus(ClusterMaintenance::listRunningMoves);
            }
            if (pauseCluster().getRunningMovesCount() == 0) {
                return;
            }
            resumeCluster();
        }
        throw new ClusterException("the cluster cannot pause while markets move continually, as in a rebalance");
    }

    private static List<String> listRunningMoves(ClusterStatus status) {
        return status.getRunningMovesList().stream()
                .map(move -> "move " + move.getId() + " is running")
                .toList();
    }

    private ClusterStatus awaitPausableStatus() throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(SETTLE_TIMEOUT_SECONDS);
        ClusterStatus status = omitUnstartedCells(readStatus());
        while (!listPauseProblems(status).isEmpty()
                && status.getNodesList().stream().allMatch(NodeStatus::getReachable)
                && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(SETTLE_POLL_MILLIS);
            status = omitUnstartedCells(readStatus());
        }
        List<String> problems = listPauseProblems(status);
        if (!problems.isEmpty()) {
            throw new ClusterException("the cluster cannot pause while " + problems.get(0));
        }
        return status;
    }

    /**
     * Stops trading, and returns the status once every replica's snapshot covers its shard's whole log. After a failure, trading
     * resumes.
     */
    public ClusterStatus pauseCluster() throws InterruptedException {
        ClusterStatus status = awaitPausableStatus();
        connectNodes(status);
        PauseReference pause = issuePauseReference();
        try {
            return pauseNodes(status, pause);
        } catch (InterruptedException | RuntimeException failure) {
            try {
                resumeNodes(status, pause);
            } catch (RuntimeException resumeFailure) {
                throw new ClusterException(
                        failure.getMessage() + "; run 'gridmarket cluster resume', because "
                                + resumeFailure.getMessage(),
                        failure);
            }
            throw failure;
        }
    }

    private ClusterStatus pauseNodes(ClusterStatus initialStatus, PauseReference pause) throws InterruptedException {
        setPaused(initialStatus, pause, true, PAUSE_TIMEOUT_SECONDS);
        AtomicLong lastPausedNanos = new AtomicLong(System.nanoTime());
        return monitor.awaitStatus(fullStatus -> {
            ClusterStatus status = omitUnstartedCells(fullStatus);
            List<String> unpausedIds = status.getNodesList().stream()
                    .filter(node -> !node.getPaused()
                            && holdsReplica(status, node.getMember().getId()))
                    .map(node -> node.getMember().getId())
                    .toList();
            if (unpausedIds.isEmpty()) {
                lastPausedNanos.set(System.nanoTime());
            } else if (System.nanoTime() - lastPausedNanos.get() > TimeUnit.SECONDS.toNanos(PAUSE_TIMEOUT_SECONDS)) {
                throw new ClusterException("the pause failed, because " + unpausedIds + " failed or restarted");
            }
            return listMissingSnapshots(status);
        });
    }

    /** Returns {@code status} without the new cells that have no leader and have never held a market. */
    static ClusterStatus omitUnstartedCells(ClusterStatus status) {
        Set<String> nodeIds = new HashSet<>();
        CellLayout.listUnopenedShards(status.getShardsList().stream()
                        .map(ShardStatus::getAssignment)
                        .toList())
                .forEach(shard -> nodeIds.addAll(shard.getReplicaNodeIdsList()));
        status.getShardsList().stream()
                .filter(shard -> !shard.getLeaderNodeId().isEmpty())
                .forEach(shard -> shard.getAssignment().getReplicaNodeIdsList().forEach(nodeIds::remove));
        return status.toBuilder()
                .clearShards()
                .addAllShards(status.getShardsList().stream()
                        .filter(shard ->
                                !nodeIds.containsAll(shard.getAssignment().getReplicaNodeIdsList()))
                        .toList())
                .clearNodes()
                .addAllNodes(status.getNodesList().stream()
                        .filter(node -> node.getReachable()
                                || !nodeIds.contains(node.getMember().getId()))
                        .toList())
                .build();
    }

    private static boolean holdsReplica(ClusterStatus status, String nodeId) {
        return status.getShardsList().stream()
                .anyMatch(shard -> shard.getAssignment().getReplicaNodeIdsList().contains(nodeId));
    }

    /** Returns whether a reachable node has started after {@code time}. It compares two durations, so no clocks need agree. */
    public boolean hasNodeStartedSince(Instant time) {
        List<NodeStatus> nodes = readStatus().getNodesList();
        long elapsedMillis = Duration.between(time, Instant.now()).toMillis();
        return nodes.stream().anyMatch(node -> node.getReachable() && node.getUptimeMillis() < elapsedMillis);
    }

    /** Resumes the reachable nodes at once. Any other node resumes when it next receives the control state. */
    public void resumeCluster() {
        resumeCluster(Instant.now());
    }

    /** As {@link #resumeCluster()}, but throws {@link ClusterException} if the pause began after {@code commandStart}. */
    public void resumeCluster(Instant commandStart) {
        // A pause that begins after this read has a later reference.
        PauseReference pause = readPauseReference();
        long commandAgeMillis = Duration.between(commandStart, Instant.now()).toMillis();
        ClusterStatus status = readStatus();
        long pauseAgeMillis = status.getNodesList().stream()
                .mapToLong(NodeStatus::getPausedMillis)
                .max()
                .orElse(0);
        if (pauseAgeMillis > 0 && pauseAgeMillis < commandAgeMillis) {
            throw new ClusterException("the present pause began after this command; to end it, repeat the command");
        }
        connectNodes(status);
        resumeNodes(status, pause);
    }

    /** The nodes are told first, because they need no control leader for that. */
    private void resumeNodes(ClusterStatus status, PauseReference pause) {
        setPaused(status, pause, false, RESUME_TIMEOUT_SECONDS);
        callMethod(MaintenanceGrpc.getResumeMethod(), pause);
    }

    CompletableFuture<NodeResponse> callNode(String nodeId, NodeRequest.Builder request) {
        return nodes.callNode(request.setNodeId(nodeId).build());
    }

    /** Must precede calls to many nodes. */
    void connectNodes(ClusterStatus status) {
        nodes.connectNodes(status.getNodesList().stream()
                .filter(NodeStatus::getServing)
                .map(node -> node.getMember().getId())
                .toList());
    }

    ClusterStatus readStatus() {
        return Futures.await(ClusterMonitor.requestStatus(client));
    }

    /** Returns the reference of the present pause, or else one that no earlier resume can have read. */
    private PauseReference issuePauseReference() {
        PauseReference pause = readPauseReference();
        if (readStatus().getNodesList().stream().anyMatch(NodeStatus::getPaused)) {
            return pause;
        }
        callMethod(MaintenanceGrpc.getResumeMethod(), pause);
        return readPauseReference();
    }

    private PauseReference readPauseReference() {
        return PauseReference.newBuilder()
                .setResumeCount(readState().getResumeCount())
                .build();
    }

    /** Ignores a node that fails or does not answer within {@code timeoutSeconds}. */
    private void setPaused(ClusterStatus status, PauseReference pause, boolean paused, long timeoutSeconds) {
        status.getNodesList().stream()
                .filter(NodeStatus::getReachable)
                .map(node -> callNode(
                        node.getMember().getId(),
                        NodeRequest.newBuilder().setSetPaused(paused).setPause(pause)))
                .map(call -> call.orTimeout(timeoutSeconds, TimeUnit.SECONDS)
                        .exceptionally(failure -> NodeResponse.getDefaultInstance()))
                .toList()
                .forEach(Futures::await);
    }

    private static List<String> listPauseProblems(ClusterStatus status) {
        return status.getShardsList().stream()
                .flatMap(shard -> shard.getProblemsList().stream())
                .filter(problem ->
                        !problem.equals(StatusReports.PAUSED_LEADER) && !StatusReports.needsOperator(problem))
                .toList();
    }

    private static List<String> listMissingSnapshots(ClusterStatus status) {
        Map<Integer, List<ReplicaReport>> reportsByShardId = status.getNodesList().stream()
                .filter(NodeStatus::getPaused)
                .flatMap(node -> node.getReplicasList().stream())
                .collect(Collectors.groupingBy(ReplicaReport::getShardId));
        List<String> problems = new ArrayList<>();
        for (ShardStatus shard : status.getShardsList()) {
            int shardId = shard.getAssignment().getId();
            List<ReplicaReport> reports = reportsByShardId.getOrDefault(shardId, List.of());
            long lastIndex = reports.stream()
                    .mapToLong(ReplicaReport::getLastLogIndex)
                    .max()
                    .orElse(0);
            long currentCount = reports.stream()
                    .filter(report -> report.getSnapshotIndex() == lastIndex)
                    .count();
            if (shardId != CellLayout.CONTROL_SHARD_ID
                    && currentCount < shard.getAssignment().getReplicaNodeIdsCount()) {
                problems.add("shard " + shardId + " has a final snapshot on only " + currentCount + " replicas");
            }
        }
        return problems;
    }

    private <Q, R> R callMethod(MethodDescriptor<Q, R> method, Q request) {
        return Futures.await(client.callAnyNode(method, request));
    }
}
