package org.gridmarket.client;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.protocol.change.ChangeSubjects;
import org.gridmarket.protocol.v1.ChangeSubject;

/** Sends one operation of a scenario file, without the values that have been changed since the times of their rows. */
final class TimetableSender {
    /** How often rows get a ticket while concurrent changes that are not later than the rows overtake it. */
    private static final int MAX_ATTEMPT_COUNT = 8;

    private final Applier applier;
    private final List<Operation.OnMarket> omitted = new ArrayList<>();

    interface Applier {
        CompletableFuture<Void> applyRows(Operation.OnMarket operation, long timeMillis);
    }

    TimetableSender(Applier applier) {
        this.applier = applier;
    }

    /** See {@link Operations#applyFromTimetable}. */
    CompletableFuture<List<Operation.OnMarket>> sendOperation(
            Operation.OnMarket operation, ToLongFunction<Operation.OnMarket> timeFunction) {
        return sendParts(splitByTime(operation, timeFunction), timeFunction).thenApply(done -> List.copyOf(omitted));
    }

    private CompletableFuture<Void> sendParts(
            List<Operation.OnMarket> parts, ToLongFunction<Operation.OnMarket> timeFunction) {
        CompletableFuture<Void> sent = CompletableFuture.allOf();
        for (Operation.OnMarket part : parts) {
            long timeMillis = timeFunction.applyAsLong(part);
            sent = sent.thenCompose(previous -> sendRows(part, timeMillis, 1));
        }
        return sent;
    }

    private CompletableFuture<Void> sendRows(Operation.OnMarket operation, long timeMillis, int attemptCount) {
        return applier.applyRows(operation, timeMillis).exceptionallyCompose(failure -> {
            if (!(Futures.unwrap(failure) instanceof ClientException exception)
                    || exception.getKind() != ClientException.Kind.SUPERSEDED) {
                return CompletableFuture.failedFuture(failure);
            }
            List<ChangeSubject> changed = exception.getChangedSubjects();
            if (changed.isEmpty()) {
                return attemptCount < MAX_ATTEMPT_COUNT
                        ? sendRows(operation, timeMillis, attemptCount + 1)
                        : CompletableFuture.failedFuture(failure);
            }
            List<Operation.OnMarket> changedParts = selectParts(operation, changed, /* isInside= */ true);
            if (changedParts.isEmpty()) {
                omitted.add(operation);
                return CompletableFuture.allOf();
            }
            omitted.addAll(changedParts);
            return sendParts(selectParts(operation, changed, /* isInside= */ false), part -> timeMillis);
        });
    }

    /** Returns parts whose rows have one time each, the earliest first. */
    private static List<Operation.OnMarket> splitByTime(
            Operation.OnMarket operation, ToLongFunction<Operation.OnMarket> timeFunction) {
        if (!(operation instanceof Operation.PublishSupply supply)) {
            return List.of(operation);
        }
        Map<Long, List<SlotSupply>> slotsByTime = supply.slots().stream()
                .collect(Collectors.groupingBy(
                        slot -> timeFunction.applyAsLong(new Operation.PublishSupply(supply.marketId(), List.of(slot))),
                        TreeMap::new,
                        Collectors.toList()));
        return slotsByTime.values().stream()
                .<Operation.OnMarket>map(slots -> new Operation.PublishSupply(supply.marketId(), slots))
                .toList();
    }

    /** Returns the parts of {@code operation} inside or outside {@code subjects}. A margin has no parts. */
    private static List<Operation.OnMarket> selectParts(
            Operation.OnMarket operation, List<ChangeSubject> subjects, boolean isInside) {
        RangeSet<Long> periods = selectPeriods(subjects.stream(), isInside);
        if (operation instanceof Operation.PublishSupply supply) {
            List<SlotSupply> slots = supply.slots().stream()
                    .filter(slot -> periods.contains(slot.startMillis()))
                    .toList();
            return slots.isEmpty() ? List.of() : List.of(new Operation.PublishSupply(supply.marketId(), slots));
        }
        if (operation instanceof Operation.SetBaseLoad forecast) {
            List<BaseLoad> loads = forecast.loads().stream()
                    .filter(load -> periods.contains(load.startMillis()))
                    .toList();
            return loads.isEmpty() ? List.of() : List.of(new Operation.SetBaseLoad(forecast.marketId(), loads));
        }
        return operation instanceof Operation.SetLimit limit
                ? Stream.of(Direction.values())
                        .filter(direction -> limit.getWatts(direction) != ScheduledLimit.UNCHANGED)
                        .flatMap(direction -> selectLimits(limit, direction, subjects, isInside))
                        .toList()
                : List.of();
    }

    private static Stream<Operation.OnMarket> selectLimits(
            Operation.SetLimit limit, Direction direction, List<ChangeSubject> subjects, boolean isInside) {
        ChangeSubject.Kind kind = ChangeSubjects.getLimitKind(direction);
        return selectPeriods(subjects.stream().filter(subject -> subject.getKind() == kind), isInside)
                .subRangeSet(Range.closedOpen(limit.startMillis(), limit.endMillis()))
                .asRanges()
                .stream()
                .map(period -> new Operation.SetLimit(
                        limit.marketId(),
                        period.lowerEndpoint(),
                        period.upperEndpoint(),
                        direction == Direction.IMPORT ? limit.importLimitWatts() : ScheduledLimit.UNCHANGED,
                        direction == Direction.EXPORT ? limit.exportLimitWatts() : ScheduledLimit.UNCHANGED,
                        limit.replace()));
    }

    private static RangeSet<Long> selectPeriods(Stream<ChangeSubject> subjects, boolean isInside) {
        RangeSet<Long> periods =
                TreeRangeSet.create(subjects.map(subject -> Range.closedOpen(subject.getFirst(), subject.getLast() + 1))
                        .toList());
        return isInside ? periods : periods.complement();
    }
}
