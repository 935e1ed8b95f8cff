package org.gridmarket.protocol;

import java.util.concurrent.TimeUnit;

/**
 * The instants at which a busy node's leaders propose entries. All nodes have the same phase, so a client's batch can cross a
 * gateway and reach every shard just before one, and wait only once. Times are in monotonic nanoseconds.
 *
 * @param originNanos the start of any one round
 */
public record BatchSchedule(long originNanos, long intervalNanos) {

    private static final long MILLISECOND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Returns the first start after {@code nanos}. */
    public long findNextStart(long nanos) {
        return nanos + intervalNanos - Math.floorMod(nanos - originNanos, intervalNanos);
    }

    /** Returns the signed time from the nearest start to {@code nanos}. */
    public long computePhase(long nanos) {
        return nanos - findNextStart(nanos - intervalNanos / 2);
    }

    /** Returns the instants at which a batch should reach a leader. The margin covers timers and a queue of other batches. */
    public BatchSchedule getLeaderArrivals() {
        return new BatchSchedule(originNanos - MILLISECOND_NANOS - intervalNanos / 16, intervalNanos);
    }

    /** Returns the instants at which a batch should reach a gateway, which needs time to route it. */
    public BatchSchedule getGatewayArrivals() {
        return new BatchSchedule(
                getLeaderArrivals().originNanos - 2 * MILLISECOND_NANOS - intervalNanos / 8, intervalNanos);
    }

    /** Returns the time from a batch's arrival at a gateway or a relay to the latest start of its round. */
    public long getGatewayLeadNanos() {
        return originNanos - getGatewayArrivals().originNanos;
    }

    public int getIntervalMillis() {
        return (int) (intervalNanos / MILLISECOND_NANOS);
    }

    /** Returns when a message that left at {@code sendNanos}, on the sender's clock, and arrives now should have left. */
    public long computeIdealSendNanos(long sendNanos) {
        return sendNanos - computePhase(System.nanoTime());
    }
}
