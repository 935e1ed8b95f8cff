package org.gridmarket.core.view;

/**
 * A node's latest measurement, and what measurements take from its capacity in the running and the next slot.
 *
 * @param watts the total flow through the node; negative is export
 * @param stale whether the measurement is more than {@link #MAX_AGE_MILLIS} old. The reductions stay until a fresh one arrives
 */
public record MeasuredFlow(
        long timeMillis, long watts, long importReductionWatts, long exportReductionWatts, boolean stale) {
    /** In market time. */
    public static final long MAX_AGE_MILLIS = 60_000;

    public static boolean isStale(long timeMillis, long marketMillis) {
        return marketMillis - timeMillis > MAX_AGE_MILLIS;
    }
}
