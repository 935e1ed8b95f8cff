package org.gridmarket.control;

import java.time.Duration;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardReplica;

/** Whether a node proposes no market entries and keeps its snapshots current, as an upgrade needs. It is thread-safe. */
public final class NodePause {
    private static final long NOT_PAUSED = -1;

    private final ControlCache cache;
    private final ShardHost shardHost;

    /** The node is paused until the control state's resume count exceeds this. */
    private volatile long pauseResumeCount = NOT_PAUSED;

    private volatile long pauseStartNanos;

    NodePause(ControlCache cache, ShardHost shardHost) {
        this.cache = cache;
        this.shardHost = shardHost;
    }

    /** Ignores a call whose {@code resumeCount} is below that of the present pause. */
    public synchronized void setPaused(boolean paused, long resumeCount) {
        if (resumeCount >= pauseResumeCount) {
            if (paused && !isPaused()) {
                pauseStartNanos = System.nanoTime();
            }
            pauseResumeCount = paused ? resumeCount : NOT_PAUSED;
            applyPause();
        }
    }

    public boolean isPaused() {
        return pauseResumeCount >= cache.getView().getState().getResumeCount();
    }

    /** Returns the real time since the node was paused, or 0 if it is not paused. */
    long getPausedMillis() {
        return isPaused()
                ? Duration.ofNanos(System.nanoTime() - pauseStartNanos).toMillis()
                : 0;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The next step repeats a snapshot that failed.
    synchronized void applyPause() {
        boolean paused = isPaused();
        for (ShardReplica replica : shardHost.listReplicas()) {
            replica.setPaused(paused);
            ReplicaStatus status = replica.getLog().getStatus();
            boolean hasApplied = status.appliedIndex() == status.lastLogIndex();
            if (paused && hasApplied && status.snapshotIndex() < status.lastLogIndex()) {
                replica.getLog().takeSnapshot();
            }
        }
    }
}
