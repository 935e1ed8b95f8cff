package org.gridmarket.server.grpc;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.EventBatchWriter;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.v1.BatchResult;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.Overloaded;
import org.gridmarket.protocol.v1.TradeItem;
import org.gridmarket.protocol.v1.TradeResponse;
import org.gridmarket.protocol.v1.UndecidedCommand;
import org.gridmarket.shard.BatchOutcome;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.history.EntryRecords;
import org.gridmarket.shard.history.ExpiredEventsException;
import org.gridmarket.shard.history.HistoryReader;
import org.jspecify.annotations.Nullable;

/** Builds the responses of one trading stream from its replies, the history and the quotes. It is not thread-safe. */
final class ResponseComposer {
    /** A response ends at the first reply or event that takes it past this many bytes read or written. */
    private static final int RESPONSE_BUDGET_BYTES = 512 << 10;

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
    private long budgetBytes;
    private boolean subscriptionsPaused;

    ResponseComposer(ShardLeader leader, Caller caller, OpenStream request) {
        this.leader = leader;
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

    /** Returns whether an event subscription lags. Any thread may call it. */
    boolean hasUnsentEvents() {
        return (events != null && events.getPosition() < leader.getPublishedPosition()) || feeds.hasUnsentItems();
    }

    /**
     * Returns the next response, which has no items if there is nothing to send.
     *
     * @param replies supplies the unsent replies in order, and then null
     * @param isTick whether the subscriptions must show progress even if nothing has changed
     * @param pausesSubscriptions whether to leave out events and quotes for now
     */
    TradeResponse compose(Supplier<@Nullable Reply> replies, boolean isTick, boolean pausesSubscriptions)
            throws IOException {
        // Read before the replies: every decision before this position then has its reply in the queue.
        long publishedPosition = leader.getPublishedPosition();
        budgetBytes = RESPONSE_BUDGET_BYTES;
        subscriptionsPaused = pausesSubscriptions;
        try (HistoryReader reader =
                HistoryReader.createSequential(leader.getState().getHistory())) {
            Reply reply;
            while (budgetBytes > 0 && (reply = replies.get()) != null) {
                addReply(reader, reply);
            }
            addEvents(reader, publishedPosition, isTick);
            feeds.addItems(response, reader, subscriptionsPaused ? 0 : publishedPosition, isTick);
        }
        if (quotes != null && isTick && !subscriptionsPaused) {
            response.addItems(TradeItem.newBuilder().setQuotes(quotes.readUpdates()));
        }
        TradeResponse result = response.build();
        response.clear();
        return result;
    }

    private void addReply(HistoryReader reader, Reply reply) throws IOException {
        BatchOutcome outcome = reply.outcome();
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
                    .addAllUndecided(listUndecided(outcome))
                    .setMinRoutingVersion(leader.getState().getMinRoutingVersion()));
        }
        TradeItem builtItem = item.build();
        budgetBytes -= builtItem.getSerializedSize();
        response.addItems(builtItem);
    }

    private void addEvents(HistoryReader reader, long endPosition, boolean includesEmptyBatch) throws IOException {
        if (events == null || (events.getPosition() >= endPosition && !includesEmptyBatch)) {
            return;
        }
        long startPosition = events.getPosition();
        EventBatch batch = events.readEvents(reader, endPosition, subscriptionsPaused ? 0 : budgetBytes);
        budgetBytes -= events.getPosition() - startPosition;
        if (includesEmptyBatch || batch.getPositionDeltasCount() > 0 || batch.hasMove()) {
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

    private List<UndecidedCommand> listUndecided(BatchOutcome outcome) throws IOException {
        if (outcome.repeats().isEmpty()) {
            return outcome.rejections();
        }
        List<UndecidedCommand> undecided = new ArrayList<>(outcome.rejections());
        try (HistoryReader reader = HistoryReader.createRandom(leader.getState().getHistory())) {
            for (BatchOutcome.Repeat repeat : outcome.repeats()) {
                try {
                    undecided.add(answerRepeat(reader, repeat));
                } catch (ExpiredEventsException exception) {
                    undecided.add(UndecidedCommand.newBuilder()
                            .setIndex(repeat.index())
                            .setDecisionExpired(true)
                            .build());
                }
            }
        }
        undecided.sort(Comparator.comparingInt(UndecidedCommand::getIndex));
        return undecided;
    }

    private UndecidedCommand answerRepeat(HistoryReader reader, BatchOutcome.Repeat repeat) throws IOException {
        Command command = repeat.command();
        ByteString decision = leader.getState()
                .getDeviceHistory()
                .readDecision(reader, command.deviceId(), repeat.lastPosition(), command.sequence());
        Command original = Objects.requireNonNull(DecodedEvent.decode(decision).getCommand());
        UndecidedCommand.Builder answer = UndecidedCommand.newBuilder().setIndex(repeat.index());
        return original.computeFingerprint() == command.computeFingerprint()
                ? answer.setRepeatedDecision(decision).build()
                : answer.setPayloadConflict(true).build();
    }
}
