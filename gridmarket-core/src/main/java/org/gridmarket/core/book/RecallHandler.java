package org.gridmarket.core.book;

import java.util.function.IntConsumer;
import org.gridmarket.core.allowance.Update;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Keeps the running slot's headroom for the fills that wait for depth, when a parent recalls it. The parent may not have seen their
 * request yet, so the recall is deferred for {@link Parameter#CURTAILMENT_DELAY_MILLIS}. If it still applies then, the fills execute
 * on the slice. The parent sees only sales that a longer delay of its signal would have allowed.
 */
final class RecallHandler {
    private final Book book;
    private final QueueServer queueServer;
    private final IntConsumer onRowChanged;

    /** By direction, the real time at which a deferred recall takes effect. */
    private long[] deadlinesMillis = new long[Direction.BOTH.size()];

    RecallHandler(Book book, QueueServer queueServer, IntConsumer onRowChanged) {
        this.book = book;
        this.queueServer = queueServer;
        this.onRowChanged = onRowChanged;
    }

    /** Must precede the receipt of {@code signal}. A curtailment or a stop of sales is not deferred. */
    void previewSignal(Update signal, Direction direction) {
        int row = Horizon.toRow(0, direction);
        if (book.boundary.hasMinTarget(row)) {
            if (book.boundary.isRestrictedBy(signal, row)) {
                endDeferral(direction, true);
            }
        } else if (book.depthWait.listReservingOrders(direction).length > 0
                && book.boundary.isRecalledBy(signal, row, computeNeededWatts(direction))) {
            long reservedWatts = book.positions.getFloor(row) + book.depthWait.sumReservedWatts(row, OrderTable.NONE);
            book.boundary.setMinTarget(row, Math.min(reservedWatts, book.boundary.getTradingLimit(row)));
            deadlinesMillis[direction.getIndex()] = book.horizon.getClock().getRealMillis()
                    + book.horizon.getRules().get(Parameter.CURTAILMENT_DELAY_MILLIS);
        }
    }

    /** Ends the deferral in {@code direction} if it has timed out or no fill waits. */
    void endExpiredDeferral(Direction direction) {
        int row = Horizon.toRow(0, direction);
        if (book.boundary.hasMinTarget(row)
                && (book.horizon.getClock().getRealMillis() >= deadlinesMillis[direction.getIndex()]
                        || book.depthWait.listReservingOrders(direction).length == 0)) {
            endDeferral(direction, book.boundary.isRecalled(row, computeNeededWatts(direction)));
        }
    }

    private void endDeferral(Direction direction, boolean recalled) {
        if (recalled && book.horizon.getClock().isCurrentQuoteValid()) {
            queueServer.serveReservations(direction);
        }
        book.boundary.clearMinTarget(Horizon.toRow(0, direction));
        onRowChanged.accept(Horizon.toRow(0, direction));
    }

    private long computeNeededWatts(Direction direction) {
        return book.positions.getFloor(Horizon.toRow(0, direction)) + book.depthWait.sumNeededWatts(direction);
    }

    boolean isDeferring() {
        return book.boundary.hasMinTarget(Horizon.toRow(0, Direction.IMPORT))
                || book.boundary.hasMinTarget(Horizon.toRow(0, Direction.EXPORT));
    }

    void transfer(Codec codec) {
        if (codec.getVersion() > 2) {
            deadlinesMillis = codec.transfer(deadlinesMillis);
        }
    }
}
