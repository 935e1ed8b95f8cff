package org.gridmarket.replication;

import java.util.OptionalDouble;
import java.util.concurrent.TimeUnit;

/** The share of one core that other processes and the hypervisor have recently left to this process. It is thread-safe. */
final class CoreAvailability {
    static final CoreAvailability OF_THIS_PROCESS = new CoreAvailability();

    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A process that uses less than this could usually take more from its neighbours, so lower shares are not comparable. */
    private static final double MIN_SHARE = 0.3;

    private CpuCores.Times sampledTimes = CpuCores.Times.UNKNOWN;
    private long sampleNanos = System.nanoTime();
    private long sampledCpuNanos;
    private volatile double share = 1;

    /** Returns 1 if the system does not report the cores' times. */
    double getShare() {
        return share;
    }

    synchronized void sampleIfDue(long nowNanos) {
        if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
            recordSample(CpuCores.readTimes(), CpuCores.readProcessCpuNanos(), nowNanos);
        }
    }

    synchronized void recordSample(CpuCores.Times times, long processCpuNanos, long nowNanos) {
        OptionalDouble utilization = times.computeUtilizationSince(sampledTimes);
        if (utilization.isPresent()) {
            double idleShare = 1 - utilization.getAsDouble();
            double ownCores = (double) (processCpuNanos - sampledCpuNanos) / (nowNanos - sampleNanos);
            share = Math.max(
                    MIN_SHARE,
                    Math.min(1, ownCores + idleShare * times.coreIds().size()));
        } else {
            share = 1;
        }
        sampledTimes = times;
        sampledCpuNanos = processCpuNanos;
        sampleNanos = nowNanos;
    }
}
