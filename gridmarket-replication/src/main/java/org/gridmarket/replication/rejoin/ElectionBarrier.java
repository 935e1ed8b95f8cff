package org.gridmarket.replication.rejoin;

import java.util.function.Supplier;
import org.gridmarket.replication.storage.LogPosition;

/** Restricts a running replica's part in elections until its durable log reaches its rejoin target. Thread-safe. */
public final class ElectionBarrier {
    private final Supplier<LogPosition> durablePosition;
    private LogPosition target;
    private boolean open;

    public ElectionBarrier(LogPosition target, Supplier<LogPosition> durablePosition) {
        this.target = target;
        this.durablePosition = durablePosition;
    }

    /** Returns whether the replica has caught up. Once true, it stays true. */
    public synchronized boolean isOpen() {
        open = open || durablePosition.get().isAtLeast(target);
        return open;
    }

    /** Before it has caught up, a replica votes only if there is no leader, and as if it held the target log. */
    public synchronized boolean allowsVote(LogPosition candidatePosition, boolean hasLeader) {
        return isOpen() || (!hasLeader && candidatePosition.isAtLeast(target));
    }

    public synchronized LogPosition getTarget() {
        return target;
    }

    /** Adopts the target of a later set of reports if it is lower, which is what a restart would do. */
    public synchronized void lowerTarget(LogPosition newTarget) {
        if (target.isAtLeast(newTarget)) {
            target = newTarget;
        }
    }
}
