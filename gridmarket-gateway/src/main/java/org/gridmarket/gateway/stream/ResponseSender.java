package org.gridmarket.gateway.stream;

import com.google.common.primitives.Ints;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.PositionSearch;
import org.gridmarket.client.QuoteSubscription;
import org.gridmarket.client.Subscription;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.CallerCounter;
import org.gridmarket.protocol.v1.GatewayResponse;
import org.jspecify.annotations.Nullable;

/**
 * The outbound half of a client's stream, with its subscriptions and flow control. It is thread-safe.
 *
 * <p>A response leaves when a batch is wholly answered, and otherwise at the next round, so a shard without a leader delays
 * only its own commands. A slow reader costs a bounded buffer: its stream then reads no more requests, and its event
 * subscription closes until it can resume from its cursor.
 */
final class ResponseSender {

    private static final long MAX_BUFFERED_BYTES = 2 << 20;
    private static final int READY_THRESHOLD_BYTES = 256 << 10;
    private static final int BYTES_PER_QUOTED_MARKET = 400;
    private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(MarketShard.TICK_MILLIS);

    /** While a shard is unreachable, a client waits for the next response to decide whether to leave. */
    private static final long OUTAGE_HEARTBEAT_NANOS = HEARTBEAT_NANOS / 5;

    private final ServerCallStreamObserver<GatewayResponse> call;
    private final Caller caller;
    private final GridClient client;
    private final CallerCounter bufferedBytes;
    private final Executor executor;
    private final ResponseBuffer buffer = new ResponseBuffer();
    private final Set<Batch> batches = new HashSet<>();
    private @Nullable PositionSearch positionSearch;
    private @Nullable EventFeed feed;
    private @Nullable QuoteSubscription quotes;
    private long quoteByteCount;
    private long countedByteCount;
    private long transportByteCount;
    private long lastResponseNanos = System.nanoTime() - HEARTBEAT_NANOS;
    private int intervalMillis;
    private long idealSendNanos;
    private boolean flushScheduled;
    private boolean readingPaused;
    private boolean halfClosed;
    private boolean ended;

    /** The commands of one request. */
    static final class Batch {

        private final IntConsumer answerListener;
        private int unansweredCount;
        private int reportedCount;

        private Batch(int commandCount, IntConsumer answerListener) {
            this.answerListener = answerListener;
            unansweredCount = commandCount;
            reportedCount = commandCount;
        }

        private void reportAnswers() {
            answerListener.accept(reportedCount - unansweredCount);
            reportedCount = unansweredCount;
        }
    }

    ResponseSender(
            ServerCallStreamObserver<GatewayResponse> call,
            Caller caller,
            GridClient client,
            CallerCounter bufferedBytes,
            Executor executor) {
        this.call = call;
        this.caller = caller;
        this.client = client;
        this.bufferedBytes = bufferedBytes;
        this.executor = executor;
        call.disableAutoRequest();
        call.setOnReadyThreshold(READY_THRESHOLD_BYTES);
        call.request(1);
    }

    synchronized void subscribeEvents(String cursor) {
        if (feed != null || positionSearch != null) {
            throw new InvalidInputException("the stream already has an event_cursor");
        }
        if (cursor.equals(EventSelection.NOW_CURSOR)) {
            positionSearch = client.findPresentPositions();
            watchCompletion(positionSearch.getSelection().thenAcceptAsync(this::startFromPresent, executor));
        } else {
            openFeed(EventSelection.fromCursor(cursor));
        }
    }

    /** Sends the first cursor without waiting for a leader. */
    private synchronized void startFromPresent(EventSelection selection) {
        positionSearch = null;
        if (!ended) {
            openFeed(selection);
            selection.positionsByShardId().forEach((shardId, position) -> addEvents(shardId, List.of(), position));
            lastResponseNanos -= HEARTBEAT_NANOS;
            scheduleFlush();
        }
    }

    private void openFeed(EventSelection selection) {
        feed = new EventFeed(client, selection, this, this::addEvents, this::watchSubscription);
    }

    synchronized void subscribeQuotes(List<String> marketIds) {
        if (quotes != null) {
            throw new InvalidInputException("the stream already has quote_market_ids");
        }
        quoteByteCount = (long) marketIds.size() * BYTES_PER_QUOTED_MARKET;
        countBytes();
        if (bufferedBytes.isExhausted(caller)) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(
                            "token '" + caller.name() + "' has too many subscriptions or unread responses on this node")
                    .asRuntimeException();
        }
        quotes = watchSubscription(client.subscribeQuotes(marketIds, this::addQuote));
    }

    /** @param answerListener receives how many more of the commands have been answered */
    synchronized Batch startBatch(int commandCount, IntConsumer answerListener) {
        Batch batch = new Batch(commandCount, answerListener);
        if (commandCount > 0) {
            batches.add(batch);
        }
        return batch;
    }

    /** Tells the client, in the next response, when the request that has just arrived should have left. */
    synchronized void setPacing(BatchSchedule arrivals, long sendNanos) {
        intervalMillis = arrivals.getIntervalMillis();
        idealSendNanos = arrivals.computeIdealSendNanos(sendNanos);
    }

    synchronized void addResult(Batch batch, long commandNumber, CommandResult result) {
        if (!ended) {
            buffer.addResult(commandNumber, result);
        }
        if (--batch.unansweredCount == 0) {
            batch.reportAnswers();
            batches.remove(batch);
            scheduleFlush();
        }
    }

    synchronized void requestNextMessage() {
        readingPaused = isFull();
        if (!readingPaused) {
            call.request(1);
        }
    }

    /** Sends what is waiting, or a heartbeat that is due, if the transport can take it. */
    synchronized void flush() {
        flushScheduled = false;
        batches.forEach(Batch::reportAnswers);
        if (!ended && call.isReady()) {
            transportByteCount = 0;
            long heartbeatNanos = client.listUnreachableShardIds().isEmpty() ? HEARTBEAT_NANOS : OUTAGE_HEARTBEAT_NANOS;
            if (!buffer.isEmpty() || System.nanoTime() - lastResponseNanos >= heartbeatNanos) {
                sendResponse();
            }
            if (halfClosed && batches.isEmpty()) {
                release();
                call.onCompleted();
            } else if (readingPaused) {
                requestNextMessage();
            }
            if (!ended && feed != null && call.isReady()) {
                feed.resume();
            }
        }
        countBytes();
    }

    synchronized void completeWhenAnswered() {
        halfClosed = true;
    }

    synchronized boolean hasEnded() {
        return ended;
    }

    void fail(Throwable failure) {
        if (failure instanceof InvalidInputException) {
            fail(Status.INVALID_ARGUMENT.withDescription(failure.getMessage()));
        } else if (failure instanceof ClientException exception) {
            fail(exception.toStatus());
        } else if (failure instanceof StatusRuntimeException exception) {
            fail(exception.getStatus());
        } else {
            fail(Status.INTERNAL.withDescription(failure.toString()));
        }
    }

    synchronized void fail(Status status) {
        if (!ended) {
            release();
            call.onError(status.asRuntimeException());
        }
    }

    synchronized void release() {
        ended = true;
        countBytes();
        if (positionSearch != null) {
            positionSearch.getSelection().cancel(false);
        }
        if (feed != null) {
            feed.pause();
        }
        if (quotes != null) {
            quotes.close();
        }
    }

    private void sendResponse() {
        GatewayResponse response = buffer.finish(builder -> {
            builder.setBatchIntervalMillis(intervalMillis)
                    .setIdealSendNanos(idealSendNanos)
                    .addAllUnreachableShardIds(listUnreachableShardIds())
                    .setShardSilenceMillis(
                            Ints.saturatedCast(client.getShardSilence().toMillis()));
            if (feed != null && builder.getEventsCount() > 0) {
                // Only the Java client, which keeps the positions itself, can open a feed that lacks some.
                builder.setEventCursor(Objects.requireNonNullElse(feed.formatCursor(), ""));
            }
        });
        idealSendNanos = 0;
        call.onNext(response);
        transportByteCount = call.isReady() ? 0 : response.getSerializedSize();
        lastResponseNanos = System.nanoTime();
    }

    private Set<Integer> listUnreachableShardIds() {
        Set<Integer> shardIds = new TreeSet<>(client.listUnreachableShardIds());
        if (positionSearch != null) {
            shardIds.addAll(positionSearch.listSilentShardIds());
        }
        return shardIds;
    }

    private synchronized void addQuote(Quote quote) {
        buffer.addQuote(quote);
    }

    private boolean isFull() {
        return buffer.getByteCount() > MAX_BUFFERED_BYTES
                || (transportByteCount > 0 && bufferedBytes.isExhausted(caller));
    }

    private void countBytes() {
        long byteCount = ended ? 0 : buffer.getByteCount() + transportByteCount + quoteByteCount;
        bufferedBytes.add(caller, byteCount - countedByteCount);
        countedByteCount = byteCount;
    }

    private void scheduleFlush() {
        if (!flushScheduled && !ended) {
            flushScheduled = true;
            executor.execute(this::flush);
        }
    }

    private <T extends Subscription> T watchSubscription(T subscription) {
        watchCompletion(subscription.getCompletion());
        return subscription;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback only ends the stream.
    private void watchCompletion(CompletableFuture<Void> completion) {
        completion.whenCompleteAsync(
                (closed, failure) -> {
                    if (failure != null) {
                        fail(Futures.unwrap(failure));
                    }
                },
                executor);
    }

    private synchronized void addEvents(int shardId, List<DecodedEvent> events, long watermark) {
        buffer.addEvents(shardId, events, watermark);
        if (ended || isFull()) {
            Objects.requireNonNull(feed).pause();
        } else if (buffer.getByteCount() > READY_THRESHOLD_BYTES) {
            scheduleFlush();
        }
    }
}
