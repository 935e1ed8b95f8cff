package org.gridmarket.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.SaveSnapshotClosure;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.gridmarket.replication.raft.RaftSettings;
import org.gridmarket.replication.raft.ReplicaContext.CriticalAction;
import org.gridmarket.replication.storage.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * The work that Raft has handed to the {@link ApplyLoop}. Adding never blocks, and a backlog takes no memory: beyond a few cached
 * entries the queue is only the last committed position, and the loop reads the entries from the log. It is thread-safe.
 */
final class ApplyQueue {
    private static final int MAX_CACHED_ENTRIES = RaftSettings.MAX_CAUGHT_UP_LAG;
    private static final long MAX_CACHED_BYTES = 8 << 20;

    /**
     * @param previousIndex the preceding entry of the state machine, or the snapshot that covers it
     * @param proposal identifies an append of this replica to {@link PendingAppends}
     */
    record Entry(
            long previousIndex,
            LogPosition position,
            ByteBuffer data,
            @Nullable Closure proposal) {}

    /** An action that runs once the entries up to {@code requiredIndex} are applied. */
    record Task(long requiredIndex, long sequence, CriticalAction action) {}

    /** A save of the library, which expects the state after {@code requiredIndex} under the position in {@code meta}. */
    record Save(long requiredIndex, SnapshotMeta meta, SaveSnapshotClosure done) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private final NavigableSet<Task> tasks =
            new TreeSet<>(Comparator.comparingLong(Task::requiredIndex).thenComparingLong(Task::sequence));
    private final Semaphore changes = new Semaphore(0);
    private volatile LogPosition lastPosition = LogPosition.EMPTY;
    private long cachedBytes;
    private long taskCount;
    private @Nullable Save save;
    private boolean closed;

    /** Returns the last committed entry of the state machine, or the snapshot that covers it. */
    LogPosition getLastPosition() {
        return lastPosition;
    }

    /** Adds the next committed entry. This replica's own proposals are always cached, and {@link PendingAppends} bounds them. */
    synchronized void addEntry(LogPosition position, ByteBuffer data, @Nullable Closure proposal) {
        if (proposal != null
                || (entries.size() < MAX_CACHED_ENTRIES && cachedBytes + data.remaining() <= MAX_CACHED_BYTES)) {
            entries.add(new Entry(lastPosition.index(), position, data, proposal));
            cachedBytes += data.remaining();
        }
        advanceTo(position);
    }

    /** Records that the storage has the committed state up to {@code position}. */
    synchronized void advanceTo(LogPosition position) {
        lastPosition = position;
        signalChange();
    }

    /** Removes the entry that follows {@code appliedIndex}, or returns null if it is not cached. */
    synchronized @Nullable Entry pollEntry(long appliedIndex) {
        while (!entries.isEmpty() && entries.getFirst().previousIndex() <= appliedIndex) {
            Entry entry = entries.removeFirst();
            cachedBytes -= entry.data().remaining();
            if (entry.position().index() > appliedIndex) {
                return entry;
            }
        }
        return null;
    }

    /** Fails the proposals that a loaded snapshot has skipped. */
    void skipEntries(long snapshotIndex) {
        List<Closure> proposals = new ArrayList<>();
        synchronized (this) {
            entries.stream()
                    .filter(entry -> entry.position().index() <= snapshotIndex && entry.proposal() != null)
                    .forEach(entry -> proposals.add(entry.proposal()));
        }
        proposals.forEach(proposal -> proposal.run(new Status(RaftError.EPERM, "the replica no longer leads")));
    }

    /** Schedules {@code action} after the entries up to {@code maxIndex} that are committed so far. */
    synchronized Task addTask(long maxIndex, CriticalAction action) {
        Task task = new Task(Math.min(maxIndex, lastPosition.index()), taskCount++, action);
        tasks.add(task);
        signalChange();
        return task;
    }

    synchronized void removeTask(Task task) {
        tasks.remove(task);
    }

    synchronized boolean hasTasks() {
        return !tasks.isEmpty();
    }

    synchronized @Nullable Task pollTask(long appliedIndex) {
        return hasTasks() && tasks.first().requiredIndex() <= appliedIndex ? tasks.pollFirst() : null;
    }

    /** The library runs one save at a time. */
    synchronized void addSave(SnapshotMeta meta, SaveSnapshotClosure done) {
        if (closed) {
            done.run(RaftStatuses.createStoppedStatus());
        } else {
            save = new Save(lastPosition.index(), meta, done);
            signalChange();
        }
    }

    /** Removes the pending save, if it requires no entry after {@code maxIndex}. */
    synchronized @Nullable Save pollSave(long maxIndex) {
        Save dueSave = save;
        if (dueSave == null || dueSave.requiredIndex() > maxIndex) {
            return null;
        }
        save = null;
        return dueSave;
    }

    /** Fails the pending save and every later one, because the library's shutdown waits for them. */
    synchronized void close() {
        closed = true;
        Save pendingSave = pollSave(Long.MAX_VALUE);
        if (pendingSave != null) {
            pendingSave.done().run(RaftStatuses.createStoppedStatus());
        }
    }

    void signalChange() {
        if (changes.availablePermits() == 0) {
            changes.release();
        }
    }

    /** Returns at once if the queue has changed since the last call. */
    void waitForChange(long timeoutNanos) {
        try {
            boolean unused = changes.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            throw new IllegalStateException("the apply thread was interrupted", e);
        }
    }
}
