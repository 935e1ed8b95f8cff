package org.gridmarket.replication;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ThreadFactory;

/**
 * A node's CPU policy. journal/thread-priorities.md has the measurements.
 *
 * <ul>
 *   <li>Only the short tasks that every command waits for keep the JVM's normal priority: the event loops, Raft, the log's writes
 *       and the timers. Other work has one of these two priorities.
 *   <li>No priority depends on a replica's role, because Linux lets no unprivileged thread raise its priority after an election.
 *       Followers instead wait for the node's leaders between entries ({@link LeaderPrecedence}), and a standby defers its entries.
 *   <li>Each kind of long work has few threads, which serve its callers in turn. Its share of a core therefore does not grow with
 *       their number, even where the JVM maps no priority to a nice value.
 * </ul>
 */
public enum ThreadPriority {
    /**
     * Work that a client, a peer or an operator waits for: entries, streams, queries, HTTP requests and requested snapshots. After a
     * node's start the optimizing compiler has it too, because only the compiler ends an overload that slow code has caused.
     */
    EXECUTION(4, 5),

    /**
     * Routine snapshots, compression and the external archive. A third of an apply thread's share lets them keep up with the log on
     * a saturated core, and bounds the wait of whoever needs one after all.
     */
    BACKGROUND(2, 10);

    private final int javaPriority;
    private final int nice;

    ThreadPriority(int javaPriority, int nice) {
        this.javaPriority = javaPriority;
        this.nice = nice;
    }

    public int getNice() {
        return nice;
    }

    /** Returns a factory of daemon threads. On Linux, any thread that one of them starts inherits its nice value. */
    public ThreadFactory createThreadFactory(String name) {
        return new DefaultThreadFactory(name, true, javaPriority);
    }

    /** Returns the option that maps this priority to its nice value, together with {@code -XX:ThreadPriorityPolicy=1}. */
    public String formatJvmOption() {
        return "-XX:JavaPriority" + javaPriority + "_To_OSPriority=" + nice;
    }
}
