package org.gridmarket.core.book;

import org.gridmarket.core.state.Codec;

/**
 * The work that one kind of scan may still do on a shard, in units of reading one order. A scan that has started always
 * finishes, and later renewals repay its debt. Unused budget lapses.
 */
final class ScanBudget {
    /** Ranking an order, or finding its power in a slot, reads the other orders of its home. */
    static final int RANKING_COST = 3;

    static final int PUBLISHED_ROW_COST = 20;

    private static final int FILL_COST = 10;
    private static final int UNITS_PER_MARKET_AND_SECOND = 200;

    /** A small shard gets the budget of this many markets. */
    private static final int MIN_MARKET_COUNT = 500;

    private static final int ROUTINE_PERCENT = 15;

    private long remainingUnits;
    private long remainingRoutineUnits;
    private Urgency runningUrgency = Urgency.NONE;

    void renew(int marketCount, long elapsedMillis) {
        long units = elapsedMillis * Math.max(marketCount, MIN_MARKET_COUNT) / 1000 * UNITS_PER_MARKET_AND_SECOND;
        remainingUnits = Math.min(0, remainingUnits) + units;
        remainingRoutineUnits = Math.min(0, remainingRoutineUnits) + units / 100 * ROUTINE_PERCENT;
    }

    boolean allows(Urgency urgency) {
        return urgency == Urgency.IMMEDIATE
                || (remainingUnits > 0 && (urgency == Urgency.PROMPT || remainingRoutineUnits > 0));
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
        remainingUnits = codec.transfer(remainingUnits);
        remainingRoutineUnits = codec.transfer(remainingRoutineUnits);
    }
}
