package org.gridmarket.shard.clock;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.gridmarket.protocol.v1.log.ClockReading;

/**
 * Market time as the median of this node's and its peers' wall clocks. Between samples, and while no two clocks agree,
 * it advances with monotonic time, so one wrong wall clock never moves it.
 */
final class UtcClock implements MarketClock {
    private static final long MAX_ROUND_TRIP_MILLIS = 1000;
    private static final long MAX_SAMPLE_AGE_MILLIS = 5000;
    private static final long MAX_DISAGREEMENT_MILLIS = 500;

    private final TimeSource time;
    private final Map<String, Sample> samplesByPeerId = new HashMap<>();
    private OptionalLong offsetMillis = OptionalLong.empty();
    private long latestMillis;

    /** A peer's wall time minus this node's monotonic time. */
    private record Sample(long offsetMillis, long monotonicMillis) {}

    UtcClock(TimeSource time) {
        this.time = time;
    }

    @Override
    public synchronized OptionalLong findMarketMillis() {
        OptionalLong unclampedMillis = findUnclampedMillis();
        if (unclampedMillis.isEmpty()) {
            return OptionalLong.empty();
        }
        latestMillis = Math.max(latestMillis, unclampedMillis.getAsLong());
        return OptionalLong.of(latestMillis);
    }

    @Override
    public synchronized OptionalLong findEarlierMillis(long realMillis) {
        return findUnclampedMillis().stream().map(millis -> millis - realMillis).findAny();
    }

    private OptionalLong findUnclampedMillis() {
        return offsetMillis.isEmpty()
                ? offsetMillis
                : OptionalLong.of(time.getMonotonicMillis() + offsetMillis.getAsLong());
    }

    /** After a restart, only the logs show how far market time had run before the wall clocks were set back. */
    @Override
    public synchronized void observeStamp(long marketMillis) {
        latestMillis = Math.max(latestMillis, marketMillis);
    }

    @Override
    public ClockReading createReading() {
        return ClockReading.newBuilder().setWallMillis(time.getWallMillis()).build();
    }

    @Override
    public synchronized void observeResponse(String peerId, ClockReading reading, long roundTripMillis) {
        if (roundTripMillis > MAX_ROUND_TRIP_MILLIS) {
            return;
        }
        // The transit time is not added, so a slow link can delay the close of a slot but never advance it.
        long nowMillis = time.getMonotonicMillis();
        samplesByPeerId.merge(
                peerId, new Sample(reading.getWallMillis() - nowMillis, nowMillis), UtcClock::selectSample);
        samplesByPeerId.values().removeIf(sample -> nowMillis - sample.monotonicMillis() > MAX_SAMPLE_AGE_MILLIS);
        // The wall clock is read first, so that a pause between the two readings also errs toward the past.
        long ownOffsetMillis = time.getWallMillis() - time.getMonotonicMillis();
        long[] offsets = LongStream.concat(
                        LongStream.of(ownOffsetMillis),
                        samplesByPeerId.values().stream().mapToLong(Sample::offsetMillis))
                .sorted()
                .toArray();
        if (offsets.length > 2 || offsets[1] - offsets[0] <= MAX_DISAGREEMENT_MILLIS) {
            offsetMillis = OptionalLong.of(offsets[(offsets.length - 1) / 2]);
        }
    }

    /** Prefers the recent sample with the higher offset, which is the one that was delayed less. */
    private static Sample selectSample(Sample older, Sample newer) {
        boolean isRecent = newer.monotonicMillis() - older.monotonicMillis() < MAX_SAMPLE_AGE_MILLIS / 2;
        return isRecent && older.offsetMillis() > newer.offsetMillis() ? older : newer;
    }
}
