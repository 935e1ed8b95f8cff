package org.gridmarket.shard;

import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.protocol.v1.log.StateHashReport;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.replication.ReplicatedLog;
import org.gridmarket.replication.ReplicationException;
import org.gridmarket.replication.ReplicationHost;
import org.gridmarket.shard.handoff.ImportedMarketIndex;
import org.gridmarket.shard.history.History;
import org.gridmarket.shard.history.InvalidRecordException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's replica of one shard. It connects the replicated log to the markets, and is thread-safe. */
public final class ShardReplica {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardReplica.class);

    private final int shardId;
    private final ShardDirectory directory;
    private final NodeContext node;
    private final ReplicaResources resources;
    private final ReplicaStateMachine stateMachine;

    /** A future, because the log can call back before {@link ReplicationHost#openLog} has returned it. */
    private final CompletableFuture<ReplicatedLog<Proposal>> log = new CompletableFuture<>();

    private volatile boolean paused;
    private volatile long leaderMemoryBytes;

    ShardReplica(int shardId, ShardDirectory directory, NodeContext node, long historySegmentBytes) {
        this.shardId = shardId;
        this.directory = directory;
        this.node = node;
        resources = new ReplicaResources(shardId, node.memory());
        stateMachine = new ReplicaStateMachine(this, node, historySegmentBytes);
    }

    void start(ReplicationHost replication) {
        log.complete(replication.openLog(
                "shard-" + shardId,
                directory.getLogDirectory(),
                () -> node.routing().getReplicaNodeIds(shardId),
                stateMachine));
    }

    public int getShardId() {
        return shardId;
    }

    public ReplicatedLog<Proposal> getLog() {
        return log.join();
    }

    ShardDirectory getDirectory() {
        return directory;
    }

    public ReplicaResources getResources() {
        return resources;
    }

    @Nullable
    ShardState findState() {
        return stateMachine.findState();
    }

    /** Returns the present leadership of this replica, or null if it does not lead. */
    public @Nullable ShardLeader findLeader() {
        return stateMachine.findLeader();
    }

    public long getMinRoutingVersion() {
        ShardLeader currentLeader = findLeader();
        if (currentLeader != null) {
            return currentLeader.getMinRoutingVersion();
        }

        ShardState currentState = findState();
        return currentState == null ? 0 : currentState.getMinRoutingVersion();
    }

    /** Returns the end of the applied history, or nothing while the replica catches up or defers entries. */
    public OptionalLong findHistoryPosition() {
        ReplicaStatus status = getLog().getStatus();
        ShardState currentState = findState();
        boolean hasCaughtUp = findLeader() != null
                || (status.state() == ReplicaStatus.State.FOLLOWER
                        && !status.hasDeferredEntries()
                        && status.lastLogIndex() - status.appliedIndex() <= Sequencer.MAX_ENTRIES_IN_FLIGHT_WITH_TICKS);
        return currentState != null && hasCaughtUp
                ? OptionalLong.of(currentState
                        .getEpochs()
                        .toPosition(currentState.getHistory().getEndPosition()))
                : OptionalLong.empty();
    }

    /** See {@link ImportedMarketIndex#getSourcePositions}. */
    public Map<Integer, Long> getArrivalSourcePositions() {
        ShardState currentState = findState();
        return currentState == null
                ? Map.of()
                : currentState.getImportedMarkets().getSourcePositions();
    }

    /** Returns the copies of markets as of the last applied entry, whether or not this replica leads. */
    public NodeResponse describeMarketCopies() {
        ShardState currentState = findState();
        return currentState == null
                ? NodeResponse.getDefaultInstance()
                : currentState.query(view -> NodeResponse.newBuilder()
                        .addAllMarketCopies(view.handoff().listCopies())
                        .build());
    }

    /** Sets whether this replica proposes no entries when it leads. */
    public void setPaused(boolean paused) {
        this.paused = paused;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Returns the markets' memory once this replica has caught up. Until then a standby holds far less. */
    long getMemoryBytes() {
        ShardState currentState = findState();
        long ownBytes = currentState == null ? 0 : currentState.getMemoryBytes();
        return findLeader() != null ? ownBytes : Math.max(ownBytes, leaderMemoryBytes);
    }

    void setLeaderMemoryBytes(long bytes) {
        leaderMemoryBytes = bytes;
    }

    public ShardLoad getLoad() {
        return stateMachine.getLoad();
    }

    ReplicationException createNotLeaderException() {
        return new ReplicationException(
                ReplicationException.Reason.NOT_LEADER, "this node does not lead shard " + shardId);
    }

    /** Returns whether the state may be wrong. A leader then proposes no entries and answers no calls. */
    boolean isDisputed() {
        return stateMachine.isDisputed();
    }

    /** Starts to recover from the peers if {@code failure} shows that {@code history} is damaged. */
    public void reportHistoryFailure(History history, Exception failure) {
        if (failure instanceof InvalidRecordException && !history.isClosed()) {
            getLog().reportCorruption(String.valueOf(failure.getMessage()), failure.getCause());
        }
    }

    StateHashReport createHashReport() {
        return stateMachine.createHashReport();
    }

    void compareHashes(String peerId, StateHashReport report) {
        stateMachine.compareHashes(peerId, report);
    }

    void close() {
        getLog().close();
        try {
            stateMachine.closeState();
        } catch (IOException exception) {
            LOGGER.warn("Cannot close the history of shard {}", shardId, exception);
        }
    }
}
