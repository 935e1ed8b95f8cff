package org.gridmarket.gateway.stream;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.gridmarket.client.CommandOutcomes;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.EventBatchWriter;
import org.gridmarket.protocol.HistoryEpochs;
import org.gridmarket.protocol.QuoteEncoder;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.GatewayResponse;
import org.gridmarket.protocol.v1.QuoteUpdate;
import org.gridmarket.protocol.v1.ShardEvents;
import org.gridmarket.protocol.v1.UndecidedOutcome;

/** The next response of a stream. It is not thread-safe. */
final class ResponseBuffer {

    private static final int OUTCOME_OVERHEAD_BYTES = 64;

    /** With the other fields, a response then fits the 4 MiB that a gRPC client accepts by default. */
    private static final int MAX_QUOTE_BYTES = 1 << 20;

    private final GatewayResponse.Builder response = GatewayResponse.newBuilder();
    private final EventBatchWriter decisions = new EventBatchWriter(HistoryEpochs.INITIAL);
    private final EventBatchWriter events = new EventBatchWriter(HistoryEpochs.INITIAL);
    private final Map<Integer, Long> idleWatermarksByShardId = new HashMap<>();
    private final Map<String, ReceivedQuote> quotesByMarketId = new LinkedHashMap<>();
    private final QuoteEncoder quoteEncoder = new QuoteEncoder();
    private final Map<String, QuoteEncoder.Prices> sentPricesByMarketId = new HashMap<>();
    private long lastCommandNumber;
    private long otherByteCount;

    private record ReceivedQuote(Quote quote, long receivedNanos) {}

    void addResult(long commandNumber, CommandResult result) {
        if (result instanceof CommandResult.Decided decided && !decided.repeated()) {
            decisions.add(decided.event());
            response.addCommandNumberDeltas(commandNumber - lastCommandNumber);
            lastCommandNumber = commandNumber;
        } else {
            UndecidedOutcome outcome = CommandOutcomes.encode(result)
                    .setCommandNumber(commandNumber)
                    .build();
            response.addUndecided(outcome);
            otherByteCount += OUTCOME_OVERHEAD_BYTES + outcome.getSerializedSize();
        }
    }

    /** A watermark without events does not by itself make the buffer non-empty. */
    void addEvents(int shardId, List<DecodedEvent> batch, long watermark) {
        if (batch.isEmpty()) {
            idleWatermarksByShardId.put(shardId, watermark);
        } else {
            idleWatermarksByShardId.remove(shardId);
            batch.forEach(events::add);
            otherByteCount += OUTCOME_OVERHEAD_BYTES + events.getByteCount();
            addBatch(shardId, events.finish().setWatermark(watermark));
        }
    }

    /** Keeps only the latest quote of each market. */
    void addQuote(Quote quote) {
        quotesByMarketId.put(quote.marketId(), new ReceivedQuote(quote, System.nanoTime()));
    }

    long getByteCount() {
        return decisions.getByteCount() + otherByteCount;
    }

    boolean isEmpty() {
        return getByteCount() == 0 && quotesByMarketId.isEmpty();
    }

    /** Returns the response, after {@code completer} has added its fields, and starts one with the quotes that did not fit. */
    GatewayResponse finish(Consumer<GatewayResponse.Builder> completer) {
        if (decisions.getEventCount() > 0) {
            response.setDecisions(decisions.finish());
        }
        idleWatermarksByShardId.forEach((shardId, watermark) ->
                addBatch(shardId, EventBatch.newBuilder().setWatermark(watermark)));
        Iterator<ReceivedQuote> quotes = quotesByMarketId.values().iterator();
        for (long quoteByteCount = 0; quotes.hasNext() && quoteByteCount < MAX_QUOTE_BYTES; quotes.remove()) {
            ReceivedQuote received = quotes.next();
            long waitMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - received.receivedNanos());
            QuoteUpdate update = quoteEncoder.createUpdate(
                    sentPricesByMarketId.computeIfAbsent(received.quote().marketId(), id -> new QuoteEncoder.Prices()),
                    received.quote(),
                    received.quote().ageMillis() + waitMillis);
            response.addQuotes(update);
            quoteByteCount += update.getSerializedSize();
        }
        completer.accept(response);
        GatewayResponse result = response.build();
        response.clear();
        idleWatermarksByShardId.clear();
        lastCommandNumber = 0;
        otherByteCount = 0;
        return result;
    }

    private void addBatch(int shardId, EventBatch.Builder batch) {
        response.addEvents(ShardEvents.newBuilder().setShardId(shardId).setBatch(batch));
    }
}
