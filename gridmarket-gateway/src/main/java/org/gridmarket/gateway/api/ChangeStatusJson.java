package org.gridmarket.gateway.api;

import java.math.BigDecimal;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.view.ChangeStatus;

/** The progress of a market's limit, margin and base-load changes. */
record ChangeStatusJson(
        String status,
        long requestedVersion,
        long effectiveVersion,
        BigDecimal excessKw,
        List<String> unreachableChildIds) {
    static ChangeStatusJson of(ChangeStatus change) {
        return new ChangeStatusJson(
                change.isPending() ? "pending" : "effective",
                change.requestedVersion(),
                change.effectiveVersion(),
                Units.toKilo(change.excessWatts()),
                change.unreachableChildIds());
    }
}
