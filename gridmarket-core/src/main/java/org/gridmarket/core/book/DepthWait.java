package org.gridmarket.core.book;

import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.RowMapping;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.ShardClock;

/**
 * Makes a feeder's fills, or its releases, beyond its slice wait for a balancing round, so that they do not trade at the next
 * tranche's price while other feeders hold better depth. After a timeout, or while the root is unreachable, they trade at that price.
 */
final class DepthWait {
    private static final int TIMEOUT_MILLIS = 3000;

    /** On a fast clock, a wait that begins at the gate must end before its slot starts. See journal/supply-depth.md. */
    static final int MARKET_TIMEOUT_MILLIS = 90_000;

    /** A reservation adds one Wh, and a request for allowance can round one away. */
    private static final int ROUNDING_WH = 2;

    private static final long NO_TARGET = Long.MAX_VALUE;

    /** @param targetWh the order's filled energy at which all that began to wait has traded, or {@link #NO_TARGET} */
    private record Deadline(long realMillis, long marketMillis, long targetWh) {
        Deadline transfer(Codec codec) {
            return new Deadline(
                    codec.transfer(realMillis),
                    codec.transfer(marketMillis),
                    codec.getVersion() > 2 ? codec.transfer(targetWh) : NO_TARGET);
        }
    }

    private final Book book;
    private final BitSet waitingSlots = new BitSet();
    private final NavigableMap<Long, Deadline> deadlinesByOrder = new TreeMap<>();

    /** A superset of the orders with a deadline. Every command resets one, and a herd makes the map too large to search for each. */
    private final BitSet timedOrders = new BitSet();

    /** By order with a deadline, the running slot's headroom that its waiting fill needs, as signed import. */
    private final NavigableMap<Long, Long> reservedWattsByOrder = new TreeMap<>();

    /** Whether a slot has been retried since {@link #pollRetry}. */
    private boolean retryDue;

    DepthWait(Book book) {
        this.book = book;
    }

    /**
     * Returns the part of a trade of {@code energyWh} in {@code row} that must wait, and starts the timeout of its order.
     *
     * @param avoidsSpread whether the part beyond the slice waits. In a suspended slot all of the trade waits, without a timeout
     */
    long deferExcess(int order, int row, long energyWh, boolean avoidsSpread) {
        int slot = Horizon.toSlot(row);
        long excessWh =
                book.slices.isSuspended(slot) ? energyWh : avoidsSpread ? book.maker.computeExcessWh(row, energyWh) : 0;
        if (excessWh == 0 || !book.boundary.canReachRoot()) {
            return 0;
        }
        if (book.slices.awaitsLevel(slot)) {
            resetTimeout(order);
        } else {
            excessWh = applyTimeout(order, energyWh, excessWh);
        }
        if (excessWh > 0) {
            waitingSlots.set(slot);
        }
        return excessWh;
    }

    /** Returns whether a round can still come before the timeout of {@code order}. */
    boolean canAwaitRound(int order) {
        Deadline deadline = deadlinesByOrder.get((long) order);
        return book.boundary.canReachRoot() && (deadline == null || !hasPassed(deadline));
    }

    /** Returns the part of {@code excessWh} that has not timed out. */
    private long applyTimeout(int order, long energyWh, long excessWh) {
        Deadline deadline = deadlinesByOrder.get((long) order);
        long timedWh = deadline == null ? 0 : deadline.targetWh - book.orders.getFilledWh(order);
        long waitingWh =
                deadline != null && hasPassed(deadline) ? IntegerMath.clamp(energyWh - timedWh, 0, excessWh) : excessWh;
        if (waitingWh > 0 && energyWh - waitingWh >= timedWh) {
            ShardClock clock = book.horizon.getClock();
            timedOrders.set(order);
            deadlinesByOrder.put(
                    (long) order,
                    new Deadline(
                            clock.getRealMillis() + TIMEOUT_MILLIS,
                            clock.getMarketMillis() + MARKET_TIMEOUT_MILLIS,
                            NO_TARGET));
        }
        return waitingWh;
    }

    /** Limits a new timeout to the next {@code waitingWh} that the order fills. A fill for which headroom arrives later gets its own. */
    void limitTimeout(int order, long waitingWh) {
        deadlinesByOrder.computeIfPresent(
                (long) order,
                (key, deadline) -> deadline.targetWh == NO_TARGET
                        ? new Deadline(
                                deadline.realMillis, deadline.marketMillis, book.orders.getFilledWh(order) + waitingWh)
                        : deadline);
    }

    /** Keeps {@code watts} more of the running slot's headroom from other orders, until the order's next fill or its timeout. */
    void reserveHeadroom(int order, long watts) {
        if (deadlinesByOrder.containsKey((long) order)) {
            reservedWattsByOrder.merge(
                    (long) order, book.orders.getDirection(order).getSign() * watts, Long::sum);
        }
    }

    /** The entry stays, so that {@link #finishPass} offers what the order leaves to the queue. */
    void releaseHeadroom(int order) {
        if (!reservedWattsByOrder.isEmpty()) {
            reservedWattsByOrder.replace((long) order, 0L);
        }
    }

    /** Returns the headroom of {@code row} that the orders other than {@code excludedOrder} have reserved. */
    long sumReservedWatts(int row, int excludedOrder) {
        if (Horizon.toSlot(row) > 0) {
            return 0;
        }
        int sign = Horizon.toDirection(row).getSign();
        long watts = 0;
        for (Map.Entry<Long, Long> entry : reservedWattsByOrder.entrySet()) {
            watts += entry.getKey() == excludedOrder ? 0 : Math.max(0, sign * entry.getValue());
        }
        return watts;
    }

    boolean hasReservations() {
        return !reservedWattsByOrder.isEmpty();
    }

    boolean hasReservation(int order) {
        return reservedWattsByOrder.containsKey((long) order) && deadlinesByOrder.containsKey((long) order);
    }

    int[] listReservingOrders(Direction direction) {
        return reservedWattsByOrder.entrySet().stream()
                .filter(entry -> direction.getSign() * entry.getValue() > 0)
                .mapToInt(entry -> entry.getKey().intValue())
                .toArray();
    }

    /** Returns the power that the waiting fills need now: their reservations without the margins for the timeout and for rounding. */
    long sumNeededWatts(Direction direction) {
        long watts = 0;
        for (int order : listReservingOrders(direction)) {
            long seconds =
                    Math.min(book.orders.getDeadline(order), book.horizon.getEndSecond(0)) - book.getWindowStart(order);
            long reservedWatts = Math.abs(reservedWattsByOrder.getOrDefault((long) order, 0L));
            long energyWh = Units.computeEnergyWh(reservedWatts, seconds - MARKET_TIMEOUT_MILLIS / 1000) - ROUNDING_WH;
            watts += energyWh > 0 ? Units.computePowerWatts(energyWh, seconds) : 0;
        }
        return watts;
    }

    void expireTimeout(int order) {
        long nowMillis = book.horizon.getClock().getRealMillis();
        deadlinesByOrder.computeIfPresent(
                (long) order, (key, deadline) -> new Deadline(nowMillis, deadline.marketMillis, deadline.targetWh));
    }

    /** Gives the order's next wait a whole timeout. */
    void resetTimeout(int order) {
        if (timedOrders.get(order)) {
            timedOrders.clear(order);
            deadlinesByOrder.remove((long) order);
        }
    }

    boolean isWaiting() {
        return !waitingSlots.isEmpty();
    }

    boolean isWaitingIn(int slot) {
        return waitingSlots.get(slot);
    }

    /** Makes the next pass over the queue consider {@code slot}. */
    void retrySlot(int slot) {
        retryDue |= waitingSlots.get(slot);
        waitingSlots.clear(slot);
        book.offers.markImproved(slot, slot + 1, ScanPriority.PROMPT);
    }

    /** Returns whether a wait has ended since the last call. */
    boolean pollRetry() {
        boolean due = retryDue;
        retryDue = false;
        return due;
    }

    void retryIfExpired() {
        if (isWaiting()
                && (!book.boundary.canReachRoot()
                        || deadlinesByOrder.values().stream().anyMatch(this::hasPassed))) {
            while (isWaiting()) {
                retrySlot(waitingSlots.nextSetBit(0));
            }
        }
    }

    private boolean hasPassed(Deadline deadline) {
        ShardClock clock = book.horizon.getClock();
        return clock.getRealMillis() >= deadline.realMillis || clock.getMarketMillis() >= deadline.marketMillis;
    }

    /** Ends the waits that have expired before a pass over the queue, or all if it has left no trade waiting. */
    void finishPass() {
        deadlinesByOrder.values().removeIf(deadline -> !isWaiting() || hasPassed(deadline));
        if (reservedWattsByOrder.keySet().retainAll(deadlinesByOrder.keySet())) {
            book.offers.markImproved(0, 1, ScanPriority.PROMPT);
        }
    }

    void closeSlot() {
        reservedWattsByOrder.clear();
        Bits.shiftDown(waitingSlots, 1);
    }

    void updateOrderRows(RowMapping mapping) {
        mapping.updateKeys(deadlinesByOrder, 0);
        markTimedOrders();
        int reservationCount = reservedWattsByOrder.size();
        mapping.updateKeys(reservedWattsByOrder, 0);
        if (reservedWattsByOrder.size() < reservationCount) {
            book.offers.markImproved(0, 1, ScanPriority.PROMPT);
        }
    }

    private void markTimedOrders() {
        deadlinesByOrder.tailMap(0L).keySet().forEach(order -> timedOrders.set(order.intValue()));
    }

    void transfer(Codec codec) {
        Deadline blank = new Deadline(0, 0, NO_TARGET);
        if (codec.getVersion() > 1) {
            codec.transferBits(waitingSlots);
        }
        if (codec.getVersion() > 2) {
            codec.transferMap(deadlinesByOrder, blank, deadline -> deadline.transfer(codec));
            markTimedOrders();
            codec.transferMap(reservedWattsByOrder, 0L, watts -> codec.transfer((long) watts));
            retryDue = codec.transfer(retryDue);
        } else if (codec.getVersion() == 2) {
            // That version has one deadline for the feeder, which still causes a retry.
            deadlinesByOrder.put((long) OrderTable.NONE, blank.transfer(codec));
        }
    }
}
