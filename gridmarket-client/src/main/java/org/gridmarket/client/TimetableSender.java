package org.gridmarket.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.protocol.v1.ChangeSubject;
import org.jspecify.annotations.Nullable;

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
        CompletableFuture<Void> sent = CompletableFuture.allOf();
        for (Operation.OnMarket part : splitByTime(operation, timeFunction)) {
            long timeMillis = timeFunction.applyAsLong(part);
            sent = sent.thenCompose(previous -> sendRows(part, timeMillis, 1));
        }
        return sent.thenApply(done -> List.copyOf(omitted));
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
            LongPredicate isChanged = startMillis -> changed.stream()
                    .anyMatch(subject -> subject.getFirst() <= startMillis && startMillis <= subject.getLast());
            Operation.OnMarket changedPart = selectValues(operation, isChanged);
            Operation.OnMarket remainder = selectValues(operation, isChanged.negate());
            if (changedPart == null || remainder == null) {
                omitted.add(operation);
                return CompletableFuture.allOf();
            }
            omitted.add(changedPart);
            return sendRows(remainder, timeMillis, attemptCount);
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

    /** Returns the slots or half hours whose start passes {@code filter}, or null if there are none. */
    private static Operation.@Nullable OnMarket selectValues(Operation.OnMarket operation, LongPredicate filter) {
        if (operation instanceof Operation.PublishSupply supply) {
            List<SlotSupply> slots = supply.slots().stream()
                    .filter(slot -> filter.test(slot.startMillis()))
                    .toList();
            return slots.isEmpty() ? null : new Operation.PublishSupply(supply.marketId(), slots);
        }
        if (operation instanceof Operation.SetBaseLoad forecast) {
            List<BaseLoad> loads = forecast.loads().stream()
                    .filter(load -> filter.test(load.startMillis()))
                    .toList();
            return loads.isEmpty() ? null : new Operation.SetBaseLoad(forecast.marketId(), loads);
        }
        return null;
    }
}
