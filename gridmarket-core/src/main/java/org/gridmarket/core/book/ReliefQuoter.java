package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.BidLimits;
import org.gridmarket.core.allowance.ReliefQuote;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.migration.ReliefLocks;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.policy.AllocationPolicy;
import org.gridmarket.core.pricing.RentCurve;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;

/**
 * Finds a feeder's offers of relief and its bids for it. A row is <i>congested</i> while sold and queued power exceed the
 * limit of the feeder or of an ancestor. Only an order whose window covers the rest of the slot takes part.
 */
final class ReliefQuoter {
    /** The budget units for an order's schedule, home and rank. Each slot of its window costs one more. */
    private static final int LOADED_ORDER_COST = 16;

    private static final int OVERSIZED = 0;
    private static final int UNSTARTED = 1;

    private final Book book;
    private final OrderTable orders;
    private final Horizon horizon;
    private final AllowanceState allowanceState;
    private final Matcher matcher;
    private final ScanTimer timer;
    /** By row, the demand above the feeder's own limit. */
    private final Table excessWatts;

    /** By row, the demand of the {@linkplain #isOversized oversized} and of the {@linkplain #isUnstarted unstarted} orders. */
    private final Table demandWatts;

    // The inputs and the result of the last scan.
    private final BitSet congestedRows = new BitSet();
    /** The congested rows in which no limit would bind without the oversized orders. */
    private final BitSet unrationedRows = new BitSet();
    /** The same for the unstarted orders. */
    private final BitSet unrationedStartedRows = new BitSet();

    private List<Long> offeredRowIds = List.of();
    private List<ReliefQuote> quotes = List.of();
    /** Whether the quotes lack whole rows until the requested scan. */
    private boolean incomplete;

    ReliefQuoter(Book book, Matcher matcher) {
        this.book = book;
        this.matcher = matcher;
        orders = book.orders;
        horizon = book.horizon;
        allowanceState = book.allowanceState;
        timer = new ScanTimer(horizon.getClock(), book.scratch.reliefBudget);
        excessWatts = new Table(horizon.getRowCount(), 1);
        demandWatts = new Table(horizon.getRowCount(), 2);
    }

    long getExcessWatts(int row) {
        return excessWatts.get(row, 0);
    }

    BidLimits getBidLimits(int row) {
        return BidLimits.of(
                getUnsoldWatts(row),
                getExcessWatts(row),
                demandWatts.get(row, OVERSIZED),
                demandWatts.get(row, UNSTARTED));
    }

    /** Sets the excess, to which oversized orders contribute {@code oversizedWatts}, and unstarted ones {@code unstartedWatts}. */
    void setExcessWatts(int row, long watts, long oversizedWatts, long unstartedWatts) {
        demandWatts.set(row, OVERSIZED, IntegerMath.saturate(oversizedWatts));
        demandWatts.set(row, UNSTARTED, IntegerMath.saturate(unstartedWatts));
        setExcessWatts(row, watts);
    }

    void setExcessWatts(int row, long watts) {
        excessWatts.set(row, 0, IntegerMath.saturate(Math.max(0, watts)));
        updateCongestion(row);
    }

    /** Returns the most headroom that the feeder's queue can get in {@code row} without relief. */
    long getUnsoldWatts(int row) {
        return allowanceState.getMaxFlow(row) - book.positions.getFloor(row);
    }

    /** Returns whether only relief can give the order its minimum power. If that may be so, the scratch buffers must hold its schedule. */
    boolean isOversized(int order, int row) {
        if (orders.getMinWatts(order) == 0) {
            return false;
        }
        long unsoldWatts = Math.max(1, getUnsoldWatts(row));
        return orders.getMinWatts(order) > unsoldWatts
                && matcher.computeMinIncreaseWatts(order, Horizon.toSlot(row)) > unsoldWatts;
    }

    /** Returns whether the order holds less than its minimum power. If it has a minimum, the scratch buffers must hold its schedule. */
    boolean isUnstarted(int order, int slot) {
        return orders.getMinWatts(order) > 1 && matcher.computeMinIncreaseWatts(order, slot) > 1;
    }

    /**
     * Returns whether only oversized orders congest {@code row}, and so leave its headroom to {@code order}. For an order that can take
     * any power, no unstarted order counts, because its own fill may make that one oversized.
     */
    boolean fitsWithoutRelief(int order, int row) {
        return (unrationedRows.get(row) && !isOversized(order, row))
                || (unrationedStartedRows.get(row) && !isUnstarted(order, Horizon.toSlot(row)));
    }

    /** Notes that the boundary of {@code row} changed. */
    void updateCongestion(int row) {
        boolean congested = getExcessWatts(row) > 0 || allowanceState.isAncestorBinding(row);
        boolean unrationed = congested
                && getExcessWatts(row) <= demandWatts.get(row, OVERSIZED)
                && !allowanceState.isAncestorRationing(row);
        boolean unrationedStarted = congested
                && getExcessWatts(row) <= demandWatts.get(row, UNSTARTED)
                && !allowanceState.isAncestorRationingStarted(row);
        if (congested != congestedRows.get(row)
                || unrationed != unrationedRows.get(row)
                || unrationedStarted != unrationedStartedRows.get(row)) {
            congestedRows.set(row, congested);
            unrationedRows.set(row, unrationed);
            unrationedStartedRows.set(row, unrationedStarted);
            markIncomplete();
        }
    }

    private void markIncomplete() {
        invalidateQuotes();
        incomplete = timer.isRequested();
    }

    boolean hasCompleteQuotes() {
        return !incomplete;
    }

    /** Notes that the queue or the prices may have changed. */
    void invalidateQuotes() {
        boolean mayHaveQuotes = !quotes.isEmpty() || (!offeredRowIds.isEmpty() && orders.getQueuedCount() > 0);
        if (mayHaveQuotes || !listRowsWithOppositeQueue().isEmpty()) {
            timer.request(ScanPriority.PROMPT);
        }
    }

    boolean hasQuotes() {
        return !quotes.isEmpty()
                || !offeredRowIds.equals(
                        allowanceState.getLink().getIncomingRelief().offeredRowIds());
    }

    boolean hasOutdatedQuotes() {
        return timer.isRequested();
    }

    /** Returns the quotes, after a scan if one is requested and the budget allows it. */
    List<ReliefQuote> refreshQuotes() {
        List<Long> signalledRowIds =
                allowanceState.getLink().getIncomingRelief().offeredRowIds();
        if (!offeredRowIds.equals(signalledRowIds)) {
            boolean hasNewRows = !new HashSet<>(offeredRowIds).containsAll(signalledRowIds);
            offeredRowIds = signalledRowIds;
            if (hasNewRows) {
                markIncomplete();
            }
        }
        if (timer.canStart()) {
            // Successive rounds need successive scans, so only the budget limits their rate.
            timer.start(0);
            incomplete = false;
            NavigableMap<Long, ReliefQuote> quotesByRowId = new TreeMap<>();
            collectAsks(quotesByRowId);
            collectBids(quotesByRowId);
            quotes = List.copyOf(quotesByRowId.values());
        }
        return quotes;
    }

    /** Withdraws the quotes until the next scan, because a round has used them. */
    void discardQuotes() {
        markIncomplete();
        quotes = List.of();
    }

    private BitSet listRowsWithOppositeQueue() {
        BitSet rows = new BitSet();
        boolean enabled = horizon.getRules().get(Parameter.MAX_RELIEF_RENT) > 0;
        for (int row = congestedRows.nextSetBit(horizon.getFirstTradingRow());
                enabled && row >= 0;
                row = congestedRows.nextSetBit(row + 1)) {
            if (orders.getQueuedCount(Horizon.toDirection(row).getOpposite()) > 0) {
                rows.set(row);
            }
        }
        return rows;
    }

    private void collectAsks(Map<Long, ReliefQuote> quotesByRowId) {
        BitSet rows = listRowsWithOppositeQueue();
        for (int order : listOrders(rows, true)) {
            loadOrder(order);
            for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
                long watts = computeWatts(
                        order,
                        Horizon.toOppositeRow(row),
                        -computeMaxCost(row),
                        orders.getUnfilledWh(order),
                        Long.MAX_VALUE);
                if (watts > 0) {
                    long rowId = horizon.toRowId(row);
                    int cost = getAskCost(order, row);
                    quotesByRowId.merge(rowId, ReliefQuote.ofAsk(rowId, cost, watts), ReliefQuote::mergeWith);
                }
            }
        }
    }

    private void collectBids(Map<Long, ReliefQuote> quotesByRowId) {
        BitSet rows = toRows(Stream.concat(offeredRowIds.stream(), quotesByRowId.keySet().stream()));
        AllocationPolicy.Ranker ranker = book.policy.createRanker();
        for (int order : listOrders(rows, false)) {
            loadOrder(order);
            long neededWh = computeNeededWh(order, rows);
            int rank = neededWh > 0 ? ranker.computeRank(order) : 0;
            for (int row = rows.nextSetBit(0); neededWh > 0 && row >= 0; row = rows.nextSetBit(row + 1)) {
                long watts = computeWatts(order, row, getEnergyCost(row), neededWh, Long.MAX_VALUE);
                if (watts > 0 && !fitsWithoutRelief(order, row)) {
                    long rowId = horizon.toRowId(row);
                    quotesByRowId.merge(
                            rowId,
                            ReliefQuote.ofBid(rowId, orders.getMaxCost(order), rank, watts),
                            ReliefQuote::mergeWith);
                }
            }
        }
    }

    BitSet toRows(Stream<Long> rowIds) {
        BitSet rows = new BitSet();
        rowIds.mapToInt(horizon::findTradingRow).filter(row -> row >= 0).forEach(rows::set);
        return rows;
    }

    /** Returns the queued orders whose window has one of {@code rows}, in the direction of that row or {@code opposite} to it. */
    IntList listOrders(BitSet rows, boolean opposite) {
        IntList selectedOrders = new IntArrayList();
        if (rows.isEmpty()) {
            return selectedOrders;
        }
        BitSet[] slotsByDirection = {new BitSet(), new BitSet()};
        rows.stream()
                .forEach(row ->
                        slotsByDirection[
                                Horizon.toDirection(opposite ? Horizon.toOppositeRow(row) : row)
                                        .getIndex()].set(Horizon.toSlot(row)));
        int cost = orders.getRowCount();
        for (int order = 0; order < orders.getRowCount(); order++) {
            BitSet slots = slotsByDirection[orders.getDirection(order).getIndex()];
            if (orders.isQueued(order) && !slots.isEmpty()) {
                int firstSlot = book.getFirstSlot(order);
                int endSlot = book.getEndSlot(order);
                if (slots.previousSetBit(endSlot - 1) >= firstSlot) {
                    selectedOrders.add(order);
                    cost += LOADED_ORDER_COST + endSlot - firstSlot;
                }
            }
        }
        book.scratch.reliefBudget.startScan(ScanPriority.PROMPT);
        book.scratch.reliefBudget.consume(cost);
        return selectedOrders;
    }

    /** Must precede the methods below for each order. */
    void loadOrder(int order) {
        book.readSchedule(order);
        book.scratch.homeBookings.load(book, order);
    }

    /** Returns the power that the order would add in {@code row} at {@code cost}, up to {@code maxWh} and {@code maxWatts}. */
    long computeWatts(int order, int row, int cost, long maxWh, long maxWatts) {
        if (maxWh <= 0
                || orders.getDirection(order) != Horizon.toDirection(row)
                || cost > orders.getMaxCost(order)
                || !book.coversRestOfSlot(order, Horizon.toSlot(row))) {
            return 0;
        }
        long totalWh = Units.computeEnergyWh(getHeldWatts(row), getRemainingSeconds(row)) + maxWh;
        long neededWatts = Units.computePowerWatts(totalWh, getRemainingSeconds(row)) - getHeldWatts(row);
        return Math.min(Math.min(maxWatts, neededWatts), matcher.computeCrossableWatts(order, Horizon.toSlot(row)));
    }

    /** Returns the power of the order's fill over the rest of the slot of {@code row}. */
    private int getHeldWatts(int row) {
        return book.scratch.schedule.getReliefWatts(
                horizon.getEndSecond(Horizon.toSlot(row)) - getRemainingSeconds(row));
    }

    long computeAddedWh(int row, long watts) {
        return computeAddedWh(getHeldWatts(row), watts, getRemainingSeconds(row));
    }

    /** A fill rounds only its total, so {@code addedWatts} can give 1 Wh more than it would alone. */
    private static long computeAddedWh(long heldWatts, long addedWatts, long seconds) {
        return Units.computeEnergyWh(heldWatts + addedWatts, seconds) - Units.computeEnergyWh(heldWatts, seconds);
    }

    /** Returns the order's energy that must come from congested rows or {@code reliefRows}. The rest needs no rent. */
    long computeNeededWh(int order, BitSet reliefRows) {
        long neededWh = orders.getUnfilledWh(order);
        int endSlot = book.getEndSlot(order);
        for (int slot = book.getFirstSlot(order); slot < endSlot && neededWh > 0; slot++) {
            int row = Horizon.toRow(slot, orders.getDirection(order));
            if (((!congestedRows.get(row) && !reliefRows.get(row)) || fitsWithoutRelief(order, row))
                    && allowanceState.isOpen(row)
                    && getEnergyCost(row) <= orders.getMaxCost(order)) {
                long freeWatts = Math.max(0, allowanceState.getOwnLimit(row) - book.positions.getFloor(row));
                long start = Math.max(book.getWindowStart(order), horizon.getStartSecond(slot));
                long end = Math.min(orders.getDeadline(order), horizon.getEndSecond(slot));
                neededWh -= computeAddedWh(
                        book.scratch.schedule.getPeakWatts(start, end),
                        Math.min(freeWatts, matcher.computeRequestedWatts(order, slot)),
                        end - start);
            }
        }
        return neededWh;
    }

    int getRemainingSeconds(int row) {
        return horizon.getRemainingSeconds(Horizon.toSlot(row));
    }

    /** Returns the cost at which {@code order} offers relief in the congested {@code row}. */
    int getAskCost(int order, int row) {
        return Math.max(-orders.getMaxCost(order), getEnergyCost(row));
    }

    private int getEnergyCost(int row) {
        return Horizon.toDirection(row).getSign() * getEnergyPrice(row);
    }

    private int getEnergyPrice(int row) {
        return book.maker.getCrossingPrice(Horizon.toSlot(row));
    }

    /** Returns the highest cost of relief that the operator's caps allow. */
    int computeMaxCost(int row) {
        return getEnergyCost(row)
                + RentCurve.capRent(
                        horizon.getRules(),
                        row,
                        getEnergyPrice(row),
                        horizon.getRules().get(Parameter.MAX_RELIEF_RENT));
    }

    void closeSlot() {
        excessWatts.shiftRows(Horizon.ROWS_PER_SLOT);
        demandWatts.shiftRows(Horizon.ROWS_PER_SLOT);
        Bits.shiftDown(congestedRows, Horizon.ROWS_PER_SLOT);
        Bits.shiftDown(unrationedRows, Horizon.ROWS_PER_SLOT);
        Bits.shiftDown(unrationedStartedRows, Horizon.ROWS_PER_SLOT);
    }

    void readOrWriteFields(Codec codec) {
        timer.readOrWriteFields(codec);
        excessWatts.readOrWriteFields(codec);
        codec.readOrWriteBits(congestedRows);
        offeredRowIds = codec.readOrWriteList(offeredRowIds, 0L, rowId -> codec.readOrWriteField((long) rowId));
        quotes = ReliefQuote.readOrWriteQuotes(codec, quotes);
        if (codec.hasFieldsOf(3)) {
            demandWatts.readOrWriteFields(codec);
            codec.readOrWriteBits(unrationedRows);
            codec.readOrWriteBits(unrationedStartedRows);
            incomplete = codec.readOrWriteField(incomplete);
        }
        ReliefLocks.skipSuspendedHomes(codec);
    }
}
