package org.gridmarket.core.market;

import org.gridmarket.core.Hashing;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.time.ShardClock;

/**
 * One tick of a shard's markets: the reviews that are due, then summaries upward, then signals downward.
 *
 * <p>Reviews fall due in all markets at once, and each reads a whole book. They are therefore staggered by the market's
 * index, so that no tick is long. Parents come first and siblings are adjacent.
 */
final class PriceRound {
    private static final int REVIEWS_PER_TICK = 16;

    private final ShardContext context;

    PriceRound(ShardContext context) {
        this.context = context;
    }

    void run(Market[] parentsFirst) {
        context.workspace.startTick(parentsFirst.length, context.clock.getMarketMillisSinceLastTick());
        context.clock.issueQuoteVersion();
        long nowMillis = context.clock.getMarketMillis();
        int reviewCount = 0;
        for (int index = 0; index < parentsFirst.length; index++) {
            // The delay is in market time, which may stand still, so each tick also takes its share of the due reviews.
            long dueMillis = reviewCount < REVIEWS_PER_TICK
                    ? parentsFirst[index].getNextReviewMillis()
                    : computeReviewMillis(parentsFirst, index);
            if (dueMillis <= nowMillis) {
                parentsFirst[index].review();
                reviewCount++;
            }
        }
        Market[] markets = rotateFeeders(parentsFirst);
        for (int index = markets.length - 1; index >= 0; index--) {
            if (markets[index].getIdleUntilMillis() <= nowMillis) {
                markets[index].report();
            }
        }
        for (Market market : markets) {
            if (market.getIdleUntilMillis() <= nowMillis) {
                market.allocate();
            }
        }
    }

    /** Returns the parents, then the feeders from another start on each tick, so that all get a share of the scan budget. */
    private Market[] rotateFeeders(Market[] parentsFirst) {
        Market[] markets = new Market[parentsFirst.length];
        int count = 0;
        for (Market market : parentsFirst) {
            if (!market.isFeeder()) {
                markets[count++] = market;
            }
        }
        long start =
                Hashing.combine(0, context.clock.getMarketMillis() + context.clock.getStalledMillis()) >>> Integer.SIZE;
        for (int index = 0; index < markets.length; index++) {
            Market market = parentsFirst[(int) ((start + index) % markets.length)];
            if (market.isFeeder()) {
                markets[count++] = market;
            }
        }
        return markets;
    }

    /** Returns the earliest market time, from now on, at which a round has work. */
    long findIdleUntilMillis(Market[] parentsFirst) {
        long nowMillis = context.clock.getMarketMillis();
        long idleUntilMillis = Long.MAX_VALUE;
        for (int index = 0; index < parentsFirst.length && idleUntilMillis > nowMillis; index++) {
            idleUntilMillis = Math.min(idleUntilMillis, parentsFirst[index].getIdleUntilMillis());
            idleUntilMillis = Math.min(idleUntilMillis, computeReviewMillis(parentsFirst, index));
        }
        return Math.max(idleUntilMillis, nowMillis);
    }

    /** The last review is at most a quarter of the gate late, however many markets there are. */
    private long computeReviewMillis(Market[] parentsFirst, int index) {
        long maxDelayMillis = context.rules.get(Parameter.GATE_SECONDS) * 1000L / 4;
        long delayMillis = Math.min(
                (long) (index / REVIEWS_PER_TICK) * ShardClock.TICK_MILLIS,
                index * maxDelayMillis / parentsFirst.length);
        return parentsFirst[index].getNextReviewMillis() + delayMillis;
    }
}
