package org.gridmarket.faultcheck.injection;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.gridmarket.control.placement.CellLayout;

/**
 * One fault from which the cluster has recovered.
 *
 * @param maxLatency the longest wait of any command at an affected feeder, from the injection to the full recovery
 * @param maxUnmovedLatency the same without the feeders that were moving, which also wait for the faults of other cells
 */
public record FaultResult(
        Fault fault, List<String> nodeIds, Duration duration, Duration maxLatency, Duration maxUnmovedLatency) {
    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%-23s longest wait %6d ms, healthy after %6d ms, %s",
                fault,
                maxLatency.toMillis(),
                duration.toMillis(),
                nodeIds.subList(0, CellLayout.CELL_SIZE));
    }
}
