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
import org.jspecify.annotations.Nullable;

/** Reads and encodes each subscribed market's quote once per tick, for all of a leader's subscribers. It is thread-safe. */
public final class SharedQuotes {

    /** An update that waited longer than this for a slow reader gets its age corrected. */
    private static final long MAX_AGE_ERROR_MILLIS = 5;

    private final ShardLeader leader;
    private final Map<String, Revision> revisionsByMarketId = new HashMap<>();
    private final AtomicLong tickCount = new AtomicLong();

    /** A market's quote from {@code tick} through {@code checkedTick}, and its encodings. */
    private static final class Revision {
        final long tick;
        long checkedTick;
        private final long previousTick;
        private final long readNanos;
        private final Quote quote;
        private @Nullable QuoteUpdate difference;
        private @Nullable QuoteUpdate complete;

        Revision(@Nullable Revision previous, long tick, long readNanos, Quote quote) {
            this.tick = tick;
            this.readNanos = readNanos;
            this.quote = quote;
            previousTick = previous == null ? 0 : previous.tick;
            difference = previous == null ? null : QuoteUpdateCodec.encodeDifference(previous.quote.slots(), quote);
        }

        QuoteUpdate getUpdate(long knownTick, long nowNanos) {
            if (difference != null && knownTick == previousTick) {
                difference = correctAge(difference, nowNanos);
                return difference;
            }
            complete = correctAge(
                    complete == null ? QuoteUpdateCodec.encodeDifference(List.of(), quote) : complete, nowNanos);
            return complete;
        }

        private QuoteUpdate correctAge(QuoteUpdate update, long nowNanos) {
            long ageMillis = quote.ageMillis() + TimeUnit.NANOSECONDS.toMillis(nowNanos - readNanos);
            return ageMillis - update.getAgeMillis() <= MAX_AGE_ERROR_MILLIS
                    ? update
                    : update.toBuilder().setAgeMillis(ageMillis).build();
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
            if (revision == null || revision.checkedTick != tick) {
                batch.setHasAbsentMarket(true);
            } else if (knownTicks[index] != revision.tick) {
                batch.addUpdates(revision.getUpdate(knownTicks[index], nowNanos));
                knownTicks[index] = revision.tick;
            }
        }
        return batch.build();
    }

    private void refreshRevisions(List<String> marketIds, long tick) {
        List<String> outdatedIds = marketIds.stream()
                .filter(id -> {
                    Revision revision = revisionsByMarketId.get(id);
                    return revision == null || revision.checkedTick != tick;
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
            Revision revision = revisionsByMarketId.get(quote.marketId());
            // A reader between a tick and its count has seen that tick's version already.
            if (revision == null || revision.quote.version() != quote.version()) {
                revision = new Revision(revision, tick, readNanos, quote);
                revisionsByMarketId.put(quote.marketId(), revision);
            }
            revision.checkedTick = tick;
        }
    }
}
