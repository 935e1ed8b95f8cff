package org.gridmarket.replication;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** The calling thread's CPU time, which measures work without the waits for a core. */
public final class ThreadCpuTime {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private ThreadCpuTime() {}

    public static long readNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }
}
