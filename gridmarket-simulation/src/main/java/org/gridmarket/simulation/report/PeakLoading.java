package org.gridmarket.simulation.report;

import java.util.function.IntToLongFunction;
import org.gridmarket.core.network.Direction;
import org.gridmarket.simulation.statistics.NodeLoading;

/**
 * How close a node's flow came to its limits.
 *
 * @param percent the highest flow as a share of a non-zero limit in its direction
 * @param overloaded whether flexible load took the flow beyond both the limit and the base load in any slot
 */
record PeakLoading(NodeLoading node, double percent, boolean overloaded) {
    static PeakLoading compute(NodeLoading node, int slotCount, IntToLongFunction flowWattsAtSlot) {
        double percent = 0;
        boolean overloaded = false;
        for (int slotIndex = 0; slotIndex < slotCount; slotIndex++) {
            long flowWatts = flowWattsAtSlot.applyAsLong(slotIndex);
            Direction direction = flowWatts >= 0 ? Direction.IMPORT : Direction.EXPORT;
            long limitWatts = node.getLimitWatts(slotIndex, direction);
            if (limitWatts > 0) {
                percent = Math.max(percent, 100.0 * Math.abs(flowWatts) / limitWatts);
            }
            overloaded |= Math.abs(flowWatts) > node.getPermittedWatts(slotIndex, direction);
        }
        return new PeakLoading(node, percent, overloaded);
    }
}
