package org.gridmarket.core.book;

import org.gridmarket.core.time.ShardClock;

/** The number of orders that one kind of scan may still read in this tick. It keeps ticks short in a herd. */
final class ScanBudget {
    /** In each second, a shard may read about a third of a typical book. */
    private static final int ORDERS_PER_MARKET_AND_TICK = 32;
    /** A small shard gets the budget of this many markets. */
    private static final int MIN_MARKET_COUNT = 500;

    private long remainingOrderCount;
    private long reservedOrderCount;
    private boolean exempt;

    /** The budget follows market time, so that a fast simulation allocates as well as a real-time market. */
    void renew(int marketCount, long marketMillisSinceLastTick) {
        remainingOrderCount = Math.max(1, marketMillisSinceLastTick / ShardClock.TICK_MILLIS)
                * Math.max(marketCount, MIN_MARKET_COUNT)
                * ORDERS_PER_MARKET_AND_TICK;
        reservedOrderCount = remainingOrderCount * 5 / 6;
    }

    void consume(int orderCount) {
        remainingOrderCount -= exempt ? 0 : orderCount;
    }

    /** Returns whether a scan may start. Routine scans leave most of the budget to prompt ones, and immediate ones use none. */
    boolean tryStart(Urgency urgency) {
        exempt = urgency == Urgency.IMMEDIATE;
        return exempt || remainingOrderCount > (urgency == Urgency.ROUTINE ? reservedOrderCount : 0);
    }
}
