package org.gridmarket.client;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices when a thread that reads sockets has not run, as in a stopped process. A request that it reads just after such a
 * stall may have waited in its socket since the stall began.
 */
public final class StallDetector implements AutoCloseable {

    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long MIN_STALL_NANOS = 3 * PERIOD_NANOS;

    private final LongSupplier nanoClock;
    private @Nullable ScheduledFuture<?> sampling;
    private long lastSampleNanos;
    private long stallStartNanos;
    private long backlogEndNanos;

    StallDetector(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        lastSampleNanos = nanoClock.getAsLong();
        backlogEndNanos = lastSampleNanos;
    }

    public static StallDetector start(ScheduledExecutorService eventLoop) {
        StallDetector detector = new StallDetector(System::nanoTime);
        detector.sampling = eventLoop.scheduleWithFixedDelay(
                detector::estimateArrivalNanos, PERIOD_NANOS, PERIOD_NANOS, TimeUnit.NANOSECONDS);
        return detector;
    }

    /** Returns the earliest time at which a request that is being read now may have arrived. */
    public synchronized long estimateArrivalNanos() {
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - lastSampleNanos > MIN_STALL_NANOS) {
            stallStartNanos = lastSampleNanos;
            backlogEndNanos = nowNanos + PERIOD_NANOS;
        }
        lastSampleNanos = nowNanos;
        return nowNanos - backlogEndNanos < 0 ? stallStartNanos : nowNanos;
    }

    @Override
    public void close() {
        if (sampling != null) {
            sampling.cancel(false);
        }
    }
}
