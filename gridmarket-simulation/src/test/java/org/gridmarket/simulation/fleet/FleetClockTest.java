package org.gridmarket.simulation.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.MarketClock;
import org.junit.jupiter.api.Test;

class FleetClockTest {
    private static final double SPEED = 60;

    private final CompletableFuture<MarketClock> response = new CompletableFuture<>();
    private final FleetClock clock = new FleetClock(new MarketClock(0, SPEED, 0), () -> response);

    @Test
    void haltsDuringAnOutageAndResumesFromTheNextReading() {
        assertThat(pollClock(200)).isEqualTo(12_000);
        assertThat(pollClock(55_000)).isEqualTo(30_000);

        response.complete(new MarketClock(20_000, SPEED, TimeUnit.SECONDS.toNanos(55)));

        assertThat(pollClock(55_050)).isEqualTo(23_000);
    }

    @Test
    void failsOnceARequestHasTimedOut() {
        pollClock(200);

        response.completeExceptionally(new IllegalStateException("no node answered"));

        assertThatThrownBy(() -> pollClock(600_000)).hasMessageContaining("no node answered");
    }

    @Test
    void waitsForAReadingAfterALongIntervalBetweenPolls() {
        FleetClock idleClock = new FleetClock(
                new MarketClock(0, SPEED, 0),
                () -> CompletableFuture.supplyAsync(
                        () -> new MarketClock(600_000, SPEED, TimeUnit.SECONDS.toNanos(10)),
                        CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS)));

        idleClock.refreshReading(TimeUnit.SECONDS.toNanos(10));

        assertThat(idleClock.getMarketMillis(TimeUnit.SECONDS.toNanos(10))).isEqualTo(600_000);
    }

    private long pollClock(long realMillis) {
        long nowNanos = TimeUnit.MILLISECONDS.toNanos(realMillis);
        clock.refreshReading(nowNanos);
        return clock.getMarketMillis(nowNanos);
    }
}
