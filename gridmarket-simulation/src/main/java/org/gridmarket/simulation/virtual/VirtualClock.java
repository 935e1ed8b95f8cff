package org.gridmarket.simulation.virtual;

import static org.gridmarket.core.market.MarketShard.TICK_MILLIS;

/**
 * The two clocks and the tick times of a simulated shard. As on a cluster with the same clock speed, market time runs
 * {@code speed} times as fast as monotonic time, so ticks are that much further apart in market time.
 */
final class VirtualClock {
    /** Twice the time in which a limit change must be effective. */
    private static final long REAL_TIME_WINDOW_MILLIS = 10_000;

    private final int speed;
    private final long periodMillis;
    private long realTimeEndMillis;
    private long scaledMonotonicMillis;
    private volatile long marketMillis;

    VirtualClock(long startMillis, int speed) {
        this.speed = speed;
        periodMillis = (long) TICK_MILLIS * speed;
        marketMillis = floorTo(startMillis, TICK_MILLIS);
        scaledMonotonicMillis = marketMillis * speed;
        startRealTimeWindow();
    }

    /** Returns the market time. Unlike the other methods, it may be called from any thread. */
    long getMarketMillis() {
        return marketMillis;
    }

    long getMonotonicMillis() {
        return scaledMonotonicMillis / speed;
    }

    /** Runs at speed 1 for the next seconds, so that an operator's change spreads as fast as on a real cluster. */
    void startRealTimeWindow() {
        realTimeEndMillis = floorTo(marketMillis, TICK_MILLIS) + REAL_TIME_WINDOW_MILLIS;
    }

    void advanceTo(long targetMillis) {
        long realTimeMillis = Math.max(0, Math.min(targetMillis, realTimeEndMillis) - marketMillis);
        scaledMonotonicMillis += targetMillis - marketMillis + realTimeMillis * (speed - 1);
        marketMillis = targetMillis;
    }

    long getTickAtOrBefore(long millis) {
        return millis <= realTimeEndMillis
                ? floorTo(millis, TICK_MILLIS)
                : Math.max(realTimeEndMillis, floorTo(millis, periodMillis));
    }

    long getTickAtOrAfter(long millis) {
        long stepMillis = millis <= realTimeEndMillis ? TICK_MILLIS : periodMillis;
        return floorTo(millis + stepMillis - 1, stepMillis);
    }

    private static long floorTo(long millis, long stepMillis) {
        return millis - millis % stepMillis;
    }
}
