package org.gridmarket.shard.clock;

/** Machine clocks that a test moves. */
public final class ManualTime implements TimeSource {
    private long monotonicMillis = 1000;
    private long wallMillis;

    public void advance(long millis) {
        monotonicMillis += millis;
        wallMillis += millis;
    }

    public void setWallMillis(long millis) {
        wallMillis = millis;
    }

    @Override
    public long getWallMillis() {
        return wallMillis;
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicMillis * NANOS_PER_MILLI;
    }
}
