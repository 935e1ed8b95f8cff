package org.gridmarket.shard;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The share of its cores that the process has used in about the last second. One thread samples, and any may read. */
final class CpuMeter {
    static final long SAMPLE_INTERVAL_MILLIS = 500;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int coreCount = Runtime.getRuntime().availableProcessors();
    private long sampleNanos = System.nanoTime();
    private long sampledCpuNanos = system.getProcessCpuTime();
    private volatile double utilization;

    @SuppressWarnings("NonAtomicVolatileUpdate")
    void takeSample() {
        long nowNanos = System.nanoTime();
        long cpuNanos = system.getProcessCpuTime();
        utilization = (utilization + (double) (cpuNanos - sampledCpuNanos) / (nowNanos - sampleNanos) / coreCount) / 2;
        sampleNanos = nowNanos;
        sampledCpuNanos = cpuNanos;
    }

    /** Returns a value from 0 to about 1. */
    double getUtilization() {
        return utilization;
    }
}
