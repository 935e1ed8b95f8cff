package org.gridmarket.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.gridmarket.replication.raft.RaftConversions;
import org.gridmarket.replication.raft.RaftEndpoint;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.LogRecord;
import org.gridmarket.replication.storage.ReplicaStorage;
import org.gridmarket.replication.storage.RetentionPolicy;
import org.gridmarket.replication.storage.SnapshotBuilder;
import org.gridmarket.replication.storage.StoredSnapshot;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the {@link StateMachine}'s calls for the {@link ApplyLoop}, and measures them. Any thread may call the getters. */
final class StateMachineDriver<C> {
    private static final Logger LOG = LoggerFactory.getLogger(StateMachineDriver.class);
    private static final long DURABILITY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final SnapshotTask NO_SNAPSHOT = sink -> {};

    private final ReplicaContext context;
    private final NodeImpl node;
    private final RaftEndpoint endpoint;
    private final StateMachine<C> stateMachine;
    private final PendingAppends<C> pendingAppends;
    private final SnapshotTrigger snapshotTrigger;
    private final Duration archiveRetention;
    private final ReplayCost replayCost = new ReplayCost();
    private final AtomicBoolean snapshotRequested = new AtomicBoolean();
    private final ApplyQueue queue;
    private volatile SnapshotTask runningSnapshot = NO_SNAPSHOT;
    private volatile boolean isSnapshotUrgent;
    private volatile boolean leading;
    private volatile long leaderTerm;
    private volatile LogPosition applied = LogPosition.EMPTY;

    /** It counts election and membership entries too, but advances only once per batch of entries. */
    private final AtomicLong libraryAppliedIndex = new AtomicLong();

    private final AtomicLong appliedIndex = new AtomicLong();

    StateMachineDriver(
            ReplicaContext context,
            ReplicationOptions options,
            NodeImpl node,
            RaftEndpoint endpoint,
            StateMachine<C> stateMachine,
            PendingAppends<C> pendingAppends,
            ApplyQueue queue) {
        this.context = context;
        this.node = node;
        this.endpoint = endpoint;
        this.stateMachine = stateMachine;
        this.pendingAppends = pendingAppends;
        this.snapshotTrigger = new SnapshotTrigger(options);
        this.archiveRetention = options.archiveRetention();
        this.queue = queue;
    }

    boolean isLeading() {
        return leading;
    }

    /** Takes no lock, and may omit the election and membership entries since the last {@link #readAppliedIndex}. */
    long getAppliedIndex() {
        // Read first, so that it includes no entry that is queued after the check.
        long libraryIndex = libraryAppliedIndex.get();
        long index = applied.index();
        return appliedIndex.accumulateAndGet(
                index < queue.getLastPosition().index() ? index : Math.max(libraryIndex, index), Math::max);
    }

    /** Returns the position of the state machine's state. */
    LogPosition getAppliedPosition() {
        return applied;
    }

    Backlog getBacklog() {
        long lastIndex = Math.max(
                context.storage().getLastPosition().index(),
                queue.getLastPosition().index());
        return estimateBacklog(lastIndex - getAppliedIndex());
    }

    Backlog estimateBacklog(long entryCount) {
        return replayCost.estimateBacklog(entryCount);
    }

    ReplayCost getReplayCost() {
        return replayCost;
    }

    boolean isStandby() {
        return context.transport().getNodeId().equals(stateMachine.getStandbyNodeId());
    }

    /** Returns whether the storage has a snapshot that is newer than the state. */
    boolean needsRestore() {
        return context.storage().snapshots().getLatestPosition().index() > applied.index();
    }

    /** Returns the index from which the replica would execute. */
    long getBaseIndex() {
        return Math.max(
                applied.index(),
                context.storage().snapshots().getLatestPosition().index());
    }

    /** Can block on the library's lock. */
    long readAppliedIndex() {
        libraryAppliedIndex.accumulateAndGet(node.getLastAppliedLogIndex(), Math::max);
        return getAppliedIndex();
    }

    /** Tells the state machine if a later term has begun, and the apply thread has yet to reach that event. */
    void reportEndedTerm(long currentTerm) {
        long term = leaderTerm;
        if (leading && term < currentTerm) {
            stateMachine.onTermEnd(term);
        }
    }

    /** Returns whether a peer would take longer to apply the entries after {@code index} than to load a snapshot. */
    boolean isReplaySlow(long index) {
        return replayCost.estimateNanos(index) > snapshotTrigger.estimateTransferNanos();
    }

    private void requestSnapshotIfDue() {
        if (snapshotTrigger.isDue(leading) && !isSnapshotPostponed()) {
            requestSnapshot(/* isUrgent= */ false);
        }
    }

    /** Starts a snapshot, unless one is in progress. */
    void requestSnapshot(boolean isUrgent) {
        if (isUrgent) {
            markSnapshotUrgent();
        }
        if (snapshotRequested.compareAndSet(false, true)) {
            // The request takes the library's locks.
            context.workers().execute(() -> node.snapshot(status -> snapshotRequested.set(false)));
        }
    }

    /** Gives the remaining steps of the snapshot in progress, or else the next snapshot, the priority of awaited work. */
    void markSnapshotUrgent() {
        isSnapshotUrgent = true;
    }

    /**
     * A snapshot removes the log up to its predecessor. A follower that still needs those entries would then need a snapshot,
     * and could fall behind again during each install.
     */
    private boolean isSnapshotPostponed() {
        return !snapshotTrigger.isOverdue()
                && endpoint.hasFollowerBehind(
                        context.storage().snapshots().getLatestPosition().index());
    }

    /** Loads the latest snapshot if it is newer than the state, and ends by {@code maxIndex}. Returns whether it did. */
    boolean restoreNewerSnapshot(long maxIndex) throws IOException {
        StoredSnapshot snapshot = needsRestore() ? context.storage().snapshots().pinLatest() : null;
        if (snapshot == null) {
            return false;
        }
        try {
            long index = snapshot.getPosition().index();
            if (index > maxIndex) {
                return false;
            }
            LOG.info("Group {} resumes execution from snapshot {}", context.groupId(), index);
            // A standby may have stored it hours ago.
            snapshot.verifyState(index);
            stopLeading();
            queue.skipEntries(index);
            restoreSnapshot(snapshot);
            return true;
        } finally {
            context.storage().snapshots().unpinSnapshot(snapshot);
        }
    }

    void applyRecord(LogRecord record) throws IOException {
        if (record.isMembership()) {
            applied = record.position();
        } else {
            applyEntry(record.position(), record.payload(), null);
        }
    }

    void applyEntry(LogPosition position, ByteBuffer data, @Nullable Closure proposal) throws IOException {
        C appendContext = pendingAppends.removeContext(proposal);
        int sizeBytes = data.remaining();
        SnapshotTask snapshot = runningSnapshot;
        long copyCount = snapshot.getCopyOnWriteCount();
        long startNanos = ThreadCpuTime.readNanos();
        stateMachine.apply(position.index(), position.term(), data, appendContext);
        long cpuNanos = ThreadCpuTime.readNanos() - startNanos;
        snapshotTrigger.recordEntry(sizeBytes, cpuNanos);
        boolean hasCopiedState = snapshot.getCopyOnWriteCount() > copyCount;
        if (hasCopiedState) {
            snapshotTrigger.recordCopyOnWrite(cpuNanos);
        }
        replayCost.recordEntry(position.index(), cpuNanos, /* isTypical= */ !hasCopiedState);
        applied = position;
        requestSnapshotIfDue();
    }

    /** Saves the present state. A standby's can be older than the one that the library expects. */
    void saveSnapshot(ApplyQueue.Save save) {
        if (!context.runOrFail(() -> startSaveIfAllowed(save))) {
            save.done().run(RaftStatuses.createStoppedStatus());
        }
    }

    private void startSaveIfAllowed(ApplyQueue.Save save) throws IOException {
        ReplicaStorage storage = context.storage();
        SnapshotMeta meta = save.meta();
        if (applied.index() >= save.requiredIndex() && applied.index() < meta.getLastIncludedIndex()) {
            // Only election and membership entries follow.
            applied = new LogPosition(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
        }
        if (!stateMachine.allowsSnapshot() || stateMachine.isDisputed()) {
            save.done().run(new Status(RaftError.EBUSY, "the state machine allows no snapshot now"));
        } else if (applied.index() <= storage.snapshots().getLatestPosition().index()) {
            save.done().run(new Status(RaftError.EBUSY, "the replica has applied no entry after its latest snapshot"));
        } else {
            if (applied.index() != meta.getLastIncludedIndex()) {
                waitUntilDurable(applied);
                meta = RaftConversions.toSnapshotMeta(applied, storage.getMembershipAt(applied.index()));
                save.done().start(meta);
            }
            startSnapshot(meta, save.done());
        }
    }

    private void startSnapshot(SnapshotMeta meta, Closure done) throws IOException {
        context.requireRunning();
        snapshotTrigger.resetThresholds();
        LogPosition position = applied;
        RetentionPolicy policy = new RetentionPolicy(
                archiveRetention,
                stateMachine.getVerificationPeriod(),
                context.storage().snapshots().getUptimeMillis(),
                stateMachine.getRulesVersion());
        // Created before the capture, so that a captured task always runs and can release what it holds.
        SnapshotBuilder builder =
                new SnapshotBuilder(context.storage(), position, RaftConversions.toMembership(meta), policy);
        SnapshotTask task = stateMachine.captureSnapshot();
        runningSnapshot = task;
        context.workers().execute(() -> {
            boolean saved = runSnapshotStep(() -> writeState(task, builder))
                    && context.runOrFail(() -> waitUntilDurable(position))
                    && runSnapshotStep(builder::commitSnapshot);
            isSnapshotUrgent = false;
            runningSnapshot = NO_SNAPSHOT;
            done.run(saved ? Status.OK() : RaftStatuses.createStoppedStatus());
        });
    }

    /** Returns whether {@code step} succeeded. Its thread ends with it, so that no pool's thread inherits a low priority. */
    private boolean runSnapshotStep(ReplicaContext.CriticalAction step) {
        ThreadPriority priority = isSnapshotUrgent ? ThreadPriority.EXECUTION : ThreadPriority.BACKGROUND;
        ThreadFactory threads = priority.createThreadFactory("snapshot");
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        return context.runOrFail(threads.newThread(() -> result.complete(context.runOrFail(step)))::start)
                && result.join();
    }

    private void writeState(SnapshotTask task, SnapshotBuilder builder) throws IOException {
        long startNanos = ThreadCpuTime.readNanos();
        task.writeTo(new BuilderSink(builder));
        // The commit is left out: it archives the log, which costs the same at any snapshot interval.
        snapshotTrigger.recordSnapshot(ThreadCpuTime.readNanos() - startNanos);
    }

    /** An entry can commit on the other replicas, and be applied here, before this replica has written it. */
    private void waitUntilDurable(LogPosition position) throws IOException {
        while (!context.storage().log().containsPosition(position)) {
            context.requireRunning();
            LockSupport.parkNanos(DURABILITY_POLL_NANOS);
        }
        // A state machine that reported corruption meanwhile must not have its state saved.
        context.requireRunning();
    }

    void restoreSnapshot(StoredSnapshot snapshot) throws IOException {
        snapshotTrigger.resetThresholds();
        long startNanos = ThreadCpuTime.readNanos();
        stateMachine.restore(StoredSnapshotSource.openLatestState(snapshot));
        long cpuNanos = ThreadCpuTime.readNanos() - startNanos;
        snapshotTrigger.recordSnapshot(cpuNanos);
        applied = snapshot.getPosition();
        replayCost.recordSnapshot(applied.index(), cpuNanos * SnapshotTrigger.MIN_REPLAY_TO_SNAPSHOT_RATIO);
    }

    void startLeading(long term) {
        stopLeading();
        // A slow apply thread can reach this event long after the term has ended.
        if (!context.termination().isDone() && term >= context.storage().getTerm()) {
            context.runOrFail(() -> stateMachine.onLeaderStart(term));
            leaderTerm = term;
            leading = true;
            LOG.info("Leading group {} in term {}, after applying index {}", context.groupId(), term, applied.index());
        }
    }

    /** The library also reports the end of a leadership whose start it never reported. */
    void stopLeading() {
        if (leading) {
            leading = false;
            context.runOrFail(stateMachine::onLeaderStop);
        }
    }

    private record BuilderSink(SnapshotBuilder builder) implements SnapshotSink {
        @Override
        public Path getDirectory() {
            return builder.getDirectory();
        }

        @Override
        public OutputStream createFile(String name) throws IOException {
            return builder.createStateFile(name);
        }

        @Override
        public @Nullable Path findBaseDirectory() throws IOException {
            return builder.findBaseDirectory();
        }

        @Override
        public boolean addImmutableFile(Path file) throws IOException {
            return builder.addImmutableFile(file);
        }

        @Override
        public long addAppendOnlyFile(Path file, long lengthBytes) throws IOException {
            return builder.addAppendOnlyFile(file, lengthBytes);
        }
    }
}
