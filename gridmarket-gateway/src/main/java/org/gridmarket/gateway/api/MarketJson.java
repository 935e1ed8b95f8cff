package org.gridmarket.gateway.api;

import java.math.BigDecimal;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.MarketOverview;
import org.jspecify.annotations.Nullable;

/** The headline figures of a market's subtree. */
record MarketJson(
        String marketId,
        @Nullable String parentId,
        NodeKind kind,
        boolean quoting,
        boolean currentSlotOpen,
        boolean cutOff,
        boolean retired,
        long boundaryAgeMillis,
        long deviceCount,
        long liveOrderCount,
        long queuedOrderCount,
        BigDecimal flowKw,
        BigDecimal importLimitKw,
        BigDecimal exportLimitKw,
        BigDecimal pricePerMwh,
        BigDecimal peakLoadingPercent,
        ChangeStatusJson change,
        long forecastRemainingMillis,
        int assumedSlotCount,
        @Nullable MeasurementJson measurement) {

    static MarketJson of(MarketOverview market) {
        return new MarketJson(
                market.node().id(),
                market.node().parentId(),
                market.node().kind(),
                market.quoting(),
                market.currentSlotOpen(),
                market.cutOff(),
                market.retired(),
                market.boundaryAgeMillis(),
                market.deviceCount(),
                market.liveOrderCount(),
                market.queuedOrderCount(),
                Units.toKilo(market.flowWatts()),
                Units.toKilo(market.importLimitWatts()),
                Units.toKilo(market.exportLimitWatts()),
                Units.toPoundsPerMwh(market.price()),
                BigDecimal.valueOf(market.peakLoadingPermille(), 1),
                ChangeStatusJson.of(market.changeStatus()),
                market.forecastRemainingMillis(),
                market.assumedSlotCount(),
                market.measurement() == null ? null : MeasurementJson.of(market.measurement()));
    }
}
