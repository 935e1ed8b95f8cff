package org.gridmarket.core.book;

import java.util.BitSet;
import java.util.List;
import org.gridmarket.core.state.Codec;

/**
 * The offers and bids that the open relief round has counted at a feeder. Between shards the sellers fill before the buyers, so
 * an order that changed during the round would leave a seller's premium unpaid. The homes of these orders are therefore
 * <i>locked</i> until the round closes: their commands are deferred, and they get no other fill.
 *
 * <p>A lock is a lease, so that a cut-off feeder keeps trading. Sellers and buyers wait for about the same two round trips, and
 * the sellers have the shorter timeout, so a slow round sells nothing. Only a fault after the sale can leave its premium unpaid.
 */
final class ReliefReservations {
    /** How long no round counts a home after one has deferred its command, so that successive rounds cannot starve the retry. */
    private static final int RETRY_WINDOW_MILLIS = 2000;

    record Reservation(int order, int home, long rowId, long watts) {}

    private final Book book;
    private final BitSet lockedHomes;
    private final BitSet retryingHomes = new BitSet();
    private List<Reservation> sales = List.of();
    private List<Reservation> purchases = List.of();
    // The real times at which each side's lease ends.
    private long salesEndMillis;
    private long purchasesEndMillis;

    private long retryEndMillis;

    ReliefReservations(Book book) {
        this.book = book;
        lockedHomes = book.orders.getLockedHomes();
    }

    List<Reservation> getReservations(boolean selling) {
        return selling ? sales : purchases;
    }

    /** Replaces one side's reservations. A {@code leaseMillis} of 0 locks no home. */
    void setReservations(boolean selling, List<Reservation> reservations, int leaseMillis) {
        if (selling) {
            sales = reservations;
            salesEndMillis = getRealMillis() + leaseMillis;
        } else {
            purchases = reservations;
            purchasesEndMillis = getRealMillis() + leaseMillis + leaseMillis / 2;
        }
        updateLocks();
    }

    boolean canReserve(int order) {
        return !retryingHomes.get(book.orders.getHome(order)) || getRealMillis() >= retryEndMillis;
    }

    /** Returns whether the home of {@code device} is locked, and if so keeps it out of the next rounds. */
    boolean deferCommand(int device) {
        int home = book.devices.getHome(device);
        if (!lockedHomes.get(home)) {
            return false;
        }
        if (getRealMillis() >= retryEndMillis) {
            retryingHomes.clear();
        }
        retryingHomes.set(home);
        retryEndMillis = getRealMillis() + RETRY_WINDOW_MILLIS;
        return true;
    }

    boolean canSell() {
        return getRealMillis() < salesEndMillis;
    }

    void expireLocks() {
        if (!lockedHomes.isEmpty()) {
            updateLocks();
        }
    }

    void releaseAll() {
        sales = List.of();
        purchases = List.of();
        updateLocks();
    }

    private void lockHomes(List<Reservation> reservations, long endMillis) {
        if (getRealMillis() < endMillis) {
            reservations.forEach(reservation -> lockedHomes.set(reservation.home));
        }
    }

    private void updateLocks() {
        int oldCount = lockedHomes.cardinality();
        lockedHomes.clear();
        lockHomes(sales, salesEndMillis);
        lockHomes(purchases, purchasesEndMillis);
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
        salesEndMillis = codec.transfer(salesEndMillis);
        purchasesEndMillis = codec.transfer(purchasesEndMillis);
        retryEndMillis = codec.transfer(retryEndMillis);
    }

    private static List<Reservation> transferReservations(Codec codec, List<Reservation> reservations) {
        return codec.transferList(
                reservations,
                new Reservation(0, 0, 0, 0),
                reservation -> new Reservation(
                        codec.transfer(reservation.order),
                        codec.transfer(reservation.home),
                        codec.transfer(reservation.rowId),
                        codec.transfer(reservation.watts)));
    }
}
