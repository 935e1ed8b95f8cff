package org.gridmarket.replication;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.SaveSnapshotClosure;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.gridmarket.replication.raft.RaftConversions;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.StoredSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * The entries that the library has delivered as committed, and that a standby has left in its log. While there are any, a worker
 * thread drives the state machine: it applies them, waits, or replaces them with the other follower's snapshot. That snapshot is loaded
 * only when the replica executes again.
 *
 * <p>The worker stores a snapshot only inside one of the library's saves. That excludes an install by the leader, and makes the
 * library compact the log.
 */
final class DeferredApply {
    private static final long IDLE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long WAIT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final ReplicaContext context;
    private final NodeImpl node;
    private final StateMachine<?> stateMachine;
    private final StateMachineDriver<?> driver;
    private final ExecutingPeers peers;
    /** The entries up to this index are not deferred. */
    private final AtomicLong requiredIndex = new AtomicLong();

    /** Null while no entry is deferred. */
    private volatile @Nullable LogPosition lastDeferred;

    private volatile CompletableFuture<?> worker = CompletableFuture.completedFuture(null);
    private volatile @Nullable SaveSnapshotClosure pendingSave;
    /** Up to this index, the log on disk is known to hold the committed entries. Only the worker uses it. */
    private long durableIndex;

    DeferredApply(
            ReplicaContext context,
            NodeImpl node,
            StateMachine<?> stateMachine,
            StateMachineDriver<?> driver,
            ExecutingPeers peers) {
        this.context = context;
        this.node = node;
        this.stateMachine = stateMachine;
        this.driver = driver;
        this.peers = peers;
    }

    boolean isActive() {
        return lastDeferred != null;
    }

    /** Returns the index of the last deferred entry, or 0 if there is none. */
    long getLastIndex() {
        LogPosition position = lastDeferred;
        return position == null ? 0 : position.index();
    }

    /** Takes over the next committed entry, or returns false if the caller must apply it. */
    synchronized boolean tryDefer(LogPosition position) {
        boolean mayDefer = getEntryLimit() > 0 && peers.findRoles() != null;
        if (isActive()) {
            lastDeferred = position;
        } else if (mayDefer) {
            lastDeferred = position;
            worker = CompletableFuture.runAsync(this::runWorker, context.workers());
        }
        return isActive();
    }

    /** Takes over a save of the library, or returns false if the caller must perform it. */
    synchronized boolean tryAcceptSave(SaveSnapshotClosure save) throws IOException {
        context.requireRunning();
        if (isActive()) {
            pendingSave = save;
        }
        return isActive();
    }

    /** Blocks until the entries up to {@code index} are applied, or {@code isNeeded} returns false. */
    void applyUpTo(long index, BooleanSupplier isNeeded) throws IOException {
        requiredIndex.accumulateAndGet(index, Math::max);
        while (isActive() && isNeeded.getAsBoolean()) {
            context.requireRunning();
            LockSupport.parkNanos(WAIT_POLL_NANOS);
        }
    }

    /** After the replica's termination, waits until the state machine is no longer in use. */
    void joinWorker() {
        worker.join();
    }

    private long getEntryLimit() {
        boolean isRequired =
                node.isLeader(false) || driver.isLeading() || driver.getAppliedIndex() < requiredIndex.get();
        return isRequired ? 0 : stateMachine.getMaxDeferredEntries(getSnapshotIndex() > driver.getAppliedIndex());
    }

    private void runWorker() {
        boolean hasCaughtUp = context.runOrFail(() -> {
            for (LogPosition last = findRemainingWork(); last != null; last = findRemainingWork()) {
                context.requireRunning();
                runStep(last);
            }
        });
        SaveSnapshotClosure save = hasCaughtUp ? null : takePendingSave();
        if (save != null) {
            save.run(RaftStatuses.createStoppedStatus());
        }
    }

    /** Returns null once it has handed the state machine back to the library's apply thread. */
    private synchronized @Nullable LogPosition findRemainingWork() {
        if (pendingSave == null && driver.getAppliedIndex() >= getLastIndex()) {
            lastDeferred = null;
        }
        return lastDeferred;
    }

    private synchronized @Nullable SaveSnapshotClosure takePendingSave() {
        SaveSnapshotClosure save = pendingSave;
        pendingSave = null;
        return save;
    }

    private void runStep(LogPosition last) throws IOException {
        SaveSnapshotClosure save = takePendingSave();
        if (save != null) {
            driver.saveAppliedState(save);
            return;
        }
        // The disk can still hold an earlier leader's entries at committed indexes.
        if (durableIndex < last.index() && context.storage().log().containsPosition(last)) {
            durableIndex = last.index();
        }
        long entryLimit = getEntryLimit();
        ExecutingPeers.Roles roles = entryLimit > 0 ? peers.findRoles() : null;
        long baseIndex = Math.max(driver.getAppliedIndex(), getSnapshotIndex());
        if (roles != null && durableIndex - baseIndex > entryLimit) {
            copySnapshot(roles, baseIndex, baseIndex + entryLimit / 2);
            if (getSnapshotIndex() <= baseIndex) {
                requiredIndex.accumulateAndGet(durableIndex, Math::max);
            }
        } else if (roles != null || !driver.advanceFromStorage(durableIndex)) {
            LockSupport.parkNanos(IDLE_POLL_NANOS);
        }
    }

    /** Stores nothing if a peer fails, or if the follower finds that the entries after {@code baseIndex} are quicker to apply. */
    private void copySnapshot(ExecutingPeers.Roles roles, long baseIndex, long sufficientIndex) throws IOException {
        SnapshotPull pull = new SnapshotPull(context, roles.leaderId(), roles.followerId(), this::isCopyAllowed);
        long index = pull.requestOffer(baseIndex, sufficientIndex);
        if (index == 0) {
            return;
        }
        // The library must have delivered every entry of the snapshot.
        while (index > getLastIndex() && peers.findRoles() != null && getEntryLimit() > 0) {
            context.requireRunning();
            LockSupport.parkNanos(IDLE_POLL_NANOS);
        }
        SaveSnapshotClosure save = index > getLastIndex() ? null : acquireSave();
        if (save == null) {
            return;
        }
        try {
            if (getSnapshotIndex() < index) {
                pull.downloadSnapshot(index);
            }
        } finally {
            completeSave(save, index);
        }
    }

    private boolean isCopyAllowed() {
        return !node.isLeader(false) && peers.findRoles() != null;
    }

    /** Returns null if the library is busy with another snapshot. */
    private @Nullable SaveSnapshotClosure acquireSave() throws IOException {
        CompletableFuture<Status> result = new CompletableFuture<>();
        node.snapshot(result::complete);
        while (pendingSave == null && !result.isDone()) {
            context.requireRunning();
            LockSupport.parkNanos(WAIT_POLL_NANOS);
        }
        return takePendingSave();
    }

    private void completeSave(SaveSnapshotClosure save, long index) {
        StoredSnapshot snapshot = context.storage().snapshots().getLatest();
        if (snapshot != null && snapshot.getPosition().index() == index) {
            save.start(RaftConversions.toSnapshotMeta(
                    snapshot.getPosition(), snapshot.manifest().getMembership()));
            save.run(Status.OK());
        } else {
            save.run(new Status(RaftError.ECANCELED, "snapshot %d was not copied", index));
        }
    }

    private long getSnapshotIndex() {
        return context.storage().snapshots().getLatestPosition().index();
    }
}
