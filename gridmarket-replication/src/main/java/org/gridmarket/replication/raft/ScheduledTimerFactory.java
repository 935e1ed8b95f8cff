package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.core.TimerManager;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * Runs the library's timers on threads that sleep until a deadline. Its default is four timer wheels per group, each of which
 * wakes every millisecond. The library loads this class as a service.
 *
 * <p>Groups share no timer thread, because a task can block, as on the lock that is held while a vote is written. After a failed write, one that asks for the last log entry gets
 * no answer, and ends only when {@link Timer#stop} interrupts it.
 */
@SPI(name = "gridmarket", priority = 1)
public final class ScheduledTimerFactory extends DefaultRaftTimerFactory {
    private static final int MIN_VOTE_TIMEOUT_DIVISOR = 2;

    /** The factory is global, and the library passes it only a name. */
    private static final ThreadLocal<RaftEndpoint> STARTING_ENDPOINT = new ThreadLocal<>();

    /** Initializes {@code node} with the timers of {@code endpoint}, and returns whether it has started. */
    public static boolean initializeNode(NodeImpl node, NodeOptions options, RaftEndpoint endpoint) {
        STARTING_ENDPOINT.set(endpoint);
        try {
            return node.init(options);
        } finally {
            STARTING_ENDPOINT.remove();
        }
    }

    @Override
    public Timer getElectionTimer(boolean shared, String name) {
        return STARTING_ENDPOINT.get().getLeaderMonitor().getElectionTimer();
    }

    /** A vote can still split when a transfer coincides with an election. A shorter timeout would abort elections on busy cores. */
    @Override
    public Timer getVoteTimer(boolean shared, String name) {
        RaftEndpoint endpoint = STARTING_ENDPOINT.get();
        return new AdjustedTimer(
                createTimer(name),
                delay -> ThreadLocalRandom.current().nextLong(delay / MIN_VOTE_TIMEOUT_DIVISOR, delay + 1)
                        + endpoint.getTimeoutExtension().toNanos());
    }

    @Override
    public Timer createTimer(String name) {
        return new DefaultTimer(1, name);
    }

    @Override
    public Scheduler createScheduler(int workerCount, String name) {
        return new TimerManager(1, name);
    }

    private record AdjustedTimer(Timer timer, LongUnaryOperator adjustDelayNanos) implements Timer {
        @Override
        public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
            return timer.newTimeout(task, adjustDelayNanos.applyAsLong(unit.toNanos(delay)), TimeUnit.NANOSECONDS);
        }

        @Override
        public Set<Timeout> stop() {
            return timer.stop();
        }
    }
}
