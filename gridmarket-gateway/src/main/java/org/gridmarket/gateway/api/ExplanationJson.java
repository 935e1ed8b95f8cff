package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.view.Explanation;
import org.jspecify.annotations.Nullable;

/** Why a live order has the schedule that it has. */
record ExplanationJson(
        String feederId,
        OrderJson order,
        int rank,
        int queuedAheadCount,
        BigDecimal homeShortfallPercent,
        BigDecimal levelShortfallPercent,
        BigDecimal advanceLimitKwh,
        BigDecimal countedKwh,
        List<Slot> slots,
        List<EndedOrderJson.Shortfall> shortfalls,
        List<ChangeJson> changes) {

    /** @param history the sum of the order's events, or null if none is retained */
    static ExplanationJson of(Explanation explanation, @Nullable EndedOrderJson history) {
        return new ExplanationJson(
                explanation.feederId(),
                OrderJson.of(explanation.order()),
                explanation.rank(),
                explanation.queuedAheadCount(),
                toPercent(explanation.homeShortfallPpm()),
                toPercent(explanation.levelShortfallPpm()),
                Units.toKilo(explanation.advanceLimitWh()),
                Units.toKilo(explanation.countedWh()),
                explanation.slots().stream().map(Slot::of).toList(),
                history == null ? List.of() : history.shortfalls(),
                history == null ? List.of() : history.changes());
    }

    static BigDecimal toPercent(int partsPerMillion) {
        return BigDecimal.valueOf(partsPerMillion, 4);
    }

    record Slot(
            Instant start,
            BigDecimal bookedKw,
            @JsonUnwrapped QuoteJson.@Nullable Price price,
            Explanation.Constraint constraint,
            @Nullable String bindingMarketId) {
        static Slot of(Explanation.Slot slot) {
            return new Slot(
                    Instant.ofEpochMilli(slot.startMillis()),
                    Units.toKilo(slot.bookedWatts()),
                    slot.price() == null ? null : QuoteJson.Price.of(slot.price()),
                    slot.constraint(),
                    slot.bindingNodeId());
        }
    }
}
