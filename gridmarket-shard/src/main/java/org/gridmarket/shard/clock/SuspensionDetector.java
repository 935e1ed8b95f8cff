package org.gridmarket.shard.clock;

import java.util.HashMap;
import java.util.Map;
import org.gridmarket.protocol.v1.log.ClockReading;

/**
 * Measures the time that the monotonic clock has missed, so that it ages a leader's quotes too. A suspension of the machine stops
 * that clock, and shows only as a forward step of the wall clock or of a peer's monotonic clock. A step with another cause makes quotes
 * expire early, which is safe. It is thread-safe.
 */
final class SuspensionDetector {
    /** Longer than the life of a quote. A change of leader advances a shard's real time by as much. */
    private static final long MAX_STEP_MILLIS = 2000;

    /** A smaller step may come from rounding the readings to milliseconds. */
    private static final long MIN_STEP_MILLIS = 3;

    private final TimeSource time;

    /** An upper bound on wall time minus monotonic time at the previous reading. */
    private long maxOffsetMillis = Long.MAX_VALUE;

    private long suspendedMillis;

    private final Map<String, PeerClock> clocksByPeerId = new HashMap<>();

    /**
     * @param firstStampMillis when the first reading of this process arrived
     * @param maxOffsetMillis an upper bound on the peer's monotonic time minus {@link #getStampMillis}
     */
    private record PeerClock(long processId, long firstStampMillis, long maxOffsetMillis) {}

    SuspensionDetector(TimeSource time) {
        this.time = time;
    }

    /** Returns the sum of the forward steps since the first call. */
    synchronized long getSuspendedMillis() {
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

    /** Returns monotonic time plus the suspensions. */
    synchronized long getStampMillis() {
        return getSuspendedMillis() + time.getMonotonicMillis();
    }

    /**
     * Adds the time by which the peer's clock has run ahead, and returns the stamp since which that clock has been compared.
     *
     * @param sentStampMillis a value of {@link #getStampMillis} from before the peer took {@code reading}
     */
    synchronized long observePeer(String peerId, ClockReading reading, long sentStampMillis) {
        long nowMillis = getStampMillis();
        long minOffsetMillis = reading.getMonotonicMillis() - nowMillis;
        PeerClock peer = clocksByPeerId.get(peerId);
        if (peer == null || peer.processId() != reading.getProcessId()) {
            peer = new PeerClock(reading.getProcessId(), nowMillis, Long.MAX_VALUE);
        }
        long boundMillis = Math.min(peer.maxOffsetMillis(), reading.getMonotonicMillis() - sentStampMillis);
        long stepMillis = minOffsetMillis - boundMillis;
        if (stepMillis >= MIN_STEP_MILLIS) {
            suspendedMillis += Math.min(MAX_STEP_MILLIS, stepMillis);
            boundMillis += Math.max(0, stepMillis - MAX_STEP_MILLIS);
        }
        clocksByPeerId.put(peerId, new PeerClock(peer.processId(), peer.firstStampMillis(), boundMillis));
        return peer.firstStampMillis();
    }
}
