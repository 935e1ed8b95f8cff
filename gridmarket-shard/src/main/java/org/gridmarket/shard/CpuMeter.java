package org.gridmarket.shard;

import java.util.function.LongSupplier;

/** The share of a node's cores that some work has used in about the last second. One thread samples, and any may read. */
final class CpuMeter {
    static final long SAMPLE_INTERVAL_MILLIS = 500;

    private final LongSupplier totalCpuNanos;
    private final int coreCount;
    private long sampleNanos;
    private long sampledCpuNanos;
    private volatile double utilization;

    CpuMeter(LongSupplier totalCpuNanos, int coreCount, long nowNanos) {
        this.totalCpuNanos = totalCpuNanos;
        this.coreCount = coreCount;
        this.sampleNanos = nowNanos;
        this.sampledCpuNanos = totalCpuNanos.getAsLong();
    }

    /** Returns the moving average after {@code sample}. Utilizations that are subtracted from each other must all use it. */
    static double smoothUtilization(double average, double sample) {
        return (average + sample) / 2;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    void takeSample(long nowNanos) {
        long cpuNanos = totalCpuNanos.getAsLong();
        utilization = smoothUtilization(
                utilization, (double) (cpuNanos - sampledCpuNanos) / (nowNanos - sampleNanos) / coreCount);
        sampleNanos = nowNanos;
        sampledCpuNanos = cpuNanos;
    }

    int getCoreCount() {
        return coreCount;
    }

    /** Returns a value from 0 to about 1. */
    double getUtilization() {
        return utilization;
    }
}
