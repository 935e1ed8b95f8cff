package org.gridmarket.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.SaveSnapshotClosure;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.gridmarket.replication.raft.RaftEndpoint;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.raft.SnapshotStorageAdapter;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.StoredSnapshot;

/**
 * Passes the library's callbacks to the {@link ApplyQueue}. None waits for the state machine, because the library stops answering
 * votes and appends while the queue of its own callback thread is full.
 */
final class RaftCallbacks extends StateMachineAdapter {
    private static final long BATCHED_APPLY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ReplicaContext context;
    private final RaftEndpoint endpoint;
    private final StateMachine<?> stateMachine;
    private final StateMachineDriver<?> driver;
    private final ApplyQueue queue;
    private final ApplyLoop loop;

    RaftCallbacks(
            ReplicaContext context,
            RaftEndpoint endpoint,
            StateMachine<?> stateMachine,
            StateMachineDriver<?> driver,
            ApplyQueue queue,
            ApplyLoop loop) {
        this.context = context;
        this.endpoint = endpoint;
        this.stateMachine = stateMachine;
        this.driver = driver;
        this.queue = queue;
        this.loop = loop;
    }

    @Override
    public void onApply(Iterator entries) {
        for (; entries.hasNext(); entries.next()) {
            LogPosition position = new LogPosition(entries.getTerm(), entries.getIndex());
            queue.addEntry(position, entries.getData().slice(), entries.done());
        }
        if (stateMachine.prefersBatchedApply()) {
            endpoint.sleepWhileFollower(BATCHED_APPLY_INTERVAL_NANOS);
        }
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        queue.addSave(writer.getCurrentMeta(), (SaveSnapshotClosure) done);
    }

    /** Loads only the snapshot from which Raft starts. The loop finds an installed one in the storage. */
    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        StoredSnapshot snapshot = SnapshotStorageAdapter.getSnapshot(reader);
        queue.advanceTo(snapshot.getPosition());
        return loop.isStarted() || context.runOrFail(() -> driver.restoreSnapshot(snapshot));
    }

    @Override
    public void onLeaderStart(long term) {
        queue.addTask(Long.MAX_VALUE, () -> driver.startLeading(term));
    }

    @Override
    public void onLeaderStop(Status status) {
        queue.addTask(Long.MAX_VALUE, driver::stopLeading);
    }

    @Override
    public void onError(RaftException error) {
        context.termination().complete(new IOException("Raft error: " + error.getStatus(), error));
    }
}
