package org.gridmarket.core.time;

import org.gridmarket.core.state.Codec;

/**
 * How much of a shard's periodic work is deferred in favour of its commands. Under load every feeder and nearly every row changes in
 * each tick interval, so handling each once a second does the work of four ticks at the cost of one. See journal/tick-cost.md.
 *
 * <p>Each feeder, each signal and each slot of a parent has such a <i>turn</i> whatever the load. Work before its turn needs the
 * {@linkplain #getPromptBudget prompt budget}, so a change of every row of every market takes several entries. Curtailments may overdraw it.
 */
public final class TickPace {
    /** Deferred work runs in every tick of this interval. */
    public static final int INTERVAL_TICKS = 4;

    /** With fewer feeders, a tick that visits all of them is cheap. */
    private static final int MIN_FEEDER_COUNT = 100;

    private static final int BUSY_COMMANDS_PER_TICK = 200;
    private static final int SATURATED_COMMANDS_PER_TICK = 2000;

    /** The time constant of the mean, so that one short tick interval does not end the deferral. */
    private static final int SMOOTHING_TICKS = 8;

    /** A unit takes about a microsecond. It serves as much energy as no limit; see journal/work-budgets.md. */
    private static final int PROMPT_UNITS_PER_MILLISECOND = 100;

    public enum Level {
        /** Nothing is deferred. */
        QUIET,
        /** Only the work for which a limit or a queued order waits runs in every tick. */
        BUSY,
        /** A parent defers even the recall for a queued order, because there are too many. */
        SATURATED
    }

    private final WorkBudget promptBudget = new WorkBudget(PROMPT_UNITS_PER_MILLISECOND);
    private Level level = Level.QUIET;
    private Level minLevel = Level.QUIET;
    private int commandCount;

    /** The exponential moving average of the commands per tick, times {@link #SMOOTHING_TICKS}. */
    private long smoothedCommandSum;

    /** What {@link #computeBudgetMillis} would have returned for the previous interval alone. */
    private long previousBudgetMillis;

    /**
     * Returns the time for which a tick interval earns the budgets of work. A late tick earns no more, or slow ticks would lengthen each other.
     * A fast market clock multiplies it, so that a simulation allocates as well as a real-time market. A jump of that clock does not.
     */
    public long computeBudgetMillis(long elapsedMarketMillis, long elapsedRealMillis) {
        long budgetMillis = elapsedMarketMillis
                * WorkBudget.MAX_INTERVAL_MILLIS
                / Math.max(WorkBudget.MAX_INTERVAL_MILLIS, elapsedRealMillis);
        long sustainedMillis = Math.min(budgetMillis, Math.max(WorkBudget.MAX_INTERVAL_MILLIS, previousBudgetMillis));
        previousBudgetMillis = budgetMillis;
        return Math.max(ShardClock.TICK_MILLIS, sustainedMillis);
    }

    public void countCommand() {
        commandCount++;
    }

    /** Selects the level for this tick and the interval after it. */
    public void startTick(int feederCount) {
        smoothedCommandSum += commandCount - smoothedCommandSum / SMOOTHING_TICKS;
        commandCount = 0;
        long meanCount = feederCount < MIN_FEEDER_COUNT ? 0 : smoothedCommandSum / SMOOTHING_TICKS;
        if (meanCount >= SATURATED_COMMANDS_PER_TICK) {
            level = Level.SATURATED;
        } else {
            boolean hasBacklog = feederCount >= MIN_FEEDER_COUNT && promptBudget.isExhausted();
            level = hasBacklog || meanCount >= BUSY_COMMANDS_PER_TICK ? Level.BUSY : Level.QUIET;
        }
        level = level.compareTo(minLevel) < 0 ? minLevel : level;
    }

    /** Lets a test run a small shard like a loaded one. */
    public void setMinLevel(Level minLevel) {
        this.minLevel = minLevel;
    }

    /** Returns whether the work with {@code index} has its turn in {@code tick}. */
    public static boolean isTurn(int index, long tick) {
        return (index + tick) % INTERVAL_TICKS == 0;
    }

    public WorkBudget getPromptBudget() {
        return promptBudget;
    }

    public boolean isDeferring() {
        return level != Level.QUIET;
    }

    public boolean isSaturated() {
        return level == Level.SATURATED;
    }

    public void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(4)) {
            level = Level.values()[codec.readOrWriteField(level.ordinal())];
            minLevel = Level.values()[codec.readOrWriteField(minLevel.ordinal())];
            commandCount = codec.readOrWriteField(commandCount);
            smoothedCommandSum = codec.readOrWriteField(smoothedCommandSum);
        }
        if (codec.hasFieldsOf(5)) {
            previousBudgetMillis = codec.readOrWriteField(previousBudgetMillis);
            promptBudget.readOrWriteFields(codec);
        }
    }
}
