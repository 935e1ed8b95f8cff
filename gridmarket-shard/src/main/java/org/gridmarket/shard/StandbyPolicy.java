package org.gridmarket.shard;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.gridmarket.core.InputBounds;
import org.gridmarket.replication.StateMachine;
import org.gridmarket.replication.SystemProperties;

/** Decides whether a node has the CPU to execute its standby replicas. One thread samples, and any may record or read. */
final class StandbyPolicy {
    private static final String PREFIX = "gridmarket.standby.";

    /** About two minutes of entries. Costly ones reach {@link StateMachine#getMaxDeferredReplay} first. */
    static final long MAX_DEFERRED_ENTRIES = readProperty("maxDeferredEntries", 6000, 1, 50_000);

    /** If the other replicas execute in a smaller share of the cores, execution is not what keeps the node busy. */
    private static final double MIN_APPLY_UTILIZATION = 0.1;

    /**
     * A deferral lasts until either load is below this share of its limit, or for {@link #MAX_HOLD_NANOS} below the limit itself. Its
     * end costs a replay that fills a core for seconds, which must be rare under a steady load.
     */
    private static final double EXIT_SHARE = 0.5;

    private static final long MAX_HOLD_NANOS = TimeUnit.MINUTES.toNanos(15);

    /** A node whose other replicas execute in a smaller share is idle, and ends its deferral at once. */
    private static final double IDLE_APPLY_UTILIZATION = MIN_APPLY_UTILIZATION / 4;

    /** Loading a snapshot takes seconds and fills the old generation, so it waits until the load has clearly fallen. */
    private static final long RESTORE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final double RESTORE_UTILIZATION_MARGIN = 0.1;

    /** A replica executes on one thread, so other processes do not compete with it while they leave a whole core. */
    private static final double SUFFICIENT_SPARE_CORES = 1;

    private final double maxUtilization;
    private final LongAdder standbyNanos = new LongAdder();
    private final LongAdder otherApplyNanos = new LongAdder();
    private final CpuMeter standbyCpu;
    private final CpuMeter otherApplyCpu;
    private double meanCoreUtilization;
    private long restoreTimeNanos;
    private long deferralEndNanos;
    private long lastBusyNanos;
    private volatile boolean defersEntries;
    private volatile boolean defersRestore;

    StandbyPolicy(long maxCpuPercent, int coreCount, long nowNanos) {
        this.maxUtilization = maxCpuPercent / 100.0;
        this.standbyCpu = new CpuMeter(standbyNanos::sum, coreCount, nowNanos);
        this.otherApplyCpu = new CpuMeter(otherApplyNanos::sum, coreCount, nowNanos);
        this.restoreTimeNanos = nowNanos;
        this.deferralEndNanos = nowNanos;
    }

    /** At 0 a standby executes only when its group needs it, and at 100 always; journal/standby-replica.md compares them. */
    static long readMaxCpuPercent() {
        return readProperty("maxCpuPercent", 60, 0, 100);
    }

    void recordApply(boolean isStandby, long cpuNanos) {
        (isStandby ? standbyNanos : otherApplyNanos).add(cpuNanos);
    }

    /**
     * @param coreUtilization the busy share of the node's cores since the last sample, or 0 if it is unknown. It includes the kernel's
     *     network processing, steal time and other processes, which {@code processUtilization} does not.
     * @param isSaturated whether the cell has long rounds. They lower the utilization to about the limit, around which the standby
     *     would start and stop.
     */
    void takeSample(double processUtilization, double coreUtilization, boolean isSaturated, long nowNanos) {
        standbyCpu.takeSample(nowNanos);
        otherApplyCpu.takeSample(nowNanos);
        meanCoreUtilization = CpuMeter.smoothUtilization(meanCoreUtilization, coreUtilization);
        double utilization = isSaturated ? 1 : computeUtilizationWithoutStandbys(processUtilization);
        if (isBusy(utilization + RESTORE_UTILIZATION_MARGIN)) {
            restoreTimeNanos = nowNanos + RESTORE_DELAY_NANOS;
        }
        boolean wasRecentlyBusy = nowNanos - restoreTimeNanos < 0;
        if (isBusy(utilization)) {
            lastBusyNanos = nowNanos;
        }
        boolean mayHold = defersEntries && nowNanos - lastBusyNanos < MAX_HOLD_NANOS;
        if (isBusy(utilization) || (mayHold && exceedsLimits(utilization, EXIT_SHARE))) {
            deferralEndNanos = nowNanos + RESTORE_DELAY_NANOS;
        }
        boolean holdsDeferral =
                nowNanos - deferralEndNanos < 0 && otherApplyCpu.getUtilization() > IDLE_APPLY_UTILIZATION;
        defersEntries = holdsDeferral || isBusy(utilization);
        defersRestore = defersEntries || wasRecentlyBusy;
    }

    /** @param needsRestore whether the replica must load a copied snapshot before it can apply an entry */
    boolean shouldDefer(boolean needsRestore) {
        return needsRestore ? defersRestore : defersEntries;
    }

    private double computeUtilizationWithoutStandbys(double processUtilization) {
        double ownUtilization = processUtilization - standbyCpu.getUtilization();
        double totalUtilization = meanCoreUtilization - standbyCpu.getUtilization();
        double spareCores = (1 - totalUtilization) * standbyCpu.getCoreCount();
        return spareCores >= SUFFICIENT_SPARE_CORES ? ownUtilization : Math.max(ownUtilization, totalUtilization);
    }

    private boolean isBusy(double utilization) {
        return maxUtilization == 0 || exceedsLimits(utilization, 1);
    }

    private boolean exceedsLimits(double utilization, double limitShare) {
        return Math.min(1, utilization) > limitShare * maxUtilization
                && otherApplyCpu.getUtilization() > limitShare * MIN_APPLY_UTILIZATION;
    }

    private static long readProperty(String name, long defaultValue, long minimum, long maximum) {
        String key = PREFIX + name;
        return InputBounds.checkRange(key, SystemProperties.readLong(key, defaultValue), minimum, maximum);
    }
}
