package org.gridmarket.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.SaveSnapshotClosure;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.gridmarket.replication.raft.RaftConversions;
import org.gridmarket.replication.raft.RaftEndpoint;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.raft.SnapshotStorageAdapter;
import org.gridmarket.replication.rejoin.PeerProber;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.LogRecord;
import org.gridmarket.replication.storage.ReplicaStorage;
import org.gridmarket.replication.storage.RetentionPolicy;
import org.gridmarket.replication.storage.SnapshotBuilder;
import org.gridmarket.replication.storage.StoredSnapshot;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Translates the library's callbacks, which arrive on its apply thread, into the {@link StateMachine} contract.
 * While a standby has deferred entries, the worker of {@link DeferredApply} makes the calls instead.
 */
final class StateMachineDriver<C> extends StateMachineAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(StateMachineDriver.class);
    private static final long BATCHED_APPLY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long DURABILITY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Until then, compilation and page faults make the CPU time of an entry say nothing about the machine. */
    private static final long WARM_UP_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final ReplicaContext context;
    private final NodeImpl node;
    private final RaftEndpoint endpoint;
    private final StateMachine<C> stateMachine;
    private final PendingAppends<C> pendingAppends;
    private final SnapshotTrigger snapshotTrigger;
    private final Duration archiveRetention;
    private final BackgroundRunner snapshotRunner = new BackgroundRunner("snapshot");
    private final ReplayCost replayCost = new ReplayCost();
    private final AtomicBoolean snapshotRequested = new AtomicBoolean();
    private final BusyTimer applyTimer = new BusyTimer();
    private final AtomicLong applyCostNanos = new AtomicLong();
    private final long warmUpEndNanos = System.nanoTime() + WARM_UP_NANOS;
    private final DeferredApply deferred;
    /** Excludes the worker of {@link #deferred} while the library loads a snapshot. */
    private final Object stateLock = new Object();

    private volatile boolean leading;
    private volatile long leaderTerm;
    private volatile LogPosition applied = LogPosition.EMPTY;

    /** It counts election and membership entries too, but advances only once per batch of entries. */
    private final AtomicLong libraryAppliedIndex = new AtomicLong();

    StateMachineDriver(
            ReplicaContext context,
            ReplicationOptions options,
            NodeImpl node,
            RaftEndpoint endpoint,
            StateMachine<C> stateMachine,
            PendingAppends<C> pendingAppends) {
        this.context = context;
        this.node = node;
        this.endpoint = endpoint;
        this.stateMachine = stateMachine;
        this.pendingAppends = pendingAppends;
        this.snapshotTrigger = new SnapshotTrigger(options);
        this.archiveRetention = options.archiveRetention();
        PeerProber prober = new PeerProber(context.transport(), context.groupId());
        this.deferred = new DeferredApply(
                context, node, stateMachine, this, new ExecutingPeers(prober, endpoint::listFollowerIds));
    }

    boolean isLeading() {
        return leading;
    }

    /** Takes no lock, and may omit the election and membership entries since the last {@link #readAppliedIndex}. */
    long getAppliedIndex() {
        // Read first, so that it includes no entry that is deferred after the check.
        long libraryIndex = libraryAppliedIndex.get();
        return deferred.isActive() ? applied.index() : Math.max(libraryIndex, applied.index());
    }

    DeferredApply getDeferredApply() {
        return deferred;
    }

    /** Can block on the library's lock. */
    long readAppliedIndex() {
        libraryAppliedIndex.accumulateAndGet(node.getLastAppliedLogIndex(), Math::max);
        return getAppliedIndex();
    }

    long getApplyCostNanos() {
        return applyCostNanos.get();
    }

    long getApplyNanos() {
        return applyTimer.getTotalNanos();
    }

    /** Tells the state machine if a later term has begun, and the apply thread has yet to reach that event. */
    void reportEndedTerm(long currentTerm) {
        long term = leaderTerm;
        if (leading && term < currentTerm) {
            stateMachine.onTermEnd(term);
        }
    }

    @Override
    public void onApply(Iterator entries) {
        long startNanos = System.nanoTime();
        while (entries.hasNext()) {
            if (!context.runOrFail(() -> applyEntry(entries))) {
                entries.setErrorAndRollback(1, RaftStatuses.createStoppedStatus());
                return;
            }
            entries.next();
        }
        if (!deferred.isActive()) {
            requestSnapshotIfDue();
        }
        if (stateMachine.prefersBatchedApply()) {
            endpoint.sleepWhileFollower(startNanos + BATCHED_APPLY_INTERVAL_NANOS - System.nanoTime());
        }
    }

    /** Returns whether a peer would take longer to apply the entries after {@code index} than to load a snapshot. */
    boolean isReplaySlow(long index) {
        return replayCost.estimateNanos(index) > snapshotTrigger.estimateTransferNanos();
    }

    private void requestSnapshotIfDue() {
        if (snapshotTrigger.isDue(leading) && !isSnapshotPostponed()) {
            requestSnapshot();
        }
    }

    /** Starts a snapshot, unless one is in progress. */
    void requestSnapshot() {
        if (snapshotRequested.compareAndSet(false, true)) {
            // The request waits for space in the apply thread's queue, so another thread must make it.
            context.workers().execute(() -> node.snapshot(status -> snapshotRequested.set(false)));
        }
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

    private void applyEntry(Iterator entry) throws IOException {
        context.requireRunning();
        LogPosition position = new LogPosition(entry.getTerm(), entry.getIndex());
        if (!deferred.tryDefer(position)) {
            applyData(position, entry.getData().slice(), pendingAppends.removeContext(entry.done()));
        } else if (entry.done() != null) {
            entry.done().run(new Status(RaftError.EPERM, "the replica no longer leads"));
        }
    }

    /** Loads a newer snapshot, or else applies the next record. Returns false if the storage has neither up to {@code maxIndex}. */
    boolean advanceFromStorage(long maxIndex) throws IOException {
        synchronized (stateLock) {
            if (restoreNewerSnapshot(maxIndex)) {
                return true;
            }
            LogRecord record =
                    applied.index() < maxIndex ? context.storage().log().readRecord(applied.index() + 1) : null;
            if (record == null) {
                return false;
            }
            if (record.isMembership()) {
                applied = record.position();
            } else {
                applyData(record.position(), record.payload(), null);
                requestSnapshotIfDue();
            }
            return true;
        }
    }

    private boolean restoreNewerSnapshot(long maxIndex) throws IOException {
        StoredSnapshot snapshot = context.storage().snapshots().pinLatest();
        if (snapshot == null) {
            return false;
        }
        try {
            long index = snapshot.getPosition().index();
            if (index <= applied.index() || index > maxIndex) {
                return false;
            }
            LOG.info("Group {} resumes execution from snapshot {}", context.groupId(), index);
            if (node.isLeader(false)) {
                restoreSnapshot(snapshot);
                return true;
            }
            return snapshotRunner.runTask(() -> {
                restoreSnapshot(snapshot);
                return true;
            });
        } finally {
            context.storage().snapshots().unpinSnapshot(snapshot);
        }
    }

    private void applyData(LogPosition position, ByteBuffer data, @Nullable C appendContext) throws IOException {
        int sizeBytes = data.remaining();
        long startNanos = BackgroundRunner.getThreadCpuNanos();
        applyTimer.start();
        stateMachine.apply(position.index(), position.term(), data, appendContext);
        applyTimer.stop();
        long cpuNanos = BackgroundRunner.getThreadCpuNanos() - startNanos;
        snapshotTrigger.recordEntry(sizeBytes, cpuNanos);
        if (System.nanoTime() - warmUpEndNanos > 0) {
            applyCostNanos.addAndGet((long) (cpuNanos / CoreAvailability.OF_THIS_PROCESS.getShare()));
        }
        replayCost.recordEntry(position.index(), cpuNanos);
        applied = position;
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        runOrFailSave(done, () -> {
            if (!stateMachine.allowsSnapshot() || stateMachine.isDisputed()) {
                done.run(new Status(RaftError.EBUSY, "the state machine allows no snapshot now"));
            } else if (!deferred.tryAcceptSave((SaveSnapshotClosure) done)) {
                startSnapshot(writer.getCurrentMeta(), done);
            }
        });
    }

    /** Performs {@code save} at the last applied entry, instead of the last one that the library has delivered. */
    void saveAppliedState(SaveSnapshotClosure save) {
        runOrFailSave(save, () -> {
            ReplicaStorage storage = context.storage();
            if (applied.index() <= storage.snapshots().getLatestPosition().index()) {
                save.run(new Status(RaftError.EBUSY, "the replica has applied no entry after its latest snapshot"));
                return;
            }
            waitUntilDurable(applied);
            SnapshotMeta meta = RaftConversions.toSnapshotMeta(applied, storage.getMembershipAt(applied.index()));
            save.start(meta);
            startSnapshot(meta, save);
        });
    }

    private void runOrFailSave(Closure save, ReplicaContext.CriticalAction action) {
        if (!context.runOrFail(action)) {
            save.run(RaftStatuses.createStoppedStatus());
        }
    }

    private void startSnapshot(SnapshotMeta meta, Closure done) throws IOException {
        context.requireRunning();
        snapshotTrigger.resetThresholds();
        LogPosition position = new LogPosition(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
        RetentionPolicy policy = new RetentionPolicy(
                archiveRetention, context.storage().snapshots().getUptimeMillis(), stateMachine.getRulesVersion());
        // Created before the capture, so that a captured task always runs and can release what it holds.
        SnapshotBuilder builder =
                new SnapshotBuilder(context.storage(), position, RaftConversions.toMembership(meta), policy);
        SnapshotTask task = stateMachine.captureSnapshot();
        context.workers().execute(() -> {
            boolean saved = context.runOrFail(() -> snapshotRunner.runTask(() -> {
                long startNanos = BackgroundRunner.getThreadCpuNanos();
                task.writeTo(new BuilderSink(builder));
                // The commit archives the log, which costs the same at any snapshot interval.
                snapshotTrigger.recordSnapshot(BackgroundRunner.getThreadCpuNanos() - startNanos);
                waitUntilDurable(position);
                builder.commitSnapshot();
                return position;
            }));
            done.run(saved ? Status.OK() : RaftStatuses.createStoppedStatus());
        });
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

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        synchronized (stateLock) {
            return context.runOrFail(() -> restoreSnapshot(SnapshotStorageAdapter.getSnapshot(reader)));
        }
    }

    private void restoreSnapshot(StoredSnapshot snapshot) throws IOException {
        snapshotTrigger.resetThresholds();
        long startNanos = BackgroundRunner.getThreadCpuNanos();
        stateMachine.restore(StoredSnapshotSource.openLatestState(snapshot));
        long cpuNanos = BackgroundRunner.getThreadCpuNanos() - startNanos;
        snapshotTrigger.recordSnapshot(cpuNanos);
        applied = snapshot.getPosition();
        replayCost.recordSnapshot(applied.index(), cpuNanos * SnapshotTrigger.MIN_REPLAY_TO_SNAPSHOT_RATIO);
    }

    @Override
    public void onLeaderStart(long term) {
        stopLeading();
        context.runOrFail(() -> deferred.applyUpTo(
                deferred.getLastIndex(), () -> term >= context.storage().getTerm()));
        // A slow apply thread can reach this event long after the term has ended.
        if (!context.termination().isDone() && term >= context.storage().getTerm()) {
            context.runOrFail(() -> stateMachine.onLeaderStart(term));
            leaderTerm = term;
            leading = true;
            LOG.info("Leading group {} in term {}, after applying index {}", context.groupId(), term, applied.index());
        }
    }

    @Override
    public void onLeaderStop(Status status) {
        stopLeading();
    }

    @Override
    public void onShutdown() {
        stopLeading();
    }

    /** The library also reports the end of a leadership whose start it never reported. */
    private void stopLeading() {
        if (leading) {
            leading = false;
            context.runOrFail(stateMachine::onLeaderStop);
        }
    }

    @Override
    public void onError(RaftException error) {
        context.termination().complete(new IOException("Raft error: " + error.getStatus(), error));
    }

    private record BuilderSink(SnapshotBuilder builder) implements SnapshotSink {
        @Override
        public Path getDirectory() {
            return builder.getDirectory();
        }

        @Override
        public @Nullable Path findBaseDirectory() {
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
