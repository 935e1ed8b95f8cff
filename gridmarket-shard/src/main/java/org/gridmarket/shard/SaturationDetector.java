package org.gridmarket.shard;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.gridmarket.replication.CpuCores;

/**
 * Decides whether entries wait so long for a node's cores that longer rounds, with fewer packets, would answer sooner. It is not
 * thread-safe.
 *
 * <p>The cores' own counters include the kernel's network processing and the hypervisor's steal time, which the process is not
 * charged for. They also include work of low priority, which delays nothing, so the entries' latency must be high too.
 */
final class SaturationDetector {
    /** A process below this is not the cause of busy cores. */
    private static final double MIN_PROCESS_UTILIZATION = 0.25;

    private static final double MAX_UTILIZATION = 0.9;

    /** What longer rounds save inside the process. They also save up to half of the load outside it. */
    private static final double PROCESS_SAVING = 0.1;

    // Longer rounds lower the latency, which must not shorten them again.
    private static final long ENTRY_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
    private static final long EXIT_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** One pause changes nothing. */
    static final int REQUIRED_SAMPLE_COUNT = 3;

    private CpuCores.Times sampledTimes = CpuCores.Times.UNKNOWN;
    private boolean isSaturated;
    private int contrarySampleCount;

    /**
     * Records a sample, and returns whether the node is saturated.
     *
     * @param coreTimes is read only while the result depends on it
     * @param latencyNanos the mean time from the proposal of an entry until its commands start
     */
    boolean update(double processUtilization, Supplier<CpuCores.Times> coreTimes, long latencyNanos) {
        boolean isSlow = processUtilization > MIN_PROCESS_UTILIZATION
                && latencyNanos > (isSaturated ? EXIT_LATENCY_NANOS : ENTRY_LATENCY_NANOS);
        CpuCores.Times times = isSlow ? coreTimes.get() : CpuCores.Times.UNKNOWN;
        double utilization = Math.max(processUtilization, computeCoreUtilization(times));
        sampledTimes = times;
        double savedUtilization = isSaturated ? PROCESS_SAVING + utilization - processUtilization : 0;
        boolean isSampleSaturated = isSlow && utilization + savedUtilization > MAX_UTILIZATION;
        contrarySampleCount = isSampleSaturated == isSaturated ? 0 : contrarySampleCount + 1;
        if (contrarySampleCount == REQUIRED_SAMPLE_COUNT) {
            isSaturated = isSampleSaturated;
            contrarySampleCount = 0;
        }
        return isSaturated;
    }

    private double computeCoreUtilization(CpuCores.Times times) {
        long totalTicks = times.totalTicks() - sampledTimes.totalTicks();
        return totalTicks > 0 && times.coreIds().equals(sampledTimes.coreIds())
                ? (double) (times.busyTicks() - sampledTimes.busyTicks()) / totalTicks
                : 0;
    }
}
