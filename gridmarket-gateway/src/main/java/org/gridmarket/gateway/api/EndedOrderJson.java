package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.gridmarket.core.Units;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.jspecify.annotations.Nullable;

/** What an ended order received, and why no more. The shortfall percentages are those of its last curtailment or its expiry. */
record EndedOrderJson(
        boolean ended,
        String feederId,
        Order order,
        @Nullable BigDecimal homeShortfallPercent,
        @Nullable BigDecimal levelShortfallPercent,
        List<Shortfall> shortfalls,
        List<ChangeJson> changes) {
    record Order(
            String orderId,
            OrderStatus status,
            @JsonUnwrapped @Nullable TermsJson terms,
            BigDecimal filledKwh,
            @Nullable BigDecimal amountGbp) {}

    /** {@code changeVersion} identifies one of the binding market's {@code changes}. */
    record Shortfall(
            Instant time,
            EventType type,
            @Nullable BigDecimal energyKwh,
            @Nullable CauseKind cause,
            @Nullable String bindingMarketId,
            @Nullable Long changeVersion) {}

    static EndedOrderJson of(OrderHistory.Order order, CausingChanges causingChanges) {
        List<Shortfall> shortfalls = new ArrayList<>();
        Set<ChangeRecord> changes = new LinkedHashSet<>();
        EventCause cause = null;
        for (DeviceEvent event : order.shortfalls) {
            cause = event.getCause();
            Optional<ChangeRecord> change =
                    cause == null ? Optional.empty() : causingChanges.findChange(order, event, cause);
            change.ifPresent(changes::add);
            shortfalls.add(new Shortfall(
                    Instant.ofEpochMilli(event.getTimeMillis()),
                    event.getType(),
                    computeLostKwh(event, order.terms),
                    cause == null ? null : cause.kind(),
                    cause == null ? null : cause.bindingMarketId(),
                    change.map(ChangeRecord::getVersion).orElse(null)));
        }
        DeviceEvent last = order.lastEvent;
        return new EndedOrderJson(
                true,
                last.getFeederId(),
                new Order(
                        last.getOrderId(),
                        last.getStatus(),
                        order.terms == null ? null : TermsJson.of(order.terms),
                        Units.toKilo(last.getFilledWh()),
                        order.hasPlacement ? Units.toPounds(order.amount) : null),
                cause == null ? null : ExplanationJson.toPercent(cause.homeShortfallPpm()),
                cause == null ? null : ExplanationJson.toPercent(cause.levelShortfallPpm()),
                shortfalls,
                changes.stream().map(ChangeJson::of).toList());
    }

    private static @Nullable BigDecimal computeLostKwh(DeviceEvent event, @Nullable OrderTerms terms) {
        if (event.getType() == EventType.EXPIRED) {
            return terms == null ? null : Units.toKilo(Math.max(0, terms.energyWh() - event.getFilledWh()));
        }
        return Units.toKilo(Math.abs(IntStream.range(0, event.getChangeCount())
                .mapToLong(event::getChangeEnergyWh)
                .sum()));
    }
}
