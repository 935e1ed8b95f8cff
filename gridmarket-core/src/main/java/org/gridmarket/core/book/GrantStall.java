package org.gridmarket.core.book;

import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Decides when a curtailment stops waiting for a grant that depends on an unreachable market. It may then take a higher level's fills, which
 * nothing undoes, so it first outlasts a change of leader or a slow tick.
 */
final class GrantStall {
    private static final int TIMEOUT_MILLIS = 3000;
    private static final long NOT_STALLED = Long.MAX_VALUE;

    private final Book book;

    /** The real time since which a waiting curtailment has been unable to get its grant. */
    private long sinceMillis = NOT_STALLED;

    GrantStall(Book book) {
        this.book = book;
    }

    boolean expectsGrant(int row) {
        return book.allowanceState.canGetGrant(row) || !hasTimedOut();
    }

    private boolean hasTimedOut() {
        return book.horizon.getClock().getRealMillis() - TIMEOUT_MILLIS >= sinceMillis;
    }

    /** Must precede and follow each pass of a curtailment. */
    void updateStall() {
        boolean isStalled = false;
        for (int row = book.horizon.getFirstTradingRow(); row < book.horizon.getRowCount(); row++) {
            if (book.positions.getRequiredWatts(row) > 0 && !book.allowanceState.canGetGrant(row)) {
                isStalled = true;
                if (hasTimedOut()) {
                    book.lowestFloors.recordDenials(row);
                    book.markRowChanged(Horizon.toOppositeRow(row));
                }
            }
        }
        sinceMillis = isStalled ? Math.min(sinceMillis, book.horizon.getClock().getRealMillis()) : NOT_STALLED;
    }

    void readOrWriteFields(Codec codec) {
        sinceMillis = codec.readOrWriteField(sinceMillis);
    }
}
