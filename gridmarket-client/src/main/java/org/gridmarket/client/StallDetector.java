package org.gridmarket.client;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Notices when a server has not read its sockets, as in a stopped process. A request may then have waited since the stall
 * began. The stall ends only when a probe that started after it has passed the whole backlog, however long that takes.
 */
public final class StallDetector {
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIN_STALL_NANOS = 3 * PROBE_INTERVAL_NANOS;

    private final LongSupplier nanoClock;

    /** Every request that arrived before this time has been read. */
    private volatile long drainedNanos;

    private volatile long lastReadNanos;

    public StallDetector() {
        this(System::nanoTime);
    }

    StallDetector(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        drainedNanos = nanoClock.getAsLong();
        lastReadNanos = drainedNanos;
    }

    /**
     * Runs one probe after another, until {@code timer} shuts down.
     *
     * @param probe completes once the server has read the requests that had arrived at its start
     * @param stallListener receives the start of a stall, before that stall ends
     */
    @SuppressWarnings("FutureReturnValueIgnored") // Only a timer that has shut down rejects the next probe.
    public void startProbing(
            ScheduledExecutorService timer, Supplier<CompletableFuture<?>> probe, LongConsumer stallListener) {
        long startNanos = nanoClock.getAsLong();
        probe.get().thenRun(() -> {
            if (isStalled(nanoClock.getAsLong())) {
                stallListener.accept(computeStallStartNanos());
            }
            drainedNanos = startNanos;
            timer.schedule(
                    () -> startProbing(timer, probe, stallListener),
                    startNanos + PROBE_INTERVAL_NANOS - nanoClock.getAsLong(),
                    TimeUnit.NANOSECONDS);
        });
    }

    /** Returns the time since which a request that is being read now may have waited, or empty if there is no stall. */
    public synchronized OptionalLong findStallStartNanos() {
        long nowNanos = nanoClock.getAsLong();
        long startNanos = computeStallStartNanos();
        if (isStalled(nowNanos)) {
            return OptionalLong.of(startNanos);
        }
        lastReadNanos = nowNanos;
        return OptionalLong.empty();
    }

    /** A delayed request must not appear older than one that was read, and perhaps answered, before the stall. */
    private long computeStallStartNanos() {
        return lastReadNanos - drainedNanos > 0 ? lastReadNanos : drainedNanos;
    }

    /** Completes after {@code loop} has run {@code turnCount} tasks, each submitted after the previous one ran. */
    public static CompletableFuture<Void> awaitTurns(Executor loop, int turnCount) {
        CompletableFuture<Void> turn = CompletableFuture.completedFuture(null);
        for (int index = 0; index < turnCount; index++) {
            turn = turn.thenRunAsync(() -> {}, loop);
        }
        return turn;
    }

    private boolean isStalled(long nowNanos) {
        return nowNanos - drainedNanos > MIN_STALL_NANOS;
    }
}
