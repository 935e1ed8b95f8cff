package org.gridmarket.simulation.bench;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.gridmarket.core.order.Command;

/**
 * One client's share of the load: a Poisson process that is fixed in advance and never waits for an answer. Latency runs
 * from the time at which a command was due, so a stall counts against every command that it delays.
 *
 * <p>One thread at a time sends. Results arrive on other threads.
 */
final class ClientLoad {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Keeps a thread that has fallen behind from starving its other clients. */
    static final int MAX_COMMANDS_PER_CALL = 1024;

    private final CommandMix mix;
    private final CommandSink sink;
    private final Consumer<Answer> answerListener;
    private final LoadProfile profile;
    private final boolean priceHerd;
    private final int maxPendingCount;
    private final double trafficShare;
    private final SplittableRandom random;
    private final AtomicInteger pendingCount = new AtomicInteger();
    private long startNanos;
    private double nextDueNanos;

    /** Whether the due commands include any that had to wait for the client's capacity. */
    private boolean hasBacklog;

    ClientLoad(
            List<DeviceProfile> profiles,
            long seed,
            Workload workload,
            double trafficShare,
            CommandSink sink,
            Consumer<Answer> answerListener) {
        this.random = new SplittableRandom(seed);
        this.mix = new CommandMix(profiles, random.nextLong());
        this.sink = sink;
        this.answerListener = answerListener;
        this.profile = workload.load();
        this.priceHerd = workload.disturbances().priceHerd();
        this.maxPendingCount = workload.clients().maxPendingCommands() / 2;
        this.trafficShare = trafficShare;
    }

    int countMissingOrders() {
        return mix.countMissingOrders();
    }

    int getPendingCount() {
        return pendingCount.get();
    }

    /** Places the first orders of up to {@code maxCount} more devices, untimed. */
    void placeInitialOrders(int maxCount) {
        for (int count = 0;
                count < maxCount && countMissingOrders() > 0 && getPendingCount() < maxPendingCount;
                count++) {
            sendCommand(mix.placeMainOrder(), Answer.UNTIMED, 0);
        }
    }

    /** Starts the warm-up at the {@link System#nanoTime} {@code nanos}. */
    void start(long nanos) {
        startNanos = nanos;
        nextDueNanos = trafficShare > 0 ? drawIntervalNanos(0) : Double.POSITIVE_INFINITY;
    }

    boolean isFinished() {
        return nextDueNanos >= profile.computeTotalSeconds() * SECOND_NANOS;
    }

    /** Sends commands that are due, and returns how many. Those that wait for capacity keep their intended send times. */
    int sendDueCommands() {
        long elapsedNanos = System.nanoTime() - startNanos;
        int capacity = maxPendingCount - getPendingCount();
        int count = 0;
        for (;
                count < Math.min(capacity, MAX_COMMANDS_PER_CALL) && nextDueNanos <= elapsedNanos && !isFinished();
                count++) {
            long dueNanos = (long) nextDueNanos;
            int second = (int) (dueNanos / SECOND_NANOS);
            boolean movesWindow = priceHerd && profile.isHerd(second) && random.nextInt(profile.herdFactor()) > 0;
            sendCommand(
                    movesWindow ? mix.moveNextWindow() : mix.drawCommand(),
                    dueNanos,
                    hasBacklog ? 0 : elapsedNanos - dueNanos);
            nextDueNanos += drawIntervalNanos(second);
        }
        hasBacklog = nextDueNanos <= elapsedNanos && (hasBacklog || count == capacity);
        return count;
    }

    private void sendCommand(CommandMix.RoutedCommand routed, long dueNanos, long sendLagNanos) {
        Command command = routed.command();
        pendingCount.incrementAndGet();
        sink.send(command, routed.feederId(), result -> {
            answerListener.accept(new Answer(command, result, dueNanos, sendLagNanos, System.nanoTime() - startNanos));
            pendingCount.decrementAndGet();
        });
    }

    private double drawIntervalNanos(int second) {
        return -Math.log(1 - random.nextDouble()) * SECOND_NANOS / (profile.computeRate(second) * trafficShare);
    }
}
