package org.gridmarket.gateway.api;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ViewProto.ScheduledLimit;

/** Finds the operator's change behind a curtailment or an expiry, in the record of its binding market. */
record CausingChanges(List<ChangeRecord> changes) {
    private record Limit(ChangeRecord addition, List<ScheduledLimit> parts) {}

    Optional<ChangeRecord> findChange(OrderHistory.Order order, DeviceEvent event, EventCause cause) {
        List<ChangeRecord> earlier = changes.stream()
                .filter(change -> change.getMarketId().equals(cause.bindingMarketId())
                        && change.getTimeMillis() <= event.getTimeMillis())
                .toList();
        OrderTerms terms = order.terms;
        return switch (cause.kind()) {
            case MARGIN -> findLast(earlier, ChangeRecord.Action.SET_MARGIN);
            case BASE_LOAD -> findLast(earlier, ChangeRecord.Action.SET_BASE_LOAD);
            case LIMIT, OUTAGE -> {
                // The cause is that of the earliest curtailed fill.
                int index = IntStream.range(0, event.getChangeCount())
                        .boxed()
                        .min(Comparator.comparingLong(event::getChangeStartMillis))
                        .orElseThrow();
                yield findLowestLimit(
                        earlier,
                        event.getChangePowerWatts(index) > 0,
                        event.getTimeMillis(),
                        event.getChangeStartMillis(index),
                        event.getChangeEndMillis(index));
            }
            case NO_HEADROOM -> {
                if (terms == null) {
                    yield Optional.empty();
                }
                long startMillis = Math.max(terms.earliestStartMillis(), order.firstEventMillis);
                yield findLowestLimit(
                        earlier, terms.side() == Side.SELL, startMillis, startMillis, terms.deadlineMillis());
            }
            default -> Optional.empty();
        };
    }

    private static Optional<ChangeRecord> findLast(List<ChangeRecord> changes, ChangeRecord.Action action) {
        return changes.stream().filter(change -> change.getAction() == action).reduce((first, second) -> second);
    }

    /** Returns the addition of the lowest limit in {@code [startMillis, endMillis)}, of those that nothing had removed by {@code keptMillis}. */
    private static Optional<ChangeRecord> findLowestLimit(
            List<ChangeRecord> changes, boolean isExport, long keptMillis, long startMillis, long endMillis) {
        Map<String, Limit> limitsById = new HashMap<>();
        for (ChangeRecord change : changes) {
            if (change.getTimeMillis() <= keptMillis) {
                for (ScheduledLimit old : change.getOldValue().getLimitsList()) {
                    limitsById.computeIfPresent(
                            old.getLimitId(), (id, limit) -> new Limit(limit.addition(), listParts(change, id)));
                }
            }
            if (change.getAction() == ChangeRecord.Action.ADD_LIMIT) {
                limitsById.put(change.getSubject(), new Limit(change, listParts(change, change.getSubject())));
            }
        }
        return limitsById.values().stream()
                .flatMap(limit -> limit.parts().stream()
                        .filter(part -> part.getIsExport() == isExport
                                && part.getStartMillis() < endMillis
                                && part.getEndMillis() > startMillis)
                        .map(part -> Map.entry(limit.addition(), part.getWatts())))
                .min(Map.Entry.<ChangeRecord, Long>comparingByValue()
                        .thenComparing(entry -> entry.getKey().getVersion()))
                .map(Map.Entry::getKey);
    }

    private static List<ScheduledLimit> listParts(ChangeRecord change, String limitId) {
        return change.getNewValue().getLimitsList().stream()
                .filter(part -> part.getLimitId().equals(limitId))
                .toList();
    }
}
