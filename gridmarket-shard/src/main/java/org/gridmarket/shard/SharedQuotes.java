package org.gridmarket.shard;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.QuoteUpdateCodec;
import org.gridmarket.protocol.v1.QuoteBatch;
import org.gridmarket.protocol.v1.QuoteUpdate;

/** Reads and encodes each subscribed market's quote once per tick, for all of a leader's subscribers. It is thread-safe. */
public final class SharedQuotes {

    /** An update that waited longer than this for a slow reader gets its age corrected. */
    private static final long MAX_AGE_ERROR_MILLIS = 5;

    private final ShardLeader leader;
    private final Map<String, Revision> revisionsByMarketId = new HashMap<>();
    private final AtomicLong tickCount = new AtomicLong();

    /** A market's quote at one tick, and its difference from the quote at {@code previousTick}. */
    private record Revision(long tick, long previousTick, long readNanos, Quote quote, QuoteUpdate difference) {

        QuoteUpdate getUpdate(long knownTick, long nowNanos) {
            QuoteUpdate update =
                    knownTick == previousTick ? difference : QuoteUpdateCodec.encodeDifference(List.of(), quote);
            long waitMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - readNanos);
            return waitMillis <= MAX_AGE_ERROR_MILLIS
                    ? update
                    : update.toBuilder()
                            .setAgeMillis(quote.ageMillis() + waitMillis)
                            .build();
        }
    }

    SharedQuotes(ShardLeader leader) {
        this.leader = leader;
    }

    void countTick() {
        tickCount.incrementAndGet();
    }

    /** Returns one subscriber's updates, and advances {@code knownTicks}, which has an element for each market and starts as zeros. */
    public synchronized QuoteBatch readUpdates(List<String> marketIds, long[] knownTicks) {
        QuoteBatch.Builder batch = QuoteBatch.newBuilder();
        long tick = tickCount.get();
        if (tick == 0) {
            return batch.build();
        }
        refreshRevisions(marketIds, tick);
        long nowNanos = System.nanoTime();
        for (int index = 0; index < knownTicks.length; index++) {
            Revision revision = revisionsByMarketId.get(marketIds.get(index));
            if (revision == null || revision.tick() != tick) {
                batch.setHasAbsentMarket(true);
            } else if (knownTicks[index] != tick) {
                batch.addUpdates(revision.getUpdate(knownTicks[index], nowNanos));
                knownTicks[index] = tick;
            }
        }
        return batch.build();
    }

    private void refreshRevisions(List<String> marketIds, long tick) {
        List<String> outdatedIds = marketIds.stream()
                .filter(id -> {
                    Revision revision = revisionsByMarketId.get(id);
                    return revision == null || revision.tick() != tick;
                })
                .toList();
        if (outdatedIds.isEmpty()) {
            return;
        }
        List<Quote> quotes = leader.getState()
                .query(view -> outdatedIds.stream()
                        .map(id -> leader.findQuote(view, id))
                        .filter(Objects::nonNull)
                        .toList());
        long readNanos = System.nanoTime();
        for (Quote quote : quotes) {
            revisionsByMarketId.compute(
                    quote.marketId(),
                    (id, previous) -> previous == null
                            ? new Revision(
                                    tick, 0, readNanos, quote, QuoteUpdateCodec.encodeDifference(List.of(), quote))
                            : new Revision(
                                    tick,
                                    previous.tick(),
                                    readNanos,
                                    quote,
                                    QuoteUpdateCodec.encodeDifference(
                                            previous.quote().slots(), quote)));
        }
    }
}
