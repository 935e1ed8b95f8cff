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
    private volatile Sample sample = new Sample(1, 1);

    /**
     * Both values are at most 1.
     *
     * @param share the cores that the process has used, plus {@code idleShare}
     * @param idleShare the cores that nothing has used
     */
    record Sample(double share, double idleShare) {}

    Sample getSample() {
        return sample;
    }

    /** Returns 1 if the system does not report the cores' times. */
    double getShare() {
        return sample.share();
    }

    synchronized void sampleIfDue(long nowNanos) {
        if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
            recordSample(CpuCores.readTimes(), CpuCores.readProcessCpuNanos(), nowNanos);
        }
    }

    synchronized void recordSample(CpuCores.Times times, long processCpuNanos, long nowNanos) {
        OptionalDouble utilization = times.computeUtilizationSince(sampledTimes);
        double ownCores = (double) (processCpuNanos - sampledCpuNanos) / (nowNanos - sampleNanos);
        double idleCores = utilization.isPresent()
                ? (1 - utilization.getAsDouble()) * times.coreIds().size()
                : Math.max(0, Runtime.getRuntime().availableProcessors() - ownCores);
        sample = new Sample(Math.max(MIN_SHARE, Math.min(1, ownCores + idleCores)), Math.min(1, idleCores));
        sampledTimes = times;
        sampledCpuNanos = processCpuNanos;
        sampleNanos = nowNanos;
    }
}
