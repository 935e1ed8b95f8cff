package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.QuoteUpdateDecoder;
import org.gridmarket.protocol.v1.QuoteBatch;
import org.gridmarket.protocol.v1.TradeResponse;
import org.junit.jupiter.api.Test;

class SharedQuotesTest {

    private static final List<String> MARKET_IDS = List.of("a", "b", "c");

    private final Random random = new Random(1);
    private final Map<String, Quote> quotesByMarketId = new HashMap<>();
    private final SharedQuotes quotes = new SharedQuotes(this::readQuotes, () -> this.nowNanos);
    private long nowNanos;
    private long version;
    private int readCount;

    @Test
    void tickReadsEachMarketOnceAndEncodesOneResponseForEqualSubscribers() {
        List<Subscriber> subscribers =
                Stream.generate(() -> new Subscriber(MARKET_IDS)).limit(10).toList();

        for (int tick = 1; tick <= 3; tick++) {
            runTick();
            List<ByteString> responses =
                    subscribers.stream().map(Subscriber::readUpdates).toList();

            assertThat(responses).allSatisfy(bytes -> assertThat(bytes).isSameAs(responses.get(0)));
            assertThat(readCount).isEqualTo(tick * MARKET_IDS.size());
        }
    }

    @Test
    void subscribersThatSkipTicksGetTheCurrentQuotesOfTheirOwnMarkets() {
        List<Subscriber> subscribers = Stream.of(
                        MARKET_IDS, MARKET_IDS, MARKET_IDS, List.of("c", "b", "a"), List.of("b"))
                .map(Subscriber::new)
                .toList();

        for (int tick = 0; tick < 500; tick++) {
            runTick();
            quotesByMarketId.remove(random.nextInt(10) == 0 ? "b" : "");
            for (Subscriber subscriber : subscribers) {
                if (random.nextInt(4) > 0) {
                    subscriber.readUpdates();

                    assertThat(subscriber.quotes)
                            .isEqualTo(subscriber.marketIds.stream()
                                    .flatMap(id -> Stream.ofNullable(quotesByMarketId.get(id)))
                                    .toList());
                    assertThat(subscriber.hasAbsentMarket).isEqualTo(!quotesByMarketId.containsKey("b"));
                }
            }
        }
    }

    @Test
    void slowSubscriberGetsThePresentAge() {
        Subscriber slow = new Subscriber(MARKET_IDS);
        runTick();
        new Subscriber(MARKET_IDS).readUpdates();

        nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
        slow.readUpdates();

        assertThat(slow.quotes).map(Quote::ageMillis).containsExactly(107L, 107L, 107L);
    }

    private void runTick() {
        version++;
        for (String marketId : MARKET_IDS) {
            List<Quote.SlotPrice> slots = LongStream.range(version / 50, version / 50 + 4)
                    .mapToObj(slot -> new Quote.SlotPrice(
                            slot * 1_800_000, random.nextInt(5) / 4, random.nextInt(5) / 4, random.nextInt(5) / 4))
                    .toList();
            quotesByMarketId.put(marketId, new Quote(marketId, version, 7, 3, slots));
        }
        quotes.countTick();
    }

    private void readQuotes(List<String> marketIds, Consumer<Quote> consumer) {
        readCount += marketIds.size();
        marketIds.stream()
                .flatMap(id -> Stream.ofNullable(quotesByMarketId.get(id)))
                .forEach(consumer);
    }

    private final class Subscriber {
        final List<String> marketIds;
        final List<Quote> quotes = new ArrayList<>();
        boolean hasAbsentMarket;
        private final long[] knownTicks;
        private final QuoteUpdateDecoder decoder = new QuoteUpdateDecoder();

        Subscriber(List<String> marketIds) {
            this.marketIds = marketIds;
            knownTicks = new long[marketIds.size()];
        }

        ByteString readUpdates() {
            ByteString bytes = SharedQuotesTest.this.quotes.readUpdates(marketIds, knownTicks);
            QuoteBatch batch = assertDoesNotThrow(() -> TradeResponse.parseFrom(bytes))
                    .getItems(0)
                    .getQuotes();
            quotes.clear();
            batch.getUpdatesList().forEach(update -> quotes.add(decoder.decode(update)));
            hasAbsentMarket = batch.getHasAbsentMarket();
            return bytes;
        }
    }
}
