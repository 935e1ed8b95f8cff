package org.gridmarket.simulation.bench;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.view.MarketOverview;

/** Reports a measurement of every node in one call every 10 s: its scheduled flow, with noise. */
final class MeterDriver {
    private static final int INTERVAL_SECONDS = 10;

    /** A listing of the flows costs the cluster time that real meters do not. A lag of this many calls is within what markets expect. */
    private static final int CALLS_PER_LISTING = 4;

    private static final double MAX_RELATIVE_ERROR = 0.03;

    private final GridClient operator;
    private final Random random;
    private final Consumer<String> progressListener;

    // The stages of lastCall run one after another.
    private final Map<Total, Long> ownTotals = new EnumMap<>(Total.class);
    private CompletableFuture<Void> lastCall = CompletableFuture.completedFuture(null);
    private List<MarketOverview> markets = List.of();

    MeterDriver(GridClient operator, long seed, Consumer<String> progressListener) {
        this.operator = operator;
        this.progressListener = progressListener;
        random = new Random(seed);
    }

    /** Schedules the calls of {@code totalSeconds} from the {@link System#nanoTime} {@code startNanos}. Each waits for the previous answer. */
    void start(long startNanos, int totalSeconds) {
        for (int index = 0; index * INTERVAL_SECONDS < totalSeconds; index++) {
            long delayNanos =
                    startNanos + TimeUnit.SECONDS.toNanos((long) index * INTERVAL_SECONDS) - System.nanoTime();
            boolean listsFlows = index % CALLS_PER_LISTING == 0;
            lastCall = lastCall.runAfterBothAsync(
                    new CompletableFuture<Boolean>().completeOnTimeout(true, delayNanos, TimeUnit.NANOSECONDS),
                    () -> reportFlows(listsFlows));
        }
    }

    /** Waits for all answers, and adds to {@code totals}. */
    void finish(Map<Total, Long> totals) {
        Futures.await(lastCall);
        ownTotals.forEach((total, value) -> total.addTo(totals, value));
    }

    private void reportFlows(boolean listsFlows) {
        try {
            if (listsFlows) {
                markets = Futures.await(operator.getQueries().listMarkets());
            }
            long timeMillis = Futures.await(operator.getQueries().getClock()).readingMillis();
            List<Operation.ReportMeasurement> measurements = markets.stream()
                    .map(market -> new Operation.ReportMeasurement(market.node().id(), timeMillis, drawWatts(market)))
                    .toList();
            long startNanos = System.nanoTime();
            Futures.await(operator.getOperations().applyAll(measurements));
            Total.MAX_MEASUREMENT_CALL_MILLIS.addTo(
                    ownTotals, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            Total.MEASUREMENTS.addTo(ownTotals, measurements.size());
        } catch (RuntimeException exception) {
            progressListener.accept("error: a call with measurements failed: " + exception.getMessage());
            Total.FAILED_OPERATIONS.addTo(ownTotals, 1);
        }
    }

    private long drawWatts(MarketOverview market) {
        return Math.round(market.flowWatts() * (1 + random.nextDouble(-MAX_RELATIVE_ERROR, MAX_RELATIVE_ERROR)));
    }
}
