package org.gridmarket.core.book;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.core.Units;
import org.gridmarket.core.migration.ReliefLocks;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * The offers and bids that the open relief round has counted at a feeder. Between shards the sellers fill before the buyers, so both
 * sides first <i>commit</i>. Until it trades, a committed reservation counts as booked for its order, device and home. No command
 * waits for it: an order that changes pays the premium that is then left without a buyer.
 */
final class ReliefReservations {
    /** A fill rounds both its old and its added energy down. */
    private static final int ROUNDING_WH = 2;

    /** Snapshots store the ordinals. */
    enum State {
        LISTED,
        COMMITTED,
        /** The order was amended or cancelled after it had committed. It stays live until the reservation ends. */
        CHANGED
    }

    /** The {@link Reservation#maxCharge} of a commitment from before format version 5. It exceeds the price range of any slot's energy. */
    private static final long UNKNOWN_CHARGE = 1L << 50;

    /**
     * It names the order by its id, because a command for any home can move the orders to other rows.
     *
     * @param maxCharge the most that the order pays if it withdraws
     */
    record Reservation(int device, String orderId, long rowId, long watts, State state, long maxCharge) {
        boolean hasOrderAndRowOf(Reservation other) {
            return device == other.device && orderId.equals(other.orderId) && rowId == other.rowId;
        }

        Reservation withWatts(long newWatts) {
            return new Reservation(device, orderId, rowId, newWatts, state, maxCharge);
        }

        Reservation withState(State newState) {
            return new Reservation(device, orderId, rowId, watts, newState, maxCharge);
        }

        boolean isChanged() {
            return state == State.CHANGED;
        }
    }

    private final Book book;

    /** The homes that have committed or changed reservations, so that the others need no search. */
    private final BitSet committedHomes = new BitSet();

    private List<Reservation> sales = List.of();
    private List<Reservation> purchases = List.of();

    ReliefReservations(Book book) {
        this.book = book;
    }

    List<Reservation> getReservations(boolean selling) {
        return selling ? sales : purchases;
    }

    void setReservations(boolean selling, List<Reservation> reservations) {
        if (getReservations(selling).stream().anyMatch(reservation -> reservation.state == State.COMMITTED)) {
            // A pass over the queue may have left energy unfilled for these reservations.
            book.availability.markImproved(0, book.horizon.getSlotCount(), ScanPriority.PROMPT);
        }
        sales = selling ? reservations : sales;
        purchases = selling ? purchases : reservations;
        committedHomes.clear();
        streamReservations()
                .filter(reservation -> reservation.state != State.LISTED)
                .forEach(reservation -> committedHomes.set(book.devices.getHome(reservation.device)));
    }

    /** Must precede each amendment or cancel of {@code order}. */
    void markChanged(int order) {
        if (hasCommittedHome(order)) {
            setReservations(true, markChanged(order, sales));
            setReservations(false, markChanged(order, purchases));
        }
    }

    private List<Reservation> markChanged(int order, List<Reservation> reservations) {
        return reservations.stream()
                .map(reservation -> reservation.state == State.COMMITTED && isOfOrder(reservation, order)
                        ? reservation.withState(State.CHANGED)
                        : reservation)
                .toList();
    }

    boolean mayOwePremium(int order) {
        return hasCommittedHome(order)
                && streamReservations()
                        .anyMatch(reservation -> reservation.isChanged() && isOfOrder(reservation, order));
    }

    /** Returns the most that {@code order} can be charged for its changed reservations. */
    long sumMaxCharges(int order) {
        if (!hasCommittedHome(order)) {
            return 0;
        }
        return streamReservations()
                .filter(reservation -> reservation.isChanged() && isOfOrder(reservation, order))
                .mapToLong(Reservation::maxCharge)
                .sum();
    }

    /** Returns whether a fill of {@code order} in {@code slot} could take a committed order's rating, or raise its cost floor. */
    boolean conflictsWithCommitment(int order, int slot) {
        if (!hasCommittedHome(order)) {
            return false;
        }
        int row = Horizon.toRow(slot, book.orders.getDirection(order));
        return streamCommitted(row).anyMatch(reservation -> reservation.device == book.orders.getDevice(order))
                || streamCommitted(Horizon.toOppositeRow(row))
                        .anyMatch(
                                reservation -> book.devices.getHome(reservation.device) == book.orders.getHome(order));
    }

    /** Returns the energy that {@code order} must leave unfilled for its reservations. */
    long sumCommittedWh(int order) {
        if (!hasCommittedHome(order)) {
            return 0;
        }
        return streamReservations()
                .filter(reservation -> reservation.state == State.COMMITTED && isOfOrder(reservation, order))
                .mapToLong(this::computeEnergyWh)
                .sum();
    }

    private long computeEnergyWh(Reservation reservation) {
        int row = book.horizon.findTradingRow(reservation.rowId);
        return row < 0
                ? 0
                : Units.computeEnergyWh(reservation.watts, book.horizon.getRemainingSeconds(Horizon.toSlot(row)))
                        + ROUNDING_WH;
    }

    /** Returns the committed reservations whose fills would lie in {@code row}. */
    private Stream<Reservation> streamCommitted(int row) {
        long rowId = book.horizon.toRowId(row);
        long oppositeRowId = book.horizon.toRowId(Horizon.toOppositeRow(row));
        return Stream.concat(
                        sales.stream().filter(sale -> sale.rowId == oppositeRowId),
                        purchases.stream().filter(purchase -> purchase.rowId == rowId))
                .filter(reservation -> reservation.state == State.COMMITTED);
    }

    private Stream<Reservation> streamReservations() {
        return Stream.concat(sales.stream(), purchases.stream());
    }

    private boolean isOfOrder(Reservation reservation, int order) {
        return reservation.device == book.orders.getDevice(order)
                && reservation.orderId.equals(book.orders.getId(order));
    }

    private boolean hasCommittedHome(int order) {
        return committedHomes.get(book.orders.getHome(order));
    }

    boolean hasCommitments() {
        return !committedHomes.isEmpty();
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, committedHomes);
    }

    void readOrWriteFields(Codec codec) {
        sales = readOrWriteReservations(codec, sales);
        purchases = readOrWriteReservations(codec, purchases);
        codec.readOrWriteBits(committedHomes);
        ReliefLocks.skipRetries(codec);
    }

    private static List<Reservation> readOrWriteReservations(Codec codec, List<Reservation> reservations) {
        return codec.readOrWriteList(
                reservations,
                new Reservation(0, "", 0, 0, State.LISTED, 0),
                reservation -> new Reservation(
                        codec.readOrWriteField(reservation.device),
                        codec.readOrWriteField(reservation.orderId),
                        codec.readOrWriteField(reservation.rowId),
                        codec.readOrWriteField(reservation.watts),
                        State.values()[codec.readOrWriteField(reservation.state.ordinal())],
                        codec.hasFieldsOf(5) ? codec.readOrWriteField(reservation.maxCharge) : UNKNOWN_CHARGE));
    }
}
