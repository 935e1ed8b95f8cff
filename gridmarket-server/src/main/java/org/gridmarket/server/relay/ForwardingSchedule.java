package org.gridmarket.server.relay;

import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.BatchSchedule;

/**
 * Chooses when a relay passes on a round's requests: as soon after the clients' common arrival time as about 98% of their requests
 * have come, and no later than a leader needs them. It is not thread-safe.
 */
final class ForwardingSchedule {
    private static final long MIN_MARGIN_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final long MARGIN_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(2);

    /** The margin is steady when one request is late for this many that are in time. */
    private static final int TIMELY_REQUESTS_PER_LATE = 49;

    /** Above the event loop's timer resolution of 1 ms. */
    private static final long MIN_STALL_NANOS = TimeUnit.MICROSECONDS.toNanos(1500);

    private static final long STALL_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(2500);

    private long marginNanos = TimeUnit.SECONDS.toNanos(1);
    private long nextForwardNanos;

    /** Chooses and returns the time to forward the next round. Call it once for each round. */
    long advanceRound(BatchSchedule rounds, long nowNanos) {
        BatchSchedule arrivals = rounds.getGatewayArrivals();
        long maxMarginNanos = rounds.getLeaderArrivals().originNanos() - arrivals.originNanos();
        marginNanos = Math.max(MIN_MARGIN_NANOS, Math.min(maxMarginNanos, marginNanos));
        // A correction of the phase must not repeat the present round.
        nextForwardNanos = arrivals.findNextStart(nowNanos + rounds.intervalNanos() / 8) + marginNanos;
        return nextForwardNanos;
    }

    /**
     * Returns how long a round whose timer has fired at {@code nowNanos} still waits. A stall of the machine has also held the
     * round's requests in the network stack, and they would miss a frame that left at once.
     */
    long computeStallDelayNanos(long nowNanos) {
        return nowNanos - nextForwardNanos > MIN_STALL_NANOS ? STALL_DELAY_NANOS : 0;
    }

    /** Records a request, and returns whether its round's frame has left although the leaders may still be waiting. */
    boolean recordRequest(BatchSchedule rounds, long nowNanos) {
        boolean isLate = nextForwardNanos - rounds.findNextStart(nowNanos) > 0;
        marginNanos += isLate ? TIMELY_REQUESTS_PER_LATE * MARGIN_STEP_NANOS : -MARGIN_STEP_NANOS;
        return isLate;
    }
}
