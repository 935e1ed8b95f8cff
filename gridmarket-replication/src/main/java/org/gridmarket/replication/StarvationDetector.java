package org.gridmarket.replication;

import java.util.concurrent.TimeUnit;
import org.gridmarket.replication.transport.EventLoopDelay;

/**
 * Detects that the machine withholds CPU time from this process: a periodic sample runs late again and again, although the
 * process uses little CPU. Overload, compilation and garbage collection also delay samples, but they use the CPU. A pause
 * delays only one sample. It is thread-safe.
 */
final class StarvationDetector {
    private static final long SAMPLE_INTERVAL_NANOS = EventLoopDelay.SAMPLE_INTERVAL_NANOS;
    private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final double MAX_CORE_SHARE = 0.2;
    private static final int MIN_SAMPLE_COUNT = 2;

    /** The default election timeout, so that many short delays count as much as one silence. */
    private static final long MIN_TOTAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    private long previousNanos;
    private long previousCpuNanos;

    // Both cover the latest unbroken series of starved samples.
    private int starvedSampleCount;
    private long totalDelayNanos;

    StarvationDetector(long nowNanos, long processCpuNanos) {
        previousNanos = nowNanos;
        previousCpuNanos = processCpuNanos;
    }

    /** Records a sample that was due {@link #SAMPLE_INTERVAL_NANOS} after the last, and returns whether the process is starved. */
    synchronized boolean recordSample(long nowNanos, long processCpuNanos) {
        if (isSampleStarved(nowNanos, processCpuNanos)) {
            starvedSampleCount++;
            totalDelayNanos += nowNanos - previousNanos - SAMPLE_INTERVAL_NANOS;
        } else {
            starvedSampleCount = 0;
            totalDelayNanos = 0;
        }
        previousNanos = nowNanos;
        previousCpuNanos = processCpuNanos;
        return starvedSampleCount >= MIN_SAMPLE_COUNT && totalDelayNanos >= MIN_TOTAL_DELAY_NANOS;
    }

    /** Returns whether neither the latest sample nor an overdue one suggests starvation. */
    synchronized boolean isHealthy(long nowNanos, long processCpuNanos) {
        return starvedSampleCount == 0 && !isSampleStarved(nowNanos, processCpuNanos);
    }

    private boolean isSampleStarved(long nowNanos, long processCpuNanos) {
        long elapsedNanos = nowNanos - previousNanos;
        return elapsedNanos - SAMPLE_INTERVAL_NANOS >= MIN_DELAY_NANOS
                && processCpuNanos - previousCpuNanos < MAX_CORE_SHARE * elapsedNanos;
    }
}
