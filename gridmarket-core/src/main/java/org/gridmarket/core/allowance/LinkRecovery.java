package org.gridmarket.core.allowance;

import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.RowStore;

/**
 * The exchange of totals on a {@link Link} of which one or both ends lost committed entries. A synchronizing end sends no
 * rows. Its peer responds with both totals of every row, and each total becomes the greater of the two copies.
 */
final class LinkRecovery {
    private final RowStore outgoing;
    private final RowStore incoming;
    private final int outgoingColumn;
    private final int incomingColumn;

    RecoveryPhase phase = RecoveryPhase.NONE;
    RecoveryPhase peerPhase = RecoveryPhase.NONE;

    /** The version of the first update after the loss. Totals count only in an update that acknowledges it. */
    long firstVersion;

    LinkRecovery(RowStore outgoing, RowStore incoming, boolean toParent) {
        this.outgoing = outgoing;
        this.incoming = incoming;
        outgoingColumn = toParent ? Summary.RELEASED : Signal.GRANTED;
        incomingColumn = toParent ? Signal.GRANTED : Summary.RELEASED;
    }

    void amendUpdate(Update update) {
        update.recoveryPhase = phase;
        if (phase == RecoveryPhase.SYNCHRONIZING) {
            update.rows = new int[0];
        }
        if (peerPhase == RecoveryPhase.SYNCHRONIZING) {
            update.totals = new long[2 * outgoing.getRowCount()];
            for (int row = 0; row < outgoing.getRowCount(); row++) {
                update.totals[2 * row] = outgoing.getLong(row, outgoingColumn);
                update.totals[2 * row + 1] = incoming.getLong(row, incomingColumn);
            }
        }
    }

    /**
     * Returns whether this end must send its whole table again.
     *
     * @param rowShift the index here of the update's row 0. If it is negative, the peer's horizon had not reached the last rows, so their
     *     totals are 0. If it is positive, the peer may have totals for which this end has no row yet
     */
    boolean receiveUpdate(Update update, int rowShift) {
        peerPhase = update.recoveryPhase;
        boolean hasCurrentTotals =
                update.totals.length > 0 && update.acknowledgedVersion >= firstVersion && rowShift <= 0;
        if (phase != RecoveryPhase.SYNCHRONIZING || !hasCurrentTotals) {
            return peerPhase == RecoveryPhase.SYNCHRONIZING;
        }
        for (int row = 0; row < outgoing.getRowCount() + rowShift; row++) {
            raiseTotal(incoming, row, incomingColumn, update.totals[2 * (row - rowShift)]);
            raiseTotal(outgoing, row, outgoingColumn, update.totals[2 * (row - rowShift) + 1]);
        }
        phase = RecoveryPhase.RECONCILING;
        return true;
    }

    private static void raiseTotal(RowStore table, int row, int column, long totalWatts) {
        table.setLong(row, column, Math.max(table.getLong(row, column), totalWatts));
    }

    void readOrWriteFields(Codec codec) {
        phase = phase.readOrWriteFields(codec);
        peerPhase = peerPhase.readOrWriteFields(codec);
        firstVersion = codec.readOrWriteField(firstVersion);
    }
}
