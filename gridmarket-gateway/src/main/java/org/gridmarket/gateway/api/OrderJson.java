package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.view.DeviceDetail;

/** A live order with its firm schedule. */
record OrderJson(
        String orderId, OrderStatus status, @JsonUnwrapped TermsJson terms, BigDecimal filledKwh, List<Fill> schedule) {
    static OrderJson of(DeviceDetail.Order order) {
        return new OrderJson(
                order.orderId(),
                order.status(),
                TermsJson.of(order.terms()),
                Units.toKilo(order.filledWh()),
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
