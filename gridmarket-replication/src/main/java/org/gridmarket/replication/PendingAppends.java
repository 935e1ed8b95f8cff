package org.gridmarket.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.replication.raft.RaftSettings;
import org.jspecify.annotations.Nullable;

/** Bounds the entries that were proposed but not yet applied, and returns each one's context exactly once. */
final class PendingAppends<C> {

    private final StateMachine<C> stateMachine;
    private final Map<Closure, Proposal<C>> proposals = new LinkedHashMap<>();
    private long pendingBytes;
    private boolean closed;

    private record Proposal<C>(C context, int sizeBytes) {}

    PendingAppends(StateMachine<C> stateMachine) {
        this.stateMachine = stateMachine;
    }

    /**
     * Returns the callback that identifies the append to the library.
     *
     * @throws ReplicationException if a limit is reached or the replica has stopped
     */
    synchronized Closure registerAppend(C context, int sizeBytes) {
        if (closed) {
            throw createStoppedException();
        }
        if (proposals.size() == RaftSettings.MAX_PENDING_ENTRIES
                || pendingBytes + sizeBytes > RaftSettings.MAX_PENDING_BYTES) {
            throw new ReplicationException(
                    ReplicationException.Reason.BUSY,
                    proposals.size() + " entries of " + pendingBytes + " bytes are not applied yet");
        }
        Closure callback = new Closure() {
            @Override
            public void run(Status status) {
                failAppend(this, RaftStatuses.toException(status));
            }
        };
        proposals.put(callback, new Proposal<>(context, sizeBytes));
        pendingBytes += sizeBytes;
        return callback;
    }

    /** Returns null if the entry was proposed elsewhere or its context was already returned. */
    synchronized @Nullable C removeContext(@Nullable Closure callback) {
        Proposal<C> proposal = proposals.remove(callback);
        if (proposal == null) {
            return null;
        }
        pendingBytes -= proposal.sizeBytes();
        return proposal.context();
    }

    void failAppend(Closure callback, ReplicationException cause) {
        C context = removeContext(callback);
        if (context != null) {
            stateMachine.onAppendFailed(context, cause);
        }
    }

    /** Fails what is still pending: the library drops appends that race with its shutdown. */
    void close() {
        List<Closure> callbacks;
        synchronized (this) {
            closed = true;
            callbacks = List.copyOf(proposals.keySet());
        }
        callbacks.forEach(callback -> failAppend(callback, createStoppedException()));
    }

    static ReplicationException createStoppedException() {
        return new ReplicationException(ReplicationException.Reason.UNAVAILABLE, "the replica has stopped");
    }
}
