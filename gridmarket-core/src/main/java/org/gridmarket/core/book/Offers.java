package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.pricing.MarketMaker;
import org.gridmarket.core.pricing.QuoteHistory;
import org.gridmarket.core.state.Bits;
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

    private static final int ADVANCE_LIMITED = 2;

    /** The headroom at the last refresh, up to the power that gives one Wh in any segment. */
    private static final int SMALL_HEADROOM_WATTS = 3;

    /** Before the gate, less headroom than this is not worth an event. */
    private static final int MIN_ADVANCE_WATTS = 100;

    /** With more headroom than this in both directions together, each side's fills soon make room for the other's. */
    private static final int MAX_CROSSING_HEADROOM_WATTS = 1000;

    private static final int MAX_IDLE_PERCENT = 10;
    private static final int MAX_IDLE_PERCENT_AT_GATE = 2;

    private final Boundary boundary;
    private final Horizon horizon;
    private final MarketMaker maker;
    private final QuoteHistory quotes;
    private final Positions positions;
    private final OrderTable orders;
    private final ScanTimer queueTimer;
    private final Table rows;

    /** The rows in which a queued order may now get something. */
    private final BitSet improvedRows = new BitSet();

    private final BitSet crossingSlots = new BitSet();

    Offers(
            Boundary boundary,
            MarketMaker maker,
            QuoteHistory quotes,
            Positions positions,
            OrderTable orders,
            ScanTimer queueTimer) {
        this.queueTimer = queueTimer;
        this.quotes = quotes;
        this.boundary = boundary;
        this.maker = maker;
        this.positions = positions;
        this.orders = orders;
        horizon = boundary.getHorizon();
        rows = new Table(horizon.getRowCount(), 4);
    }

    int getCost(int row) {
        return rows.get(row, COST);
    }

    boolean isOpenTo(int row, int level) {
        return level < rows.get(row, OPEN_LEVEL_COUNT);
    }

    boolean isLimitedByAdvanceShare(int row) {
        return rows.get(row, ADVANCE_LIMITED) != 0;
    }

    void setShortageExpected(int row, boolean expected) {
        rows.set(row, ADVANCE_LIMITED, expected && !horizon.hasReachedGate(Horizon.toSlot(row)) ? 1 : 0);
    }

    /** Returns the power that {@code level} may still book in {@code row}. */
    long getHeadroom(int row, int level) {
        return horizon.applyHoldback(boundary.getTradingLimit(row), Horizon.toSlot(row), level)
                - positions.getFloor(row);
    }

    /** Brings {@code slot} up to date after its position, net energy or boundary changed. */
    void refresh(int slot) {
        int importRow = Horizon.toRow(slot, Direction.IMPORT);
        int exportRow = Horizon.toRow(slot, Direction.EXPORT);
        if (boundary.isOpen(importRow)) {
            int importRent = maker.getQuotedRent(importRow);
            int exportRent = maker.getQuotedRent(exportRow);
            quotes.setRent(importRow, importRent);
            quotes.setRent(exportRow, exportRent);
            refreshRow(importRow, boundary.getEnergyPrice(importRow) + importRent - exportRent);
            refreshRow(exportRow, maker.computeCost(exportRow, 0));
            // After clock skew the import row can open first, while the export row has no energy price yet.
            crossingSlots.set(
                    slot,
                    boundary.isOpen(exportRow)
                            && getFreeWatts(importRow) + getFreeWatts(exportRow) < MAX_CROSSING_HEADROOM_WATTS);
        }
    }

    /** Returns the headroom of {@code row} without holdback. */
    long getFreeWatts(int row) {
        return Math.max(0, boundary.getTradingLimit(row) - positions.getFloor(row));
    }

    /** Returns the first slot from {@code slot} on with almost no headroom in either direction, or -1. */
    int findCrossingSlot(int slot) {
        return crossingSlots.nextSetBit(slot);
    }

    private void refreshRow(int row, int cost) {
        int openLevelCount = countOpenLevels(row);
        int oldOpenLevelCount = rows.get(row, OPEN_LEVEL_COUNT);
        boolean waiting = orders.getQueuedCount(Horizon.toDirection(row)) + orders.getReleasePendingCount() > 0;
        // A row at the gate stays open with headroom that is too small for a whole Wh, so a rise must wake the queue.
        int smallWatts = horizon.hasReachedGate(Horizon.toSlot(row))
                ? (int) Math.min(getFreeWatts(row), Units.SECONDS_PER_HOUR)
                : 0;
        boolean better = cost < getCost(row) || smallWatts > rows.get(row, SMALL_HEADROOM_WATTS);
        rows.set(row, SMALL_HEADROOM_WATTS, smallWatts);
        if (waiting && (openLevelCount > oldOpenLevelCount || (openLevelCount > 0 && better))) {
            improvedRows.set(row);
            queueTimer.request(computeUrgency(row, openLevelCount, oldOpenLevelCount));
        }

        rows.set(row, COST, cost);
        rows.set(row, OPEN_LEVEL_COUNT, waiting ? Math.min(openLevelCount, oldOpenLevelCount) : openLevelCount);
    }

    /** Ahead of the gate nothing perishes, so a lower price or a little headroom can wait. */
    private Urgency computeUrgency(int row, int openLevelCount, int oldOpenLevelCount) {
        long headroomPercent = getHeadroom(row, openLevelCount - 1) * 100 / Math.max(1, boundary.getTradingLimit(row));
        boolean prompt = horizon.hasReachedGate(Horizon.toSlot(row))
                ? headroomPercent >= MAX_IDLE_PERCENT_AT_GATE
                : headroomPercent >= MAX_IDLE_PERCENT && openLevelCount > oldOpenLevelCount;
        return prompt ? Urgency.PROMPT : Urgency.ROUTINE;
    }

    private int countOpenLevels(int row) {
        int minWatts = horizon.hasReachedGate(Horizon.toSlot(row)) ? 1 : MIN_ADVANCE_WATTS;
        int count = boundary.isOpen(row) ? boundary.getOpenLevelCount(row) : 0;
        while (count > 0 && getHeadroom(row, count - 1) < minWatts) {
            count--;
        }
        return count;
    }

    /** Makes the next pass over the queue consider both rows of the slots in {@code [firstSlot, endSlot)}. */
    void markImproved(int firstSlot, int endSlot, Urgency urgency) {
        queueTimer.request(urgency);
        improvedRows.set(firstSlot * Horizon.ROWS_PER_SLOT, endSlot * Horizon.ROWS_PER_SLOT);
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

    void closeSlot() {
        rows.shiftRows(Horizon.ROWS_PER_SLOT);
        Bits.shiftDown(improvedRows, Horizon.ROWS_PER_SLOT);
        Bits.shiftDown(crossingSlots, 1);
    }

    int prefetch(int endSlot) {
        int sum = improvedRows.size() + crossingSlots.size();
        for (int row = 0; row < endSlot * Horizon.ROWS_PER_SLOT; row += 4) {
            sum += getCost(row);
        }
        return sum;
    }

    void transfer(Codec codec) {
        rows.transfer(codec);
        codec.transferBits(improvedRows);
        codec.transferBits(crossingSlots);
    }
}
