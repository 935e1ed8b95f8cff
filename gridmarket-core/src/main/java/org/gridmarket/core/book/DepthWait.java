package org.gridmarket.core.book;

import java.util.BitSet;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Makes a fill beyond the feeder's slice wait for balancing rounds, so that it does not pay the next tranche's price while
 * other feeders hold cheaper supply. After a timeout, or while the root is unreachable, it pays that price.
 */
final class DepthWait {
    private static final int TIMEOUT_MILLIS = 3000;

    /** On a fast clock, a wait that begins at the gate must end before its slot starts. See journal/supply-depth.md. */
    private static final int MARKET_TIMEOUT_MILLIS = 90_000;

    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final Book book;
    private final BitSet waitingSlots = new BitSet();
    private long deadlineMillis = NO_DEADLINE;
    private long marketDeadlineMillis = NO_DEADLINE;

    DepthWait(Book book) {
        this.book = book;
    }

    /** Returns the part of a fill of {@code energyWh} in {@code row} that must wait, and starts its timeout. */
    long deferExcess(int row, long energyWh) {
        // In the running slot, a wait would lose energy.
        long excessWh = Horizon.toSlot(row) == 0 ? 0 : book.maker.computeExcessWh(row, energyWh);
        if (excessWh == 0 || hasExpired() || !book.boundary.canReachRoot()) {
            return 0;
        }
        if (deadlineMillis == NO_DEADLINE) {
            deadlineMillis = book.horizon.getClock().getRealMillis() + TIMEOUT_MILLIS;
            marketDeadlineMillis = book.horizon.getClock().getMarketMillis() + MARKET_TIMEOUT_MILLIS;
        }
        waitingSlots.set(Horizon.toSlot(row));
        return excessWh;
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
        waitingSlots.clear(slot);
        book.offers.markImproved(slot, slot + 1, ScanPriority.PROMPT);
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
    }
}
