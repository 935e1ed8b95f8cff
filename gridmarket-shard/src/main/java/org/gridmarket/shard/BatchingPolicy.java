package org.gridmarket.shard;

import java.util.concurrent.TimeUnit;
import org.gridmarket.core.market.MarketShard;

/**
 * Chooses how often a leader proposes an entry and how many commands the entry holds. It is not thread-safe.
 *
 * <p>An entry costs messages and fsyncs whatever its size, so the interval between entries grows with the input rate,
 * with the node's CPU utilization, and with the time that entries take to commit, which rises when a follower is slow.
 * A tick waits behind the entries in flight, so their commands are limited by the measured time to apply them.
 */
final class BatchingPolicy {
    static final long MIN_LOADED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    /** The interval of a saturated node. It leaves a p99 of about 60 ms. */
    private static final long SATURATED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(32);

    private static final long MIN_BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    static final long ENTRY_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(MarketShard.TICK_MILLIS);
    private static final int IN_FLIGHT_BUDGET_COUNT = 3;
    private static final int MIN_COMMANDS_PER_ENTRY = 64;
    private static final int MAX_COMMANDS_PER_ENTRY = 16_384;

    /** The interval reaches half its maximum at this rate, at which an entry for each input would fill a small core. */
    private static final double HALF_INTERVAL_INPUTS_PER_SECOND = 150;

    private static final double RATE_WINDOW_SECONDS = 0.2;
    private static final double COST_DECAY = 0.8;
    private static final double LATENCY_DECAY = 0.95;
    private static final int INTERVAL_TO_LATENCY_RATIO = 2;
    // Between these utilizations the interval grows to that of a saturated node. They exclude the kernel's network and
    // disk threads.
    private static final double LOW_CPU_UTILIZATION = 0.5;
    private static final double HIGH_CPU_UTILIZATION = 0.8;

    private double cpuUtilization;
    private double meanLatencyNanos;
    private double recentInputCount;
    private long lastInputNanos;
    private long lastEntryNanos;
    private long latenessNanos;
    private long lastTickCostNanos;
    private long sustainedTickCostNanos;

    // The initial figures assume code that has not been compiled yet.
    private double recentCommandCount = 1000;
    private double recentApplyNanos = ENTRY_BUDGET_NANOS;

    void recordInputs(int count, long nowNanos) {
        recentInputCount *= Math.exp((lastInputNanos - nowNanos) / (RATE_WINDOW_SECONDS * 1e9));
        recentInputCount += count;
        lastInputNanos = nowNanos;
    }

    /** Records a proposal. After a late one, a paced client's next batch arrives early by as much, and must not wait. */
    void recordEntry(long nowNanos) {
        long intervalNanos = getIntervalNanos();
        long excessNanos = nowNanos - lastEntryNanos - intervalNanos;
        latenessNanos = pacesClients() ? Math.max(0, Math.min(intervalNanos / 2, latenessNanos + excessNanos)) : 0;
        lastEntryNanos = nowNanos;
    }

    /** Records the time that the commands of one entry took to apply. */
    void recordCost(int commandCount, long applyNanos) {
        recentCommandCount = recentCommandCount * COST_DECAY + commandCount;
        recentApplyNanos = recentApplyNanos * COST_DECAY + applyNanos;
    }

    /** Records the time from an entry's proposal until its commands started. One stall counts no more than a slow entry. */
    void recordLatency(long latencyNanos) {
        meanLatencyNanos =
                meanLatencyNanos * LATENCY_DECAY + Math.min(latencyNanos, MAX_INTERVAL_NANOS) * (1 - LATENCY_DECAY);
    }

    void recordCpuUtilization(double utilization) {
        cpuUtilization = utilization;
    }

    /** Records the time that a tick took. One slow tick, as in a garbage collection, does not delay the next. */
    void recordTickCost(long applyNanos) {
        sustainedTickCostNanos = Math.min(lastTickCostNanos, applyNanos);
        lastTickCostNanos = applyNanos;
    }

    /** Returns 250 ms, or more if ticks would otherwise take over two thirds of the apply thread and queue up. */
    long getTickIntervalNanos() {
        return Math.max(TICK_NANOS, sustainedTickCostNanos * 3 / 2);
    }

    /** Returns the nominal time between two entries that are not full. */
    long getIntervalNanos() {
        double inputsPerSecond = recentInputCount / RATE_WINDOW_SECONDS;
        return (long)
                (getLoadedIntervalNanos() * inputsPerSecond / (inputsPerSecond + HALF_INTERVAL_INPUTS_PER_SECOND));
    }

    /**
     * Returns the interval that clients are asked to keep between batches. One batch for each entry delays a sole client no
     * more, because the entry leaves as its batch arrives. Other clients wait twice, so only a busy node asks for that.
     */
    long getBatchIntervalNanos() {
        return pacesClients() ? getLoadedIntervalNanos() : MIN_BATCH_INTERVAL_NANOS;
    }

    private boolean pacesClients() {
        return getCpuPressure() > 0;
    }

    /** Returns at most 0 for a node with spare CPU, and 1 for a saturated one. */
    private double getCpuPressure() {
        return Math.min(1, (cpuUtilization - LOW_CPU_UTILIZATION) / (HIGH_CPU_UTILIZATION - LOW_CPU_UTILIZATION));
    }

    private long getLoadedIntervalNanos() {
        double forCpuNanos =
                MIN_LOADED_INTERVAL_NANOS + getCpuPressure() * (SATURATED_INTERVAL_NANOS - MIN_LOADED_INTERVAL_NANOS);
        double forCommitsNanos = Math.min((double) MAX_INTERVAL_NANOS, INTERVAL_TO_LATENCY_RATIO * meanLatencyNanos);
        return Math.max(MIN_LOADED_INTERVAL_NANOS, (long) Math.max(forCpuNanos, forCommitsNanos));
    }

    /** Returns the time from which a client's batch makes the next entry leave at once. */
    long getEarliestEntryNanos() {
        return lastEntryNanos + getIntervalNanos() * 3 / 4 - latenessNanos;
    }

    /** Returns the time until which the next entry waits for a client's batch. */
    long getLatestEntryNanos() {
        return lastEntryNanos + getIntervalNanos() * 5 / 4;
    }

    int getEntryCommandLimit() {
        double affordableCount = ENTRY_BUDGET_NANOS * recentCommandCount / recentApplyNanos;
        return (int) Math.max(MIN_COMMANDS_PER_ENTRY, Math.min(MAX_COMMANDS_PER_ENTRY, affordableCount));
    }

    int getInFlightCommandLimit() {
        return IN_FLIGHT_BUDGET_COUNT * getEntryCommandLimit();
    }
}
