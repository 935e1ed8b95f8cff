package org.gridmarket.replication;

/** The total elapsed time that one thread has spent in a task, including the present run. Any thread may read it. */
final class BusyTimer {
    private long totalNanos;
    private long startNanos;
    private boolean running;

    synchronized void start() {
        startNanos = System.nanoTime();
        running = true;
    }

    synchronized void stop() {
        totalNanos = getTotalNanos();
        running = false;
    }

    synchronized long getTotalNanos() {
        return running ? totalNanos + System.nanoTime() - startNanos : totalNanos;
    }
}
