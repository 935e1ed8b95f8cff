package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.Row;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.policy.AllocationPolicy;
import org.gridmarket.core.pricing.MarketMaker;
import org.gridmarket.core.pricing.QuoteHistory;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.supply.EnergyPricer;
import org.gridmarket.core.time.Horizon;

/**
 * What each row offers an order now: its marginal cost, and the service levels that can book it.
 *
 * <p>While anything waits, a row that has been full reopens only in a pass over the queue. Freed headroom therefore goes
 * to the highest rank, and not to whoever sends the next command. So does a row that has had too little for an order's minimum power.
 */
final class SlotAvailability {
    /** The bits of a row's state that hold the number of service levels, from gold, that can book. */
    private static final int OPEN_LEVEL_COUNT = 3;

    private static final int ADVANCE_LIMITED = 4;
    private static final int SMALL_HEADROOM = 8;
    private static final int MINIMUM_AWAITED = 16;
    private static final int RELEASE_AT_MINIMUM = 32;
    private static final int RESERVED = 64;
    private static final int WATCHED = 128;

    /** Gives a whole Wh in one second. */
    private static final int MAX_SMALL_HEADROOM_WATTS = 3600;

    /** Before the gate, less headroom than this is not worth an event. */
    private static final int MIN_ADVANCE_WATTS = 100;

    /** With more headroom than this in both directions together, each side's fills soon make room for the other's. */
    private static final int MAX_CROSSING_HEADROOM_WATTS = 1000;

    private static final int MAX_IDLE_PERCENT = 10;
    private static final int MAX_IDLE_PERCENT_AT_GATE = 2;

    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final MarketMaker maker;
    private final EnergyPricer energy;
    private final QuoteHistory quotes;
    private final Positions positions;
    private final OrderTable orders;
    private final AllocationPolicy policy;
    private final ScanTimer queueTimer;
    private final Table rows;
    /** By row, the cost at the {@linkplain AllowanceState#getEnergyPrice copied energy price}. */
    private final int[] costs;

    private byte[] states;

    /** The rows in which a queued order may now get something. */
    private final BitSet improvedRows = new BitSet();

    /** By row with {@link #MINIMUM_AWAITED}, the least free power at which a queued order's minimum power may fit. */
    private final int[] awaitedWatts;
    /** The rows that have reached that power, and close before the next command. */
    private final BitSet reachedRows = new BitSet();

    private final BitSet crossingSlots = new BitSet();

    /** The second result of {@link #countOpenLevels}: the headroom of the lowest open level. */
    private long lowestLevelHeadroom;

    SlotAvailability(
            AllowanceState allowanceState,
            MarketMaker maker,
            EnergyPricer energy,
            QuoteHistory quotes,
            Positions positions,
            OrderTable orders,
            AllocationPolicy policy,
            ScanTimer queueTimer) {
        this.policy = policy;
        this.queueTimer = queueTimer;
        this.quotes = quotes;
        this.allowanceState = allowanceState;
        this.maker = maker;
        this.energy = energy;
        this.positions = positions;
        this.orders = orders;
        horizon = allowanceState.getHorizon();
        rows = allowanceState.getRows();
        costs = new int[horizon.getRowCount()];
        awaitedWatts = new int[horizon.getRowCount()];
        states = new byte[horizon.getRowCount()];
    }

    int getCost(int row) {
        return getCost(getCurrentCosts(), row);
    }

    /** Returns the argument of {@link #getCost(int[], int)}. Without a rent, all feeders of the shard have the same costs. */
    int[] getCurrentCosts() {
        return horizon.getRules().chargesCurveRent() ? costs : energy.getCosts();
    }

    int getCost(int[] currentCosts, int row) {
        return currentCosts[row] == AllowanceState.NO_PRICE ? costs[row] : currentCosts[row];
    }

    boolean isOpenTo(int row, int level) {
        return level < (states[row] & OPEN_LEVEL_COUNT);
    }

    /** Returns whether a level that the row is open to has under {@code watts} of headroom. It rarely reads the row. */
    boolean lacksHeadroom(int row, int level, int watts) {
        return mayLackHeadroom(row, watts) && getHeadroom(row, level) < watts;
    }

    boolean mayLackHeadroom(int row, int watts) {
        return watts > ((states[row] & SMALL_HEADROOM) == 0 ? MAX_SMALL_HEADROOM_WATTS : 0);
    }

    /** Notes that an order of {@code level} waits until {@code row} has {@code minWatts} of headroom. */
    void awaitMinimum(int row, int level, int minWatts) {
        int watts = IntegerMath.saturate(getFreeWatts(row) + minWatts - getHeadroom(row, level));
        awaitedWatts[row] = (states[row] & MINIMUM_AWAITED) == 0 ? watts : Math.min(watts, awaitedWatts[row]);
        setState(row, MINIMUM_AWAITED | WATCHED, MINIMUM_AWAITED | WATCHED);
    }

    /** Closes {@code row} to the levels below {@code level}, until the next pass over the queue that considers it. */
    void reserveRow(int row, int level) {
        setState(row, OPEN_LEVEL_COUNT, Math.min(states[row] & OPEN_LEVEL_COUNT, level + 1));
        setState(row, RESERVED, RESERVED);
    }

    /** Makes each rise of the headroom of {@code row} wake the queue, because an order has not taken all that there is. */
    void watchHeadroom(int row) {
        setState(row, WATCHED, WATCHED);
    }

    boolean isReserved(int row) {
        return (states[row] & RESERVED) != 0;
    }

    /** Returns the most headroom that {@code row} can get without relief, once the holdback has ended. */
    long getReachableWatts(int row) {
        return allowanceState.canReachRoot()
                ? allowanceState.getMaxFlow(row) - positions.getFloor(row)
                : getFreeWatts(row);
    }

    /** Notes whether the headroom of {@code row} has stopped a release at its order's minimum power. */
    void setReleaseAtMinimum(int row, boolean stopped) {
        setState(row, RELEASE_AT_MINIMUM, stopped ? RELEASE_AT_MINIMUM : 0);
    }

    /** Returns whether one row of {@code slot} has too little headroom for a minimum power, and the other too or almost none. */
    boolean isBlockedByMinimum(int slot) {
        int importRow = Horizon.toRow(slot, Direction.IMPORT);
        int exportRow = Horizon.toOppositeRow(importRow);
        return blocksMinimum(importRow)
                ? blocksMinimum(exportRow) || getFreeWatts(exportRow) < MAX_CROSSING_HEADROOM_WATTS
                : blocksMinimum(exportRow) && getFreeWatts(importRow) < MAX_CROSSING_HEADROOM_WATTS;
    }

    private boolean blocksMinimum(int row) {
        return (states[row] & (MINIMUM_AWAITED | RELEASE_AT_MINIMUM)) != 0
                && allowanceState.isOpen(row)
                && allowanceState.isOpen(Horizon.toOppositeRow(row));
    }

    /** Must precede a command. A row does not close at once, because the command that frees it may have been checked against it. */
    void closeReachedRows() {
        for (int row = reachedRows.nextSetBit(0); row >= 0; row = reachedRows.nextSetBit(row + 1)) {
            if (isAwaited(row)) {
                setState(row, OPEN_LEVEL_COUNT, 0);
            }
        }
        reachedRows.clear();
    }

    boolean isLimitedByAdvanceShare(int row) {
        return (states[row] & ADVANCE_LIMITED) != 0;
    }

    /** Returns the first slot of {@code [firstSlot, endSlot)} that such an order can book, or a later one if none. */
    int findOpenSlot(int firstSlot, int endSlot, Direction direction, int level, boolean deferred) {
        int slot = firstSlot;
        while (slot < endSlot && !isOpenTo(Horizon.toRow(slot, direction), level, deferred)) {
            slot++;
        }
        return slot;
    }

    /** @param deferred whether the order has reached its advance limit */
    boolean isOpenTo(int row, int level, boolean deferred) {
        return isOpenTo(row, level) && !(deferred && isLimitedByAdvanceShare(row));
    }

    void setShortageExpected(int row, boolean expected) {
        setState(row, ADVANCE_LIMITED, expected && !horizon.hasReachedGate(Horizon.toSlot(row)) ? ADVANCE_LIMITED : 0);
    }

    private void setState(int row, int mask, int value) {
        states[row] = (byte) ((states[row] & ~mask) | value);
    }

    /** Returns the power that {@code level} may still book in {@code row}. */
    long getHeadroom(int row, int level) {
        return computeHeadroom(row, level, allowanceState.getTradingLimit(row), positions.getFloor(row));
    }

    private long computeHeadroom(int row, int level, long tradingLimit, long floor) {
        long limit = policy.applyHoldback(tradingLimit, Horizon.toSlot(row), level);
        if (allowanceState.isClaimedAbove(row, level, floor)) {
            // What an opposite fill on this feeder offsets takes no headroom from a claim, unless it is pledged.
            boolean isPledged = Math.min(allowanceState.getAllowance(row), allowanceState.getTarget(row)) < 0;
            limit = Math.min(limit, isPledged ? floor : 0);
        }
        return limit - floor;
    }

    /** Brings {@code slot} up to date after its position, net energy or boundary changed. */
    void refresh(int slot) {
        int importRow = Horizon.toRow(slot, Direction.IMPORT);
        int exportRow = Horizon.toRow(slot, Direction.EXPORT);
        if (allowanceState.isOpen(importRow)) {
            int importRent = maker.getQuotedRent(importRow);
            int exportRent = maker.getQuotedRent(exportRow);
            int price = allowanceState.getEnergyPrice(importRow) + importRent - exportRent;
            if (price != costs[importRow]
                    || importRent + 1 != rows.get(importRow, Row.QUOTED_RENT)
                    || exportRent + 1 != rows.get(exportRow, Row.QUOTED_RENT)) {
                quoteRent(exportRow, exportRent);

                quoteRent(importRow, importRent);
            }
            long freeWatts = refreshRow(importRow, price)
                    + refreshRow(
                            exportRow, maker.computeNetRent(exportRow, 0) - allowanceState.getEnergyPrice(exportRow));
            // After clock skew the import row can open first.
            crossingSlots.set(slot, freeWatts < MAX_CROSSING_HEADROOM_WATTS && allowanceState.isOpen(exportRow));
        }
    }

    /** Does what {@link #refresh} would after only the energy price of {@code row} has moved, without reading the row. */
    void shiftCost(int row, int change) {
        costs[row] += change;
        int openLevelCount = states[row] & OPEN_LEVEL_COUNT;
        if (change < 0 && openLevelCount > 0 && isAwaited(row)) {
            markRowImproved(row, openLevelCount, openLevelCount);
        }
    }

    private boolean isAwaited(int row) {
        return orders.isAnyWaiting(Horizon.toDirection(row));
    }

    private void quoteRent(int row, int rent) {
        rows.set(row, Row.QUOTED_RENT, rent + 1);
        quotes.setRent(row, rent);
    }

    /** Returns the headroom of {@code row} without holdback. */
    long getFreeWatts(int row) {
        return Math.max(0, allowanceState.getTradingLimit(row) - positions.getFloor(row));
    }

    /**
     * Returns the power by which releases may raise {@code row} under the holdback of the feeder's maximum flow, for the lowest level that
     * holds fills there. Otherwise a cancelled sale would leave its buyers more than they could book.
     */
    long getReleasableWatts(int row) {
        int level = ServiceLevel.BRONZE.ordinal();
        while (level >= 0 && positions.getSoldWatts(row, level) == 0) {
            level--;
        }
        long limit = allowanceState.canReachRoot() ? allowanceState.getMaxFlow(row) : allowanceState.getOwnLimit(row);
        long openWatts = level < 0 ? limit : policy.applyHoldback(limit, Horizon.toSlot(row), level);
        return openWatts == limit ? Integer.MAX_VALUE : Math.max(0, openWatts - positions.getWatts(row));
    }

    /** Returns the first slot from {@code slot} on with almost no headroom in either direction, or -1. */
    int findCrossingSlot(int slot) {
        return crossingSlots.nextSetBit(slot);
    }

    /** Returns the row's {@linkplain #getFreeWatts free power}. */
    private long refreshRow(int row, int cost) {
        long tradingLimit = allowanceState.getTradingLimit(row);
        long floor = positions.getFloor(row);
        int openLevelCount = countOpenLevels(row, tradingLimit, floor);
        int state = states[row];
        int oldOpenLevelCount = state & OPEN_LEVEL_COUNT;
        boolean waiting = isAwaited(row);
        // A row stays open with headroom that is too small for a whole Wh or a minimum power, so a rise must wake the
        // queue.
        int maxSmallWatts = (state & WATCHED) == 0 ? MAX_SMALL_HEADROOM_WATTS : Integer.MAX_VALUE;
        int smallWatts = openLevelCount == 0 ? 0 : (int) Math.min(lowestLevelHeadroom, maxSmallWatts);
        int oldSmallWatts = rows.get(row, Row.SMALL_HEADROOM_WATTS);
        // A fill that lifts the floor above the gold floor ends a claim, so the headroom that is left may be new.
        boolean better = cost < costs[row]
                || smallWatts > oldSmallWatts
                || (smallWatts != oldSmallWatts && allowanceState.getGoldFloor(row) != Integer.MIN_VALUE);
        rows.set(row, Row.SMALL_HEADROOM_WATTS, smallWatts);
        costs[row] = cost;
        if (waiting && (openLevelCount > oldOpenLevelCount || (openLevelCount > 0 && better))) {
            markRowImproved(row, openLevelCount, oldOpenLevelCount);
        }
        long freeWatts = Math.max(0, tradingLimit - floor);
        if ((state & MINIMUM_AWAITED) != 0 && openLevelCount > 0 && freeWatts >= awaitedWatts[row]) {
            state &= ~MINIMUM_AWAITED;
            reachedRows.set(row);
            markRowImproved(row, openLevelCount, 0);
        }
        states[row] = (byte) ((state & ~(SMALL_HEADROOM | OPEN_LEVEL_COUNT))
                | (smallWatts < MAX_SMALL_HEADROOM_WATTS ? SMALL_HEADROOM : 0)
                | (waiting ? Math.min(openLevelCount, oldOpenLevelCount) : openLevelCount));
        return freeWatts;
    }

    private void markRowImproved(int row, int openLevelCount, int oldOpenLevelCount) {
        improvedRows.set(row);
        queueTimer.request(computePriority(row, openLevelCount, oldOpenLevelCount));
    }

    /**
     * Wakes the queue after a change of {@code row} that {@link #refreshRow} cannot detect in the headroom of the lowest open level.
     * Under a claim, that is only what the feeder offsets. The room that an order leaves depends on the maximum flow, and is of no use
     * once fills have taken it below {@code maxMinimumWatts}.
     */
    void checkUntrackedHeadroom(int row, int oldMaxFlow, int maxMinimumWatts) {
        boolean isOffsetUnderClaim = allowanceState.getClaimFlags(row) != 0 && positions.getFloor(row) < 0;
        if (isOpenTo(row, 0)
                && isAwaited(row)
                && (isOffsetUnderClaim
                        || ((states[row] & WATCHED) != 0 && hasNewRoom(row, oldMaxFlow, maxMinimumWatts)))) {
            improvedRows.set(row);
            queueTimer.request(ScanPriority.ROUTINE);
        }
    }

    private boolean hasNewRoom(int row, int oldMaxFlow, int maxMinimumWatts) {
        return allowanceState.getMaxFlow(row) != oldMaxFlow
                || (getReachableWatts(row) < maxMinimumWatts
                        && positions.getFloor(row) > allowanceState.getLink().getOutgoing(row, Summary.FLOOR));
    }

    /** Ahead of the gate nothing perishes, so a lower price or a little headroom can wait. */
    private ScanPriority computePriority(int row, int openLevelCount, int oldOpenLevelCount) {
        boolean atGate = horizon.hasReachedGate(Horizon.toSlot(row));
        if (!atGate && openLevelCount <= oldOpenLevelCount) {
            return ScanPriority.ROUTINE;
        }
        long headroomPercent = getHeadroom(row, Math.min(oldOpenLevelCount, openLevelCount - 1))
                * 100
                / Math.max(1, allowanceState.getTradingLimit(row));
        return headroomPercent >= (atGate ? MAX_IDLE_PERCENT_AT_GATE : MAX_IDLE_PERCENT)
                ? ScanPriority.PROMPT
                : ScanPriority.ROUTINE;
    }

    /** Returns the least headroom with which a row of {@code slot} is open. */
    int getMinOpenWatts(int slot) {
        return horizon.hasReachedGate(slot) ? 1 : MIN_ADVANCE_WATTS;
    }

    private int countOpenLevels(int row) {
        return countOpenLevels(row, allowanceState.getTradingLimit(row), positions.getFloor(row));
    }

    /** Sets {@link #lowestLevelHeadroom} if the result is positive. */
    private int countOpenLevels(int row, long tradingLimit, long floor) {
        int minWatts = getMinOpenWatts(Horizon.toSlot(row));
        if (tradingLimit - floor < minWatts || !allowanceState.isOpen(row) || allowanceState.isHeld()) {
            return 0;
        }
        Capacity capacity = allowanceState.getCapacity();
        if (positions.isOffsetInfeasible(row, capacity.getWatts(row), capacity.getWatts(Horizon.toOppositeRow(row)))) {
            return 0;
        }
        int count = allowanceState.getOpenLevelCount(row);
        for (; count > 0; count--) {
            lowestLevelHeadroom = computeHeadroom(row, count - 1, tradingLimit, floor);
            if (lowestLevelHeadroom >= minWatts) {
                break;
            }
        }
        return count;
    }

    /** Makes the next pass over the queue consider both rows of the slots in {@code [firstSlot, endSlot)}. */
    void markImproved(int firstSlot, int endSlot, ScanPriority priority) {
        queueTimer.request(priority);
        improvedRows.set(firstSlot * Horizon.ROWS_PER_SLOT, endSlot * Horizon.ROWS_PER_SLOT);
    }

    /** Returns whether the next pass over the queue will open {@code row} to another service level. */
    boolean isReopening(int row) {
        return improvedRows.get(row) && countOpenLevels(row) > (states[row] & OPEN_LEVEL_COUNT);
    }

    /** Reopens the improved rows for a pass over the queue, and returns those that some level can book. */
    int[] reopenImprovedRows() {
        IntArrayList openRows = new IntArrayList();
        for (int row = improvedRows.nextSetBit(0); row >= 0; row = improvedRows.nextSetBit(row + 1)) {
            setState(row, OPEN_LEVEL_COUNT | RESERVED, countOpenLevels(row));
            if (isOpenTo(row, 0) && orders.getQueuedCount(Horizon.toDirection(row)) > 0) {
                openRows.add(row);
            }
        }
        improvedRows.clear();
        reachedRows.clear();
        return openRows.toIntArray();
    }

    void closeSlot() {
        int keptCount = costs.length - Horizon.ROWS_PER_SLOT;
        System.arraycopy(costs, Horizon.ROWS_PER_SLOT, costs, 0, keptCount);
        System.arraycopy(states, Horizon.ROWS_PER_SLOT, states, 0, keptCount);
        System.arraycopy(awaitedWatts, Horizon.ROWS_PER_SLOT, awaitedWatts, 0, keptCount);
        Bits.shiftDown(reachedRows, Horizon.ROWS_PER_SLOT);
        Arrays.fill(states, keptCount, states.length, (byte) 0);
        Bits.shiftDown(improvedRows, Horizon.ROWS_PER_SLOT);
        Bits.shiftDown(crossingSlots, 1);
    }

    /** Loads the first third of the horizon, in which most windows end. */
    int prefetch() {
        return states[horizon.getRowCount() / 3];
    }

    int prefetchSlot(int slot) {
        return costs[Horizon.toRow(slot, Direction.IMPORT)];
    }

    void readOrWriteFields(Codec codec) {
        codec.readOrWriteInts(costs, costs.length);
        states = codec.readOrWriteField(states);
        codec.readOrWriteBits(improvedRows);
        codec.readOrWriteBits(crossingSlots);
        if (codec.hasFieldsOf(3)) {
            codec.readOrWriteBits(reachedRows);
            for (int row = 0; row < states.length; row++) {
                if ((states[row] & MINIMUM_AWAITED) != 0) {
                    awaitedWatts[row] = codec.readOrWriteField(awaitedWatts[row]);
                }
            }
        }
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, costs, states, crossingSlots, reachedRows, improvedRows);
    }
}
