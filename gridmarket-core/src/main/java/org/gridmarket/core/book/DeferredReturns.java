package org.gridmarket.core.book;

import java.util.BitSet;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.ShardClock;

/**
 * Delays the return of allowance that a feeder has freed by taking the supply point into a better tranche, until a round has announced
 * that. A parent would otherwise grant it to a queued order that still has the old tranche. To the parent this equals a slow link.
 */
final class DeferredReturns {
    /** A release waits for its depth first, and a further round announces it. */
    private static final int TIMEOUT_MILLIS = 2 * DepthWait.TIMEOUT_MILLIS;

    /** This and a wait for depth must fit between the default gate and its slot. */
    private static final int MARKET_TIMEOUT_MILLIS = 120_000 - DepthWait.MARKET_TIMEOUT_MILLIS;

    private final Book book;
    private final BitSet rows = new BitSet();

    // The timeout of all rows, which starts with the first.
    private long deadlineRealMillis;
    private long deadlineMarketMillis;

    DeferredReturns(Book book) {
        this.book = book;
    }

    /**
     * Returns whether {@code row} keeps its allowance until the next report. The running slot does not, because its energy perishes.
     *
     * @param urgent whether a curtailment or a recovery needs the headroom
     */
    boolean deferReturn(int row, boolean urgent) {
        ShardClock clock = book.horizon.getClock();
        int slot = Horizon.toSlot(row);
        // The open round may have begun before the feeder's report arrived.
        boolean awaitsRound = book.slices.isLevelOutdated(row) || (rows.get(row) && book.slices.isRoundOpen(slot));
        boolean deferred = awaitsRound && !urgent && slot > 0 && book.boundary.canReachRoot();
        if (deferred && rows.isEmpty()) {
            deadlineRealMillis = clock.getRealMillis() + TIMEOUT_MILLIS;
            deadlineMarketMillis = clock.getMarketMillis() + MARKET_TIMEOUT_MILLIS;
        }
        rows.set(
                row,
                deferred
                        && clock.getRealMillis() < deadlineRealMillis
                        && clock.getMarketMillis() < deadlineMarketMillis);
        return rows.get(row);
    }

    void addRowsTo(BitSet target) {
        target.or(rows);
    }

    void closeSlot() {
        Bits.shiftDown(rows, Horizon.ROWS_PER_SLOT);
    }

    void transfer(Codec codec) {
        if (codec.getVersion() > 2) {
            codec.transferBits(rows);
            deadlineRealMillis = codec.transfer(deadlineRealMillis);
            deadlineMarketMillis = codec.transfer(deadlineMarketMillis);
        }
    }
}
