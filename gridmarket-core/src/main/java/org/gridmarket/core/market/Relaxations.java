package org.gridmarket.core.market;

import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.view.StoredPeriods;

/** Finds where an operation could raise a limit or the supply, or lower the margin. */
final class Relaxations {
    private Relaxations() {}

    /** Every change of base load counts, because it adds capacity in one of the two directions. */
    static StoredPeriods getRelaxedPeriods(Market market, Operation.OnMarket operation) {
        Capacity capacity = market.getBoundary().getCapacity();
        List<BaseLoad> loads = operation instanceof Operation.SetBaseLoad forecast ? forecast.loads() : List.of();
        List<SlotSupply> slots = operation instanceof Operation.PublishSupply supply ? supply.slots() : List.of();
        List<ScheduledLimit> limits = operation instanceof Operation.SetLimit limit ? limit.listLimits() : List.of();
        return new StoredPeriods(
                operation.marketId(),
                loads.stream()
                        .filter(load -> !capacity.isPublished(load))
                        .map(BaseLoad::startMillis)
                        .toList(),
                slots.stream()
                        .filter(market.getSupply()::isIncreasedBy)
                        .map(SlotSupply::startMillis)
                        .toList(),
                limits.stream()
                        .flatMap(limit -> findRaisedLimits(capacity, limit))
                        .toList(),
                operation instanceof Operation.SetMargin margin && margin.marginWatts() < capacity.getMarginWatts());
    }

    /** Returns the parts of the scheduled limits that {@code limit} exceeds or removes. */
    private static Stream<ScheduledLimit> findRaisedLimits(Capacity capacity, ScheduledLimit limit) {
        return capacity.listScheduledLimits().stream()
                .filter(stored -> stored.overlaps(limit.direction(), limit.startMillis(), limit.endMillis()))
                .filter(stored -> limit.watts() == ScheduledLimit.NORMAL || limit.watts() > stored.watts())
                .map(stored -> stored.withPeriod(
                        Math.max(stored.startMillis(), limit.startMillis()),
                        Math.min(stored.endMillis(), limit.endMillis())));
    }
}
