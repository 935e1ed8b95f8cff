package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.pricing.MarketMaker;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;

/**
 * What each row offers an order now: its marginal cost, and the service levels that can book it.
 *
 * <p>While anything waits, a row that has been full reopens only in a pass over the queue. Freed headroom therefore goes
 * to the highest rank, and not to whoever sends the next command.
 */
final class Offers {
    private static final int COST = 0;

    /** The number of service levels, from gold, that can book. */
    private static final int OPEN_LEVEL_COUNT = 1;

    /** Before the gate, less headroom than this is not worth an event. */
    private static final int MIN_ADVANCE_WATTS = 100;

    private final Boundary boundary;
    private final Horizon horizon;
    private final MarketMaker maker;
    private final Positions positions;
    private final OrderTable orders;
    private final Table rows;

    /** The rows in which a queued order may now get something. */
    private final BitSet improvedRows = new BitSet();

    private boolean priceChanged;

    Offers(Boundary boundary, MarketMaker maker, Positions positions, OrderTable orders) {
        this.boundary = boundary;
        this.maker = maker;
        this.positions = positions;
        this.orders = orders;
        horizon = boundary.getHorizon();
        rows = new Table(horizon.getRowCount(), 2);
    }

    int getCost(int row) {
        return rows.get(row, COST);
    }

    boolean isOpenTo(int row, int level) {
        return level < rows.get(row, OPEN_LEVEL_COUNT);
    }

    /** Returns the power that {@code level} may still book in {@code row}. */
    long getHeadroom(int row, int level) {
        return horizon.applyHoldback(boundary.getTradingLimit(row), Horizon.toSlot(row), level)
                - positions.getWatts(row);
    }

    /** Brings {@code row} up to date after its position, net energy or boundary changed. */
    void refresh(int row) {
        if (!boundary.isOpen(row)) {
            return;
        }
        int cost = maker.computeCost(row, 0);
        int openLevelCount = countOpenLevels(row);
        int oldOpenLevelCount = rows.get(row, OPEN_LEVEL_COUNT);
        boolean waiting = orders.getQueuedCount(Horizon.toDirection(row)) + orders.getReleasePendingCount() > 0;
        if (waiting && (openLevelCount > oldOpenLevelCount || (openLevelCount > 0 && cost < getCost(row)))) {
            improvedRows.set(row);
        }
        priceChanged |= cost != getCost(row);
        rows.set(row, COST, cost);
        rows.set(row, OPEN_LEVEL_COUNT, waiting ? Math.min(openLevelCount, oldOpenLevelCount) : openLevelCount);
    }

    private int countOpenLevels(int row) {
        int minWatts = horizon.hasReachedGate(Horizon.toSlot(row)) ? 1 : MIN_ADVANCE_WATTS;
        int count = boundary.getOpenLevelCount(row);
        while (count > 0 && getHeadroom(row, count - 1) < minWatts) {
            count--;
        }
        return count;
    }

    /** Makes the next pass over the queue consider both rows of the slots in {@code [firstSlot, endSlot)}. */
    void markImproved(int firstSlot, int endSlot) {
        improvedRows.set(firstSlot * Horizon.ROWS_PER_SLOT, endSlot * Horizon.ROWS_PER_SLOT);
    }

    boolean hasImprovedRows() {
        return !improvedRows.isEmpty();
    }

    /** Reopens the improved rows for a pass over the queue, and returns those that some level can book. */
    int[] reopenImprovedRows() {
        IntArrayList openRows = new IntArrayList();
        for (int row = improvedRows.nextSetBit(0); row >= 0; row = improvedRows.nextSetBit(row + 1)) {
            rows.set(row, OPEN_LEVEL_COUNT, countOpenLevels(row));
            if (isOpenTo(row, 0) && orders.getQueuedCount(Horizon.toDirection(row)) > 0) {
                openRows.add(row);
            }
        }
        improvedRows.clear();
        return openRows.toIntArray();
    }

    void markPriceChanged() {
        priceChanged = true;
    }

    boolean pollPriceChange() {
        boolean changed = priceChanged;
        priceChanged = false;
        return changed;
    }

    void closeSlot() {
        rows.shiftRows(Horizon.ROWS_PER_SLOT);
    }

    void transfer(Codec codec) {
        rows.transfer(codec);
        codec.transferBits(improvedRows);
        priceChanged = codec.transfer(priceChanged);
    }
}
