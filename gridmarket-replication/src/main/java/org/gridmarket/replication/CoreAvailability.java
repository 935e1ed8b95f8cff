package org.gridmarket.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalDouble;
import java.util.concurrent.TimeUnit;

/**
 * The share of one core that other processes and the hypervisor have left to this process in the last 3 s: the cores that it has
 * used, plus the idle ones. Unlike idle time, it does not fall with the node's own load. It is thread-safe.
 */
final class CoreAvailability {
    static final CoreAvailability OF_THIS_PROCESS = new CoreAvailability();

    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A shorter burst of steal time ends before a transfer has repaid its cost. */
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A process that uses less than this could usually take more from its neighbours, so lower shares are not comparable. */
    private static final double MIN_SHARE = 0.3;

    static final double MAX_SATURATED_IDLE_CORES = 0.1;

    /** A process that uses less of its cores did not saturate them. */
    private static final double MIN_SATURATING_UTILIZATION = 0.25;

    private record Sample(CpuCores.Times times, long processCpuNanos, long nanos) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private volatile double share = 1;
    private volatile double idleCores = 1;
    private volatile boolean saturated;

    /** Returns at most 1, and 1 if the system does not report the cores' times. */
    double getShare() {
        return share;
    }

    double getIdleCores() {
        return idleCores;
    }

    /** Returns whether this process has left its cores no idle time. */
    boolean isSaturated() {
        return saturated;
    }

    synchronized void sampleIfDue(long nowNanos) {
        if (samples.isEmpty() || nowNanos - samples.getLast().nanos() >= SAMPLE_INTERVAL_NANOS) {
            recordSample(CpuCores.readTimes(), CpuCores.readProcessCpuNanos(), nowNanos);
        }
    }

    synchronized void recordSample(CpuCores.Times times, long processCpuNanos, long nowNanos) {
        samples.add(new Sample(times, processCpuNanos, nowNanos));
        while (nowNanos - samples.getFirst().nanos() >= WINDOW_NANOS) {
            Sample start = samples.removeFirst();
            OptionalDouble utilization = times.computeUtilizationSince(start.times());
            double ownCores = (double) (processCpuNanos - start.processCpuNanos()) / (nowNanos - start.nanos());
            idleCores = utilization.isPresent()
                    ? (1 - utilization.getAsDouble()) * times.coreIds().size()
                    : 1;
            share = Math.max(MIN_SHARE, Math.min(1, ownCores + idleCores));
            saturated = idleCores < MAX_SATURATED_IDLE_CORES
                    && ownCores >= MIN_SATURATING_UTILIZATION * times.coreIds().size();
        }
    }
}
