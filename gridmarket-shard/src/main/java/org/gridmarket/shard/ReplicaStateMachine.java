package org.gridmarket.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.protocol.v1.log.StateHashReport;
import org.gridmarket.replication.ReplicationException;
import org.gridmarket.replication.SnapshotSource;
import org.gridmarket.replication.SnapshotTask;
import org.gridmarket.replication.StateMachine;
import org.gridmarket.replication.ThreadCpuTime;
import org.gridmarket.replication.storage.ExternalArchive;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.shard.history.History;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes the replicated log's callbacks for one replica. It owns the replica's state, its leadership and its state hashes. */
final class ReplicaStateMachine implements StateMachine<Proposal> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStateMachine.class);
    private static final long SLOW_ENTRY_MILLIS = 500;
    private static final double BATCHED_APPLY_CPU_UTILIZATION = 0.25;

    /** A standby downloads one more state in each period. */
    private static final long MIN_VERIFICATION_SECONDS = 600;

    private final ShardReplica replica;
    private final int shardId;
    private final ShardDirectory directory;
    private final NodeContext node;
    private final long historySegmentBytes;
    private final DivergenceDetector divergenceDetector;
    private final LongAdder entryCount = new LongAdder();
    private final LongAdder commandCount = new LongAdder();
    private final LongAdder applyNanos = new LongAdder();
    private final LongAdder refusedCommandCount = new LongAdder();
    private volatile @Nullable ShardState state;
    private volatile @Nullable ShardLeader leader;
    private SkippedInputs skippedInputs = new SkippedInputs();

    ReplicaStateMachine(ShardReplica replica, NodeContext node, long historySegmentBytes) {
        this.replica = replica;
        this.shardId = replica.getShardId();
        this.directory = replica.getDirectory();
        this.node = node;
        this.historySegmentBytes = historySegmentBytes;
        this.divergenceDetector = new DivergenceDetector(shardId, node.nodeId());
    }

    @Nullable
    ShardState findState() {
        return state;
    }

    @Nullable
    ShardLeader findLeader() {
        return leader;
    }

    ShardLoad getLoad() {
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

    StateHashReport createHashReport() {
        return divergenceDetector.createReport();
    }

    void compareHashes(String peerId, StateHashReport report) {
        divergenceDetector.setLogRecoveryEpoch(
                RecoveryEpochs.getEpoch(replica.getLog().getStatus().term()));
        DivergenceDetector.Action action = divergenceDetector.compare(
                peerId, report, node.routing().getReplicaNodeIds(shardId), leader != null, System.nanoTime());
        if (action == DivergenceDetector.Action.RECOVER) {
            replica.getLog().reportCorruption("the state hashes differ from the majority's");
        } else if (action == DivergenceDetector.Action.REPLAY) {
            replica.getLog().restoreState("the state hashes differ from another replica's, and no majority decides");
        } else if (divergenceDetector.hasDiverged() && leader != null && !report.getDiverged()) {
            // The next report repeats a failed transfer.
            var unused = replica.getLog().transferLeadership(peerId);
        }
    }

    void closeState() throws IOException {
        ShardState currentState = state;
        if (currentState != null) {
            currentState.close();
        }
    }

    @Override
    public void restore(@Nullable SnapshotSource snapshot) throws IOException {
        long startCpuNanos = ThreadCpuTime.readNanos();
        closeState();
        // The heap has no room for both states.
        state = null;
        Path skippedInputsFile = directory.getSkippedInputsFile();
        if (divergenceDetector.startRestore()) {
            // An input that failed on this replica alone may be the cause.
            Files.deleteIfExists(skippedInputsFile);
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
        EntryApplier applier = new StateReplay(divergenceDetector, skippedInputs, node).restoreState(snapshot);
        if (skippedInputs.getCount() > 0) {
            skippedInputs.save(skippedInputsFile);
        }
        node.clock().observeStamp(applier.getView().queries().getMarketMillis());
        ShardState newState = new ShardState(
                applier, new History(historyDirectory, historySegmentBytes), SnapshotFile.readDecisionIndex(snapshot));
        if (snapshot != null && !applier.hasOutputOf(snapshot)) {
            newState.markHistoryForeign();
            divergenceDetector.markDiverged();
        }
        state = newState;
        node.standbyPolicy().recordApply(isStandby(), ThreadCpuTime.readNanos() - startCpuNanos);
    }

    @Override
    public void apply(long index, long term, ByteBuffer data, @Nullable Proposal proposal) throws IOException {
        long startNanos = System.nanoTime();
        long startCpuNanos = ThreadCpuTime.readNanos();
        LogEntry entry = proposal == null ? EntryApplier.parseEntry(index, data, node.rulesVersion()) : proposal.entry;
        EntryOutcome outcome;
        try {
            outcome = applyOrRecordFailure(index, term, entry);
        } catch (IOException | RuntimeException exception) {
            if (proposal != null) {
                proposal.fail(replica.createNotLeaderException());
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
        long cpuNanos = ThreadCpuTime.readNanos() - startCpuNanos;
        node.standbyPolicy().recordApply(isStandby(), cpuNanos);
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

    /** A cell rotates its shards' assignments, so each of its nodes comes last in one. */
    @Override
    public @Nullable String getStandbyNodeId() {
        List<String> nodeIds = node.routing().getReplicaNodeIds(shardId);
        return nodeIds.size() == 3 ? nodeIds.get(2) : null;
    }

    private boolean isStandby() {
        return node.nodeId().equals(getStandbyNodeId());
    }

    @Override
    public long getMaxDeferredEntries(boolean needsRestore) {
        boolean mayDefer = node.standbyPolicy().shouldDefer(needsRestore) && isStandby() && !isExecutionUrgent();
        return mayDefer ? StandbyPolicy.MAX_DEFERRED_ENTRIES : 0;
    }

    @Override
    public Duration getMaxDeferredReplay() {
        return isExecutionUrgent() ? Duration.ZERO : StateMachine.super.getMaxDeferredReplay();
    }

    private boolean isExecutionUrgent() {
        return replica.isPaused() || divergenceDetector.isVoteNeeded() || isDisputed();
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

    /** A hash takes a second, and longer while ticks are late. */
    @Override
    public Duration getVerificationPeriod() {
        int marketCount = Objects.requireNonNull(state)
                .query(view -> view.queries().listMarketIds().size());
        return Duration.ofSeconds(
                Math.max(MIN_VERIFICATION_SECONDS, 2L * DivergenceDetector.computeHashCycleLength(marketCount)));
    }

    @Override
    public boolean allowsSnapshot() {
        return !node.routing().isUpgradePending();
    }

    @Override
    public SnapshotTask captureSnapshot() {
        return new SnapshotWriter(
                Objects.requireNonNull(state),
                divergenceDetector.createReport(),
                leader != null ? Long.MAX_VALUE : SnapshotWriter.MAX_BUFFER_BYTES,
                StorageOptions.DEFAULTS.statementRetention(),
                reason -> replica.getLog().reportCorruption(reason));
    }

    @Override
    public void onLeaderStart(long term) {
        ShardLeader newLeader =
                new ShardLeader(replica, node, Objects.requireNonNull(state), term, refusedCommandCount);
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
        oldLeader.stop();
    }

    @Override
    public void onAppendFailed(Proposal proposal, ReplicationException cause) {
        proposal.fail(cause);
    }
}
