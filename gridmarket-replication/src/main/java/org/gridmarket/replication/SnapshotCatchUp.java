package org.gridmarket.replication;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.SaveSnapshotClosure;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.gridmarket.replication.raft.RaftConversions;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.storage.StoredSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a running replica's backlog with a peer's snapshot. Only the {@link ApplyLoop} calls it, which continues while the
 * peer writes the snapshot, and waits for the download.
 *
 * <p>A snapshot is stored only inside one of the library's saves. That excludes an install by the leader, and makes the library
 * compact the log.
 */
final class SnapshotCatchUp {
    private static final long SAVE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Attempt(SnapshotPull pull, CompletableFuture<Long> offeredIndex) {}

    private final ReplicaContext context;
    private final long maxReplayNanos;
    private final NodeImpl node;
    private final StateMachineDriver<?> driver;
    private final ApplyQueue queue;
    private final PeerRoles peers;
    private final LongSupplier maxBytesPerSecond;
    private @Nullable Attempt attempt;
    private long retryNanos = System.nanoTime();
    private long replayEndIndex;

    SnapshotCatchUp(
            ReplicaContext context,
            Duration maxReplay,
            NodeImpl node,
            StateMachineDriver<?> driver,
            ApplyQueue queue,
            PeerRoles peers,
            LongSupplier maxBytesPerSecond) {
        this.context = context;
        this.maxReplayNanos = maxReplay.toNanos();
        this.node = node;
        this.driver = driver;
        this.queue = queue;
        this.peers = peers;
        this.maxBytesPerSecond = maxBytesPerSecond;
    }

    /** Returns whether a standby must apply its deferred entries, because it got no snapshot in their place. */
    boolean isReplayRequired() {
        return driver.getBaseIndex() < replayEndIndex;
    }

    /** Advances the copy of a standby, which starts beyond {@code entryLimit} deferred entries, or a replay of {@code replayLimit}. */
    void copyIfBehindBy(long entryLimit, Duration replayLimit) throws IOException {
        long baseIndex = driver.getBaseIndex();
        long entryCount = queue.getLastPosition().index() - baseIndex;
        if (entryCount <= entryLimit && peers.getReplayNanos(baseIndex) <= replayLimit.toNanos()) {
            // It was started while the replica executed.
            attempt = null;
        } else if (attempt == null) {
            startAttempt(baseIndex + Math.min(entryCount, entryLimit) / 2);
        }
        if (attempt != null && tryFinishAttempt(attempt, 0) && driver.getBaseIndex() == baseIndex) {
            replayEndIndex = queue.getLastPosition().index();
        }
    }

    /**
     * Advances the copy of an executing replica, which tries again for as long as its backlog is long.
     *
     * @param acceptedReplay raises the backlog from which it starts an attempt
     * @return whether an attempt has ended. That can take seconds, after which a standby may have to defer
     */
    boolean copyIfReplayIsSlow(Duration acceptedReplay) throws IOException {
        long lastIndex = queue.getLastPosition().index();
        if (attempt == null
                && estimateReplayNanos(lastIndex) > Math.max(maxReplayNanos, acceptedReplay.toNanos())
                && System.nanoTime() - retryNanos >= 0) {
            startAttempt(lastIndex);
        }
        boolean hasEnded = attempt != null && tryFinishAttempt(attempt, maxReplayNanos / 2);
        if (hasEnded) {
            retryNanos = System.nanoTime() + RETRY_DELAY_NANOS;
        }
        return hasEnded;
    }

    private long estimateReplayNanos(long lastIndex) {
        return driver.estimateBacklog(lastIndex - driver.getBaseIndex()).cpuNanos();
    }

    /** A leader's snapshot delays its clients, so only a replica that has no better source and could succeed it asks the leader. */
    private void startAttempt(long sufficientIndex) {
        PeerRoles.Roles roles = node.isLeader(false) ? null : peers.findRoles();
        if (roles == null || (!roles.isFollowerExecuting() && driver.isStandby())) {
            return;
        }
        SnapshotPull pull = new SnapshotPull(context, roles, this::isCopyAllowed);
        long baseIndex = driver.getBaseIndex();
        attempt = new Attempt(
                pull,
                CompletableFuture.supplyAsync(
                        () -> pull.requestOffer(baseIndex, sufficientIndex, /* isUrgent= */ false), context.workers()));
    }

    /** Returns whether {@code current} has ended. It downloads the offered snapshot if that saves over {@code minSavedNanos}. */
    private boolean tryFinishAttempt(Attempt current, long minSavedNanos) throws IOException {
        if (!current.offeredIndex().isDone()) {
            return false;
        }
        long index = current.offeredIndex().join();
        if (estimateReplayNanos(index) > minSavedNanos && isCopyAllowed()) {
            // The library must have delivered every entry of the snapshot.
            if (index > queue.getLastPosition().index()) {
                return false;
            }
            downloadSnapshot(current.pull(), index);
        }
        attempt = null;
        return true;
    }

    private boolean isCopyAllowed() {
        return !node.isLeader(false) && peers.findRoles() != null;
    }

    private void downloadSnapshot(SnapshotPull pull, long index) throws IOException {
        ApplyQueue.Save save = acquireSave();
        if (save == null) {
            return;
        }
        try {
            if (driver.getBaseIndex() < index) {
                pull.downloadSnapshot(index, maxBytesPerSecond);
            }
        } finally {
            completeSave(save.done(), index);
        }
    }

    /** Returns null if the library is busy with another snapshot. */
    private ApplyQueue.@Nullable Save acquireSave() throws IOException {
        CompletableFuture<Status> result = new CompletableFuture<>();
        node.snapshot(result::complete);
        ApplyQueue.Save save;
        while ((save = queue.pollSave(Long.MAX_VALUE)) == null && !result.isDone()) {
            context.requireRunning();
            queue.waitForChange(SAVE_POLL_NANOS);
        }
        return save;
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
}
