package org.gridmarket.core.book;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gridmarket.core.Units;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * The offers and bids that the open relief round has counted at a feeder. Between shards the sellers fill before the buyers, so
 * an order that changed during the round would leave a seller's premium unpaid. These orders are therefore
 * <i>locked</i> until they have traded, the round has closed or the slot has ended: commands for them are deferred, and no other fill
 * may take what their reservations need.
 */
final class ReliefReservations {
    /** How long no round counts a home after one has deferred its command, so that successive rounds cannot starve the retry. */
    private static final int RETRY_WINDOW_MILLIS = 2000;

    /** A fill rounds both its old and its added energy down. */
    private static final int ROUNDING_WH = 2;

    /** It names the order by its id, because a command for any home can move the orders to other rows. */
    record Reservation(int device, String orderId, long rowId, long watts, boolean locked) {
        boolean isOfOrder(int otherDevice, String otherOrderId) {
            return device == otherDevice && orderId.equals(otherOrderId);
        }

        Reservation withWatts(long newWatts) {
            return new Reservation(device, orderId, rowId, newWatts, locked);
        }
    }

    private final Book book;
    /** The homes that have a lock, so that the others need no search. */
    private final BitSet lockedHomes = new BitSet();

    private final BitSet retryingHomes = new BitSet();
    private List<Reservation> sales = List.of();
    private List<Reservation> purchases = List.of();
    private long retryEndMillis;

    ReliefReservations(Book book) {
        this.book = book;
    }

    List<Reservation> getReservations(boolean selling) {
        return selling ? sales : purchases;
    }

    void setReservations(boolean selling, List<Reservation> reservations) {
        if (getReservations(selling).stream().anyMatch(Reservation::locked)) {
            // A pass over the queue may have left energy unfilled for these locks.
            book.offers.markImproved(0, book.horizon.getSlotCount(), ScanPriority.PROMPT);
        }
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
        return lockedHomes.get(home) && deferChange(home, lock -> lock.isOfOrder(device, command.orderId()));
    }

    /** Does the same for the removal of {@code device}, which withdraws all of its orders. */
    boolean deferRemoval(int device) {
        return deferChange(book.devices.getHome(device), lock -> lock.device == device);
    }

    private boolean deferChange(int home, Predicate<Reservation> conflicts) {
        if (streamLocks().noneMatch(conflicts)) {
            return false;
        }
        if (getRealMillis() >= retryEndMillis) {
            retryingHomes.clear();
        }
        retryingHomes.set(home);
        retryEndMillis = getRealMillis() + RETRY_WINDOW_MILLIS;
        return true;
    }

    /** Returns whether a fill of {@code order} in {@code slot} could take a locked order's rating, or raise its cost floor. */
    boolean conflictsWithLock(int order, int slot) {
        if (!lockedHomes.get(book.orders.getHome(order))) {
            return false;
        }
        int row = Horizon.toRow(slot, book.orders.getDirection(order));
        return streamLocks(row).anyMatch(lock -> lock.device == book.orders.getDevice(order))
                || streamLocks(Horizon.toOppositeRow(row))
                        .anyMatch(lock -> book.devices.getHome(lock.device) == book.orders.getHome(order));
    }

    /** Returns the energy that {@code order} must leave unfilled for its locks. */
    long sumLockedWh(int order) {
        if (!lockedHomes.get(book.orders.getHome(order))) {
            return 0;
        }
        return streamLocks()
                .filter(lock -> lock.isOfOrder(book.orders.getDevice(order), book.orders.getId(order)))
                .mapToLong(lock -> {
                    int slot = Horizon.toSlot(book.horizon.findTradingRow(lock.rowId));
                    return Units.computeEnergyWh(lock.watts, book.horizon.getRemainingSeconds(slot)) + ROUNDING_WH;
                })
                .sum();
    }

    /** Returns the locks whose fills would lie in {@code row}. */
    private Stream<Reservation> streamLocks(int row) {
        long rowId = book.horizon.toRowId(row);
        long oppositeRowId = book.horizon.toRowId(Horizon.toOppositeRow(row));
        return Stream.concat(
                        sales.stream().filter(sale -> sale.rowId == oppositeRowId),
                        purchases.stream().filter(purchase -> purchase.rowId == rowId))
                .filter(Reservation::locked);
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
        setReservations(true, List.of());
        setReservations(false, List.of());
    }

    private void updateLocks() {
        lockedHomes.clear();
        streamLocks().forEach(lock -> lockedHomes.set(book.devices.getHome(lock.device)));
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
