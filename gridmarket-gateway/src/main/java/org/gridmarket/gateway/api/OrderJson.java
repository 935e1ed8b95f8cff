package org.gridmarket.gateway.api;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.DeviceDetail;
import org.jspecify.annotations.Nullable;

/** A live order with its firm schedule. */
record OrderJson(
        String orderId,
        OrderStatus status,
        Side side,
        BigDecimal energyKwh,
        BigDecimal filledKwh,
        @Nullable Instant earliestStart,
        Instant deadline,
        BigDecimal maxPowerKw,
        @Nullable BigDecimal minPowerKw,
        ServiceLevel serviceLevel,
        @Nullable BigDecimal limitPricePerMwh,
        List<Fill> schedule) {

    static OrderJson of(DeviceDetail.Order order) {
        OrderTerms terms = order.terms();
        return new OrderJson(
                order.orderId(),
                order.status(),
                terms.side(),
                Units.toKilo(terms.energyWh()),
                Units.toKilo(order.filledWh()),
                terms.earliestStartMillis() == 0 ? null : Instant.ofEpochMilli(terms.earliestStartMillis()),
                Instant.ofEpochMilli(terms.deadlineMillis()),
                Units.toKilo(terms.maxPowerWatts()),
                terms.hasMinPower() ? Units.toKilo(terms.minPowerWatts()) : null,
                terms.serviceLevel(),
                terms.hasLimitPrice() ? Units.toPoundsPerMwh(terms.limitPrice()) : null,
                order.schedule().stream().map(Fill::of).toList());
    }

    record Fill(Instant start, Instant end, BigDecimal powerKw, BigDecimal amountGbp) {
        static Fill of(DeviceDetail.Fill fill) {
            return new Fill(
                    Instant.ofEpochMilli(fill.startMillis()),
                    Instant.ofEpochMilli(fill.endMillis()),
                    Units.toKilo(fill.powerWatts()),
                    Units.toPounds(fill.amount()));
        }
    }
}
