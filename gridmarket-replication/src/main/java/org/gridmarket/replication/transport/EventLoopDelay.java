package org.gridmarket.replication.transport;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * How late a node's event loop runs, and so by how much Raft's timeouts must grow. In an overloaded cell every message waits for
 * that loop. A silent peer is then no sign of a failure, and each election would add to the load. One thread samples, and any may read.
 */
public final class EventLoopDelay {
    public static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The election timeout already allows for this. */
    private static final long NORMAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A ping and a request to a peer that is as busy wait for eight turns of the two loops. */
    private static final int TURNS_PER_REQUEST = 8;

    private static final long MAX_EXTENSION_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final double HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Their median ignores a pause or a garbage collection. */
    private final long[] recentDelayNanos = new long[3];

    private int nextIndex;
    private volatile long sampleNanos;
    private volatile long extensionNanos;

    EventLoopDelay(long nowNanos) {
        sampleNanos = nowNanos;
    }

    /** Records a sample that was due {@link #SAMPLE_INTERVAL_NANOS} after the last. */
    public void recordSample(long nowNanos) {
        recentDelayNanos[nextIndex] = computeDelayNanos(nowNanos);
        nextIndex = (nextIndex + 1) % recentDelayNanos.length;
        long[] sortedNanos = recentDelayNanos.clone();
        Arrays.sort(sortedNanos);
        long decayedNanos = (long) (extensionNanos * Math.pow(0.5, (nowNanos - sampleNanos) / HALF_LIFE_NANOS));
        long latestNanos = Math.min(MAX_EXTENSION_NANOS, TURNS_PER_REQUEST * sortedNanos[sortedNanos.length / 2]);
        extensionNanos = Math.max(decayedNanos, latestNanos);
        sampleNanos = nowNanos;
    }

    /** Includes the time for which the loop is late now, because it has read no message in that time. */
    public long computeTimeoutExtensionNanos(long nowNanos) {
        return Math.min(MAX_EXTENSION_NANOS, extensionNanos + computeDelayNanos(nowNanos));
    }

    private long computeDelayNanos(long nowNanos) {
        return Math.max(0, nowNanos - sampleNanos - SAMPLE_INTERVAL_NANOS - NORMAL_DELAY_NANOS);
    }
}
