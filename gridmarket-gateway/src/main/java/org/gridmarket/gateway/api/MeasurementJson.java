package org.gridmarket.gateway.api;

import java.math.BigDecimal;
import java.time.Instant;
import org.gridmarket.core.Units;
import org.gridmarket.core.view.MeasuredFlow;

/** A market's latest measurement. */
record MeasurementJson(
        Instant time, BigDecimal powerKw, BigDecimal importReductionKw, BigDecimal exportReductionKw, boolean stale) {
    static MeasurementJson of(MeasuredFlow flow) {
        return new MeasurementJson(
                Instant.ofEpochMilli(flow.timeMillis()),
                Units.toKilo(flow.watts()),
                Units.toKilo(flow.importReductionWatts()),
                Units.toKilo(flow.exportReductionWatts()),
                flow.stale());
    }
}
