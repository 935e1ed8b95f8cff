package org.gridmarket.faultcheck.history;

import java.time.Instant;
import java.util.function.Consumer;

/** Checks that no fault or move loses an acknowledged measurement, and that no older one replaces it. */
record MeasurementCheck(Findings findings) implements Consumer<Observation> {
    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.MeasurementRead read) {
            findings.checkThat(
                    Promise.CHANGE_ORDER,
                    read.stored() != null && read.stored().timeMillis() >= read.acknowledgedMillis(),
                    () -> "market '" + read.marketId() + "' has " + read.stored()
                            + " after it acknowledged a measurement of "
                            + Instant.ofEpochMilli(read.acknowledgedMillis()));
        }
    }
}
