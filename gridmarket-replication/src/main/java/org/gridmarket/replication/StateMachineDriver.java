package org.gridmarket.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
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
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.RetentionPolicy;
import org.gridmarket.replication.storage.SnapshotBuilder;
import org.gridmarket.replication.storage.StoredSnapshot;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Translates the library's callbacks, which arrive on its apply thread, into the {@link StateMachine} contract. */
final class StateMachineDriver<C> extends StateMachineAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(StateMachineDriver.class);
    private static final long BATCHED_APPLY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long DURABILITY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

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
    private volatile boolean leading;
    private volatile long leaderTerm;
    private volatile long appliedIndex;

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
    }

    boolean isLeading() {
        return leading;
    }

    /** Takes no lock, and may omit the election and membership entries since the last {@link #readAppliedIndex}. */
    long getAppliedIndex() {
        return Math.max(libraryAppliedIndex.get(), appliedIndex);
    }

    /** Can block on the library's lock. */
    long readAppliedIndex() {
        libraryAppliedIndex.accumulateAndGet(node.getLastAppliedLogIndex(), Math::max);
        return getAppliedIndex();
    }

    long getApplyNanos() {
        return applyTimer.getTotalNanos();
    }

    /** Tells the state machine if a later term has begun, and the apply thread has yet to reach that event. */
    void reportEndedTerm() {
        long term = leaderTerm;
        if (leading && term < context.storage().getTerm()) {
            stateMachine.onTermEnd(term);
        }
    }

    @Override
    public void onApply(Iterator entries) {
        long startNanos = System.nanoTime();
        while (entries.hasNext()) {
            if (!context.runOrFail(() -> applyEntry(entries))) {
                entries.setErrorAndRollback(1, createStoppedStatus());
                return;
            }
            entries.next();
        }
        if (snapshotTrigger.isDue(leading) && !isSnapshotPostponed()) {
            requestSnapshot();
        }
        if (stateMachine.prefersBatchedApply()) {
            endpoint.sleepWhileFollower(startNanos + BATCHED_APPLY_INTERVAL_NANOS - System.nanoTime());
        }
    }

    /** Returns whether a peer would take longer to apply the entries after {@code index} than to load a snapshot. */
    boolean isReplaySlow(long index) {
        return replayCost.estimateNanos(index) > snapshotTrigger.estimateTransferNanos();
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
        ByteBuffer data = entry.getData().slice();
        int sizeBytes = data.remaining();
        long startNanos = BackgroundRunner.getThreadCpuNanos();
        applyTimer.start();
        stateMachine.apply(entry.getIndex(), entry.getTerm(), data, pendingAppends.removeContext(entry.done()));
        applyTimer.stop();
        long cpuNanos = BackgroundRunner.getThreadCpuNanos() - startNanos;
        snapshotTrigger.recordEntry(sizeBytes, cpuNanos);
        replayCost.recordEntry(entry.getIndex(), cpuNanos);
        appliedIndex = entry.getIndex();
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        if (!context.runOrFail(() -> startSnapshot(writer.getCurrentMeta(), done))) {
            done.run(createStoppedStatus());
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
            done.run(saved ? Status.OK() : createStoppedStatus());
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
        snapshotTrigger.resetThresholds();
        StoredSnapshot snapshot = SnapshotStorageAdapter.getSnapshot(reader);
        return context.runOrFail(() -> {
            long startNanos = BackgroundRunner.getThreadCpuNanos();
            stateMachine.restore(StoredSnapshotSource.openLatestState(snapshot));
            long cpuNanos = BackgroundRunner.getThreadCpuNanos() - startNanos;
            snapshotTrigger.recordSnapshot(cpuNanos);
            appliedIndex = snapshot.getPosition().index();
            replayCost.recordSnapshot(appliedIndex, cpuNanos * SnapshotTrigger.MIN_REPLAY_TO_SNAPSHOT_RATIO);
        });
    }

    @Override
    public void onLeaderStart(long term) {
        stopLeading();
        // A slow apply thread can reach this event long after the term has ended.
        if (!context.termination().isDone() && term >= context.storage().getTerm()) {
            context.runOrFail(() -> stateMachine.onLeaderStart(term));
            leaderTerm = term;
            leading = true;
            LOG.info("Leading group {} in term {}, after applying index {}", context.groupId(), term, appliedIndex);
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

    private static Status createStoppedStatus() {
        return new Status(RaftError.ESTATEMACHINE, "the replica has stopped");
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
        public void addImmutableFile(Path file) throws IOException {
            builder.addImmutableFile(file);
        }

        @Override
        public void addAppendOnlyFile(Path file, long lengthBytes) throws IOException {
            builder.addAppendOnlyFile(file, lengthBytes);
        }
    }
}
