package org.gridmarket.shard;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.QuoteEncoder;
import org.jspecify.annotations.Nullable;

/**
 * Reads and encodes each subscribed market's quote once per tick, for all of a leader's subscribers. Those with the same markets
 * get the same bytes. It is thread-safe.
 */
public final class SharedQuotes {

    /** A response that waited longer than this for a slow reader is built again, with the present ages. */
    private static final long MAX_AGE_ERROR_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final BiConsumer<List<String>, Consumer<Quote>> quoteReader;
    private final LongSupplier nanoClock;
    private final Map<String, MarketQuote> quotesByMarketId = new HashMap<>();
    private final AtomicLong tickCount = new AtomicLong();
    private final QuoteEncoder encoder = new QuoteEncoder();
    private @Nullable Response lastResponse;

    /** A market's quote from {@code tick} through {@code checkedTick}. */
    private static final class MarketQuote {
        final QuoteEncoder.Prices prices = new QuoteEncoder.Prices();
        long tick;
        long previousTick;
        long checkedTick;
        long version;
        long issueNanos;
        long boundaryAgeMillis;
        byte[] difference = new byte[0];
    }

    /** The bytes that take a subscriber of {@code marketIds} from {@code previousTicks} to {@code knownTicks}. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Response(
            List<String> marketIds,
            long[] previousTicks,
            long[] knownTicks,
            long tick,
            long createdNanos,
            ByteString bytes) {}

    /** @param quoteReader passes on the present quote of each listed market that the shard has */
    SharedQuotes(BiConsumer<List<String>, Consumer<Quote>> quoteReader, LongSupplier nanoClock) {
        this.quoteReader = quoteReader;
        this.nanoClock = nanoClock;
    }

    void countTick() {
        tickCount.incrementAndGet();
    }

    /**
     * Returns an encoded {@code TradeResponse} with one subscriber's updates, and advances {@code knownTicks}, which has an element
     * for each market and starts as zeros.
     */
    public synchronized ByteString readUpdates(List<String> marketIds, long[] knownTicks) {
        long tick = tickCount.get();
        if (tick == 0) {
            return encoder.finishResponse(/* hasAbsentMarket= */ false);
        }
        Response response = lastResponse;
        if (response == null
                || response.tick() != tick
                || nanoClock.getAsLong() - response.createdNanos() > MAX_AGE_ERROR_NANOS
                || !response.marketIds().equals(marketIds)
                || !Arrays.equals(response.previousTicks(), knownTicks)) {
            refreshQuotes(marketIds, tick);
            response = buildResponse(marketIds, knownTicks.clone(), tick);
            lastResponse = response;
        }
        System.arraycopy(response.knownTicks(), 0, knownTicks, 0, knownTicks.length);
        return response.bytes();
    }

    private Response buildResponse(List<String> marketIds, long[] previousTicks, long tick) {
        long nowNanos = nanoClock.getAsLong();
        long[] knownTicks = previousTicks.clone();
        boolean hasAbsentMarket = false;
        for (int index = 0; index < knownTicks.length; index++) {
            MarketQuote quote = quotesByMarketId.get(marketIds.get(index));
            if (quote == null || quote.checkedTick != tick) {
                hasAbsentMarket = true;
            } else if (knownTicks[index] != quote.tick) {
                encoder.addUpdate(
                        marketIds.get(index),
                        quote.version,
                        TimeUnit.NANOSECONDS.toMillis(nowNanos - quote.issueNanos),
                        quote.boundaryAgeMillis,
                        knownTicks[index] == quote.previousTick
                                ? quote.difference
                                : encoder.encodeComplete(quote.prices));
                knownTicks[index] = quote.tick;
            }
        }
        return new Response(
                marketIds, previousTicks, knownTicks, tick, nowNanos, encoder.finishResponse(hasAbsentMarket));
    }

    private void refreshQuotes(List<String> marketIds, long tick) {
        List<String> outdatedIds = new ArrayList<>();
        for (String marketId : marketIds) {
            MarketQuote quote = quotesByMarketId.get(marketId);
            if (quote == null || quote.checkedTick != tick) {
                outdatedIds.add(marketId);
            }
        }
        if (!outdatedIds.isEmpty()) {
            quoteReader.accept(outdatedIds, quote -> recordQuote(quote, tick));
        }
    }

    private void recordQuote(Quote quote, long tick) {
        MarketQuote latest = quotesByMarketId.computeIfAbsent(quote.marketId(), id -> new MarketQuote());
        // A reader between a tick and its count has seen that tick's version already.
        if (latest.tick == 0 || latest.version != quote.version()) {
            latest.previousTick = latest.tick;
            latest.tick = tick;
            latest.version = quote.version();
            latest.issueNanos = nanoClock.getAsLong() - TimeUnit.MILLISECONDS.toNanos(quote.ageMillis());
            latest.boundaryAgeMillis = quote.boundaryAgeMillis();
            latest.difference = encoder.updatePrices(latest.prices, quote.slots());
        }
        latest.checkedTick = tick;
    }
}
