package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.view.Quote;

/** A market's prices for its open slots. */
record QuoteJson(String marketId, long version, long ageMillis, long boundaryAgeMillis, List<Slot> slots) {
    static QuoteJson of(Quote quote) {
        List<Slot> slots = quote.slots().stream()
                .map(slot -> new Slot(Instant.ofEpochMilli(slot.startMillis()), Price.of(slot)))
                .toList();
        return new QuoteJson(quote.marketId(), quote.version(), quote.ageMillis(), quote.boundaryAgeMillis(), slots);
    }

    record Slot(Instant start, @JsonUnwrapped Price price) {}

    record Price(
            BigDecimal pricePerMwh,
            BigDecimal energyPricePerMwh,
            BigDecimal importRentPerMwh,
            BigDecimal exportRentPerMwh) {
        static Price of(Quote.SlotPrice price) {
            return new Price(
                    Units.toPoundsPerMwh(price.price()),
                    Units.toPoundsPerMwh(price.energyPrice()),
                    Units.toPoundsPerMwh(price.importRent()),
                    Units.toPoundsPerMwh(price.exportRent()));
        }
    }
}
