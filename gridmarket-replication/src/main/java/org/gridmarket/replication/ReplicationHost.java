package org.gridmarket.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gridmarket.replication.proto.ProbeRequest;
import org.gridmarket.replication.proto.SnapshotReadRequest;
import org.gridmarket.replication.raft.RaftMessages;
import org.gridmarket.replication.raft.SignalGuard;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.EventLoopDelay;
import org.gridmarket.replication.transport.NodeTransport;

/** Runs the replicas of one node over its transport. */
public final class ReplicationHost implements AutoCloseable {
    private static final int MAX_CONCURRENT_PEER_READS = 64;

    /** The only one-way message of {@link ChannelType#RAFT}. */
    static final ByteString STARVATION_NOTICE = ByteString.EMPTY;

    static {
        SignalGuard.initializeLibrary();
    }

    private final NodeTransport transport;
    private final ReplicationOptions options;
    private final Map<String, Replica<?>> replicas = new ConcurrentHashMap<>();
    private final LeadershipBackoff backoff = new LeadershipBackoff();
    private final LeaderPrecedence precedence =
            new LeaderPrecedence(Runtime.getRuntime().availableProcessors());
    private final StarvationDetector starvation =
            new StarvationDetector(System.nanoTime(), CpuCores.readProcessCpuNanos());
    private final Future<?> starvationChecks;
    private final Semaphore peerReadPermits = new Semaphore(MAX_CONCURRENT_PEER_READS);
    /** Bounded by {@link #peerReadPermits} plus a few snapshot tasks for each replica. It has no threads when idle. */
    private final ExecutorService workers =
            Executors.newCachedThreadPool(new DefaultThreadFactory("replication-worker", true));

    public ReplicationHost(NodeTransport transport, ReplicationOptions options) {
        this.transport = transport;
        this.options = options;
        transport.setRequestHandler(ChannelType.RAFT, this::handleRaftRequest);
        transport.setRequestHandler(
                ChannelType.REJOIN, (senderId, payload) -> handleProbe(ProbeRequest.parseFrom(payload)));
        transport.setRequestHandler(
                ChannelType.SNAPSHOT,
                (senderId, payload) -> handleSnapshotRead(SnapshotReadRequest.parseFrom(payload)));
        transport.setMessageHandler(ChannelType.RAFT, (senderId, payload) -> handleStarvationNotice(senderId));
        transport.setDisconnectHandler(
                peerId -> streamNodes().forEach(node -> node.getLeaderMonitor().handleDisconnect(peerId)));
        long intervalNanos = EventLoopDelay.SAMPLE_INTERVAL_NANOS;
        starvationChecks = transport
                .getEventLoop()
                .scheduleWithFixedDelay(this::checkStarvation, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
    }

    public ReplicationOptions getOptions() {
        return options;
    }

    /**
     * Starts a replica in the background and returns at once, so callbacks can arrive before this method returns. A
     * missing or empty directory is safe: the replica recovers from its peers, and never creates a new group.
     *
     * @param groupId a letter followed by letters, digits, hyphens and underscores
     * @param directory used by the log alone
     * @param memberHint the group's members as far as the caller knows; polled while the replica probes its peers
     */
    public synchronized <C> ReplicatedLog<C> openLog(
            String groupId,
            Path directory,
            Supplier<? extends Collection<String>> memberHint,
            StateMachine<C> stateMachine) {
        if (!groupId.matches("[A-Za-z][A-Za-z0-9_-]*")) {
            throw new IllegalArgumentException(
                    "groupId must be a letter followed by letters, digits, hyphens or underscores, but is '" + groupId
                            + "'");
        }
        if (workers.isShutdown()) {
            throw new IllegalStateException("cannot open group " + groupId + ": the host is closed");
        }
        ReplicaConfig<C> config = new ReplicaConfig<>(
                groupId, directory, memberHint, stateMachine, transport, options, workers, backoff, precedence);
        Replica<C> replica = new Replica<>(config, closed -> replicas.remove(groupId, closed));
        if (replicas.putIfAbsent(groupId, replica) != null) {
            throw new IllegalStateException("group " + groupId + " is already open");
        }
        replica.start();
        return replica;
    }

    LeaderPrecedence getPrecedence() {
        return precedence;
    }

    private Stream<RaftNode<?>> streamNodes() {
        return replicas.values().stream().flatMap(replica -> Stream.ofNullable(replica.findNode()));
    }

    /**
     * Runs on the event loop, because each hand-off to another thread takes a starved process hundreds of milliseconds. An
     * event loop that is too slow to send the notice sends no heartbeat either.
     */
    private void checkStarvation() {
        long nowNanos = System.nanoTime();
        transport.getEventLoopDelay().recordSample(nowNanos);
        if (starvation.recordSample(nowNanos, CpuCores.readProcessCpuNanos())) {
            backoff.start(nowNanos);
            for (Replica<?> replica : replicas.values()) {
                RaftNode<?> node = replica.findNode();
                for (String followerId : node == null ? List.<String>of() : node.listFollowerIds()) {
                    transport.sendMessage(followerId, ChannelType.RAFT, STARVATION_NOTICE);
                }
            }
        }
    }

    private void handleStarvationNotice(String senderId) {
        if (starvation.isHealthy(System.nanoTime(), CpuCores.readProcessCpuNanos())) {
            streamNodes().forEach(node -> node.getLeaderMonitor().handleStarvation(senderId));
        }
    }

    private CompletableFuture<ByteString> handleRaftRequest(String senderId, ByteString payload) throws IOException {
        if (payload.equals(RaftMessages.PING)) {
            return CompletableFuture.completedFuture(payload);
        }
        Message request = RaftMessages.decode(payload);
        return getReplica(RaftMessages.getGroupId(request)).requireNode().handleRaftRequest(senderId, request);
    }

    private CompletableFuture<ByteString> handleProbe(ProbeRequest request) throws IOException {
        Replica<?> replica = getReplica(request.getGroupId());
        return submitPeerRead(() -> replica.createReport(request).toBuilder()
                .setNonce(request.getNonce())
                .build()
                .toByteString());
    }

    private CompletableFuture<ByteString> handleSnapshotRead(SnapshotReadRequest request) throws IOException {
        RaftNode<?> node = getReplica(request.getGroupId()).requireNode();
        return submitPeerRead(() -> node.readSnapshot(request));
    }

    private CompletableFuture<ByteString> submitPeerRead(Supplier<ByteString> blockingRead) throws IOException {
        if (!peerReadPermits.tryAcquire()) {
            throw new IOException(MAX_CONCURRENT_PEER_READS + " probes and snapshot reads are already in progress");
        }
        return CompletableFuture.supplyAsync(blockingRead, workers)
                .whenComplete((response, error) -> peerReadPermits.release());
    }

    private Replica<?> getReplica(String groupId) throws IOException {
        Replica<?> replica = replicas.get(groupId);
        if (replica == null) {
            throw new IOException("group " + groupId + " is not open");
        }
        return replica;
    }

    /** Closes every open log, but not the transport. */
    @Override
    public synchronized void close() {
        starvationChecks.cancel(false);
        replicas.values().forEach(Replica::close);
        workers.shutdown();
    }
}
