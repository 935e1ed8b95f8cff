package org.gridmarket.simulation.bench;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.gridmarket.core.view.Quote;

/** Measures how old each market's latest quote becomes at one client. It is thread-safe. */
final class QuoteMonitor {
    /** When each market's newest received quote was issued, on the local monotonic clock. */
    private final Map<String, AtomicLong> issueNanosByMarketId = new HashMap<>();

    private final LongAdder quoteCount = new LongAdder();
    private final LongAccumulator maxAgeNanos = new LongAccumulator(Math::max, 0);

    QuoteMonitor(List<String> marketIds) {
        // A market that never quotes must show as stale.
        marketIds.forEach(marketId -> issueNanosByMarketId.put(marketId, new AtomicLong(System.nanoTime())));
    }

    /** Records how old the market's previous quote had become when {@code quote} replaced it. */
    void acceptQuote(Quote quote) {
        long nowNanos = System.nanoTime();
        long previousIssueNanos = Objects.requireNonNull(issueNanosByMarketId.get(quote.marketId()), quote.marketId())
                .getAndSet(nowNanos - TimeUnit.MILLISECONDS.toNanos(quote.ageMillis()));
        quoteCount.increment();
        maxAgeNanos.accumulate(nowNanos - previousIssueNanos);
    }

    void startMeasuring() {
        quoteCount.reset();
        maxAgeNanos.reset();
    }

    /** Adds the figures since {@link #startMeasuring} to {@code totals}. */
    void addTotals(Map<Total, Long> totals) {
        long nowNanos = System.nanoTime();
        issueNanosByMarketId.values().forEach(issueNanos -> maxAgeNanos.accumulate(nowNanos - issueNanos.get()));
        Total.QUOTES.addTo(totals, quoteCount.sum());
        Total.MAX_QUOTE_AGE_MILLIS.addTo(totals, TimeUnit.NANOSECONDS.toMillis(maxAgeNanos.get()));
    }
}
