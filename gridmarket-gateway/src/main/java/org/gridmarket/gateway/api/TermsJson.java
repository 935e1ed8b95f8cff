package org.gridmarket.gateway.api;

import java.math.BigDecimal;
import java.time.Instant;
import org.gridmarket.core.Units;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.jspecify.annotations.Nullable;

/** An order's terms, with the names that a command gives them. */
record TermsJson(
        Side side,
        BigDecimal energyKwh,
        @Nullable Instant earliestStart,
        Instant deadline,
        BigDecimal maxPowerKw,
        @Nullable BigDecimal minPowerKw,
        ServiceLevel serviceLevel,
        @Nullable BigDecimal limitPricePerMwh) {
    static TermsJson of(OrderTerms terms) {
        return new TermsJson(
                terms.side(),
                Units.toKilo(terms.energyWh()),
                terms.earliestStartMillis() == 0 ? null : Instant.ofEpochMilli(terms.earliestStartMillis()),
                Instant.ofEpochMilli(terms.deadlineMillis()),
                Units.toKilo(terms.maxPowerWatts()),
                terms.hasMinPower() ? Units.toKilo(terms.minPowerWatts()) : null,
                terms.serviceLevel(),
                terms.hasLimitPrice() ? Units.toPoundsPerMwh(terms.limitPrice()) : null);
    }
}
