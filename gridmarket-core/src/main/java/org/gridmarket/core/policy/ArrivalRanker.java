package org.gridmarket.core.policy;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.RankHistogram;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.time.Horizon;

/** Ranks orders by the time of their placement, earliest first. */
record ArrivalRanker(Horizon horizon, OrderTable orders) implements AllocationPolicy.Ranker {
    /** The rank depends on the current slot and not on the time of the scan, so that the curves of feeders compare. */
    @Override
    public int computeRank(int order) {
        // Stamps wrap around, so the difference is taken in 32 bits.
        int age = OrderTable.toArrivalStamp(horizon.getStartMillis(0)) - orders.getArrivalStamp(order);
        return (int) IntegerMath.clamp(RankHistogram.PRIORITY_RANK / 2L + age, 1, RankHistogram.PRIORITY_RANK - 1);
    }
}
