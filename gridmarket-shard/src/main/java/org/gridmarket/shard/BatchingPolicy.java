package org.gridmarket.shard;

import java.util.concurrent.TimeUnit;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.BatchSchedule;

/**
 * Chooses how often a leader proposes an entry and how many commands the entry holds. It is not thread-safe.
 *
 * <p>An entry costs messages and fsyncs whatever its size, so there is at most one in a round, and fewer
 * while they take longer than a round to commit. Only a full entry leaves early.
 * A tick waits behind the entries in flight, so their commands are limited by the measured time to apply them.
 */
final class BatchingPolicy {
    static final long ENTRY_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(MarketShard.TICK_MILLIS);
    private static final long LONG_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int IN_FLIGHT_BUDGET_COUNT = 3;
    private static final int MIN_COMMANDS_PER_ENTRY = 64;
    private static final int MAX_COMMANDS_PER_ENTRY = 16_384;

    private static final double COST_DECAY = 0.8;
    private static final double LATENCY_DECAY = 0.95;
    private double meanLatencyNanos;
    private double meanWaitNanos;
    private long lastTickCostNanos;
    private long sustainedTickCostNanos;
    private long openPriceRoundNanos;
    private long lastPriceRoundNanos;

    // The initial figures assume code that has not been compiled yet.
    private double recentCommandCount = 1000;
    private double recentApplyNanos = ENTRY_BUDGET_NANOS;

    /** Records the time that the commands of one entry took to apply. */
    void recordCost(int commandCount, long applyNanos) {
        recentCommandCount = recentCommandCount * COST_DECAY + commandCount;
        recentApplyNanos = recentApplyNanos * COST_DECAY + applyNanos;
    }

    /**
     * Records an entry's time since its proposal. One stall counts no more than a slow entry.
     *
     * @param latencyNanos without the execution of its commands
     * @param waitNanos without any of its execution
     */
    void recordLatency(long latencyNanos, long waitNanos) {
        meanLatencyNanos = addSample(meanLatencyNanos, latencyNanos);
        meanWaitNanos = addSample(meanWaitNanos, waitNanos);
    }

    private static double addSample(double meanNanos, long sampleNanos) {
        return meanNanos * LATENCY_DECAY + Math.min(sampleNanos, RoundClock.MAX_INTERVAL_NANOS) * (1 - LATENCY_DECAY);
    }

    long getMeanWaitNanos() {
        return (long) meanWaitNanos;
    }

    /** Records the time that a tick took. One slow tick, as in a garbage collection, does not delay the next. */
    void recordTickCost(long applyNanos) {
        sustainedTickCostNanos = Math.min(lastTickCostNanos, applyNanos);
        lastTickCostNanos = applyNanos;
        lastPriceRoundNanos = openPriceRoundNanos + applyNanos;
        openPriceRoundNanos = 0;
    }

    /** Records the time that an entry's messages and scans took. The next tick ends their price round. */
    void recordPriceRoundCost(long applyNanos) {
        openPriceRoundNanos += applyNanos;
    }

    /** Returns whether ticks and messages take so long that a second entry of either in flight would only lengthen the backlog. */
    boolean isPriceRoundLong() {
        return Math.max(lastPriceRoundNanos, openPriceRoundNanos) > TICK_NANOS / 2;
    }

    /** Returns whether a tick costs several times as much as the messages and the fsync of another entry. */
    boolean isTickLong() {
        return sustainedTickCostNanos > LONG_TICK_NANOS;
    }

    /** Returns 250 ms, or more if ticks would otherwise take over two thirds of the apply thread and queue up. */
    long getTickIntervalNanos() {
        return Math.max(TICK_NANOS, sustainedTickCostNanos * 3 / 2);
    }

    /** Returns when the entry after one at {@code nowNanos} is due, unless it fills earlier. */
    long findNextEntryNanos(BatchSchedule rounds, long nowNanos) {
        long intervalNanos = rounds.intervalNanos();
        while (intervalNanos < Math.min((double) RoundClock.MAX_INTERVAL_NANOS, meanLatencyNanos)) {
            intervalNanos *= 2;
        }
        return new BatchSchedule(rounds.originNanos(), intervalNanos).findNextStart(nowNanos);
    }

    int getEntryCommandLimit() {
        double affordableCount = ENTRY_BUDGET_NANOS * recentCommandCount / recentApplyNanos;
        return (int) Math.max(MIN_COMMANDS_PER_ENTRY, Math.min(MAX_COMMANDS_PER_ENTRY, affordableCount));
    }

    int getInFlightCommandLimit() {
        return IN_FLIGHT_BUDGET_COUNT * getEntryCommandLimit();
    }
}
