package org.gridmarket.core.book;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.state.Codec;

/**
 * The work that one kind of scan may still do on a shard, in units of reading one order. A scan that has started always
 * finishes, and later renewals repay its debt. Unused budget lapses.
 */
final class ScanBudget {
    /** Ranking an order, or finding its power in a slot, reads the other orders of its home. */
    static final int RANKING_COST = 1;

    static final int PUBLISHED_ROW_COST = 20;

    private static final int FILL_COST = 10;
    private static final int MAX_BACKOFF_MILLIS = 8000;

    /** A small shard gets the budget of this many markets. */
    private static final int MIN_MARKET_COUNT = 500;

    private static final int ROUTINE_PERCENT = 6;

    private final int unitsPerMarketAndSecond;
    private long remainingUnits;
    private long remainingRoutineUnits;
    private Urgency runningUrgency = Urgency.NONE;

    /** The extra wait between two scans of a feeder. It grows while the budget runs out, so that feeders take turns. */
    private long backoffMillis;

    ScanBudget(int unitsPerMarketAndSecond) {
        this.unitsPerMarketAndSecond = unitsPerMarketAndSecond;
    }

    void renew(int marketCount, long elapsedMillis) {
        backoffMillis = IntegerMath.clamp(
                backoffMillis + (remainingUnits < 0 ? elapsedMillis / 2 : -2 * elapsedMillis), 0, MAX_BACKOFF_MILLIS);
        long units = elapsedMillis * Math.max(marketCount, MIN_MARKET_COUNT) / 1000 * unitsPerMarketAndSecond;
        remainingUnits = Math.min(0, remainingUnits) + units;
        remainingRoutineUnits = Math.min(0, remainingRoutineUnits) + units / 100 * ROUTINE_PERCENT;
    }

    /** Returns whether a scan may start {@code waitedMillis} after its feeder could first have been scanned again. */
    boolean allows(Urgency urgency, long waitedMillis) {
        return urgency == Urgency.IMMEDIATE
                || (remainingUnits > 0
                        && waitedMillis >= backoffMillis
                        && (urgency == Urgency.PROMPT || remainingRoutineUnits > 0));
    }

    void startScan(Urgency urgency) {
        runningUrgency = urgency;
    }

    /** Charges the running scan. An immediate one is free, so that a review does not delay prompt scans. */
    void consume(int units) {
        remainingUnits -= runningUrgency == Urgency.IMMEDIATE ? 0 : units;
        remainingRoutineUnits -= runningUrgency == Urgency.ROUTINE ? units : 0;
    }

    /** Charges a fill. Reading its order was no routine work after all, so a lower price soon fills a whole queue. */
    void consumeFill() {
        remainingUnits -= runningUrgency == Urgency.IMMEDIATE ? 0 : FILL_COST;
        remainingRoutineUnits += runningUrgency == Urgency.ROUTINE ? 1 + RANKING_COST : 0;
    }

    void transfer(Codec codec) {
        backoffMillis = codec.transfer(backoffMillis);
        remainingUnits = codec.transfer(remainingUnits);
        remainingRoutineUnits = codec.transfer(remainingRoutineUnits);
    }
}
