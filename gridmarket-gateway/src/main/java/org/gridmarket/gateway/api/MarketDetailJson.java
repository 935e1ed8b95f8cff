package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.Units;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.view.MarketDetail;
import org.jspecify.annotations.Nullable;

/** The full state of a market. */
record MarketDetailJson(
        @JsonUnwrapped MarketJson overview,
        List<String> childIds,
        BigDecimal marginKw,
        Map<ServiceLevel, BigDecimal> shortfallPercent,
        MoneyJson money,
        Instant finalBefore,
        List<Slot> slots) {

    static MarketDetailJson of(MarketDetail market) {
        Map<ServiceLevel, BigDecimal> shortfallPercent = new EnumMap<>(ServiceLevel.class);
        for (ServiceLevel level : ServiceLevel.ALL) {
            shortfallPercent.put(
                    level, ExplanationJson.toPercent(market.shortfallPpm().get(level.ordinal())));
        }
        return new MarketDetailJson(
                MarketJson.of(market.overview()),
                market.childIds(),
                Units.toKilo(market.marginWatts()),
                shortfallPercent,
                MoneyJson.of(market.money()),
                Instant.ofEpochMilli(market.finalBeforeMillis()),
                market.slots().stream().map(Slot::of).toList());
    }

    record Slot(
            Instant start,
            @JsonUnwrapped QuoteJson.@Nullable Price price,
            BigDecimal baseLoadKw,
            Flow importFlow,
            Flow exportFlow) {
        static Slot of(MarketDetail.Slot slot) {
            return new Slot(
                    Instant.ofEpochMilli(slot.startMillis()),
                    slot.price() == null ? null : QuoteJson.Price.of(slot.price()),
                    Units.toKilo(slot.baseLoadWatts()),
                    Flow.of(slot.importFlow()),
                    Flow.of(slot.exportFlow()));
        }
    }

    record Flow(
            BigDecimal limitKw,
            BigDecimal capacityKw,
            BigDecimal allowanceKw,
            BigDecimal targetKw,
            BigDecimal positionKw,
            BigDecimal exposureKw,
            BigDecimal queuedKw,
            List<BigDecimal> curveKw) {
        static Flow of(MarketDetail.Flow flow) {
            return new Flow(
                    Units.toKilo(flow.limitWatts()),
                    Units.toKilo(flow.capacityWatts()),
                    Units.toKilo(flow.allowanceWatts()),
                    Units.toKilo(flow.targetWatts()),
                    Units.toKilo(flow.positionWatts()),
                    Units.toKilo(flow.exposureWatts()),
                    Units.toKilo(flow.queuedWatts()),
                    flow.curveWatts().stream().map(Units::toKilo).toList());
        }
    }
}
