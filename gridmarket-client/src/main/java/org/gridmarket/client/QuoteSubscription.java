package org.gridmarket.client;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.QuoteUpdateDecoder;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.QuoteBatch;

/** Delivers the markets' current quotes, whole, about four times a second. */
public final class QuoteSubscription extends Subscription {
    private final Consumer<Quote> listener;
    private final Map<Integer, QuoteUpdateDecoder> decodersByShardId = new ConcurrentHashMap<>();

    QuoteSubscription(Collection<String> marketIds, Consumer<Quote> listener) {
        super(marketIds);
        this.listener = listener;
    }

    @Override
    void addRequest(OpenStream.Builder open) {
        decodersByShardId.remove(open.getShardId());
        open.addAllQuoteMarketIds(listMarketIds(open.getShardId()));
    }

    void deliver(int shardId, QuoteBatch batch) {
        QuoteUpdateDecoder decoder = decodersByShardId.computeIfAbsent(shardId, id -> new QuoteUpdateDecoder());
        try {
            for (int index = 0;
                    index < batch.getUpdatesCount() && !getCompletion().isDone();
                    index++) {
                listener.accept(decoder.decode(batch.getUpdates(index)));
            }
        } catch (RuntimeException | Error exception) {
            fail(exception);
        }
    }
}
