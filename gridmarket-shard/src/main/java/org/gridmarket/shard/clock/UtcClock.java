package org.gridmarket.shard.clock;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.gridmarket.protocol.v1.log.ClockReading;

/**
 * Market time as the median of the {@link ClockVoters}' wall clocks. Between samples, and while no two votes agree,
 * it advances with monotonic time, so neither one wrong clock nor one wrong site moves it.
 */
final class UtcClock implements MarketClock {
    private static final long MAX_ROUND_TRIP_MILLIS = 1000;
    private static final long MAX_SAMPLE_AGE_MILLIS = 5000;
    private static final long MAX_DISAGREEMENT_MILLIS = 500;
    private static final long STEP_CONFIRMATION_MILLIS = 2500;

    private final TimeSource time;
    private final Map<String, Sample> samplesByPeerId = new HashMap<>();
    private OptionalLong offsetMillis = OptionalLong.empty();
    private ClockVoters voters = new ClockVoters("", Map.of());
    private long latestMillis;

    /** The monotonic time until which new samples can confirm a forward step. */
    private long stepDeadlineMillis = Long.MIN_VALUE;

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
    public List<String> selectPeers(ClockTopology topology, String ownId, BooleanSupplier isSoleReplica) {
        ClockVoters selected = ClockVoters.select(topology, ownId, isSoleReplica.getAsBoolean());
        synchronized (this) {
            voters = selected;
        }
        return selected.listPeerIds();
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
        long[] offsets =
                voters.collectVotes(ownOffsetMillis, Maps.transformValues(samplesByPeerId, Sample::offsetMillis));
        if (offsets.length > 2 || (offsets.length == 2 && offsets[1] - offsets[0] <= MAX_DISAGREEMENT_MILLIS)) {
            adoptOffset(offsets[(offsets.length - 1) / 2], nowMillis);
        }
    }

    /** A forward step cannot be undone, so it needs new samples. Older ones may be of clocks that were wrong at different times. */
    private void adoptOffset(long medianMillis, long nowMillis) {
        if (medianMillis - offsetMillis.orElse(medianMillis) > MAX_DISAGREEMENT_MILLIS
                && nowMillis > stepDeadlineMillis) {
            samplesByPeerId.clear();
            stepDeadlineMillis = nowMillis + STEP_CONFIRMATION_MILLIS;
        } else {
            offsetMillis = OptionalLong.of(medianMillis);
            stepDeadlineMillis = Long.MIN_VALUE;
        }
    }

    /** Prefers the recent sample with the higher offset, which is the one that was delayed less. */
    private static Sample selectSample(Sample older, Sample newer) {
        boolean isRecent = newer.monotonicMillis() - older.monotonicMillis() < MAX_SAMPLE_AGE_MILLIS / 2;
        return isRecent && older.offsetMillis() > newer.offsetMillis() ? older : newer;
    }
}
