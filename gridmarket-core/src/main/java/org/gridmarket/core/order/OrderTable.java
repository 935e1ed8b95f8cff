package org.gridmarket.core.order;

import java.util.Collections;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;
import org.gridmarket.core.migration.VersionOneState;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.ArrayColumn;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.state.TextColumn;
import org.gridmarket.core.time.Horizon;

/**
 * The live orders of a feeder. An order is identified by its row, which is reused after the order
 * ends. The orders of one device and side are <i>siblings</i>, and form a linked list, newest first. Times are epoch seconds.
 */
public final class OrderTable {
    public static final int NONE = -1;

    private static final int FLAGS = 0;
    private static final int SCHEDULE = 1;
    private static final int DEVICE = 2;
    private static final int HOME = 3;

    /** The next sibling or, in a free row, the next free row. */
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

    /** The first column that format version 1 lacks. */
    private static final int PREVIOUS = ID + INLINE_ID_WORDS + 1;

    private static final int ARRIVAL_STAMP = PREVIOUS + 1;
    private static final int MIN_WATTS = ARRIVAL_STAMP + 1;

    /** The first column that format versions 2 to 4 lack. */
    private static final int WAIT = MIN_WATTS + 1;

    private static final int EXCLUDED_WH = WAIT + WaitColumns.COLUMN_COUNT;
    private static final int COLUMN_COUNT = EXCLUDED_WH + 1;

    /** The unit of an arrival stamp, with which 32 bits cover over a year. */
    private static final int ARRIVAL_STAMP_MILLIS = 10;

    private static final int LEVEL_MASK = 3;
    private static final int LIVE = 4;
    private static final int SELL = 8;
    private static final int QUEUED = 16;
    private static final int CANCELLED = 32;
    private static final int RELEASE_PENDING = 64;
    private static final int DEFERRED = 128;
    private static final int ELAPSED_PERCENT_SHIFT = 8;
    private static final int ELAPSED_PERCENT_MASK = 127;
    private static final int OWN_MIN_POWER = 1 << 15;

    /** The flags' upper bits hold the schedule's length, so that a prefetch need not wait for it. */
    private static final int SCHEDULE_LENGTH_SHIFT = 16;

    private static final int MIN_SCATTERED_COUNT = 8;
    private static final int ORDERS_PER_SCATTERED_ORDER = 4;
    private static final int MAX_ROWS_PER_ORDER = 3;
    private static final int MIN_TRIMMED_ROW_COUNT = 1024;

    private final Table orders = new Table(0, COLUMN_COUNT);
    private final TextColumn ids = new TextColumn(orders, ID, INLINE_ID_WORDS);
    private final ArrayColumn schedules = new ArrayColumn(orders, SCHEDULE);
    private final WaitColumns waits = new WaitColumns(orders, WAIT);
    private final OrderIndex index = new OrderIndex();
    private int firstFreeRow = NONE;
    private int liveCount;

    /** The orders added to a device with other orders since the rows were last grouped. */
    private int scatteredCount;

    private int queuedBuyCount;
    private int queuedSellCount;
    private int releasePendingCount;
    private long lastArrivalMillis;
    /** Only orders that start before this second are in their homes' live energy. */
    private long countedUntilSecond = Long.MAX_VALUE;

    public OrderIndex getIndex() {
        return index;
    }

    public WaitColumns getWaits() {
        return waits;
    }

    /** Adds an order with no terms yet. It may move the other orders to new rows. */
    public int add(int device, int home, String orderId, Side side, long nowMillis) {
        if (index.getFirstOrder(device, side.getDirection()) != NONE
                && ++scatteredCount > MIN_SCATTERED_COUNT + liveCount / ORDERS_PER_SCATTERED_ORDER) {
            groupSiblingRows();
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
        lastArrivalMillis = Math.max(nowMillis, lastArrivalMillis + ARRIVAL_STAMP_MILLIS);
        orders.set(order, ARRIVAL_STAMP, toArrivalStamp(lastArrivalMillis));
        addToIndex(order);
        ids.set(order, orderId);
        liveCount++;
        return order;
    }

    private void addToIndex(int order) {
        linkSiblings(order, order, getFirstSibling(order));
        linkSiblings(order, NONE, order);
        index.addOrderCount(getHome(order), getDirection(order), 1);
    }

    /** Makes {@code next} follow {@code previous} in the list of {@code member}. Either may be {@link #NONE}. */
    private void linkSiblings(int member, int previous, int next) {
        if (previous == NONE) {
            index.setFirstOrder(getDevice(member), getDirection(member), next);
        } else {
            orders.set(previous, NEXT, next);
        }
        if (next != NONE) {
            orders.set(next, PREVIOUS, previous);
        }
    }

    /** Makes the rows of siblings adjacent, and their schedules too, because a command reads them all. Free rows are dropped. */
    private void groupSiblingRows() {
        boolean trimsCapacity = isMostlyFree();
        int[] oldRows = new int[liveCount];
        int count = 0;
        for (int order = 0; order < orders.getRowCount(); order++) {
            if (isLive(order) && getNextSibling(order) == NONE) {
                for (int member = getFirstSibling(order); member != NONE; member = getNextSibling(member)) {
                    oldRows[count++] = member;
                }
            }
        }
        orders.selectRows(oldRows);
        for (int order = 0; order < liveCount; order++) {
            linkSiblings(order, orders.get(order, PREVIOUS) == NONE ? NONE : order - 1, order);
        }
        schedules.compact();
        if (trimsCapacity) {
            orders.trimCapacity();
            ids.trimCapacity();
            schedules.trimCapacity();
        }
        firstFreeRow = NONE;
        scatteredCount = 0;
    }

    public long getAllocatedBytes() {
        return orders.getAllocatedBytes() + ids.getAllocatedBytes() + schedules.getAllocatedBytes();
    }

    /** Returns the number of fills that the queued orders will add to their schedules. */
    public long estimateFutureFillCount(Horizon horizon) {
        long fillCount = 0;
        for (int order = 0; getQueuedCount() > 0 && order < getRowCount(); order++) {
            fillCount += isQueued(order) ? estimateFillCount(order, getUnfilledWh(order), horizon) : 0;
        }
        return fillCount;
    }

    /** Returns the number of slots that {@code energyWh} take at the order's usable power, within its window and one horizon. */
    public long estimateFillCount(int order, long energyWh, Horizon horizon) {
        long windowSeconds = getDeadline(order) - Math.max(getEarliestStart(order), horizon.getTradingSecond());
        long seconds = Math.min(
                Math.max(0, windowSeconds), Units.computeMaxSeconds(energyWh, Math.max(1, getUsableWatts(order))));
        return Math.min(seconds / horizon.getSlotSeconds() + 1, horizon.getSlotCount());
    }

    /** Returns whether the book was far larger than now. */
    public boolean isMostlyFree() {
        return orders.getRowCount() > MIN_TRIMMED_ROW_COUNT + MAX_ROWS_PER_ORDER * liveCount;
    }

    /** Frees the memory of a book that {@link #isMostlyFree}. It moves the orders to new rows. */
    public void trimCapacity() {
        groupSiblingRows();
    }

    public void remove(int order) {
        setQueued(order, false);
        setReleasePending(order, false);
        countLiveEnergy(order, -1);
        index.addOrderCount(getHome(order), getDirection(order), -1);
        linkSiblings(order, orders.get(order, PREVIOUS), getNextSibling(order));
        orders.clearRow(order);
        orders.set(order, NEXT, firstFreeRow);
        firstFreeRow = order;
        liveCount--;
    }

    /** Returns the device's live order with {@code orderId}, or {@link #NONE}. */
    public int find(int device, String orderId) {
        int order = getFirstOfDevice(device);
        while (order != NONE && !ids.matches(order, orderId)) {
            order = getNextOfDevice(order);
        }
        return order;
    }

    public int countOfDevice(int device) {
        int count = 0;
        for (int order = getFirstOfDevice(device); order != NONE; order = getNextOfDevice(order)) {
            count++;
        }
        return count;
    }

    /** Starts an iteration over the device's buys and then its sells. */
    public int getFirstOfDevice(int device) {
        int order = index.getFirstOrder(device, Direction.IMPORT);
        return order != NONE ? order : index.getFirstOrder(device, Direction.EXPORT);
    }

    public int getNextOfDevice(int order) {
        int next = getNextSibling(order);
        return next != NONE || hasFlag(order, SELL) ? next : index.getFirstOrder(getDevice(order), Direction.EXPORT);
    }

    public boolean hasSiblings(int order) {
        return orders.get(order, PREVIOUS) != NONE || getNextSibling(order) != NONE;
    }

    public boolean isFirstSibling(int order) {
        return isLive(order) && orders.get(order, PREVIOUS) == NONE;
    }

    /** Starts an iteration over {@code order} and its siblings. */
    public int getFirstSibling(int order) {
        return index.getFirstOrder(getDevice(order), getDirection(order));
    }

    public int getNextSibling(int order) {
        return orders.get(order, NEXT);
    }

    /** Returns a stamp of the order's placement. A later order of the feeder has a higher one, modulo 2^32. */
    public int getArrivalStamp(int order) {
        return orders.get(order, ARRIVAL_STAMP);
    }

    public static int toArrivalStamp(long millis) {
        return (int) (millis / ARRIVAL_STAMP_MILLIS);
    }

    /** Restricts the homes' {@linkplain OrderIndex#getLiveWh live energy} to the orders that start before {@code untilSecond}. */
    public void recountLiveEnergy(long untilSecond) {
        for (int order = 0; order < getRowCount(); order++) {
            boolean counted = getEarliestStart(order) < untilSecond;
            if (isLive(order) && counted != (getEarliestStart(order) < countedUntilSecond)) {
                index.addLiveWh(
                        getHome(order), getDirection(order), counted ? getEnergyWh(order) : -getEnergyWh(order));
            }
        }
        countedUntilSecond = untilSecond;
    }

    private void countLiveEnergy(int order, int sign) {
        if (getEarliestStart(order) < countedUntilSecond) {
            index.addLiveWh(getHome(order), getDirection(order), (long) sign * getEnergyWh(order));
        }
    }

    /**
     * Replaces the terms. A window cannot reach further into the past than it already did at {@code nowSecond}, so its
     * start is when the order could first have been served.
     */
    public void setTerms(int order, OrderTerms terms, DeviceTable devices, long nowSecond) {
        int ratingWatts = devices.getRatingWatts(getDevice(order), getDirection(order));
        long minWatts = terms.hasMinPower() ? terms.minPowerWatts() : devices.getMinWatts(getDevice(order));
        long oldStart = getEnergyWh(order) == 0 ? nowSecond : Math.min(nowSecond, getEarliestStart(order));
        countLiveEnergy(order, -1);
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
                order, MIN_WATTS, (int) (terms.hasMinPower() ? minWatts : Math.min(minWatts, getUsableWatts(order))));
        setFlag(order, OWN_MIN_POWER, terms.hasMinPower());
        orders.set(
                order,
                MAX_COST,
                terms.hasLimitPrice() ? getDirection(order).getSign() * terms.limitPrice() : Integer.MAX_VALUE);
        countLiveEnergy(order, 1);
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
                limitPrice,
                hasFlag(order, OWN_MIN_POWER) ? getMinWatts(order) : OrderTerms.DEVICE_MIN_POWER);
    }

    /** Returns a copy of the order's row, with which {@link #restoreRow} undoes {@link #setTerms}. */
    public int[] copyRow(int order) {
        int[] row = new int[orders.getColumnCount()];
        orders.copyRowTo(order, row, 0);
        return row;
    }

    public void restoreRow(int order, int[] row) {
        countLiveEnergy(order, -1);
        orders.copyRowFrom(order, row, 0);
        countLiveEnergy(order, 1);
    }

    /** Returns the number of rows, live or free. */
    public int getRowCount() {
        return orders.getRowCount();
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

    /** Returns the energy of the order's fills, delivered or not, without the {@linkplain #getExcludedWh excluded energy}. */
    public int getFilledWh(int order) {
        return orders.get(order, FILLED_WH);
    }

    public int getUnfilledWh(int order) {
        return Math.max(0, getEnergyWh(order) - getFilledWh(order));
    }

    public void addFilledWh(int order, int energyWh) {
        orders.add(order, FILLED_WH, energyWh);
        if (getDeniedWh(order) > getUnfilledWh(order) && hasSiblings(order)) {
            setDeniedWh(order, getDeniedWh(order));
        }
    }

    /**
     * Returns the energy that an amendment has left outside the window, because others rely on it. It does not count towards the
     * order's energy, even once it is delivered, until an amendment extends the window towards it.
     */
    public int getExcludedWh(int order) {
        return orders.get(order, EXCLUDED_WH);
    }

    /** Returns the undelivered part of that energy. {@code schedule} must hold the order's undelivered fills. */
    public int computeUndeliveredExcludedWh(int order, Schedule schedule) {
        return getExcludedWh(order) == 0
                ? 0
                : Math.min(getExcludedWh(order), sumEnergyOutsideWindowWh(order, schedule));
    }

    public int sumEnergyOutsideWindowWh(int order, Schedule schedule) {
        return schedule.sumEnergyOutsideWh(getEarliestStart(order), getDeadline(order));
    }

    /** Moves {@code energyWh} from the filled to the excluded energy. */
    public void excludeEnergy(int order, int energyWh) {
        orders.add(order, FILLED_WH, -energyWh);
        orders.add(order, EXCLUDED_WH, energyWh);
    }

    /** Returns the energy of all the order's fills, as its events report it. */
    public long getTotalFilledWh(int order) {
        return (long) getFilledWh(order) + getExcludedWh(order);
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

    /** Returns the lowest power of a fill. If it exceeds the {@linkplain #getUsableWatts usable power}, the order cannot fill. */
    public int getMinWatts(int order) {
        return orders.get(order, MIN_WATTS);
    }

    /** Returns whether the order's device cannot follow a fill of {@code watts}. */
    public boolean isBelowMinimum(int order, long watts) {
        return watts > 0 && watts < getMinWatts(order);
    }

    /** Returns the limit price of a buy, the negated limit price of a sell, or {@link Integer#MAX_VALUE}. */
    public int getMaxCost(int order) {
        return orders.get(order, MAX_COST);
    }

    /** Returns whether the order is not cancelled, and its limit price allows {@code price}. */
    public boolean acceptsPrice(int order, int price) {
        return !isCancelled(order) && getMaxCost(order) >= getDirection(order).getSign() * price;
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
        orders.set(order, WAITING_SINCE, (int) second);
        setDeniedWh(order, getDeniedWh(order) + energyWh);
    }

    /** Forgets the energy that the order has waited for, whatever the reason. */
    public void clearWaitedEnergy(int order) {
        waits.setUnsuppliedWh(order, 0);
        waits.setOverpricedWh(order, 0);
        orders.set(order, DENIED_WH, 0);
    }

    /**
     * Siblings divide each denial, and cannot know which of them will stay unfilled. What exceeds the order's unfilled energy
     * therefore goes to the queued siblings that could have taken it while the order waited, at the prices that the order accepts.
     */
    private void setDeniedWh(int order, long deniedWh) {
        orders.set(order, DENIED_WH, (int) Math.min(deniedWh, getUnfilledWh(order)));
        long surplusWh = deniedWh - getDeniedWh(order);
        for (int other = surplusWh > 0 && hasSiblings(order) ? getFirstSibling(order) : NONE;
                other != NONE && surplusWh > 0;
                other = getNextSibling(other)) {
            if (isQueued(other)
                    && getMaxCost(other) >= getMaxCost(order)
                    && getMinWatts(other) <= getUsableWatts(other)) {
                long elapsedWh = computeWindowWh(other, getEarliestStart(order))
                        - computeWindowWh(other, getWaitingSince(order));
                long addedWh =
                        IntegerMath.clamp(Math.min(getUnfilledWh(other), elapsedWh) - getDeniedWh(other), 0, surplusWh);
                orders.add(other, DENIED_WH, (int) addedWh);
                surplusWh -= addedWh;
            }
        }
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
        return orders.prefetch() + schedules.prefetch() + index.prefetch();
    }

    public int prefetchRow(int order) {
        return orders.prefetchRow(order);
    }

    public int prefetchIdAndSchedule(int order) {
        return ids.prefetchRow(order)
                + schedules.prefetchRow(order, orders.get(order, FLAGS) >>> SCHEDULE_LENGTH_SHIFT);
    }

    public int prefetchAll() {
        return orders.prefetchAll() + index.prefetchAll();
    }

    public int prefetchSchedules() {
        return schedules.prefetchAll();
    }

    /** {@code devices} must have been transferred already. */
    public void readOrWriteFields(Codec codec, DeviceTable devices) {
        int olderColumnCount = codec.hasFieldsOf(2) ? WAIT : PREVIOUS;
        orders.readOrWriteColumns(codec, codec.hasFieldsOf(5) ? COLUMN_COUNT : olderColumnCount);
        ids.readOrWriteFields(codec);
        schedules.readOrWriteFields(codec);
        if (!codec.hasFieldsOf(2)) {
            rebuildIndex(VersionOneState.readOrderLists(codec, order -> orders.get(order, NEXT), NONE), devices);
        } else {
            index.readOrWriteFields(codec);
            lastArrivalMillis = codec.readOrWriteField(lastArrivalMillis);
            countedUntilSecond = codec.readOrWriteField(countedUntilSecond);
        }
        firstFreeRow = codec.readOrWriteField(firstFreeRow);
        liveCount = codec.readOrWriteField(liveCount);
        scatteredCount = codec.readOrWriteField(scatteredCount);
        queuedBuyCount = codec.readOrWriteField(queuedBuyCount);
        queuedSellCount = codec.readOrWriteField(queuedSellCount);
        releasePendingCount = codec.readOrWriteField(releasePendingCount);
    }

    /** Indexes {@code liveOrders}, which have no arrival stamps yet. */
    private void rebuildIndex(int[] liveOrders, DeviceTable devices) {
        devices.streamHomes().forEach(index::addHome);
        devices.streamRows().forEach(device -> index.addDevice(device, devices.getHome(device)));
        for (int order : liveOrders) {
            addToIndex(order);
            countLiveEnergy(order, 1);
            long arrivalSecond = getWaitingSince(order) == 0 ? getEarliestStart(order) : getWaitingSince(order);
            orders.set(order, ARRIVAL_STAMP, toArrivalStamp(arrivalSecond * 1000));
        }
    }

    public void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, orders, ids, schedules, waits);
        index.collectHotObjects(objects);
    }
}
