package org.gridmarket.simulation.virtual;

import java.util.List;
import java.util.function.Consumer;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.market.CommandOutcome;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.TimedOperation;
import org.gridmarket.scenario.TimelineEntry;
import org.gridmarket.scenario.result.FillSink;
import org.gridmarket.simulation.statistics.ShardStatistics;
import org.jspecify.annotations.Nullable;

/**
 * The markets of one supply point on a virtual clock. An idle tick is skipped unless it is the last before an input.
 */
final class VirtualShard {
    private static final long TERM = 1;

    private final ShardStatistics statistics;
    private final @Nullable ShardAudit audit;
    private final ShardRecorder recorder;
    private final MarketShard markets;
    private final VirtualClock clock;

    /** Every tick up to this time has run or was idle. */
    private long tickedUntilMillis;

    VirtualShard(
            VirtualClock clock, ShardStatistics statistics, @Nullable FillSink fills, @Nullable Violations violations) {
        this.statistics = statistics;
        audit = violations == null ? null : new ShardAudit(violations);
        recorder = new ShardRecorder(statistics, fills, audit);
        markets = new MarketShard(recorder);
        this.clock = clock;
        tickedUntilMillis = clock.getMarketMillis() - 1;
        setTime(clock.getMarketMillis());
    }

    /** Returns the virtual time. Unlike the other methods, it may be called at any time from any thread. */
    long getTimeMillis() {
        return clock.getMarketMillis();
    }

    void applyOperation(Operation operation) {
        markets.apply(operation);
        statistics.addOperation(operation, markets.getQueries().getMarketMillis());
        if (audit != null) {
            audit.addOperation(operation, markets.getQueries().getMarketMillis());
        }
    }

    /** Applies {@code entry} at its time, or now if that has passed. */
    void applyEntry(TimelineEntry entry, Consumer<String> skippedRows) {
        advanceTo(entry.timeMillis());
        if (entry instanceof OrderRow row) {
            executeCommand(row.toCommand(statistics.getDevice(row.deviceId()).takeSequence()));
        } else if (entry instanceof TimedOperation timed) {
            try {
                applyOperation(timed.operation());
                clock.startRealTimeWindow();
            } catch (InvalidInputException exception) {
                skippedRows.accept("market '" + timed.operation().marketId() + "': " + exception.getMessage());
            }
        }
    }

    void advanceTo(long targetMillis) {
        long lastTickMillis = clock.getTickAtOrBefore(targetMillis);
        while (tickedUntilMillis < lastTickMillis) {
            runTick(findNextTick(lastTickMillis));
        }
        if (targetMillis > tickedUntilMillis) {
            tickedUntilMillis = targetMillis;
            setTime(targetMillis);
        }
    }

    /** Runs the ticks up to {@code limitMillis} that are not idle. No input may be due before that time. */
    void runDueTicks(long limitMillis) {
        while (true) {
            long tickMillis = findNextTick(limitMillis + 1);
            if (tickMillis > limitMillis) {
                return;
            }
            runTick(tickMillis);
        }
    }

    /** Returns the next tick that is not idle, or else the first at or after {@code latestMillis}. */
    private long findNextTick(long latestMillis) {
        long dueMillis = Math.min(latestMillis, markets.getIdleUntilMillis());
        return clock.getTickAtOrAfter(Math.max(tickedUntilMillis + 1, dueMillis));
    }

    /** Ends the run, and returns the settlement if the run writes result files. */
    List<SettlementRow> finish() {
        if (audit != null) {
            audit.finish();
        }
        return recorder.getSettlement();
    }

    private void executeCommand(Command command) {
        CommandOutcome outcome = markets.execute(command);
        if (!(outcome instanceof CommandOutcome.Decided)) {
            throw new IllegalStateException(command + " was not decided: " + outcome);
        }
        if (audit != null) {
            audit.checkCommit();
        }
    }

    private void runTick(long tickMillis) {
        setTime(tickMillis);
        markets.tick();
        statistics.advanceTo(tickMillis);
        tickedUntilMillis = tickMillis;
        if (audit != null) {
            audit.checkCommit();
            audit.addTick(markets.getQueries());
        }
    }

    private void setTime(long millis) {
        clock.advanceTo(millis);
        markets.advanceClock(TERM, millis, clock.getMonotonicMillis());
    }
}
