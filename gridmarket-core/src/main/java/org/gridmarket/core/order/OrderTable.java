package org.gridmarket.core.order;

import java.util.Collections;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.ArrayColumn;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.state.TextColumn;

/**
 * The live orders of a feeder. An order is identified by its row, which is reused after the order
 * ends. Each home's orders form a linked list. Times are epoch seconds.
 */
public final class OrderTable {
    public static final int NONE = -1;

    private static final int FLAGS = 0;
    private static final int SCHEDULE = 1;
    private static final int DEVICE = 2;
    private static final int HOME = 3;

    /** The home's next order or, in a free row, the next free row. */
    private static final int NEXT = 4;

    private static final int ENERGY_WH = 5;
    private static final int FILLED_WH = 6;
    private static final int EARLIEST_START = 7;
    private static final int DEADLINE = 8;
    private static final int MAX_WATTS = 9;
    private static final int USABLE_WATTS = 10;
    private static final int MAX_COST = 11;
    private static final int DENIED_WH = 12;
    private static final int WAITING_SINCE = 13;
    private static final int UNSETTLED_UNTIL = 14;
    private static final int ID = 15;
    private static final int INLINE_ID_WORDS = 2;

    private static final int LEVEL_MASK = 3;
    private static final int LIVE = 4;
    private static final int SELL = 8;
    private static final int QUEUED = 16;
    private static final int CANCELLED = 32;
    private static final int RELEASE_PENDING = 64;
    private static final int DEFERRED = 128;
    private static final int ELAPSED_PERCENT_SHIFT = 8;
    private static final int ELAPSED_PERCENT_MASK = 127;

    /** The flags' upper bits hold the schedule's length, so that a prefetch need not wait for it. */
    private static final int SCHEDULE_LENGTH_SHIFT = 16;

    private static final int MIN_SCATTERED_COUNT = 8;
    private static final int ORDERS_PER_SCATTERED_ORDER = 4;

    private final Table orders = new Table(0, ID + INLINE_ID_WORDS + 1);
    private final TextColumn ids = new TextColumn(orders, ID, INLINE_ID_WORDS);
    private final ArrayColumn schedules = new ArrayColumn(orders, SCHEDULE);
    private final Table firstOrderByHome = new Table(0, 1);
    private int firstFreeRow = NONE;
    private int liveCount;

    /** The orders added to a home with other orders since the rows were last grouped. */
    private int scatteredCount;

    private int queuedBuyCount;
    private int queuedSellCount;
    private int releasePendingCount;

    public void addHome() {
        firstOrderByHome.set(firstOrderByHome.appendRow(), 0, NONE);
    }

    /** Adds an order with no terms yet. It may move the other orders to new rows. */
    public int add(int device, int home, String orderId, Side side) {
        if (getFirstOfHome(home) != NONE
                && ++scatteredCount > MIN_SCATTERED_COUNT + liveCount / ORDERS_PER_SCATTERED_ORDER) {
            groupRowsByHome();
        }
        int order = firstFreeRow;
        if (order == NONE) {
            order = orders.appendRow();
        } else {
            firstFreeRow = orders.get(order, NEXT);
        }
        orders.set(order, FLAGS, side == Side.SELL ? LIVE | SELL : LIVE);
        orders.set(order, DEVICE, device);
        orders.set(order, HOME, home);
        orders.set(order, NEXT, getFirstOfHome(home));
        firstOrderByHome.set(home, 0, order);
        ids.set(order, orderId);
        liveCount++;
        return order;
    }

    /** Makes each home's rows adjacent, and their schedules too, because a command reads them all. Free rows are dropped. */
    private void groupRowsByHome() {
        int[] oldRows = new int[liveCount];
        int count = 0;
        for (int order = 0; order < orders.getRowCount(); order++) {
            if (isLive(order) && getNextOfHome(order) == NONE) {
                for (int member = getFirstOfHome(getHome(order)); member != NONE; member = getNextOfHome(member)) {
                    oldRows[count++] = member;
                }
            }
        }
        orders.selectRows(oldRows);
        for (int order = liveCount - 1; order >= 0; order--) {
            orders.set(order, NEXT, getNextOfHome(order) == NONE ? NONE : order + 1);
            firstOrderByHome.set(getHome(order), 0, order);
        }
        schedules.compact();
        firstFreeRow = NONE;
        scatteredCount = 0;
    }

    public void remove(int order) {
        setQueued(order, false);
        setReleasePending(order, false);
        int previous = getFirstOfHome(getHome(order));
        if (previous == order) {
            firstOrderByHome.set(getHome(order), 0, getNextOfHome(order));
        } else {
            while (getNextOfHome(previous) != order) {
                previous = getNextOfHome(previous);
            }
            orders.set(previous, NEXT, getNextOfHome(order));
        }
        orders.clearRow(order);
        orders.set(order, NEXT, firstFreeRow);
        firstFreeRow = order;
        liveCount--;
    }

    /** Returns the device's live order with {@code orderId}, or {@link #NONE}. */
    public int find(int device, int home, String orderId) {
        int order = getFirstOfHome(home);
        while (order != NONE && !(getDevice(order) == device && ids.matches(order, orderId))) {
            order = getNextOfHome(order);
        }
        return order;
    }

    public int countOfDevice(int device, int home) {
        int count = 0;
        for (int order = getFirstOfHome(home); order != NONE; order = getNextOfHome(order)) {
            count += getDevice(order) == device ? 1 : 0;
        }
        return count;
    }

    public int getFirstOfHome(int home) {
        return firstOrderByHome.get(home, 0);
    }

    public int getNextOfHome(int order) {
        return orders.get(order, NEXT);
    }

    /**
     * Iterates over the <i>parts</i> of an order's demand: {@code order} itself, then the orders of the same device and side whose
     * windows overlap its own. Rationing treats them as one, so that splitting gains nothing.
     *
     * @return the part after {@code part}, or {@link #NONE}
     */
    public int findNextPart(int order, int part) {
        int next = part == order ? getFirstOfHome(getHome(order)) : getNextOfHome(part);
        while (next != NONE && (next == order || !isSameDemand(order, next))) {
            next = getNextOfHome(next);
        }
        return next;
    }

    private boolean isSameDemand(int order, int other) {
        return getDevice(other) == getDevice(order)
                && getDirection(other) == getDirection(order)
                && getEarliestStart(other) < getDeadline(order)
                && getEarliestStart(order) < getDeadline(other);
    }

    /**
     * Replaces the terms. A window cannot reach further into the past than it already did at {@code nowSecond}, so its
     * start is when the order could first have been served.
     */
    public void setTerms(int order, OrderTerms terms, int ratingWatts, long nowSecond) {
        long oldStart = getEnergyWh(order) == 0 ? nowSecond : Math.min(nowSecond, getEarliestStart(order));
        orders.set(
                order,
                FLAGS,
                (orders.get(order, FLAGS) & ~LEVEL_MASK) | terms.serviceLevel().ordinal());
        orders.set(order, ENERGY_WH, (int) terms.energyWh());
        orders.set(order, EARLIEST_START, (int) Math.max(oldStart, (terms.earliestStartMillis() + 999) / 1000));
        orders.set(order, DEADLINE, (int) (terms.deadlineMillis() / 1000));
        orders.set(order, MAX_WATTS, (int) terms.maxPowerWatts());
        orders.set(order, USABLE_WATTS, (int) Math.min(terms.maxPowerWatts(), ratingWatts));
        orders.set(
                order,
                MAX_COST,
                terms.hasLimitPrice() ? getDirection(order).getSign() * terms.limitPrice() : Integer.MAX_VALUE);
    }

    public OrderTerms getTerms(int order) {
        int limitPrice =
                hasLimitPrice(order) ? getDirection(order).getSign() * getMaxCost(order) : OrderTerms.NO_LIMIT_PRICE;
        long deadlineMillis = getDeadline(order) * 1000;
        return new OrderTerms(
                getSide(order),
                getEnergyWh(order),
                Math.min(getEarliestStart(order) * 1000, deadlineMillis - 1),
                deadlineMillis,
                orders.get(order, MAX_WATTS),
                ServiceLevel.ALL.get(getLevel(order)),
                limitPrice);
    }

    /** Returns a copy of the order's row, with which {@link #restoreRow} undoes {@link #setTerms}. */
    public int[] copyRow(int order) {
        int[] row = new int[orders.getColumnCount()];
        orders.copyRowTo(order, row, 0);
        return row;
    }

    public void restoreRow(int order, int[] row) {
        orders.copyRowFrom(order, row, 0);
    }

    /** Returns the number of rows, live or free. */
    public int getRowCount() {
        return orders.getRowCount();
    }

    public boolean hasHadOrders() {
        return getRowCount() > 0;
    }

    public int getLiveCount() {
        return liveCount;
    }

    public int getQueuedCount() {
        return queuedBuyCount + queuedSellCount;
    }

    public int getQueuedCount(Direction direction) {
        return direction == Direction.IMPORT ? queuedBuyCount : queuedSellCount;
    }

    /** Returns whether a queued order or a pending release may wait for headroom in {@code direction}. */
    public boolean isAnyWaiting(Direction direction) {
        return getQueuedCount(direction) + releasePendingCount > 0;
    }

    public int getReleasePendingCount() {
        return releasePendingCount;
    }

    public boolean isLive(int order) {
        return hasFlag(order, LIVE);
    }

    public String getId(int order) {
        return ids.get(order);
    }

    public int getDevice(int order) {
        return orders.get(order, DEVICE);
    }

    public int getHome(int order) {
        return orders.get(order, HOME);
    }

    public Side getSide(int order) {
        return hasFlag(order, SELL) ? Side.SELL : Side.BUY;
    }

    public Direction getDirection(int order) {
        return hasFlag(order, SELL) ? Direction.EXPORT : Direction.IMPORT;
    }

    /** Returns the ordinal of the {@link ServiceLevel}. */
    public int getLevel(int order) {
        return orders.get(order, FLAGS) & LEVEL_MASK;
    }

    public int getEnergyWh(int order) {
        return orders.get(order, ENERGY_WH);
    }

    public int getFilledWh(int order) {
        return orders.get(order, FILLED_WH);
    }

    public int getUnfilledWh(int order) {
        return Math.max(0, getEnergyWh(order) - getFilledWh(order));
    }

    public void addFilledWh(int order, int energyWh) {
        orders.add(order, FILLED_WH, energyWh);
    }

    public long getEarliestStart(int order) {
        return orders.getUnsigned(order, EARLIEST_START);
    }

    public long getDeadline(int order) {
        return orders.getUnsigned(order, DEADLINE);
    }

    /** Returns the lesser of the order's maximum power and its device's rating. */
    public int getUsableWatts(int order) {
        return orders.get(order, USABLE_WATTS);
    }

    /** Returns the limit price of a buy, the negated limit price of a sell, or {@link Integer#MAX_VALUE}. */
    public int getMaxCost(int order) {
        return orders.get(order, MAX_COST);
    }

    /** Returns whether the order is not cancelled, and its limit price allows {@code cost}. */
    public boolean acceptsCost(int order, int cost) {
        return !isCancelled(order) && getMaxCost(order) >= cost;
    }

    /** Returns the energy that the order could take at full power from {@code fromSecond} on. */
    public long computeWindowWh(int order, long fromSecond) {
        long seconds = getDeadline(order) - Math.max(fromSecond, getEarliestStart(order));
        return Units.computeEnergyWh(getUsableWatts(order), Math.max(0, seconds));
    }

    /** Returns the highest share of the window that {@link #updateElapsedPercent} has seen elapsed. A later deadline does not lower it. */
    public int getElapsedPercent(int order) {
        return (orders.get(order, FLAGS) >> ELAPSED_PERCENT_SHIFT) & ELAPSED_PERCENT_MASK;
    }

    public void updateElapsedPercent(int order, long nowSecond) {
        long windowSeconds = Math.max(1, getDeadline(order) - getEarliestStart(order));
        long percent = Math.min(100, (nowSecond - getEarliestStart(order)) * 100 / windowSeconds);
        orders.add(order, FLAGS, (int) Math.max(0, percent - getElapsedPercent(order)) << ELAPSED_PERCENT_SHIFT);
    }

    public boolean hasLimitPrice(int order) {
        return getMaxCost(order) != Integer.MAX_VALUE;
    }

    /** Returns the energy that the order could have taken, at a price it accepts, before {@link #getWaitingSince}. */
    public int getDeniedWh(int order) {
        return orders.get(order, DENIED_WH);
    }

    /** Returns the start of the time in the queue that {@link #getDeniedWh} does not cover yet. */
    public long getWaitingSince(int order) {
        return orders.getUnsigned(order, WAITING_SINCE);
    }

    /** Adds to the denied energy, which never exceeds the unfilled energy, and restarts the wait at {@code second}. */
    public void recordDenial(int order, long energyWh, long second) {
        orders.set(order, DENIED_WH, (int) Math.min(getDeniedWh(order) + energyWh, getUnfilledWh(order)));
        orders.set(order, WAITING_SINCE, (int) second);
    }

    /** Returns the end of the last slot in which the order has a posting, or 0. */
    public long getUnsettledUntil(int order) {
        return orders.getUnsigned(order, UNSETTLED_UNTIL);
    }

    public void extendUnsettledUntil(int order, long second) {
        orders.set(order, UNSETTLED_UNTIL, (int) Math.max(second, getUnsettledUntil(order)));
    }

    public boolean isCancelled(int order) {
        return hasFlag(order, CANCELLED);
    }

    public void setCancelled(int order) {
        setFlag(order, CANCELLED, true);
    }

    public boolean isQueued(int order) {
        return hasFlag(order, QUEUED);
    }

    public void setQueued(int order, boolean queued) {
        if (hasFlag(order, SELL)) {
            queuedSellCount += setFlag(order, QUEUED, queued);
        } else {
            queuedBuyCount += setFlag(order, QUEUED, queued);
        }
    }

    /** Returns whether the order had used up its advance share when it was last matched. */
    public boolean isDeferred(int order) {
        return hasFlag(order, DEFERRED);
    }

    public void setDeferred(int order, boolean deferred) {
        setFlag(order, DEFERRED, deferred);
    }

    public boolean isReleasePending(int order) {
        return hasFlag(order, RELEASE_PENDING);
    }

    public void setReleasePending(int order, boolean pending) {
        releasePendingCount += setFlag(order, RELEASE_PENDING, pending);
    }

    private boolean hasFlag(int order, int flag) {
        return (orders.get(order, FLAGS) & flag) != 0;
    }

    /** Returns the change in the number of orders that have the flag. */
    private int setFlag(int order, int flag, boolean value) {
        int change = (value ? 1 : 0) - (hasFlag(order, flag) ? 1 : 0);
        orders.add(order, FLAGS, change * flag);
        return change;
    }

    public void loadSchedule(int order, Schedule schedule) {
        schedule.load(schedules, order);
    }

    public void storeSchedule(int order, Schedule schedule) {
        schedule.store(schedules, order);
        int flags = orders.get(order, FLAGS) & ((1 << SCHEDULE_LENGTH_SHIFT) - 1);
        orders.set(order, FLAGS, flags | (schedules.getLength(order) << SCHEDULE_LENGTH_SHIFT));
    }

    public int prefetch() {
        return orders.prefetch() + schedules.prefetch() + firstOrderByHome.prefetch();
    }

    public int prefetchRow(int order) {
        return orders.prefetchRow(order);
    }

    public int prefetchIdAndSchedule(int order) {
        return ids.prefetchRow(order)
                + schedules.prefetchRow(order, orders.get(order, FLAGS) >>> SCHEDULE_LENGTH_SHIFT);
    }

    public int prefetchAll() {
        return orders.prefetchAll() + firstOrderByHome.prefetchAll();
    }

    public int prefetchSchedules() {
        return schedules.prefetchAll();
    }

    public void transfer(Codec codec) {
        orders.transfer(codec);
        ids.transfer(codec);
        schedules.transfer(codec);
        firstOrderByHome.transfer(codec);
        firstFreeRow = codec.transfer(firstFreeRow);
        liveCount = codec.transfer(liveCount);
        scatteredCount = codec.transfer(scatteredCount);
        queuedBuyCount = codec.transfer(queuedBuyCount);
        queuedSellCount = codec.transfer(queuedSellCount);
        releasePendingCount = codec.transfer(releasePendingCount);
    }

    public void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, orders, ids, schedules, firstOrderByHome);
    }
}
