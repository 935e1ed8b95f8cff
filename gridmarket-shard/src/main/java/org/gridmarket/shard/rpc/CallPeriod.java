package org.gridmarket.shard.rpc;

import io.grpc.Status;
import org.gridmarket.core.change.ChangeLog;
import org.gridmarket.shard.clock.MarketClock;

/** The market time for which an operator's call has been waiting. Its caller cannot have seen a change from that period. */
public record CallPeriod(long startMillis, long endMillis) {
    /** Covers the difference between two nodes' clocks, so that a call never seems older than a change that preceded it. */
    private static final long TOLERANCE_MILLIS = 100;

    /** A change beyond this was dated by a clock that has since been set back. */
    private static final long MAX_CLOCK_SKEW_MILLIS = 1000;

    /** Returns the period of a call that may have arrived {@code ageMillis} of real time ago. */
    public static CallPeriod ofAge(long ageMillis, MarketClock clock) {
        if (ageMillis <= TOLERANCE_MILLIS) {
            return new CallPeriod(0, 0);
        }
        return new CallPeriod(readClock(clock, ageMillis - TOLERANCE_MILLIS), readClock(clock, -MAX_CLOCK_SKEW_MILLIS));
    }

    /** Returns the market time of {@code realMillis} ago, or throws {@code UNAVAILABLE}. */
    public static long readClock(MarketClock clock, long realMillis) {
        return clock.findEarlierMillis(realMillis)
                .orElseThrow(() -> Status.UNAVAILABLE
                        .withDescription("the node has not yet agreed market time with a peer")
                        .asRuntimeException());
    }

    /** Returns the version that {@code log} had when the call arrived. */
    public long findVersionAtStart(ChangeLog log, long currentVersion) {
        return Math.min(currentVersion, log.findVersionBefore(startMillis, endMillis));
    }
}
