package org.gridmarket.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.Task;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.proto.ProbeRequest;
import org.gridmarket.replication.proto.SnapshotReadRequest;
import org.gridmarket.replication.raft.LeaderMonitor;
import org.gridmarket.replication.raft.RaftConversions;
import org.gridmarket.replication.raft.RaftEndpoint;
import org.gridmarket.replication.raft.RaftSettings;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.raft.ScheduledTimerFactory;
import org.gridmarket.replication.raft.SnapshotTransfer;
import org.gridmarket.replication.rejoin.ElectionBarrier;
import org.gridmarket.replication.rejoin.PeerLogStates;
import org.gridmarket.replication.rejoin.PeerProber;
import org.gridmarket.replication.storage.Memberships;
import org.gridmarket.replication.storage.ReplicaStorage;
import org.jspecify.annotations.Nullable;

/** One run of the library's Raft node. It is never restarted: a replica creates another after a failure. */
final class RaftNode<C> {
    private static final long READ_BARRIER_TIMEOUT_MILLIS = 5_000;
    private static final long FLUSH_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long FLUSH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ReplicaContext context;
    private final ElectionBarrier gate;
    private final StateMachine<C> stateMachine;
    private final NodeImpl node;
    private final RaftEndpoint endpoint;
    private final PendingAppends<C> pendingAppends;
    private final StateMachineDriver<C> driver;
    private final ApplyQueue applyQueue = new ApplyQueue();
    private final ApplyLoop applyLoop;
    private final FollowerPacing pacing;
    private final SnapshotOffer snapshotOffer;
    private final LeadershipTransfers transfers;

    RaftNode(
            ReplicaContext context,
            ReplicationOptions options,
            ElectionBarrier gate,
            StateMachine<C> stateMachine,
            LeadershipBackoff backoff,
            LeaderPrecedence precedence) {
        this.context = context;
        this.gate = gate;
        this.stateMachine = stateMachine;
        this.node = new NodeImpl(
                context.groupId(), RaftConversions.toPeerId(context.transport().getNodeId()));
        this.endpoint = new RaftEndpoint(context, node, gate, stateMachine::getStandbyNodeId, this::isSlowToLead);
        this.pendingAppends = new PendingAppends<>(stateMachine);
        this.driver =
                new StateMachineDriver<>(context, options, node, endpoint, stateMachine, pendingAppends, applyQueue);
        PeerRoles peers = new PeerRoles(
                new PeerProber(context.transport(), context.groupId()),
                endpoint::listFollowerIds,
                driver::getBaseIndex);
        this.applyLoop = new ApplyLoop(context, options, node, stateMachine, driver, applyQueue, peers, precedence);
        this.pacing = new FollowerPacing(context, endpoint, driver);
        context.storage().vote().setTermListener(driver::reportEndedTerm);
        this.snapshotOffer = new SnapshotOffer(context.storage().snapshots(), driver, context.rulesVersion());
        this.transfers = new LeadershipTransfers(context, node, endpoint, driver, options.maxLeaderLag(), backoff);
    }

    /** Restores the state machine and starts Raft. {@link #stop} must follow, even if this throws. */
    void start() throws IOException {
        if (context.storage().snapshots().getLatest() == null) {
            stateMachine.restore(null);
        }
        NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
        RaftCallbacks callbacks = new RaftCallbacks(context, endpoint, stateMachine, driver, applyQueue, applyLoop);
        if (!ScheduledTimerFactory.initializeNode(
                node, RaftSettings.createNodeOptions(context, endpoint, callbacks), endpoint)) {
            throw new IOException("cannot start Raft for group " + context.groupId());
        }
        // Nothing uses the library's global registry, and it would reject equal ids from another cluster in this JVM.
        NodeManager.getInstance().remove(node);
        applyLoop.start();
        pacing.startChecks();
        endpoint.getLeaderMonitor().startChecks();
        transfers.startChecks();
    }

    void stop() throws InterruptedException {
        node.shutdown();
        node.join();
        applyLoop.join();
        endpoint.close();
        pendingAppends.close();
    }

    void append(ByteBuffer data, long expectedTerm, C appendContext) {
        Closure callback;
        try {
            callback = pendingAppends.registerAppend(appendContext, data.remaining());
        } catch (ReplicationException e) {
            stateMachine.onAppendFailed(appendContext, e);
            return;
        }
        try {
            // The library takes -1 as "any term", and no leader has term 0.
            node.apply(new Task(data.slice(), callback, Math.max(0, expectedTerm)));
        } catch (RuntimeException shuttingDown) {
            pendingAppends.failAppend(callback, PendingAppends.createStoppedException());
        }
    }

    CompletableFuture<Long> requestReadBarrier() {
        if (!gate.isOpen()) {
            throw new ReplicationException(ReplicationException.Reason.UNAVAILABLE, "the replica is catching up");
        }
        CompletableFuture<Long> barrier = new CompletableFuture<>();
        node.readIndex(new byte[0], new ReadIndexClosure(READ_BARRIER_TIMEOUT_MILLIS) {
            @Override
            public void run(Status status, long index, byte[] requestContext) {
                if (status.isOk()) {
                    completeWhenApplied(barrier, index);
                } else {
                    barrier.completeExceptionally(RaftStatuses.toException(status));
                }
            }
        });
        return barrier;
    }

    /** The library counts a queued entry as applied. */
    private void completeWhenApplied(CompletableFuture<Long> barrier, long index) {
        if (driver.getAppliedPosition().index()
                >= Math.min(index, applyQueue.getLastPosition().index())) {
            barrier.complete(index);
            return;
        }
        ApplyQueue.Task task = applyQueue.addTask(index, () -> barrier.complete(index));
        var unused = barrier.orTimeout(READ_BARRIER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .whenComplete((result, error) -> applyQueue.removeTask(task));
    }

    /** Such a replica lets the other follower campaign first. */
    private boolean isSlowToLead() {
        return applyLoop.hasDeferredEntries() || getBacklog().isExcessive() || stateMachine.isDisputed();
    }

    Backlog getBacklog() {
        return driver.getBacklog();
    }

    boolean isTooFarAhead() {
        return pacing.isLimitReached();
    }

    boolean isNearBacklogLimit() {
        return pacing.isLimitNear();
    }

    CompletableFuture<Void> transferLeadership(String nodeId) {
        return transfers.transferTo(nodeId);
    }

    CompletableFuture<Void> changeMembers(Set<String> nodeIds) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        Configuration members = new Configuration(RaftConversions.toPeerIds(new TreeSet<>(nodeIds)));
        context.workers().execute(() -> node.changePeers(members, RaftStatuses.toClosure(result)));
        return result;
    }

    SnapshotExport exportSnapshot() {
        return new SnapshotExport(context.storage().snapshots(), context.termination()::complete);
    }

    CompletableFuture<Void> takeSnapshot() {
        driver.markSnapshotUrgent();
        CompletableFuture<Void> result = new CompletableFuture<>();
        context.workers().execute(() -> node.snapshot(RaftStatuses.toClosure(result)));
        return result;
    }

    CompletableFuture<ByteString> handleRaftRequest(String senderId, Message request) throws IOException {
        return endpoint.handleRequest(senderId, request);
    }

    /** Blocks on the disk. */
    ByteString readSnapshot(SnapshotReadRequest request) {
        snapshotOffer.recordUse();
        return SnapshotTransfer.serveRead(context, request);
    }

    /**
     * Reports once the entries now in memory are durable. The prober may have acknowledged one of them before it
     * restarted, and a leader still counts that acknowledgment.
     */
    ProbeReport createReport(ProbeRequest request) {
        long deadlineNanos = System.nanoTime() + FLUSH_TIMEOUT_NANOS;
        long lastIndex = node.getLastLogIndex();
        while (context.storage().getLastPosition().index() < Math.min(lastIndex, node.getLastLogIndex())) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("log index " + lastIndex + " is not durable yet");
            }
            LockSupport.parkNanos(FLUSH_POLL_NANOS);
        }
        boolean rejoined = gate.isOpen();
        ProbeReport.Builder report = PeerLogStates.createReport(context.storage()).toBuilder()
                .setRejoined(rejoined)
                .setLeading(driver.isLeading())
                .setAppliedIndex(driver.readAppliedIndex())
                .setCoreShare(CoreAvailability.OF_THIS_PROCESS.getShare())
                .setIdleCores(CoreAvailability.OF_THIS_PROCESS.getIdleCores())
                .setReplayNanos(driver.getReplayCost().estimateNanos(request.getBaseIndex()))
                .setHasDeferredEntries(applyLoop.hasDeferredEntries())
                .setHasSlowDisk(transfers.hasSlowDisk());
        if (request.hasSnapshotInquiry() && !stateMachine.isDisputed()) {
            snapshotOffer.answerInquiry(request.getSnapshotInquiry(), report);
        }
        return report.build();
    }

    void releaseIdleSnapshot() {
        snapshotOffer.releaseIfIdle();
    }

    LeaderMonitor getLeaderMonitor() {
        return endpoint.getLeaderMonitor();
    }

    /** Returns no node unless this replica leads. Takes no lock. */
    List<String> listFollowerIds() {
        return node.isLeader(false) ? endpoint.listFollowerIds() : List.of();
    }

    boolean isCutOffLeader() {
        return endpoint.isCutOffLeader();
    }

    @Nullable
    String getLeaderId() {
        return endpoint.getLeaderId();
    }

    /** Takes no lock of the library, which holds its lock while it writes a vote: callers include event loops. */
    ReplicaStatus getStatus() {
        ReplicaStorage storage = context.storage();
        List<String> members = Memberships.listMembers(storage.getMembership());
        ReplicaStatus.State state = getState();
        String leaderId = getLeaderId();
        return new ReplicaStatus(
                context.groupId(),
                state,
                storage.getTerm(),
                leaderId,
                members,
                state == ReplicaStatus.State.LEADER ? listUnresponsiveFollowers(members) : List.of(),
                storage.getLastPosition().index(),
                driver.getAppliedIndex(),
                storage.snapshots().getLatestPosition().index(),
                applyLoop.hasDeferredEntries(),
                describeWait(state, members, leaderId));
    }

    private ReplicaStatus.State getState() {
        if (!gate.isOpen()) {
            return ReplicaStatus.State.CATCHING_UP;
        }
        return driver.isLeading() && node.isLeader(false) ? ReplicaStatus.State.LEADER : ReplicaStatus.State.FOLLOWER;
    }

    private List<String> listUnresponsiveFollowers(List<String> members) {
        return members.stream()
                .filter(member -> !member.equals(context.transport().getNodeId()) && !endpoint.isResponding(member))
                .toList();
    }

    private String describeWait(ReplicaStatus.State state, List<String> members, @Nullable String leaderId) {
        if (!members.contains(context.transport().getNodeId()) && leaderId == null) {
            return "a leader to send the log or to add this node to the group";
        }
        if (state == ReplicaStatus.State.CATCHING_UP) {
            return "the log up to index " + gate.getTarget().index() + " of term "
                    + gate.getTarget().term();
        }
        if (leaderId == null) {
            return "a majority of " + members + " to elect a leader";
        }
        if (stateMachine.isDisputed()) {
            return "a peer to confirm its state, which differs from another replica's";
        }
        if (endpoint.isLagging()) {
            return "a snapshot or missed entries from " + leaderId;
        }
        // A standby may lag, because the other follower succeeds the leader.
        Backlog backlog = getBacklog();
        boolean mayLag =
                state == ReplicaStatus.State.LEADER || (applyLoop.hasDeferredEntries() && !node.isLeader(false));
        return backlog.isExcessive() && !mayLag ? "the execution of " + backlog.entryCount() + " entries" : "";
    }
}
