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

    /** Records a request, and returns whether its round's frame has left although the leaders may still be waiting. */
    boolean recordRequest(BatchSchedule rounds, long nowNanos) {
        boolean isLate = nextForwardNanos - rounds.findNextStart(nowNanos) > 0;
        marginNanos += isLate ? TIMELY_REQUESTS_PER_LATE * MARGIN_STEP_NANOS : -MARGIN_STEP_NANOS;
        return isLate;
    }
}
