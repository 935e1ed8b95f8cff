package org.gridmarket.shard.clock;

/**
 * Measures the time that the monotonic clock has missed, so that it ages a leader's quotes too. A suspension of the machine stops
 * that clock, and shows only as a forward step of the wall clock. A step with another cause makes quotes expire early, which is
 * safe. It is thread-safe.
 */
public final class SuspensionDetector {
    /** Longer than the life of a quote. A change of leader advances a shard's real time by as much. */
    private static final long MAX_STEP_MILLIS = 2000;

    /** A smaller step may come from rounding the readings to milliseconds. */
    private static final long MIN_STEP_MILLIS = 3;

    private final TimeSource time;

    /** An upper bound on wall time minus monotonic time at the previous reading. */
    private long maxOffsetMillis = Long.MAX_VALUE;

    private long suspendedMillis;

    public SuspensionDetector(TimeSource time) {
        this.time = time;
    }

    /** Returns the sum of the forward steps of the wall clock since the first call. */
    public synchronized long getSuspendedMillis() {
        // The two monotonic readings bound the offset, so that a pause of this thread is not taken for a step.
        long beforeMillis = time.getMonotonicMillis();
        long wallMillis = time.getWallMillis();
        long afterMillis = time.getMonotonicMillis();
        long minOffsetMillis = wallMillis - afterMillis;
        if (minOffsetMillis - MIN_STEP_MILLIS >= maxOffsetMillis) {
            suspendedMillis += Math.min(MAX_STEP_MILLIS, minOffsetMillis - maxOffsetMillis);
        }
        maxOffsetMillis = wallMillis - beforeMillis;
        return suspendedMillis;
    }
}
