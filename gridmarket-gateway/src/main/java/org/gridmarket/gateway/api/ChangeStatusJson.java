package org.gridmarket.gateway.api;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.view.ChangeStatus;
import org.jspecify.annotations.Nullable;

/** The progress of a market's limit, margin and base-load changes. */
record ChangeStatusJson(
        String status,
        long requestedVersion,
        long effectiveVersion,
        BigDecimal excessKw,
        List<String> unreachableChildIds,
        @Nullable Overload overload) {
    record Overload(Direction direction, Instant slotStart, BigDecimal excessKw) {}

    static ChangeStatusJson of(ChangeStatus change) {
        ChangeStatus.Overload overload = change.overload();
        return new ChangeStatusJson(
                change.isPending() ? "pending" : "effective",
                change.requestedVersion(),
                change.effectiveVersion(),
                Units.toKilo(Math.max(change.excessWatts(), overload == null ? 0 : overload.excessWatts())),
                change.unreachableChildIds(),
                overload == null
                        ? null
                        : new Overload(
                                overload.direction(),
                                Instant.ofEpochMilli(overload.slotStartMillis()),
                                Units.toKilo(overload.excessWatts())));
    }
}
