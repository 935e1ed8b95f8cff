package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.LimitSource;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.view.MarketDetail;
import org.jspecify.annotations.Nullable;

/** A market's normal ratings and scheduled limits, and whether its flow fits them. */
record LimitsJson(
        @Nullable String limitId,
        @Nullable List<String> lowerLimitIds,
        @JsonUnwrapped ChangeStatusJson change,
        BigDecimal normalImportLimitKw,
        BigDecimal normalExportLimitKw,
        @Nullable BigDecimal maxDeviceImportKw,
        @Nullable BigDecimal maxDeviceExportKw,
        List<Limit> limits) {
    /** @param limitId the limit that the call has added, if any */
    static LimitsJson of(@Nullable String limitId, MarketDetail market) {
        return new LimitsJson(
                limitId,
                limitId == null ? null : listLowerLimitIds(limitId, market.scheduledLimits()),
                ChangeStatusJson.of(market.overview().changeStatus()),
                Units.toKilo(market.overview().node().importLimitWatts()),
                Units.toKilo(market.overview().node().exportLimitWatts()),
                market.overview()
                        .node()
                        .deviceBound()
                        .findKilowatts(Direction.IMPORT)
                        .orElse(null),
                market.overview()
                        .node()
                        .deviceBound()
                        .findKilowatts(Direction.EXPORT)
                        .orElse(null),
                market.scheduledLimits().stream().map(Limit::of).toList());
    }

    /** Returns the limits that keep a part of the limit {@code limitId} from applying. */
    private static List<String> listLowerLimitIds(String limitId, List<ScheduledLimit> limits) {
        return limits.stream()
                .filter(limit -> limit.limitId().equals(limitId))
                .flatMap(added ->
                        limits.stream().filter(other -> other.overlaps(added) && other.watts() < added.watts()))
                .map(ScheduledLimit::limitId)
                .distinct()
                .toList();
    }

    record Limit(
            String limitId,
            LimitSource source,
            Direction direction,
            BigDecimal limitKw,
            Instant start,
            @Nullable Instant end) {
        static Limit of(ScheduledLimit limit) {
            return new Limit(
                    limit.limitId(),
                    limit.getSource(),
                    limit.direction(),
                    Units.toKilo(limit.watts()),
                    Instant.ofEpochMilli(limit.startMillis()),
                    limit.endMillis() == InputBounds.MAX_TIME_MILLIS ? null : Instant.ofEpochMilli(limit.endMillis()));
        }
    }
}
