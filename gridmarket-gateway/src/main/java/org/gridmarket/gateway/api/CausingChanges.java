package org.gridmarket.gateway.api;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeValue;

/**
 * Finds the operator's change behind a curtailment or an expiry, in the record of its binding market. It finds none unless the record shows
 * that the change has lowered the capacity where the order lost energy.
 */
record CausingChanges(List<ChangeRecord> changes) {
    private static final Comparator<Restriction> LOWEST_FIRST = Comparator.comparingLong(Restriction::watts)
            .thenComparingLong(restriction -> restriction.change().getVersion());

    Optional<ChangeRecord> findChange(OrderHistory.Order order, DeviceEvent event, EventCause cause) {
        List<ChangeRecord> earlier = changes.stream()
                .filter(change -> change.getMarketId().equals(cause.bindingMarketId())
                        && change.getTimeMillis() <= event.getTimeMillis())
                .toList();
        return switch (cause.kind()) {
            case LIMIT, OUTAGE, MARGIN, BASE_LOAD -> findCurtailingChange(earlier, event, cause.kind());
            case NO_HEADROOM -> findDenyingChange(earlier, order, event.getFilledWh());
            default -> Optional.empty();
        };
    }

    private static Optional<ChangeRecord> findCurtailingChange(
            List<ChangeRecord> changes, DeviceEvent event, CauseKind kind) {
        // The cause is that of the earliest curtailed fill.
        int index = IntStream.range(0, event.getChangeCount())
                .boxed()
                .min(Comparator.comparingLong(event::getChangeStartMillis))
                .orElseThrow();
        Direction direction = event.getChangePowerWatts(index) > 0 ? Direction.EXPORT : Direction.IMPORT;
        long startMillis = event.getChangeStartMillis(index);
        if (kind == CauseKind.BASE_LOAD) {
            return findRaisedForecast(changes, direction, startMillis / BaseLoad.PERIOD_MILLIS);
        }
        return (kind == CauseKind.MARGIN
                        ? Restriction.listMargins(changes).stream()
                        : streamLimitsAndRatings(changes, direction))
                .filter(restriction ->
                        restriction.computeOverlapMillis(startMillis, event.getChangeEndMillis(index)) > 0)
                .min(LOWEST_FIRST)
                .map(Restriction::change);
    }

    /** Returns the last upload that has raised the load of {@code halfHour} in {@code direction}, unless a later one may have. */
    private static Optional<ChangeRecord> findRaisedForecast(
            List<ChangeRecord> changes, Direction direction, long halfHour) {
        for (ChangeRecord change : Lists.reverse(changes)) {
            if (change.getAction() != ChangeRecord.Action.SET_BASE_LOAD) {
                continue;
            }
            OptionalLong newWatts = findLoadWatts(change.getNewValue(), halfHour);
            OptionalLong oldWatts = findLoadWatts(change.getOldValue(), halfHour);
            if (newWatts.isEmpty() && change.getNewValue().getOmittedCount() > 0) {
                return Optional.empty();
            }
            if (newWatts.isPresent() && direction.getSign() * (newWatts.getAsLong() - oldWatts.orElse(0)) > 0) {
                return Optional.of(change);
            }
        }
        return Optional.empty();
    }

    private static OptionalLong findLoadWatts(ChangeValue value, long halfHour) {
        long listedHalfHour = 0;
        for (int index = 0; index < value.getBaseLoadWattsCount(); index++) {
            listedHalfHour += value.getBaseLoadHalfHourSteps(index);
            if (listedHalfHour == halfHour) {
                return OptionalLong.of(value.getBaseLoadWatts(index));
            }
        }
        return OptionalLong.empty();
    }

    /** Returns the lowest limit or rating that has bound the order, or a margin that has taken more. */
    private static Optional<ChangeRecord> findDenyingChange(
            List<ChangeRecord> changes, OrderHistory.Order order, long filledWh) {
        OrderTerms terms = order.terms;
        if (terms == null) {
            return Optional.empty();
        }
        long startMillis = Math.max(terms.earliestStartMillis(), order.firstEventMillis);
        Predicate<Restriction> overlapsWindow =
                restriction -> restriction.computeOverlapMillis(startMillis, terms.deadlineMillis()) > 0;
        // An order that has less energy than a period gives at full power has waited in that period.
        Predicate<Restriction> hasWaited = restriction -> filledWh
                < Units.computeEnergyWh(
                        terms.maxPowerWatts(),
                        restriction.computeOverlapMillis(startMillis, terms.deadlineMillis()) / 1000);
        Optional<Restriction> limit = streamLimitsAndRatings(
                        changes, terms.side().getDirection())
                .filter(overlapsWindow.and(hasWaited.or(restriction -> restriction.watts() < terms.maxPowerWatts())))
                .min(LOWEST_FIRST);
        return Stream.concat(
                        limit.stream(),
                        Restriction.listMargins(changes).stream().filter(hasWaited))
                .max(Comparator.comparingLong(Restriction::reductionWatts))
                .map(Restriction::change);
    }

    private static Stream<Restriction> streamLimitsAndRatings(List<ChangeRecord> changes, Direction direction) {
        return Stream.concat(
                Restriction.listLimits(changes, direction).stream(),
                Restriction.listRatings(changes, direction).stream());
    }
}
