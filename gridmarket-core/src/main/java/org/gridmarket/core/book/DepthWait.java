package org.gridmarket.core.book;

import java.util.BitSet;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Makes a feeder's fills, or its releases, beyond its slice wait for balancing rounds, so that they do not trade at the next
 * tranche's price while other feeders hold better depth. After a timeout, or while the root is unreachable, they trade at that price.
 */
final class DepthWait {
    /** How long a fill waits for the result of a round. */
    static final int ROUND_TIMEOUT_MILLIS = 3000;

    /** How long a trade waits while no part of it executes. Between shards, it needs several rounds to pass a tranche edge. */
    static final int PROGRESS_TIMEOUT_MILLIS = 10_000;

    /** On a fast clock, a wait that begins at the gate must end before its slot starts. See journal/supply-depth.md. */
    private static final int MARKET_TIMEOUT_MILLIS = 90_000;

    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final Book book;
    private final int roundTimeoutMillis;
    private final BitSet waitingSlots = new BitSet();
    private long deadlineMillis = NO_DEADLINE;
    private long progressDeadlineMillis = NO_DEADLINE;
    private long marketDeadlineMillis = NO_DEADLINE;

    /** Whether a slot has been retried since {@link #pollRetry}. */
    private boolean retryDue;

    DepthWait(Book book, int roundTimeoutMillis) {
        this.roundTimeoutMillis = roundTimeoutMillis;
        this.book = book;
    }

    /**
     * Returns the part of a trade of {@code energyWh} in {@code row} that must wait, and starts its timeout.
     *
     * @param avoidsSpread whether the part beyond the slice waits. In a suspended slot all of the trade waits, without a timeout
     */
    long deferExcess(int row, long energyWh, boolean avoidsSpread) {
        boolean suspended = book.slices.isSuspended(Horizon.toSlot(row));
        long excessWh = suspended ? energyWh : avoidsSpread ? book.maker.computeExcessWh(row, energyWh) : 0;
        if (excessWh > 0 && suspended) {
            restartTimeouts();
        }
        if (excessWh == 0 || hasExpired() || !book.boundary.canReachRoot()) {
            return 0;
        }
        if (deadlineMillis == NO_DEADLINE) {
            restartTimeouts();
        }
        waitingSlots.set(Horizon.toSlot(row));
        return excessWh;
    }

    void restartTimeouts() {
        recordProgress();
        marketDeadlineMillis = book.horizon.getClock().getMarketMillis() + MARKET_TIMEOUT_MILLIS;
    }

    /** Restarts the real timeouts after part of a waiting trade has executed, because a round brings at most one slice of a tranche. */
    void recordProgress() {
        progressDeadlineMillis = book.horizon.getClock().getRealMillis() + PROGRESS_TIMEOUT_MILLIS;
        deadlineMillis = book.horizon.getClock().getRealMillis() + roundTimeoutMillis;
    }

    /** Restarts the round timeout after a round for {@code slot} has ended. */
    void recordRound(int slot) {
        if (waitingSlots.get(slot)) {
            deadlineMillis =
                    Math.min(progressDeadlineMillis, book.horizon.getClock().getRealMillis() + roundTimeoutMillis);
        }
    }

    private boolean hasExpired() {
        return book.horizon.getClock().getRealMillis() >= deadlineMillis
                || book.horizon.getClock().getMarketMillis() >= marketDeadlineMillis;
    }

    boolean isWaiting() {
        return deadlineMillis != NO_DEADLINE && !waitingSlots.isEmpty();
    }

    boolean isWaitingIn(int slot) {
        return waitingSlots.get(slot);
    }

    /** Makes the next pass over the queue consider {@code slot}. */
    void retrySlot(int slot) {
        retryDue |= waitingSlots.get(slot);
        waitingSlots.clear(slot);
        book.offers.markImproved(slot, slot + 1, ScanPriority.PROMPT);
    }

    /** Returns whether a wait has ended since the last call. */
    boolean pollRetry() {
        boolean due = retryDue;
        retryDue = false;
        return due;
    }

    void retryIfExpired() {
        while (isWaiting() && hasExpired()) {
            retrySlot(waitingSlots.nextSetBit(0));
        }
    }

    /** Ends the wait if a pass over the queue has left no fill waiting. */
    void finishPass() {
        if (waitingSlots.isEmpty()) {
            deadlineMillis = NO_DEADLINE;
            marketDeadlineMillis = NO_DEADLINE;
        }
    }

    void closeSlot() {
        Bits.shiftDown(waitingSlots, 1);
    }

    void transfer(Codec codec) {
        if (codec.getVersion() > 1) {
            codec.transferBits(waitingSlots);
            deadlineMillis = codec.transfer(deadlineMillis);
            marketDeadlineMillis = codec.transfer(marketDeadlineMillis);
        }
        progressDeadlineMillis = codec.getVersion() > 2 ? codec.transfer(progressDeadlineMillis) : deadlineMillis;
        retryDue = codec.getVersion() > 2 && codec.transfer(retryDue);
    }
}
