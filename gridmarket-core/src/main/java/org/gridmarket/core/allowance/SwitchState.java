package org.gridmarket.core.allowance;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/**
 * One market's part in the open {@linkplain FeederSwitch switches} of feeders. Until the operator confirms a switch, its feeder may be
 * connected to either parent, so every ancestor on one path only must fit both with and without it.
 */
public final class SwitchState {
    /**
     * A feeder's bounds, which cannot rise until its switch ends.
     *
     * @param wattsByRowId the net flexible flow, at least 0, of each row that has fills
     */
    public record FeederFlow(Forecast baseLoad, NavigableMap<Long, Long> wattsByRowId) {
        private static final FeederFlow NONE = new FeederFlow(Forecast.EMPTY, new TreeMap<>());

        private FeederFlow readOrWriteFields(Codec codec) {
            FeederFlow flow = new FeederFlow(
                    baseLoad.readOrWriteFields(codec), codec.isReading() ? new TreeMap<>() : wattsByRowId);
            codec.readOrWriteMap(flow.wattsByRowId, 0L, watts -> codec.readOrWriteField((long) watts));
            return flow;
        }
    }

    /**
     * @param flow on the new path, its rows hold the allowance that has come with the feeder and does not fit an ancestor
     * @param isDetached whether the feeder has left this market's subtree, as it does on the old path
     */
    private record Reservation(String feederId, FeederFlow flow, boolean isDetached, MeteredFeeder meteredFeeder) {}

    private final Horizon horizon;
    private List<Reservation> reservations = List.of();

    /** For each feeder that has ever left this parent, a bound on the versions of the summaries that it had sent by then. */
    private final Map<String, Long> lastVersionsByFormerChildId = new TreeMap<>();

    // Only a feeder has these.
    private @Nullable FeederSwitch ownSwitch;
    private FeederFlow ownFlow = FeederFlow.NONE;

    SwitchState(Horizon horizon) {
        this.horizon = horizon;
    }

    public @Nullable FeederSwitch getOwnSwitch() {
        return ownSwitch;
    }

    public void setOwnSwitch(@Nullable FeederSwitch newSwitch) {
        ownSwitch = newSwitch;
        ownFlow = newSwitch == null ? FeederFlow.NONE : ownFlow;
    }

    public FeederFlow getOwnFlow() {
        return ownFlow;
    }

    public void setOwnFlow(FeederFlow flow) {
        ownFlow = flow;
    }

    /** Returns whether this market is a feeder whose old ancestors reserve its flow. */
    public boolean isTransferred() {
        return ownSwitch != null && ownSwitch.phase() != FeederSwitch.Phase.PREPARING;
    }

    public void addFormerChild(String feederId) {
        lastVersionsByFormerChildId.put(feederId, horizon.getClock().computeNextEpochVersion() - 1);
    }

    /** Records a child that has left in lost entries, or whose arrival it has lost itself. */
    public void addFormerChild(String feederId, Update rejection) {
        lastVersionsByFormerChildId.put(feederId, rejection.version);
    }

    public boolean isFormerChild(String marketId) {
        return lastVersionsByFormerChildId.containsKey(marketId);
    }

    /** Returns whether a former child has sent {@code update} after it left, which it does only if a recovery has lost its transfer. */
    public boolean followsDeparture(String childId, Update update) {
        return update.version > lastVersionsByFormerChildId.getOrDefault(childId, Long.MAX_VALUE);
    }

    public boolean hasReservations() {
        return !reservations.isEmpty();
    }

    public List<String> listReservedFeederIds() {
        return reservations.stream().map(Reservation::feederId).toList();
    }

    /** Returns the transferred feeders that have left this market's subtree. */
    public List<String> listDetachedFeederIds() {
        return reservations.stream()
                .filter(Reservation::isDetached)
                .map(Reservation::feederId)
                .toList();
    }

    private Reservation getReservation(String feederId) {
        return reservations.stream()
                .filter(reservation -> reservation.feederId.equals(feederId))
                .findAny()
                .orElseThrow();
    }

    public FeederFlow getReservedFlow(String feederId) {
        return getReservation(feederId).flow;
    }

    public void setReservedFlow(String feederId, FeederFlow flow) {
        Reservation old = getReservation(feederId);
        putReservation(new Reservation(feederId, flow, old.isDetached, old.meteredFeeder));
    }

    public MeteredFeeder getMeteredFeeder(String feederId) {
        return getReservation(feederId).meteredFeeder;
    }

    void setMeteredFeeder(String feederId, MeteredFeeder meteredFeeder) {
        Reservation old = getReservation(feederId);
        putReservation(new Reservation(feederId, old.flow, old.isDetached, meteredFeeder));
    }

    /** Returns the sum of {@code function} over the feeders of all reservations. */
    long sumOverMeteredFeeders(ToLongFunction<MeteredFeeder> function) {
        return reservations.stream()
                .map(Reservation::meteredFeeder)
                .mapToLong(function)
                .sum();
    }

    public void addReservation(String feederId, FeederFlow flow, boolean isDetached) {
        putReservation(new Reservation(feederId, flow, isDetached, MeteredFeeder.NONE));
    }

    private void putReservation(Reservation reservation) {
        removeReservation(reservation.feederId);
        reservations =
                Stream.concat(reservations.stream(), Stream.of(reservation)).toList();
    }

    /**
     * Returns the part of a child's {@code releasedWatts} that this market must release at once, and counts it as released. An ancestor has
     * granted it beyond its capacity, for a transferred feeder alone.
     */
    public long repayBorrowedWatts(int row, long releasedWatts) {
        long repaidWatts = 0;
        for (int index = 0; index < reservations.size(); index++) {
            Reservation reservation = reservations.get(index);
            long watts = Math.min(getFlexibleWatts(reservation.flow, row), releasedWatts - repaidWatts);
            if (!reservation.isDetached && watts > 0) {
                reservation.flow.wattsByRowId.merge(horizon.toRowId(row), -watts, Long::sum);
                repaidWatts += watts;
            }
        }
        return repaidWatts;
    }

    /** Returns whether a child may have to repay allowance in {@code row}, given whether the allowances exceed this market's capacity. */
    public boolean mayAwaitRepayment(int row, boolean hasExcess) {
        return reservations.stream()
                .anyMatch(reservation ->
                        !reservation.isDetached && (hasExcess || getFlexibleWatts(reservation.flow, row) > 0));
    }

    public void removeReservation(String feederId) {
        reservations = reservations.stream()
                .filter(reservation -> !reservation.feederId.equals(feederId))
                .toList();
    }

    /** Returns the part of {@code capacityWatts} that a feeder's own switch leaves in {@code row}. */
    long restrictCapacity(int row, long capacityWatts) {
        return ownSwitch != null ? Math.min(capacityWatts, getFlexibleWatts(ownFlow, row)) : capacityWatts;
    }

    /** Returns by how much the flow in {@code row} may exceed that of the market's subtree, depending on where the feeders are connected. */
    long sumReservedWatts(int row) {
        long watts = 0;
        for (int index = 0; index < reservations.size(); index++) {
            Reservation reservation = reservations.get(index);
            watts += Math.max(
                    0,
                    reservation.isDetached
                            ? sumFlowWatts(reservation.flow, row)
                            : -reservation.flow.baseLoad.getPublishedWatts(
                                    horizon.getStartMillis(Horizon.toSlot(row)), Horizon.toDirection(row)));
        }
        return watts;
    }

    /**
     * Returns the base load that the common ancestor must allow for this market during its outage. That is 0 W, corrected for each feeder that
     * counts on one path and may be connected to the other.
     */
    LoadRange computeOutageRange() {
        LoadRange total = LoadRange.EMPTY;
        for (Reservation reservation : reservations) {
            LoadRange range = reservation.flow.baseLoad.getPublishedRange().spanWith(LoadRange.EMPTY);
            total = total.plus(reservation.isDetached ? range.negate() : range);
        }
        return total;
    }

    /** Returns whether {@code row} has reserved fills that would not fit its {@code capacity} even without any other fill. */
    public boolean hasExcessFills(int row, Capacity capacity) {
        return reservations.stream()
                .anyMatch(reservation -> reservation.isDetached
                        && reservation.flow.wattsByRowId.containsKey(horizon.toRowId(row))
                        && (capacity.isOutage(row)
                                || capacity.getWatts(row) < Math.min(0, sumFlowWatts(reservation.flow, row))));
    }

    private long sumFlowWatts(FeederFlow flow, int row) {
        return getBaseWatts(flow, row) + getFlexibleWatts(flow, row);
    }

    private long getBaseWatts(FeederFlow flow, int row) {
        return flow.baseLoad.getFlowWatts(horizon.getStartMillis(Horizon.toSlot(row)), Horizon.toDirection(row));
    }

    private long getFlexibleWatts(FeederFlow flow, int row) {
        return flow.wattsByRowId.getOrDefault(horizon.toRowId(row), 0L);
    }

    void readOrWriteFields(Codec codec) {
        lastVersionsByFormerChildId.putAll(readOrWriteVersions(codec, lastVersionsByFormerChildId));
        reservations = codec.readOrWriteList(
                reservations,
                new Reservation("", FeederFlow.NONE, false, MeteredFeeder.NONE),
                reservation -> new Reservation(
                        codec.readOrWriteField(reservation.feederId),
                        reservation.flow.readOrWriteFields(codec),
                        codec.readOrWriteField(reservation.isDetached),
                        reservation.meteredFeeder.readOrWriteFields(codec)));
        if (codec.readOrWriteField(ownSwitch != null)) {
            FeederSwitch stored = Objects.requireNonNullElse(
                    ownSwitch, new FeederSwitch(FeederSwitch.Phase.PREPARING, List.of(), List.of(), Map.of()));
            ownSwitch = new FeederSwitch(
                    FeederSwitch.Phase.valueOf(
                            codec.readOrWriteField(stored.phase().name())),
                    codec.readOrWriteList(stored.oldAncestorIds(), "", codec::readOrWriteField),
                    codec.readOrWriteList(stored.newAncestorIds(), "", codec::readOrWriteField),
                    readOrWriteVersions(codec, stored.versionsByMarketId()));
            ownFlow = ownFlow.readOrWriteFields(codec);
        }
    }

    private static Map<String, Long> readOrWriteVersions(Codec codec, Map<String, Long> versionsByMarketId) {
        Map<String, Long> result = new TreeMap<>();
        for (String marketId :
                codec.readOrWriteList(List.copyOf(versionsByMarketId.keySet()), "", codec::readOrWriteField)) {
            result.put(marketId, codec.readOrWriteField((long) versionsByMarketId.getOrDefault(marketId, 0L)));
        }
        return result;
    }
}
