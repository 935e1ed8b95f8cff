package org.gridmarket.simulation.bench;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;

/**
 * One shard's share of the load: a Poisson process that is fixed in advance and never waits for an answer. Latency runs
 * from the time at which a command was due, so a stall counts against every command that it delays.
 *
 * <p>One thread at a time sends. Results arrive on other threads.
 */
final class ShardLoad {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Keeps a thread that has fallen behind from starving its other shards. */
    static final int MAX_COMMANDS_PER_CALL = 1024;

    private final CommandMix mix;
    private final CommandSink sink;
    private final LoadProfile profile;
    private final double trafficShare;
    private final SplittableRandom random;
    private final Violations violations;

    // Only the sending thread writes these.
    private final long[] countsByAction = new long[Action.values().length];
    private long startNanos;
    private double nextDueNanos;
    private long maxSendLagNanos;

    // Guarded by this.
    private final List<Period> seconds;
    private long marketRefusalCount;
    private long lastDecisionNanos;
    private boolean hasFailure;

    ShardLoad(
            List<DeviceProfile> profiles,
            long seed,
            LoadProfile profile,
            double trafficShare,
            CommandSink sink,
            Violations violations) {
        this.random = new SplittableRandom(seed);
        this.mix = new CommandMix(profiles, random.nextLong());
        this.sink = sink;
        this.profile = profile;
        this.trafficShare = trafficShare;
        this.violations = violations;
        this.seconds = Period.createSeconds(profile);
    }

    int countMissingOrders() {
        return mix.countMissingOrders();
    }

    /** Places one more device's first order, untimed. */
    void placeInitialOrder(Consumer<CommandResult> callback) {
        CommandMix.RoutedCommand routed = mix.placeMainOrder();
        sink.send(routed.command(), routed.feederId(), result -> {
            checkResult(routed.command(), result);
            callback.accept(result);
        });
    }

    /** Starts the warm-up at the {@link System#nanoTime} {@code nanos}. */
    void start(long nanos) {
        startNanos = nanos;
        nextDueNanos = drawIntervalNanos(0);
    }

    boolean isFinished() {
        return nextDueNanos >= profile.computeTotalSeconds() * SECOND_NANOS;
    }

    /** Sends commands that are due, and returns how many. */
    int sendDueCommands() {
        long elapsedNanos = System.nanoTime() - startNanos;
        int count = 0;
        for (; count < MAX_COMMANDS_PER_CALL && nextDueNanos <= elapsedNanos && !isFinished(); count++) {
            long dueNanos = (long) nextDueNanos;
            int second = (int) (dueNanos / SECOND_NANOS);
            CommandMix.RoutedCommand routed = mix.drawCommand();
            Command command = routed.command();
            sink.send(command, routed.feederId(), result -> recordResult(command, dueNanos, result));
            if (second >= profile.warmUpSeconds()) {
                countsByAction[command.action().ordinal()]++;
                maxSendLagNanos = Math.max(maxSendLagNanos, elapsedNanos - dueNanos);
            }
            nextDueNanos += drawIntervalNanos(second);
        }
        return count;
    }

    synchronized Measurements getMeasurements() {
        Map<Total, Long> totals = Map.of(
                Total.PLACES,
                countsByAction[Action.PLACE.ordinal()],
                Total.AMENDMENTS,
                countsByAction[Action.AMEND.ordinal()],
                Total.CANCELS,
                countsByAction[Action.CANCEL.ordinal()],
                Total.MARKET_REFUSALS,
                marketRefusalCount,
                Total.MAX_SEND_LAG_MICROS,
                TimeUnit.NANOSECONDS.toMicros(maxSendLagNanos),
                Total.MAX_DECISION_TIME_MICROS,
                TimeUnit.NANOSECONDS.toMicros(lastDecisionNanos));
        return new Measurements(seconds, totals, List.of(), List.of());
    }

    private double drawIntervalNanos(int second) {
        return -Math.log(1 - random.nextDouble()) * SECOND_NANOS / (profile.computeRate(second) * trafficShare);
    }

    private synchronized void recordResult(Command command, long dueNanos, CommandResult result) {
        long elapsedNanos = System.nanoTime() - startNanos;
        Period due = seconds.get((int) (dueNanos / SECOND_NANOS));
        due.recordLatency(elapsedNanos - dueNanos);
        checkResult(command, result);
        if (!(result instanceof CommandResult.Decided)) {
            due.failures++;
            return;
        }
        lastDecisionNanos = elapsedNanos;
        if (elapsedNanos / SECOND_NANOS < seconds.size()) {
            seconds.get((int) (elapsedNanos / SECOND_NANOS)).decisionsReceived++;
        }
    }

    private synchronized void checkResult(Command command, CommandResult result) {
        if (result instanceof CommandResult.Decided decided
                && command.equals(decided.event().getCommand())) {
            marketRefusalCount += decided.event().getType() == EventType.REFUSED ? 1 : 0;
        } else if (result instanceof CommandResult.Failed) {
            hasFailure = true;
        } else if (!(result instanceof CommandResult.Gap && hasFailure)) {
            // A gap is the right answer only after a command that may not have executed.
            violations.add(Check.ONE_DECISION, command + " was answered with " + result);
        }
    }
}
