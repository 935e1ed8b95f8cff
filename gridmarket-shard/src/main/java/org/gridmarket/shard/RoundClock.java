package org.gridmarket.shard;

import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.Rounds;
import org.gridmarket.shard.clock.TimeSource;

/**
 * Chooses a node's {@link Rounds}. Their phase comes from market time, on which the nodes agree. Their interval grows with the
 * node's CPU utilization, because a round costs messages and fsyncs whatever its size. One thread updates it, and any may read.
 */
final class RoundClock {

    /** Each interval is a multiple of the shorter ones, so nodes with different loads stay in phase. */
    static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    static final long MAX_INTERVAL_NANOS = 4 * MIN_INTERVAL_NANOS;

    // By the number of doublings. Halving the interval raises the utilization, which must not double it again.
    private static final double[] DOUBLING_UTILIZATIONS = {0.4, 0.6, Double.MAX_VALUE};
    private static final double[] HALVING_UTILIZATIONS = {0, 0.2, 0.38};

    /** While this much of the used CPU is spare, the node needs no longest round; see journal/bugs/bug-60-herd-recovery.md. */
    private static final double MIN_SPARE_UTILIZATION = 0.1;

    private double spareUtilization;
    private int doublingCount;
    private volatile Rounds rounds = new Rounds(0, MIN_INTERVAL_NANOS);

    Rounds getRounds() {
        return rounds;
    }

    /** Returns the rounds on the scale of {@link System#nanoTime}, whose origin differs from that of {@code time}. */
    Rounds getSystemRounds(TimeSource time) {
        Rounds current = rounds;
        return new Rounds(
                current.originNanos() + System.nanoTime() - time.getMonotonicNanos(), current.intervalNanos());
    }

    /** Sets the part of the next update's utilization that the present load does not need. */
    void setSpareUtilization(double utilization) {
        spareUtilization = utilization;
    }

    /** @param commonMillis real time since an instant on which all nodes agree */
    void update(double cpuUtilization, long commonMillis, long nowNanos) {
        if (cpuUtilization > DOUBLING_UTILIZATIONS[doublingCount]) {
            doublingCount++;
        } else if (cpuUtilization < HALVING_UTILIZATIONS[doublingCount]) {
            doublingCount--;
        }
        long phaseMillis = commonMillis % TimeUnit.NANOSECONDS.toMillis(MAX_INTERVAL_NANOS);
        long maxIntervalNanos = spareUtilization > MIN_SPARE_UTILIZATION ? MAX_INTERVAL_NANOS / 2 : MAX_INTERVAL_NANOS;
        rounds = new Rounds(
                nowNanos - TimeUnit.MILLISECONDS.toNanos(phaseMillis),
                Math.min(maxIntervalNanos, MIN_INTERVAL_NANOS << doublingCount));
    }
}
