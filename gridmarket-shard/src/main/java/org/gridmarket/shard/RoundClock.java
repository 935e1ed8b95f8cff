package org.gridmarket.shard;

import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.shard.clock.TimeSource;

/**
 * Chooses a node's {@link BatchSchedule}. Their phase comes from market time, on which the nodes agree. Their interval grows with the
 * node's CPU utilization, because a round costs messages and fsyncs whatever its size. One thread updates it, and any may read.
 */
final class RoundClock {

    /** Each interval is a multiple of the shorter ones, so nodes with different loads stay in phase. */
    static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long BUSY_INTERVAL_NANOS = 2 * MIN_INTERVAL_NANOS;

    /** The interval of a saturated node, and of a leader whose commits take longer than a round; see {@link BatchingPolicy}. */
    static final long MAX_INTERVAL_NANOS = 2 * BUSY_INTERVAL_NANOS;

    // Halving the interval raises the utilization, which must not double it again.
    private static final double DOUBLING_UTILIZATION = 0.4;
    private static final double HALVING_UTILIZATION = 0.2;

    /** Market time has whole milliseconds, so the phase follows an error below this gradually, and senders stay aligned. */
    private static final long MAX_ROUNDING_ERROR_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final int PHASE_GAIN_DIVISOR = 8;

    private boolean isBusy;
    private boolean hasPhase;
    private volatile BatchSchedule rounds = new BatchSchedule(0, MIN_INTERVAL_NANOS);

    BatchSchedule getRounds() {
        return rounds;
    }

    /** Returns the rounds on the scale of {@link System#nanoTime}, whose origin differs from that of {@code time}. */
    BatchSchedule getSystemRounds(TimeSource time) {
        BatchSchedule current = rounds;
        return new BatchSchedule(
                current.originNanos() + System.nanoTime() - time.getMonotonicNanos(), current.intervalNanos());
    }

    /** @param commonMillis real time since an instant on which all nodes agree */
    void update(double cpuUtilization, boolean isSaturated, long commonMillis, long nowNanos) {
        isBusy =
                isSaturated || (isBusy ? cpuUtilization >= HALVING_UTILIZATION : cpuUtilization > DOUBLING_UTILIZATION);
        long phaseMillis = commonMillis % TimeUnit.NANOSECONDS.toMillis(MAX_INTERVAL_NANOS);
        long originNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(phaseMillis);
        long errorNanos = new BatchSchedule(rounds.originNanos(), MAX_INTERVAL_NANOS).computePhase(originNanos);
        if (hasPhase && Math.abs(errorNanos) < MAX_ROUNDING_ERROR_NANOS) {
            originNanos += errorNanos / PHASE_GAIN_DIVISOR - errorNanos;
        }
        hasPhase = true;
        long busyIntervalNanos = isSaturated ? MAX_INTERVAL_NANOS : BUSY_INTERVAL_NANOS;
        rounds = new BatchSchedule(originNanos, isBusy ? busyIntervalNanos : MIN_INTERVAL_NANOS);
    }
}
