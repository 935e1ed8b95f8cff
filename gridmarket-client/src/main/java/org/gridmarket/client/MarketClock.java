package org.gridmarket.client;

/**
 * A reading of the cluster's clock, which extrapolates on the local monotonic clock.
 *
 * @param speed market milliseconds per real millisecond
 * @param readingNanos the {@link System#nanoTime} at which the answer {@code readingMillis} arrived, so the
 *     extrapolation lags the node by up to one round trip
 */
public record MarketClock(long readingMillis, double speed, long readingNanos) {
    public long getMarketMillis() {
        return getMarketMillis(System.nanoTime());
    }

    public long getMarketMillis(long nowNanos) {
        return readingMillis + (long) ((double) (nowNanos - readingNanos) * speed / 1e6);
    }
}
