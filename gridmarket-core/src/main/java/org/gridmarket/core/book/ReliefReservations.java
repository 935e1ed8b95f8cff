package org.gridmarket.core.book;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * The offers and bids that the open relief round has counted at a feeder. Between shards the sellers fill before the buyers, so
 * an order that changed during the round would leave a seller's premium unpaid. The homes of these orders are therefore
 * <i>locked</i> until they have traded, the round has closed or the slot has ended: their conflicting commands are deferred, and
 * their queued orders get no other fill.
 */
final class ReliefReservations {
    /** How long no round counts a home after one has deferred its command, so that successive rounds cannot starve the retry. */
    private static final int RETRY_WINDOW_MILLIS = 2000;

    /** It names the order by its id, because a command for any home can move the orders to other rows. */
    record Reservation(int device, String orderId, long rowId, long watts, boolean locked) {
        Reservation withWatts(long newWatts) {
            return new Reservation(device, orderId, rowId, newWatts, locked);
        }
    }

    private final Book book;
    private final BitSet lockedHomes;
    private final BitSet retryingHomes = new BitSet();
    private List<Reservation> sales = List.of();
    private List<Reservation> purchases = List.of();
    private long retryEndMillis;

    ReliefReservations(Book book) {
        this.book = book;
        lockedHomes = book.orders.getLockedHomes();
    }

    List<Reservation> getReservations(boolean selling) {
        return selling ? sales : purchases;
    }

    void setReservations(boolean selling, List<Reservation> reservations) {
        sales = selling ? reservations : sales;
        purchases = selling ? purchases : reservations;
        updateLocks();
    }

    /** A pending release could leave the order needing more than its reservation to reach its minimum power. */
    boolean canReserve(int order) {
        return !book.orders.isReleasePending(order)
                && (!retryingHomes.get(book.orders.getHome(order)) || getRealMillis() >= retryEndMillis);
    }

    /** Returns whether {@code command} conflicts with a lock, and if so keeps the home out of the next rounds. */
    boolean deferCommand(int device, Command command) {
        int home = book.devices.getHome(device);
        if (!lockedHomes.get(home) || streamLocks().noneMatch(lock -> conflictsWith(lock, device, command))) {
            return false;
        }
        if (getRealMillis() >= retryEndMillis) {
            retryingHomes.clear();
        }
        retryingHomes.set(home);
        retryEndMillis = getRealMillis() + RETRY_WINDOW_MILLIS;
        return true;
    }

    /** Another order of the home in the locked slot could take the device's rating, or raise the locked order's cost floor. */
    private boolean conflictsWith(Reservation lock, int device, Command command) {
        if (lock.device == device && lock.orderId.equals(command.orderId())) {
            return true;
        }
        OrderTerms terms = command.terms();
        int slot = Horizon.toSlot(book.horizon.findTradingRow(lock.rowId));
        return terms != null
                && book.devices.getHome(lock.device) == book.devices.getHome(device)
                && terms.earliestStartMillis() < book.horizon.getEndSecond(slot) * 1000
                && terms.deadlineMillis() > book.horizon.getStartMillis(slot);
    }

    private Stream<Reservation> streamLocks() {
        return Stream.concat(sales.stream(), purchases.stream())
                .filter(reservation -> reservation.locked && book.horizon.findTradingRow(reservation.rowId) >= 0);
    }

    boolean hasLocks() {
        return !lockedHomes.isEmpty();
    }

    void expireLocks() {
        if (hasLocks()) {
            updateLocks();
        }
    }

    void releaseAll() {
        sales = List.of();
        purchases = List.of();
        updateLocks();
    }

    private void updateLocks() {
        int oldCount = lockedHomes.cardinality();
        lockedHomes.clear();
        streamLocks().forEach(lock -> lockedHomes.set(book.devices.getHome(lock.device)));
        if (lockedHomes.cardinality() < oldCount) {
            // A pass over the queue may have skipped these homes.
            book.offers.markImproved(0, book.horizon.getSlotCount(), ScanPriority.PROMPT);
        }
    }

    private long getRealMillis() {
        return book.horizon.getClock().getRealMillis();
    }

    void transfer(Codec codec) {
        sales = transferReservations(codec, sales);
        purchases = transferReservations(codec, purchases);
        codec.transferBits(lockedHomes);
        codec.transferBits(retryingHomes);
        retryEndMillis = codec.transfer(retryEndMillis);
    }

    private static List<Reservation> transferReservations(Codec codec, List<Reservation> reservations) {
        return codec.transferList(
                reservations,
                new Reservation(0, "", 0, 0, false),
                reservation -> new Reservation(
                        codec.transfer(reservation.device),
                        codec.transfer(reservation.orderId),
                        codec.transfer(reservation.rowId),
                        codec.transfer(reservation.watts),
                        codec.transfer(reservation.locked)));
    }
}
