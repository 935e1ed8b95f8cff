package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The library's election timer, which ignores the requested delay and expires when {@link LeaderMonitor} says so. Its one
 * task starts a pre-vote, unless the library still trusts its leader. Thread-safe.
 */
final class ElectionTimer implements Timer {
    private final AtomicReference<@Nullable PendingCheck> pendingCheck = new AtomicReference<>();

    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
        PendingCheck check = new PendingCheck(task);
        pendingCheck.set(check);
        return check;
    }

    @Override
    public Set<Timeout> stop() {
        pendingCheck.set(null);
        return Set.of();
    }

    /** Runs the pending task on the calling thread. Only a follower has one. */
    void expire() {
        PendingCheck check = pendingCheck.getAndSet(null);
        if (check == null) {
            return;
        }
        check.expired = true;
        try {
            check.task.run(check);
        } catch (Exception e) {
            throw new IllegalStateException("the election check failed", e);
        }
    }

    private final class PendingCheck implements Timeout {
        private final TimerTask task;
        private volatile boolean expired;

        PendingCheck(TimerTask task) {
            this.task = task;
        }

        @Override
        public Timer timer() {
            return ElectionTimer.this;
        }

        @Override
        public TimerTask task() {
            return task;
        }

        @Override
        public boolean isExpired() {
            return expired;
        }

        @Override
        public boolean isCancelled() {
            return !expired && !equals(pendingCheck.get());
        }

        @Override
        public boolean cancel() {
            return pendingCheck.compareAndSet(this, null);
        }
    }
}
