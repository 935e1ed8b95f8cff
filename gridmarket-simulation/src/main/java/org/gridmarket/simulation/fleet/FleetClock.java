package org.gridmarket.simulation.fleet;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.gridmarket.client.Futures;
import org.gridmarket.client.MarketClock;

/** Follows the cluster's clock. A simulated clock halts while the cluster is stopped, so this one halts without readings. */
final class FleetClock {
    private static final long REFRESH_NANOS = 100_000_000;
    private static final long MAX_EXTRAPOLATION_NANOS = 500_000_000;

    private final Supplier<CompletableFuture<MarketClock>> clockQuery;
    private volatile MarketClock reading;
    private CompletableFuture<?> request = CompletableFuture.completedFuture(null);

    FleetClock(MarketClock reading, Supplier<CompletableFuture<MarketClock>> clockQuery) {
        this.reading = reading;
        this.clockQuery = clockQuery;
    }

    /**
     * Requests a new reading if one is due, and waits for it if the last one expired between two calls. It throws the
     * failure of the last request. Only one thread may call it.
     */
    void refreshReading(long nowNanos) {
        long ageNanos = nowNanos - reading.readingNanos();
        if (request.isDone() && ageNanos > REFRESH_NANOS) {
            Futures.await(request);
            request = clockQuery.get().thenAccept(answer -> reading = answer);
            if (ageNanos > MAX_EXTRAPOLATION_NANOS) {
                Futures.await(request);
            }
        }
    }

    long getMarketMillis(long nowNanos) {
        MarketClock last = reading;
        long elapsedNanos = Math.min(Math.max(0, nowNanos - last.readingNanos()), MAX_EXTRAPOLATION_NANOS);
        return last.getMarketMillis(last.readingNanos() + elapsedNanos);
    }

    double getSpeed() {
        return reading.speed();
    }
}
