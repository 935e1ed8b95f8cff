package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class StallDetectorTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final AtomicLong millis = new AtomicLong();
    private final StallDetector detector = new StallDetector(() -> millis.get() * MILLISECOND_NANOS);
    private final BlockingQueue<CompletableFuture<Void>> probes = new LinkedBlockingQueue<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    @AfterEach
    void stopTimer() {
        timer.shutdownNow();
    }

    @Test
    void datesOnlyTheBacklogOfAStallToItsStart() throws InterruptedException {
        AtomicLong stallStartNanos = new AtomicLong();
        millis.set(400);
        detector.startProbing(timer, this::startProbe, stallStartNanos::set);
        probes.take().complete(null);
        CompletableFuture<Void> interruptedProbe = probes.take();
        assertThat(estimateArrivalMillis(650)).isEqualTo(650);
        assertThat(estimateArrivalMillis(5000)).isEqualTo(650);

        interruptedProbe.complete(null);
        CompletableFuture<Void> backlogProbe = probes.take();
        assertThat(estimateArrivalMillis(5200)).isEqualTo(650);

        backlogProbe.complete(null);
        assertThat(probes.take()).isNotDone();
        assertThat(estimateArrivalMillis(5200)).isEqualTo(5200);
        assertThat(stallStartNanos).hasValue(650 * MILLISECOND_NANOS);
    }

    private CompletableFuture<Void> startProbe() {
        CompletableFuture<Void> probe = new CompletableFuture<>();
        probes.add(probe);
        return probe;
    }

    private long estimateArrivalMillis(long nowMillis) {
        millis.set(nowMillis);
        return detector.findStallStartNanos().orElse(nowMillis * MILLISECOND_NANOS) / MILLISECOND_NANOS;
    }
}
