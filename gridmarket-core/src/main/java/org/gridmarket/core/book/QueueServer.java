package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.time.Horizon;

/** One pass over what waits at a feeder: first the pending releases, then the queued orders by rank. */
final class QueueServer {
    /** After this many orders in a row that can no longer book, filtering the rest is cheaper than sorting it. */
    private static final int MAX_SKIPPED_COUNT = 24;

    private final Book book;
    private final OrderTable orders;
    private final ScheduleUpdater scheduleUpdater;
    private final Matcher matcher;
    private final Releaser releaser;
    private final OrderCloser closer;

    QueueServer(Book book, ScheduleUpdater scheduleUpdater, Matcher matcher, Releaser releaser, OrderCloser closer) {
        this.book = book;
        this.scheduleUpdater = scheduleUpdater;
        this.matcher = matcher;
        this.releaser = releaser;
        this.closer = closer;
        orders = book.orders;
    }

    void servePendingReleases() {
        if (!releaser.pollRetry()) {
            return;
        }
        for (int order = 0; order < orders.getRowCount() && orders.getReleasePendingCount() > 0; order++) {
            if (orders.isReleasePending(order)) {
                long filledWh = orders.getFilledWh(order);
                scheduleUpdater.begin(order);
                releaser.releaseExcess(order);
                scheduleUpdater.commitAndEmitChanges(order, EventType.RELEASED);
                if (orders.getFilledWh(order) < filledWh) {
                    orders.setDeferred(order, false);
                }
                book.markWindowImproved(order, ScanPriority.ROUTINE);
                closer.closeIfReleased(order);
            }
        }
    }

    /** Lets a deferred order book ahead again if its advance share has grown. */
    void reviewAdvanceShares() {
        for (int order = 0; order < orders.getRowCount(); order++) {
            if (orders.isQueued(order) && orders.isDeferred(order)) {
                orders.setDeferred(order, orders.getFilledWh(order) >= book.policy.computeAdvanceLimitWh(order));
            }
        }
    }

    void serveOrders() {
        int[] openRows = book.availability.reopenImprovedRows();
        for (Direction direction : Direction.BOTH) {
            serveOrders(direction, filterRows(openRows, row -> Horizon.toDirection(row) == direction));
        }
    }

    private static int[] filterRows(int[] rows, IntPredicate filter) {
        int[] kept = new int[rows.length];
        int count = 0;
        for (int row : rows) {
            if (filter.test(row)) {
                kept[count++] = row;
            }
        }
        return Arrays.copyOf(kept, count);
    }

    private void serveOrders(Direction direction, int[] openRows) {
        if (openRows.length == 0) {
            return;
        }
        int[] unlimitedRows = filterRows(openRows, row -> !book.availability.isLimitedByAdvanceShare(row));
        IntPredicate canBook = order -> orders.isQueued(order)
                && orders.getDirection(order) == direction
                && canBookAny(order, orders.isDeferred(order) ? unlimitedRows : openRows);
        RankedOrders candidates = book.scratch.rankedOrders;
        candidates.select(book, canBook);
        book.scratch.queueBudget.consume(orders.getRowCount() + candidates.size() * ScanBudget.RANKING_COST);
        int maxMinWatts = findMaxMinimumWatts();
        IntList yieldingOrders = new IntArrayList(0);
        int skippedCount = 0;
        for (int index = 0; index < candidates.size() && isAnyOpen(openRows); index++) {
            int order = candidates.get(index);
            if (!yieldingOrders.isEmpty() && orders.getLevel(order) > orders.getLevel(yieldingOrders.getInt(0))) {
                serveUnusedRoom(yieldingOrders);
            }
            if (canBook.test(order)) {
                int position = index;
                if (isTooShortForRequest(order, openRows)
                        || serveOrder(
                                order,
                                (row, watts) -> watts < maxMinWatts ? findNextMinimumWatts(position, row, watts) : 0)) {
                    yieldingOrders.add(order);
                }
                skippedCount = 0;
            } else if (++skippedCount == MAX_SKIPPED_COUNT) {
                candidates.retainUnsorted(canBook);
            }
        }
        serveUnusedRoom(yieldingOrders);
        if (!isAnyOpen(openRows) || !book.horizon.hasReachedGate(Horizon.toSlot(openRows[0]))) {
            return;
        }
        // What is left goes to the orders that yielded a part slot.
        candidates.retainAll(order -> orders.getEarliestStart(order) > book.horizon.getTradingSecond()
                && book.horizon.hasReachedGate(book.getFirstSlot(order)));
        for (int index = 0; index < candidates.size() && isAnyOpen(openRows); index++) {
            int order = candidates.get(index);
            if (canBook.test(order)) {
                scheduleUpdater.begin(order);
                matcher.fill(order);
                scheduleUpdater.commitAndEmitChanges(order, EventType.FILLED);
            }
        }
    }

    /** Such an order has added nothing to the feeder's grant, so it follows the orders of its level that have. */
    private boolean isTooShortForRequest(int order, int[] openRows) {
        long deadlineSecond = orders.getDeadline(order);
        long startSecond =
                Math.max(book.getWindowStart(order), book.horizon.getStartSecond(Horizon.toSlot(openRows[0])));
        // At the end of a slot every order is that short.
        return deadlineSecond - startSecond < Matcher.MIN_REQUEST_SECONDS
                && deadlineSecond < book.horizon.getEndSecond(book.getEndSlot(order) - 1);
    }

    /** Returns whether the order has left room for the minimum power of a later one. */
    private boolean serveOrder(int order, MinimumPowerRoom.NextMinimum nextMinimum) {
        scheduleUpdater.begin(order);
        boolean hasLeftRoom = matcher.fillAheadOfOthers(order, nextMinimum);
        book.scratch.queueBudget.consumeFill();
        scheduleUpdater.commitAndEmitChanges(order, EventType.FILLED);
        return hasLeftRoom;
    }

    /** Gives {@code yieldingOrders} the room that they have left and that no order of their level has taken. */
    private void serveUnusedRoom(IntList yieldingOrders) {
        yieldingOrders.intStream().filter(orders::isQueued).forEach(order -> serveOrder(order, (row, watts) -> 0));
        yieldingOrders.clear();
    }

    private int findMaxMinimumWatts() {
        int watts = 0;
        for (int order = 0; order < orders.getRowCount(); order++) {
            watts = Math.max(watts, orders.isQueued(order) ? orders.getMinWatts(order) : 0);
        }
        return watts;
    }

    /**
     * Returns the power with which the next candidate after {@code index} can start in {@code row}. It is 0 if that one has a lower
     * level, or if one of the next few can take {@code remainingWatts}, other than a lower level in the place of gold.
     */
    private int findNextMinimumWatts(int index, int row, long remainingWatts) {
        RankedOrders candidates = book.scratch.rankedOrders;
        int waitingOrder = OrderTable.NONE;
        for (int next = index + 1; next < Math.min(candidates.size(), index + MAX_SKIPPED_COUNT); next++) {
            int order = candidates.get(next);
            if (waitingOrder != OrderTable.NONE && isGoldAbove(waitingOrder, order)) {
                break;
            }
            if (canBook(order, row) && !(orders.isDeferred(order) && book.availability.isLimitedByAdvanceShare(row))) {
                int bookedWatts = getBookedWatts(order, Horizon.toSlot(row));
                if (bookedWatts + remainingWatts < orders.getMinWatts(order)) {
                    waitingOrder = waitingOrder == OrderTable.NONE ? order : waitingOrder;
                } else if (bookedWatts + remainingWatts <= orders.getUsableWatts(order)) {
                    return 0;
                }
            }
        }
        return waitingOrder == OrderTable.NONE || orders.getLevel(waitingOrder) > orders.getLevel(candidates.get(index))
                ? 0
                : orders.getMinWatts(waitingOrder);
    }

    private boolean isGoldAbove(int order, int otherOrder) {
        return orders.getLevel(order) == 0 && orders.getLevel(otherOrder) > 0 && matcher.outranksLowerLevels(order);
    }

    private int getBookedWatts(int order, int slot) {
        orders.loadSchedule(order, book.scratch.otherSchedule);
        return book.scratch.otherSchedule.getPeakWatts(
                book.horizon.getStartSecond(slot), book.horizon.getEndSecond(slot));
    }

    private boolean isAnyOpen(int[] rows) {
        for (int row : rows) {
            if (book.availability.isOpenTo(row, 0)) {
                return true;
            }
        }
        return false;
    }

    private boolean canBookAny(int order, int[] rows) {
        for (int row : rows) {
            if (canBook(order, row)) {
                return true;
            }
        }
        return false;
    }

    private boolean canBook(int order, int row) {
        int slot = Horizon.toSlot(row);
        return book.availability.isOpenTo(row, orders.getLevel(order))
                && book.availability.getCost(row) <= orders.getMaxCost(order)
                && book.horizon.getStartSecond(slot) < orders.getDeadline(order)
                && book.horizon.getEndSecond(slot) > orders.getEarliestStart(order);
    }
}
