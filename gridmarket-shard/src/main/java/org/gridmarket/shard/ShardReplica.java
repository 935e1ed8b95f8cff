package org.gridmarket.shard;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.gridmarket.protocol.control.DiskState;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.protocol.v1.log.CheckpointRequest;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.protocol.v1.log.StateHashReport;
import org.gridmarket.replication.BackgroundRunner;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.replication.ReplicatedLog;
import org.gridmarket.replication.ReplicationException;
import org.gridmarket.replication.ReplicationHost;
import org.gridmarket.replication.SnapshotSource;
import org.gridmarket.replication.SnapshotTask;
import org.gridmarket.replication.StateMachine;
import org.gridmarket.replication.StoredResults;
import org.gridmarket.replication.storage.ExternalArchive;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.shard.handoff.Arrivals;
import org.gridmarket.shard.history.History;
import org.gridmarket.shard.history.InvalidRecordException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's replica of one shard. It connects the replicated log to the markets, and is thread-safe. */
public final class ShardReplica {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardReplica.class);
    private static final long SLOW_ENTRY_MILLIS = 500;

    private static final double BATCHED_APPLY_CPU_UTILIZATION = 0.25;

    /** Above this, compression waits for the end of a peak, but for no more than {@link #MAX_RAW_SEGMENT_COUNT} segments. */
    private static final double MAX_COMPRESSION_CPU_UTILIZATION = 0.7;

    private static final int MAX_RAW_SEGMENT_COUNT = 4;

    private final int shardId;
    private final ShardDirectory directory;
    private final NodeContext node;

    /** A future, because the log can call back before {@link ReplicationHost#openLog} has returned it. */
    private final CompletableFuture<ReplicatedLog<Proposal>> log = new CompletableFuture<>();

    private final DivergenceDetector divergenceDetector = new DivergenceDetector();
    private final LongAdder entryCount = new LongAdder();
    private final LongAdder commandCount = new LongAdder();
    private final LongAdder applyNanos = new LongAdder();
    private final LongAdder refusedCommandCount = new LongAdder();
    private volatile @Nullable ShardState state;
    private volatile @Nullable ShardLeader leader;
    private final AtomicReference<@Nullable CheckpointSender> checkpointSender = new AtomicReference<>();
    private volatile boolean diverged;
    private volatile boolean paused;
    private volatile DiskState diskState = DiskState.DISK_OK;
    private volatile MemoryState memoryState = MemoryState.MEMORY_OK;
    private volatile long leaderMemoryBytes;

    ShardReplica(int shardId, ShardDirectory directory, NodeContext node) {
        this.shardId = shardId;
        this.directory = directory;
        this.node = node;
    }

    void start(ReplicationHost replication) {
        log.complete(replication.openLog(
                "shard-" + shardId,
                directory.getLogDirectory(),
                () -> node.routing().getReplicaNodeIds(shardId),
                new LogCallbacks(replication.getOptions().snapshotLogBytes() / 2)));
    }

    public int getShardId() {
        return shardId;
    }

    public ReplicatedLog<Proposal> getLog() {
        return log.join();
    }

    /** Returns the present leadership of this replica, or null if it does not lead. */
    public @Nullable ShardLeader findLeader() {
        return leader;
    }

    public long getMinRoutingVersion() {
        ShardLeader currentLeader = leader;
        if (currentLeader != null) {
            return currentLeader.getMinRoutingVersion();
        }

        ShardState currentState = state;
        return currentState == null ? 0 : currentState.getMinRoutingVersion();
    }

    /** Returns the end of the applied history, or nothing while the replica catches up or defers entries. */
    public OptionalLong findHistoryPosition() {
        ReplicaStatus status = getLog().getStatus();
        ShardState currentState = state;
        boolean hasCaughtUp = leader != null
                || (status.state() == ReplicaStatus.State.FOLLOWER
                        && !status.hasDeferredEntries()
                        && status.lastLogIndex() - status.appliedIndex() <= Sequencer.MAX_ENTRIES_IN_FLIGHT_WITH_TICKS);
        return currentState != null && hasCaughtUp
                ? OptionalLong.of(currentState
                        .getEpochs()
                        .toPosition(currentState.getHistory().getEndPosition()))
                : OptionalLong.empty();
    }

    /** See {@link Arrivals#getSourcePositions}. */
    public Map<Integer, Long> getArrivalSourcePositions() {
        ShardState currentState = state;
        return currentState == null ? Map.of() : currentState.getArrivals().getSourcePositions();
    }

    /** Returns the copies of markets as of the last applied entry, whether or not this replica leads. */
    public NodeResponse describeMarketCopies() {
        ShardState currentState = state;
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

    /** Returns the state of the fullest disk that a commit needs. */
    public DiskState getDiskState() {
        return diskState;
    }

    /** Returns the state of the fullest heap among the shard's nodes. This node's is current, and its peers' are sampled. */
    public MemoryState getMemoryState() {
        return Comparators.max(memoryState, node.memory().get().getState());
    }

    void setMemoryState(MemoryState newState) {
        if (newState != memoryState) {
            LOGGER.warn("The memory state of shard {} changes from {} to {}", shardId, memoryState, newState);
        }
        memoryState = newState;
    }

    /** Returns the markets' memory once this replica has caught up. Until then a standby holds far less. */
    long getMemoryBytes() {
        ShardState currentState = state;
        long ownBytes = currentState == null ? 0 : currentState.getMemoryBytes();
        return findLeader() != null ? ownBytes : Math.max(ownBytes, leaderMemoryBytes);
    }

    void setLeaderMemoryBytes(long bytes) {
        leaderMemoryBytes = bytes;
    }

    void setDiskState(DiskState newState) {
        if (newState != diskState) {
            LOGGER.warn("The disk state of shard {} changes from {} to {}", shardId, diskState, newState);
        }
        diskState = newState;
    }

    /** Compresses the oldest raw segment of the history, if there is one and the node has spare CPU. */
    void compressHistory() {
        ShardState currentState = state;
        if (currentState == null || currentState.getHistory().isClosed()) {
            return;
        }
        List<History.Segment> segments = currentState.getCompressor().listPendingSegments();
        boolean isBusy = node.cpu().getUtilization() > MAX_COMPRESSION_CPU_UTILIZATION;
        try {
            if (segments.size() > (isBusy ? MAX_RAW_SEGMENT_COUNT : 0)) {
                currentState.getCompressor().prepareSegment(segments.get(0), directory.getCompressionDirectory());
            }
        } catch (IOException exception) {
            LOGGER.warn("Cannot compress the history of shard {}: {}", shardId, exception.toString());
            if (exception instanceof InvalidRecordException
                    && !currentState.getHistory().isClosed()) {
                getLog().reportCorruption(String.valueOf(exception.getMessage()));
            }
        }
    }

    public ShardLoad getLoad() {
        ShardLeader currentLeader = leader;
        ShardState currentState = state;
        return new ShardLoad(
                entryCount.sum(),
                commandCount.sum(),
                applyNanos.sum(),
                refusedCommandCount.sum(),
                currentLeader == null ? 0 : currentLeader.getSequencer().getQueuedCommandCount(),
                currentState == null ? 0 : currentState.getHistory().getEndPosition());
    }

    ReplicationException createNotLeaderException() {
        return new ReplicationException(
                ReplicationException.Reason.NOT_LEADER, "this node does not lead shard " + shardId);
    }

    /** Returns whether the state may be wrong. A leader then proposes no entries and answers no calls. */
    boolean isDisputed() {
        return divergenceDetector.isDisputed();
    }

    StateHashReport createHashReport() {
        return divergenceDetector.createReport();
    }

    void compareHashes(String peerId, StateHashReport report) {
        divergenceDetector.setLogRecoveryEpoch(
                RecoveryEpochs.getEpoch(getLog().getStatus().term()));
        DivergenceDetector.Divergence divergence =
                divergenceDetector.compare(peerId, report, node.routing().getReplicaNodeIds(shardId), leader != null);
        if (divergence == null) {
            return;
        }
        LOGGER.error("The replicas of shard {} have different state hashes at entry {}", shardId, divergence.index());
        if (divergence.outvoted() || divergenceDetector.tryStartArbitration(getLog().getLeaderHint())) {
            diverged = true;
            divergenceDetector.reset();
            getLog().reportCorruption("the state hash at entry " + divergence.index() + " differs from the "
                    + (divergence.outvoted() ? "majority's" : "leader's"));
        }
    }

    CompletableFuture<ByteString> requestCheckpointPiece(CheckpointRequest request) throws IOException {
        if (request.getPieceNumber() == 0 && hasMemoryForImages()) {
            replaceCheckpointSender(new CheckpointSender(request));
        }
        CheckpointSender sender = checkpointSender.get();
        if (sender == null) {
            throw new IOException("the leader of shard " + shardId + " sends no results");
        }
        return sender.requestPiece(request);
    }

    private void replaceCheckpointSender(@Nullable CheckpointSender sender) {
        CheckpointSender previous = checkpointSender.getAndSet(sender);
        if (previous != null) {
            previous.close();
        }
    }

    /** Each replica's image is as large as its markets. */
    private boolean hasMemoryForImages() {
        MarketMemory memory = node.memory().get();
        return 2 * memory.usedBytes() < memory.limitBytes();
    }

    void close() {
        getLog().close();
        try {
            closeState();
        } catch (IOException exception) {
            LOGGER.warn("Cannot close the history of shard {}", shardId, exception);
        }
    }

    /** A cell rotates its shards' assignments, so each of its nodes comes last in one. */
    private @Nullable String findStandbyNodeId() {
        List<String> nodeIds = node.routing().getReplicaNodeIds(shardId);
        return nodeIds.size() == 3 ? nodeIds.get(2) : null;
    }

    private boolean isElected() {
        return log.isDone() && getLog().isElected();
    }

    /** Returns whether clients wait for this replica to apply its log. */
    private boolean isTakingOver() {
        return leader == null && isElected();
    }

    /** Returns whether this replica needs more than its node's spare CPU to stay ready for a failover. */
    private boolean isLaggingSuccessor() {
        return log.isDone() && getLog().getBacklog().needsPriority() && !isStandby();
    }

    private boolean isPreferredLeader() {
        return node.routing().getReplicaNodeIds(shardId).indexOf(node.nodeId()) == 0;
    }

    private boolean isStandby() {
        return node.nodeId().equals(findStandbyNodeId());
    }

    private void closeState() throws IOException {
        ShardState currentState = state;
        if (currentState != null) {
            currentState.close();
        }
    }

    private final class LogCallbacks implements StateMachine<Proposal> {
        private final long historySegmentBytes;
        private final BackgroundRunner backgroundRunner = new BackgroundRunner("background-apply");
        private final ResultsPolicy resultsPolicy = new ResultsPolicy();
        private SkippedInputs skippedInputs = new SkippedInputs();
        private @Nullable CheckpointReceiver checkpointReceiver;

        LogCallbacks(long historySegmentBytes) {
            this.historySegmentBytes = historySegmentBytes;
        }

        @Override
        public void restore(@Nullable SnapshotSource snapshot) throws IOException {
            long startCpuNanos = BackgroundRunner.getThreadCpuNanos();
            stopStoringResults();
            closeState();
            // The heap has no room for both states.
            state = null;
            divergenceDetector.reset();
            Path skippedInputsFile = directory.getSkippedInputsFile();
            if (diverged) {
                // An input that failed on this replica alone may be the cause.
                Files.deleteIfExists(skippedInputsFile);
                diverged = false;
            }
            skippedInputs = SkippedInputs.load(List.of(skippedInputsFile));
            Path historyDirectory = Files.createDirectories(directory.getHistoryDirectory());
            if (snapshot == null) {
                try (DirectoryStream<Path> files = Files.newDirectoryStream(historyDirectory)) {
                    for (Path file : files) {
                        Files.delete(file);
                    }
                }
            } else {
                snapshot.restoreAppendOnlyFiles(historyDirectory);
            }
            EntryApplier applier = EntryApplier.load(snapshot, skippedInputs, node.observer());
            if (skippedInputs.getCount() > 0) {
                skippedInputs.save(skippedInputsFile);
            }
            node.clock().observeStamp(applier.getView().queries().getMarketMillis());
            state = new ShardState(
                    applier,
                    new History(historyDirectory, historySegmentBytes),
                    SnapshotFile.readDecisionIndex(snapshot));
            if (snapshot != null && isStandby()) {
                divergenceDetector.recordCopiedState(
                        applier.getView().queries().listMarketIds().size());
            } else {
                divergenceDetector.recordOwnState();
            }
            node.standbyPolicy().recordApply(isStandby(), BackgroundRunner.getThreadCpuNanos() - startCpuNanos);
        }

        @Override
        public @Nullable StoredResults storeResults(LogPosition applied, LogPosition committed) throws IOException {
            long nowNanos = System.nanoTime();
            double utilization = node.cpu().getUtilization();
            CheckpointReceiver receiver = checkpointReceiver;
            if (receiver == null) {
                String leaderId = mayStoreResults() ? getLog().getLeaderHint() : null;
                if (leaderId != null
                        && hasMemoryForImages()
                        && resultsPolicy.shouldStart(utilization, isLaggingSuccessor(), nowNanos)) {
                    resumeExecution();
                    checkpointReceiver =
                            new CheckpointReceiver(node.transport(), leaderId, shardId, committed.index() + 1);
                }
                return null;
            }
            StoredResults results = receiver.storeResults(Objects.requireNonNull(state), applied, committed);
            if (results != null && results.entryCount() > 0) {
                resultsPolicy.recordResults(results.leaderCpuNanos(), node.cpu().getCoreCount(), nowNanos);
                return results;
            }
            if (mayStoreResults() && resultsPolicy.shouldContinue(utilization, nowNanos)) {
                return results;
            }
            stopStoringResults();
            return null;
        }

        private boolean mayStoreResults() {
            return log.isDone()
                    && !isStandby()
                    && !isPreferredLeader()
                    && !isElected()
                    && !paused
                    && !divergenceDetector.isDisputed()
                    && !divergenceDetector.doPeersDisagree();
        }

        private void stopStoringResults() {
            if (checkpointReceiver != null) {
                checkpointReceiver.close();
                checkpointReceiver = null;
            }
        }

        /** A state from the leader's results repeats the leader's faults, so its hash is no independent vote. */
        private void resumeExecution() throws IOException {
            stopStoringResults();
            ShardState currentState = Objects.requireNonNull(state);
            if (currentState.loadImage(skippedInputs, node.observer())) {
                LOGGER.info("Shard {} resumes execution from the leader's results", shardId);
                if (skippedInputs.getCount() > 0) {
                    skippedInputs.save(directory.getSkippedInputsFile());
                }
                divergenceDetector.reset();
                divergenceDetector.recordCopiedState(currentState.query(
                        view -> view.queries().listMarketIds().size()));
            }
        }

        @Override
        public void apply(long index, long term, ByteBuffer data, @Nullable Proposal proposal) throws IOException {
            if (checkpointReceiver == null || !checkpointReceiver.precedesBase(index)) {
                resumeExecution();
            }
            int entryBytes = data.remaining();
            long startNanos = System.nanoTime();
            long startCpuNanos = BackgroundRunner.getThreadCpuNanos();
            LogEntry entry =
                    proposal == null ? EntryApplier.parseEntry(index, data, node.rulesVersion()) : proposal.entry;
            EntryOutcome outcome;
            try {
                outcome = hasPriority()
                        ? applyOrRecordFailure(index, term, entry)
                        : backgroundRunner.runTask(() -> applyOrRecordFailure(index, term, entry));
            } catch (IOException | RuntimeException exception) {
                if (proposal != null) {
                    proposal.fail(createNotLeaderException());
                }
                throw exception;
            }
            node.clock().observeStamp(entry.getMarketMillis());
            if (entry.hasStateHash()) {
                divergenceDetector.recordLoggedHash(entry.getStateHash());
            }
            StateHash stateHash = outcome.stateHash();
            if (stateHash != null) {
                divergenceDetector.recordOwnHash(stateHash, RecoveryEpochs.getEpoch(term));
            }
            if (proposal != null) {
                proposal.complete(outcome);
            }
            ShardLeader currentLeader = leader;
            if (currentLeader != null) {
                currentLeader.publish(index, entry, outcome);
            }
            recordLoad(index, outcome, System.nanoTime() - startNanos);
            long cpuNanos = BackgroundRunner.getThreadCpuNanos() - startCpuNanos;
            node.standbyPolicy().recordApply(isStandby(), cpuNanos);
            CheckpointSender sender = checkpointSender.get();
            if (sender != null
                    && currentLeader != null
                    && !sender.recordEntry(currentLeader.getState(), index, term, entryBytes, outcome, cpuNanos)) {
                checkpointSender.compareAndSet(sender, null);
            }
        }

        /**
         * Clients wait for a leader and for an elected replica. A follower uses the CPU that they leave, and competes with them
         * only if it is to lead: as the preferred leader, or as the successor that has fallen behind.
         */
        private boolean hasPriority() {
            if (leader != null || isElected()) {
                return true;
            }
            return (isPreferredLeader() || isLaggingSuccessor())
                    && node.replicas().stream().noneMatch(ShardReplica::isTakingOver);
        }

        private void recordLoad(long index, EntryOutcome outcome, long elapsedNanos) {
            entryCount.increment();
            commandCount.add(outcome.getCommandCount());
            applyNanos.add(elapsedNanos);
            long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(elapsedNanos);
            if (elapsedMillis > SLOW_ENTRY_MILLIS) {
                LOGGER.warn(
                        "Entry {} of shard {} took {} ms, of which {} ms for {} commands",
                        index,
                        shardId,
                        elapsedMillis,
                        TimeUnit.NANOSECONDS.toMillis(outcome.commandNanos()),
                        outcome.getCommandCount());
            }
        }

        /** An exception from here makes the log restore the last snapshot and apply the entries after it again. */
        private EntryOutcome applyOrRecordFailure(long index, long term, LogEntry entry) throws IOException {
            try {
                ShardLeader currentLeader = leader;
                if (currentLeader != null) {
                    currentLeader.detectMissingMarkets();
                }
                return Objects.requireNonNull(state).apply(index, term, entry);
            } catch (EngineFailureException exception) {
                LOGGER.error("Shard {} rebuilds its state without the input that failed", shardId, exception);
                skippedInputs.add(exception.getInput());
                skippedInputs.save(directory.getSkippedInputsFile());
                throw exception;
            }
        }

        @Override
        public boolean prefersBatchedApply() {
            return node.cpu().getUtilization() > BATCHED_APPLY_CPU_UTILIZATION;
        }

        @Override
        public @Nullable String getStandbyNodeId() {
            return findStandbyNodeId();
        }

        @Override
        public long getMaxDeferredEntries(boolean needsRestore) {
            boolean mayDefer = node.standbyPolicy().shouldDefer(needsRestore)
                    && isStandby()
                    && !paused
                    && !divergenceDetector.doPeersDisagree();
            return mayDefer ? StandbyPolicy.MAX_DEFERRED_ENTRIES : 0;
        }

        @Override
        public int getRulesVersion() {
            return node.rulesVersion();
        }

        @Override
        public @Nullable ExternalArchive getExternalArchive() {
            return StorageOptions.DEFAULTS.findArchive(shardId);
        }

        @Override
        public boolean isDisputed() {
            return divergenceDetector.isDisputed();
        }

        @Override
        public boolean allowsSnapshot() {
            return !node.routing().isUpgradePending();
        }

        @Override
        public SnapshotTask captureSnapshot() {
            return new SnapshotWriter(
                    Objects.requireNonNull(state),
                    /* isLeader= */ leader != null,
                    StorageOptions.DEFAULTS.statementRetention(),
                    reason -> getLog().reportCorruption(reason));
        }

        @Override
        public void onLeaderStart(long term) {
            try {
                resumeExecution();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
            replaceCheckpointSender(null);
            ShardLeader newLeader =
                    new ShardLeader(ShardReplica.this, node, Objects.requireNonNull(state), term, refusedCommandCount);
            newLeader.detectMissingMarkets();
            synchronized (this) {
                leader = newLeader;
            }
            newLeader.getSequencer().start();
        }

        @Override
        public void onLeaderStop() {
            onTermEnd(Long.MAX_VALUE);
        }

        @Override
        public void onTermEnd(long term) {
            ShardLeader oldLeader;
            synchronized (this) {
                oldLeader = leader;
                if (oldLeader == null || oldLeader.getTerm() > term) {
                    return;
                }
                leader = null;
            }
            replaceCheckpointSender(null);
            oldLeader.stop();
        }

        @Override
        public void onAppendFailed(Proposal proposal, ReplicationException cause) {
            proposal.fail(cause);
        }
    }
}
