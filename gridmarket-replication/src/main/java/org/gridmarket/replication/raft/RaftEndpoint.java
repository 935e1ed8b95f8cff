package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.gridmarket.replication.proto.GroupMembership;
import org.gridmarket.replication.rejoin.ElectionBarrier;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.Memberships;
import org.gridmarket.replication.transport.ChannelType;
import org.jspecify.annotations.Nullable;

/**
 * Carries one replica's Raft messages in both directions, and enforces the rejoin gate on them. Requests and responses
 * are handled in arrival order on one thread, because the library's handlers can block and the event loop must not.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Both outcomes of each future reach a callback.
public final class RaftEndpoint {
    private static final int MAX_QUEUED_REQUESTS = 256;
    private static final int ELECTION_TIMEOUTS_PER_DISK_STALL = 3;
    /** Longer than a usual commit within a data centre, and shorter than a follower's garbage collection. */
    private static final long HEDGE_DELAY_MILLIS = 12;

    private final ReplicaContext context;
    private final NodeImpl node;
    private final ElectionBarrier gate;
    private final Supplier<@Nullable String> standbyId;
    private final BooleanSupplier hasDeferredEntries;
    private final PreVoteArbiter arbiter;
    private final Map<String, PeerLink> linksByPeerId = new ConcurrentHashMap<>();
    /** The index after which each follower needs entries, or 0 if it needs a snapshot. */
    private final Map<String, Long> logIndexesByFollowerId = new ConcurrentHashMap<>();

    private final Semaphore requestPermits = new Semaphore(MAX_QUEUED_REQUESTS);
    /** Its queue is bounded by {@link #requestPermits} plus the library's limit on requests in flight. */
    private final ScheduledThreadPoolExecutor executor;

    private final AppendDeferral<OutgoingRequest> deferral;

    private final LeaderMonitor leaderMonitor;

    private volatile @Nullable Thread sleepingThread;
    private volatile long leaderCommitIndex;
    private volatile CompletableFuture<?> snapshotInstall = CompletableFuture.completedFuture(null);

    public RaftEndpoint(
            ReplicaContext context,
            NodeImpl node,
            ElectionBarrier gate,
            Supplier<@Nullable String> standbyId,
            BooleanSupplier hasDeferredEntries) {
        this.context = context;
        this.node = node;
        this.gate = gate;
        this.standbyId = standbyId;
        this.hasDeferredEntries = hasDeferredEntries;
        this.arbiter =
                new PreVoteArbiter(context.transport().getNodeId(), context.electionTimeout(), System.nanoTime());
        this.executor = new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("raft-" + context.groupId(), true));
        executor.setRemoveOnCancelPolicy(true);
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        this.leaderMonitor = new LeaderMonitor(context, executor, () -> node.isLeader(false), gate::isOpen);
        this.deferral = new AppendDeferral<>(
                hedge -> executor.schedule(hedge, HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS),
                () -> context.storage().getLastPosition().index(),
                this::transmitRequests);
    }

    /** Returns this node if it leads, or else the leader that was heard within the election timeout. Takes no lock. */
    public @Nullable String getLeaderId() {
        return node.isLeader(false) ? context.transport().getNodeId() : leaderMonitor.getLeaderId();
    }

    public LeaderMonitor getLeaderMonitor() {
        return leaderMonitor;
    }

    /** Returns whether {@code peerId} has answered a request within the election timeout. Takes no lock. */
    public boolean isResponding(String peerId) {
        PeerLink link = linksByPeerId.get(peerId);
        return link != null && link.isResponding();
    }

    /** Returns whether this replica leads a group of several, and no peer has answered within the election timeout. */
    public boolean isCutOffLeader() {
        return node.isLeader(false)
                && linksByPeerId.values().stream().noneMatch(PeerLink::isResponding)
                && !isOnlyOldMember();
    }

    /** Returns whether this replica leads a responding follower whose log ends before {@code index}. */
    public boolean hasFollowerBehind(long index) {
        return node.isLeader(false)
                && logIndexesByFollowerId.entrySet().stream()
                        .anyMatch(follower -> follower.getValue() < index && isResponding(follower.getKey()));
    }

    /** Returns whether this replica needs a snapshot or many entries before it could help to commit. Takes no lock. */
    public boolean isLagging() {
        long lastIndex = context.storage().getLastPosition().index();
        return !snapshotInstall.isDone() || leaderCommitIndex - lastIndex > RaftSettings.MAX_CAUGHT_UP_LAG;
    }

    /** Returns the commit index in the latest request from a leader. */
    public long getLeaderCommitIndex() {
        return leaderCommitIndex;
    }

    /** Returns the thread that handles the messages. {@link #close} cancels its periodic tasks. */
    public ScheduledExecutorService getExecutor() {
        return executor;
    }

    Duration getTimeoutExtension() {
        return context.getTimeoutExtension();
    }

    private long getTerm() {
        return context.storage().vote().getState().getTerm();
    }

    void sendRequest(String peerId, Message request, Duration timeout, InvokeCallback callback) {
        LockSupport.unpark(sleepingThread);
        OutgoingRequest outgoing = new OutgoingRequest(request, timeout, callback);
        if (request instanceof RequestVoteRequest vote) {
            requestVote(peerId, vote, callback);
        } else if (!(request instanceof AppendEntriesRequest append)) {
            deferral.sendDeferred();
            transmitRequest(peerId, request, timeout, callback);
        } else if (append.getEntriesCount() == 0) {
            logIndexesByFollowerId.put(peerId, append.getPrevLogIndex());
            deferral.setFollowerIds(listFollowerIds());
            deferral.setStandbyId(standbyId.get());
            deferral.sendNow(peerId, outgoing);
        } else {
            deferral.sendEntries(peerId, getLastIndex(append), append.getData().size(), outgoing);
        }
    }

    /** Uses the configured election timeout, because the library passes the adjusted one, which can be zero. */
    private void requestVote(String peerId, RequestVoteRequest vote, InvokeCallback callback) {
        deferral.sendDeferred();
        if (!mayCampaign(vote)) {
            CompletableFuture.runAsync(
                    () -> callback.complete(null, new IOException("the replica is catching up, or defers to a rival")),
                    executor);
        } else if (vote.getPreVote()) {
            PreVoteArbiter.Request request = arbiter.startRequest(peerId, vote.getTerm());
            transmitRequest(peerId, vote, context.electionTimeout(), (response, error) -> {
                boolean isValid = arbiter.completeRequest(request, error != null);
                callback.complete(
                        !isValid && response instanceof RequestVoteResponse result
                                ? result.toBuilder().setGranted(false).build()
                                : response,
                        error);
            });
        } else {
            transmitRequest(peerId, vote, context.electionTimeout(), callback);
        }
    }

    /** Sleeps unless this replica leads. It wakes early when the replica sends a request, as a candidate or a leader does. */
    public void sleepWhileFollower(long durationNanos) {
        sleepingThread = Thread.currentThread();
        if (!node.isLeader(false)) {
            LockSupport.parkNanos(durationNanos);
        }
        sleepingThread = null;
    }

    /** Sends the entries that wait for a follower's next heartbeat. */
    public void sendDeferredEntries() {
        deferral.sendDeferred();
    }

    public List<String> listFollowerIds() {
        return Memberships.listMembers(context.storage().getMembership()).stream()
                .filter(memberId -> !memberId.equals(context.transport().getNodeId()))
                .toList();
    }

    /** Returns whether this replica is the only member, or was so before an unfinished change of membership. */
    boolean isOnlyOldMember() {
        GroupMembership membership = context.storage().getMembership();
        List<String> oldIds =
                membership.getOldMembersCount() > 0 ? membership.getOldMembersList() : membership.getMembersList();
        return oldIds.equals(List.of(context.transport().getNodeId()));
    }

    private static long getLastIndex(AppendEntriesRequest append) {
        return append.getPrevLogIndex() + append.getEntriesCount();
    }

    private void transmitRequests(String peerId, List<OutgoingRequest> requests) {
        for (OutgoingRequest request : OutgoingRequest.mergeAppends(requests)) {
            transmitRequest(peerId, request.message(), request.timeout(), request.callback());
        }
    }

    private void transmitRequest(String peerId, Message request, Duration timeout, InvokeCallback callback) {
        CompletableFuture<ByteString> response = isDiskStalled()
                ? CompletableFuture.failedFuture(new IOException("the replica has a stalled disk"))
                : linksByPeerId
                        .computeIfAbsent(peerId, this::createLink)
                        .sendRequest(RaftMessages.encode(request), timeout.plus(getTimeoutExtension()));
        response.whenCompleteAsync(
                (payload, error) -> {
                    try {
                        Message message = error == null ? RaftMessages.decode(payload) : null;
                        if (request instanceof AppendEntriesRequest append
                                && message instanceof AppendEntriesResponse result
                                && result.getSuccess()) {
                            deferral.recordAcknowledgment(peerId, getLastIndex(append));
                        }
                        callback.complete(message, error);
                    } catch (IOException e) {
                        callback.complete(null, e);
                    }
                },
                executor);
    }

    /** Asks {@code peerId} to start an election at once, if it is still a follower in {@code term}. */
    public void requestCampaign(String peerId, long term) {
        Message request = TimeoutNowRequest.newBuilder()
                .setGroupId(context.groupId())
                .setServerId(node.getServerId().toString())
                .setPeerId(RaftConversions.toPeerId(peerId).toString())
                .setTerm(term)
                .build();
        sendRequest(peerId, request, context.electionTimeout(), (response, error) -> {});
    }

    private PeerLink createLink(String peerId) {
        return new PeerLink(
                (payload, timeout) -> context.transport().sendRequest(peerId, ChannelType.RAFT, payload, timeout),
                () -> context.electionTimeout().plus(getTimeoutExtension()),
                System::nanoTime);
    }

    /** A leader on a stalled disk stops sending, or its heartbeats would keep it in office even if it can apply nothing. */
    private boolean isDiskStalled() {
        return context.storage().log().getAppendWaitNanos()
                > ELECTION_TIMEOUTS_PER_DISK_STALL * context.electionTimeout().toNanos();
    }

    private boolean mayCampaign(RequestVoteRequest vote) {
        return gate.isOpen()
                && (!vote.getPreVote()
                        || !hasDeferredEntries.getAsBoolean()
                        || arbiter.hasStandbyWaited(System.nanoTime()));
    }

    public CompletableFuture<ByteString> handleRequest(String senderId, Message request) throws IOException {
        if (!requestPermits.tryAcquire()) {
            throw new IOException("group " + context.groupId() + " has " + MAX_QUEUED_REQUESTS + " queued requests");
        }
        CompletableFuture<ByteString> response = new CompletableFuture<>();
        if (request instanceof InstallSnapshotRequest) {
            snapshotInstall = response;
        }
        // The library's handler blocks until a snapshot is downloaded, and heartbeats must pass meanwhile.
        Executor handlerExecutor = request instanceof InstallSnapshotRequest ? context.workers() : executor;
        handlerExecutor.execute(() -> {
            try {
                context.requireRunning();
                RpcRequestClosure done = new RpcRequestClosure(new Responder(context, response));
                Message immediateResponse = dispatchRequest(senderId, request, done);
                if (immediateResponse != null) {
                    done.sendResponse(immediateResponse);
                }
            } catch (IOException | RuntimeException e) {
                response.completeExceptionally(e);
            } finally {
                requestPermits.release();
            }
        });
        return response;
    }

    /** Returns the response, or null if the library will pass it to {@code done}. */
    private @Nullable Message dispatchRequest(String senderId, Message request, RpcRequestClosure done)
            throws IOException {
        if (request instanceof AppendEntriesRequest append) {
            if (recordLeaderContact(senderId, append.getTerm())) {
                leaderCommitIndex = append.getCommittedIndex();
            }
            // The library learns of an installed snapshot later than the storage does.
            LogPosition snapshot =
                    snapshotInstall.isDone() ? context.storage().snapshots().getLatestPosition() : LogPosition.EMPTY;
            return node.handleAppendEntriesRequest(RaftMessages.dropEntriesInSnapshot(append, snapshot), done);
        } else if (request instanceof InstallSnapshotRequest install) {
            recordLeaderContact(senderId, install.getTerm());
            return node.handleInstallSnapshot(install, done);
        } else if (request instanceof RequestVoteRequest vote) {
            return handleVoteRequest(senderId, vote);
        } else if (request instanceof TimeoutNowRequest timeoutNow) {
            requireGate(gate.isOpen());
            return node.handleTimeoutNowRequest(timeoutNow, done);
        } else if (request instanceof ReadIndexRequest readIndex) {
            handleReadIndex(readIndex, done);
            return null;
        }
        throw new IOException(request.getClass().getSimpleName() + " is not a request");
    }

    private Message handleVoteRequest(String senderId, RequestVoteRequest vote) throws IOException {
        LogPosition candidatePosition = new LogPosition(vote.getLastLogTerm(), vote.getLastLogIndex());
        requireGate(gate.allowsVote(candidatePosition, /* hasLeader= */ getLeaderId() != null));
        if (!vote.getPreVote()) {
            return castVote(vote);
        }
        if (node.isLeader(false)) {
            // The library dates a leader's own lease from its slowest follower, and would let that follower depose it.
            throw new IOException("the replica is the leader");
        }
        Message response = castPreVote(
                senderId, vote, candidatePosition.compareTo(context.storage().getLastPosition()));
        if (isGranted(response)) {
            arbiter.recordGrant();
        }
        return response;
    }

    /** @param logOrder positive if the candidate's log is more complete than this replica's, and 0 if they are equal */
    private Message castPreVote(String senderId, RequestVoteRequest vote, int logOrder) {
        if (logOrder < 0) {
            arbiter.recordRivalBehind(System.nanoTime());
        } else if (logOrder == 0 && arbiter.hasPrecedenceOver(senderId)) {
            return createVoteResponse(false);
        } else if (logOrder > 0
                && (getLeaderId() == null || leaderMonitor.isLeaderSuspected())
                && !listFollowerIds().contains(senderId)) {
            // The library refuses a candidate that this log does not name yet, although it may be the only one that can
            // win.
            return createVoteResponse(vote.getTerm() >= getTerm());
        }
        return node.handlePreVoteRequest(vote);
    }

    private Message createVoteResponse(boolean isGranted) {
        return RequestVoteResponse.newBuilder()
                .setTerm(getTerm())
                .setGranted(isGranted)
                .build();
    }

    private static boolean isGranted(Message response) {
        return response instanceof RequestVoteResponse result && result.getGranted();
    }

    private Message castVote(RequestVoteRequest vote) {
        boolean startsTerm = vote.getTerm() > getTerm();
        Message response = node.handleRequestVoteRequest(vote);
        if (isGranted(response)) {
            leaderMonitor.recordGrantedVote();
        } else if (startsTerm) {
            leaderMonitor.recordRefusedCandidate(vote.getTerm());
        }
        return response;
    }

    private static void requireGate(boolean isAllowed) throws IOException {
        if (!isAllowed) {
            throw new IOException("refused by the rejoin gate: the replica has not caught up");
        }
    }

    /** Returns false for the leader of an older term. */
    private boolean recordLeaderContact(String senderId, long term) throws IOException {
        context.requireCurrentEpoch(term, senderId);
        long currentTerm = getTerm();
        if (term >= currentTerm) {
            leaderMonitor.recordContact(senderId, term);
        }
        return term >= currentTerm;
    }

    private void handleReadIndex(ReadIndexRequest request, RpcRequestClosure done) {
        node.handleReadIndexRequest(request, new RpcResponseClosureAdapter<>() {
            @Override
            public void run(Status status) {
                if (status.isOk()) {
                    done.sendResponse(getResponse());
                } else {
                    done.run(status);
                }
            }
        });
    }

    /** Waits for the queued handlers, so that none touches the storage afterwards. */
    public void close() throws InterruptedException {
        executor.shutdown();
        if (!executor.awaitTermination(context.electionTimeout().toNanos(), TimeUnit.NANOSECONDS)) {
            // After a failed write, the library's log manager never answers a handler that asks for the last entry.
            List<Runnable> queuedHandlers = executor.shutdownNow();
            executor.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
            queuedHandlers.forEach(Runnable::run);
        }
    }

    /** Sends no response after a storage failure, because the library ignores some failed writes of the term. */
    private record Responder(ReplicaContext context, CompletableFuture<ByteString> response) implements RpcContext {
        @Override
        public void sendResponse(Object message) {
            try {
                context.requireRunning();
                response.complete(RaftMessages.encode((Message) message));
            } catch (IOException e) {
                response.completeExceptionally(e);
            }
        }

        @Override
        public @Nullable Connection getConnection() {
            return null;
        }

        @Override
        public @Nullable String getRemoteAddress() {
            return null;
        }
    }
}
