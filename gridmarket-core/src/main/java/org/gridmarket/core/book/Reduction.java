package org.gridmarket.core.book;

import java.util.List;
import org.gridmarket.core.network.Direction;

/**
 * A release of {@code watts} over the rest of a slot, which waits for headroom.
 *
 * @param order the row of the releasing order
 * @param direction the direction of the fills
 * @param heldWatts the power of the fills before the reduction
 * @param minWatts the least power above 0 that they may keep
 */
record Reduction(int order, Direction direction, int watts, int heldWatts, int minWatts) {
    /** Returns the largest part of this reduction that is at most {@code maxWatts} and respects the minimum power. */
    int limitWatts(long maxWatts) {
        int partWatts = (int) Math.max(0, Math.min(watts, maxWatts));
        int keptWatts = heldWatts - partWatts;
        return keptWatts > 0 && keptWatts < minWatts ? Math.max(0, heldWatts - minWatts) : partWatts;
    }

    /** Takes reductions in order while they fit. The result, passed as {@code maxWatts}, selects the same ones. */
    static long sumWatts(List<Reduction> reductions, long maxWatts) {
        long totalWatts = 0;
        for (Reduction reduction : reductions) {
            totalWatts += reduction.limitWatts(maxWatts - totalWatts);
        }
        return totalWatts;
    }
}
