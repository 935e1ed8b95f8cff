package org.gridmarket.server.grpc;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.gridmarket.protocol.EventBatchWriter;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.v1.BatchResult;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.Overloaded;
import org.gridmarket.protocol.v1.TradeItem;
import org.gridmarket.protocol.v1.TradeResponse;
import org.gridmarket.shard.BatchOutcome;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.history.EntryRecords;
import org.gridmarket.shard.history.HistoryReader;
import org.gridmarket.shard.history.UnreadableArchiveException;
import org.jspecify.annotations.Nullable;

/** Builds the responses of one trading stream from its replies, the history and the quotes. It is not thread-safe. */
final class ResponseComposer {
    /** A response ends at the first reply or event that takes it past this many bytes read or written. */
    private static final int RESPONSE_BUDGET_BYTES = 512 << 10;

    /** A client takes a silent stream for a failed one and repeats its batches, so long reads span several responses. */
    private static final long REPEAT_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A stream whose events cannot be read from the archive ends only once it has answered no batch for this long. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MIN_RETRY_AFTER_MILLIS = 250;
    /** With the client's jitter, it resumes before the second of commands that it has queued is decided. */
    private static final int MAX_RETRY_AFTER_MILLIS = 650;

    private static final int BYTES_PER_QUOTED_MARKET = 500;
    private static final int BYTES_PER_FEEDER_ID = 128;

    private final ShardLeader leader;
    private final @Nullable EventSubscription events;
    private final @Nullable QuoteSubscription quotes;
    private final StreamFeeds feeds;
    private final long subscriptionBytes;
    private final TradeResponse.Builder response = TradeResponse.newBuilder();
    private final RepeatReader repeats;
    private @Nullable Reply unfinishedReply;
    private long budgetBytes;
    private boolean subscriptionsPaused;
    private boolean hasResponded;
    private boolean isProgressOnly;
    private long lastReplyNanos = System.nanoTime();

    /** While set, the subscription is read only once per tick. */
    private volatile boolean archiveUnreadable;

    ResponseComposer(ShardLeader leader, Caller caller, OpenStream request) {
        this.leader = leader;
        this.repeats = new RepeatReader(leader.getState());
        this.feeds = new StreamFeeds(leader, caller);
        this.events =
                request.hasEvents() ? new EventSubscription(caller.getScope(), request.getEvents(), leader) : null;
        this.quotes = request.getQuoteMarketIdsCount() > 0
                ? new QuoteSubscription(leader, request.getQuoteMarketIdsList())
                : null;
        this.subscriptionBytes = (long) request.getQuoteMarketIdsCount() * BYTES_PER_QUOTED_MARKET
                + (long) request.getEvents().getFeederIdsCount() * BYTES_PER_FEEDER_ID;
    }

    StreamFeeds getFeeds() {
        return feeds;
    }

    ShardLeader getLeader() {
        return leader;
    }

    /** Estimates the memory that the subscriptions hold. */
    long estimateBytes() {
        return subscriptionBytes + feeds.estimateBytes();
    }

    /** Returns whether the last response ended before a reply that was already taken. */
    boolean hasUnfinishedReply() {
        return unfinishedReply != null;
    }

    /** Returns whether the next response needs neither a file nor the shard's lock, apart from its replies. */
    boolean isInMemory() {
        return quotes == null
                && unfinishedReply == null
                && feeds.isEmpty()
                && (events == null || isInMemory(events.getPosition(), leader.getPublishedPosition()));
    }

    boolean isInMemory(Reply reply) {
        BatchOutcome outcome = reply.outcome();
        return outcome == null
                || (outcome.repeats().isEmpty() && isInMemory(outcome.startPosition(), outcome.endPosition()));
    }

    private boolean isInMemory(long startPosition, long endPosition) {
        return startPosition >= endPosition || leader.getRecentRecords().find(startPosition) != null;
    }

    /** Returns whether an event subscription lags. Any thread may call it. */
    boolean hasUnsentEvents() {
        return (events != null && !archiveUnreadable && events.getPosition() < leader.getPublishedPosition())
                || feeds.hasUnsentItems();
    }

    /** Returns whether an event subscription needs a long scan of the history. Any thread may call it. */
    boolean isFarBehind() {
        return (events != null && events.isFarBehind()) || feeds.isFarBehind();
    }

    /**
     * Returns the next response, encoded. It is empty if there is nothing to send.
     *
     * @param replies supplies the unsent replies in order, and then null
     * @param isTick whether the subscriptions must show progress even if nothing has changed
     * @param pausesSubscriptions whether to leave out events and quotes for now
     */
    ByteString compose(Supplier<@Nullable Reply> replies, boolean isTick, boolean pausesSubscriptions)
            throws IOException {
        // Read before the replies: every decision before this position then has its reply in the queue.
        long publishedPosition = leader.getPublishedPosition();
        long deadlineNanos = System.nanoTime() + REPEAT_BUDGET_NANOS;
        budgetBytes = RESPONSE_BUDGET_BYTES;
        subscriptionsPaused = pausesSubscriptions;
        archiveUnreadable &= !isTick;
        try (HistoryReader reader =
                HistoryReader.createSequential(leader.getState().getHistory())) {
            Reply reply = unfinishedReply;
            if (reply != null) {
                addReply(reader, reply, deadlineNanos);
            }
            while (unfinishedReply == null && budgetBytes > 0 && (reply = replies.get()) != null) {
                addReply(reader, reply, deadlineNanos);
            }
            if (unfinishedReply == null) {
                addEvents(reader, publishedPosition, isTick);
            }
            feeds.addItems(response, reader, subscriptionsPaused ? 0 : publishedPosition, isTick);
        }
        isProgressOnly = hasResponded
                && quotes == null
                && response.getItemsCount() == 1
                && isWatermarkOnly(response.getItems(0));
        hasResponded |= response.getItemsCount() > 0;
        ByteString result = response.getItemsCount() == 0
                ? ByteString.EMPTY
                : response.build().toByteString();
        response.clear();
        // Two encoded messages in sequence are one message with the items of both.
        return quotes != null && isTick && !subscriptionsPaused ? result.concat(quotes.readUpdates()) : result;
    }

    /** Returns whether the last response had nothing but a watermark, other than the first, which a new subscriber waits for. */
    boolean isProgressOnly() {
        return isProgressOnly;
    }

    private static boolean isWatermarkOnly(TradeItem item) {
        EventBatch batch = item.getEvents();
        return item.hasEvents() && item.getFeedId() == 0 && batch.getEvents().isEmpty() && !batch.hasMove();
    }

    private void addReply(HistoryReader reader, Reply reply, long deadlineNanos) throws IOException {
        lastReplyNanos = System.nanoTime();
        BatchOutcome outcome = reply.outcome();
        if (outcome != null && !repeats.readAnswers(outcome, deadlineNanos)) {
            unfinishedReply = reply;
            return;
        }
        unfinishedReply = null;
        TradeItem.Builder item = TradeItem.newBuilder();
        if (outcome == null) {
            int delayMillis = ThreadLocalRandom.current().nextInt(MIN_RETRY_AFTER_MILLIS, MAX_RETRY_AFTER_MILLIS);
            item.setOverloaded(
                    Overloaded.newBuilder().setBatchId(reply.batchId()).setRetryAfterMillis(delayMillis));
        } else {
            addEvents(reader, outcome.startPosition(), false);
            item.setResult(BatchResult.newBuilder()
                    .setBatchId(reply.batchId())
                    .setDecisions(readDecisions(reader, outcome))
                    .setBatchIntervalMillis(leader.getRounds().getIntervalMillis())
                    .setIdealSendNanos(reply.idealSendNanos())
                    .addAllUndecided(repeats.takeUndecided(outcome))
                    .setMinRoutingVersion(leader.getMinRoutingVersion()));
        }
        TradeItem builtItem = item.build();
        budgetBytes -= builtItem.getSerializedSize();
        response.addItems(builtItem);
    }

    private void addEvents(HistoryReader reader, long endPosition, boolean includesEmptyBatch) throws IOException {
        if (events == null || archiveUnreadable || (events.getPosition() >= endPosition && !includesEmptyBatch)) {
            return;
        }
        long startPosition = events.getPosition();
        EventBatch batch;
        try {
            batch = events.readEvents(reader, endPosition, subscriptionsPaused ? 0 : budgetBytes, includesEmptyBatch);
        } catch (UnreadableArchiveException exception) {
            if (System.nanoTime() - lastReplyNanos > IDLE_TIMEOUT_NANOS) {
                throw exception;
            }
            archiveUnreadable = true;
            return;
        }
        budgetBytes -= events.getPosition() - startPosition;
        if (batch != null) {
            response.addItems(TradeItem.newBuilder().setEvents(batch));
        }
    }

    private EventBatch.Builder readDecisions(HistoryReader reader, BatchOutcome outcome) throws IOException {
        EventBatchWriter writer = new EventBatchWriter(leader.getState().getEpochs());
        writer.reserveBytes(Math.toIntExact(outcome.endPosition() - outcome.startPosition()));
        EntryRecords entry = leader.getRecentRecords().find(outcome.startPosition());
        if (entry != null) {
            entry.visitRecords(outcome.startPosition(), outcome.endPosition(), writer::add);
        } else {
            for (long position = outcome.startPosition();
                    position < outcome.endPosition();
                    position = reader.getNextPosition()) {
                reader.seek(position);
                writer.add(position, reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
            }
        }
        EventBatch.Builder decisions = writer.finish();
        if (events != null && events.getPosition() == outcome.startPosition()) {
            events.skipTo(outcome.endPosition());
            decisions.setWatermark(leader.getState().getEpochs().toPosition(outcome.endPosition()));
        }
        return decisions;
    }
}
