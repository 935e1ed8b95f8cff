package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.gridmarket.core.Limits;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.view.MarketDetail;
import org.jspecify.annotations.Nullable;

/** A market's normal ratings and scheduled limits, and whether its flow fits them. */
record LimitsJson(
        @JsonUnwrapped ChangeStatusJson change,
        BigDecimal normalImportLimitKw,
        BigDecimal normalExportLimitKw,
        List<Limit> limits) {
    static LimitsJson of(MarketDetail market) {
        return new LimitsJson(
                ChangeStatusJson.of(market.overview().changeStatus()),
                Units.toKilo(market.overview().node().importLimitWatts()),
                Units.toKilo(market.overview().node().exportLimitWatts()),
                market.scheduledLimits().stream().map(Limit::of).toList());
    }

    record Limit(
            Direction direction,
            BigDecimal limitKw,
            Instant start,
            @Nullable Instant end) {
        static Limit of(ScheduledLimit limit) {
            return new Limit(
                    limit.direction(),
                    Units.toKilo(limit.watts()),
                    Instant.ofEpochMilli(limit.startMillis()),
                    limit.endMillis() == Limits.MAX_TIME_MILLIS ? null : Instant.ofEpochMilli(limit.endMillis()));
        }
    }
}
