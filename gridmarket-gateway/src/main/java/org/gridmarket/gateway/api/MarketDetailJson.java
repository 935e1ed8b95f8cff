package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.core.view.QueuedPower;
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

    static MarketDetailJson of(MarketDetail market, Optional<QueuedPower> queued) {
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
                market.slots().stream().map(slot -> Slot.of(slot, queued)).toList());
    }

    record Slot(
            Instant start,
            @JsonUnwrapped QuoteJson.@Nullable Price price,
            BigDecimal baseLoadKw,
            Flow importFlow,
            Flow exportFlow) {
        static Slot of(MarketDetail.Slot slot, Optional<QueuedPower> queued) {
            return new Slot(
                    Instant.ofEpochMilli(slot.startMillis()),
                    slot.price() == null ? null : QuoteJson.Price.of(slot.price()),
                    Units.toKilo(slot.baseLoadWatts()),
                    Flow.of(slot, Direction.IMPORT, queued),
                    Flow.of(slot, Direction.EXPORT, queued));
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
        static Flow of(MarketDetail.Slot slot, Direction direction, Optional<QueuedPower> queued) {
            MarketDetail.Flow flow = slot.getFlow(direction);
            return new Flow(
                    Units.toKilo(flow.limitWatts()),
                    Units.toKilo(flow.capacityWatts()),
                    Units.toKilo(flow.allowanceWatts()),
                    Units.toKilo(flow.targetWatts()),
                    Units.toKilo(flow.positionWatts()),
                    Units.toKilo(flow.exposureWatts()),
                    Units.toKilo(queued.map(power -> power.getWatts(direction, slot.startMillis()))
                            .orElse(flow.queuedWatts())),
                    flow.curveWatts().stream().map(Units::toKilo).toList());
        }
    }
}
