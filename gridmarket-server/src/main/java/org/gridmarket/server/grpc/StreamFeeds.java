package org.gridmarket.server.grpc;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.ChangeFeeds;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.FeedFailure;
import org.gridmarket.protocol.v1.TradeItem;
import org.gridmarket.protocol.v1.TradeResponse;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.history.ExpiredEventsException;
import org.gridmarket.shard.history.HistoryReader;
import org.gridmarket.shard.history.UnreadableArchiveException;
import org.gridmarket.shard.rpc.Statuses;
import org.jspecify.annotations.Nullable;

/** The event subscriptions that a gateway opens on one stream. Any thread may change them, and one at a time reads them. */
final class StreamFeeds {

    private static final int MAX_FEED_COUNT = 4096;
    private static final int MAX_PREFIX_COUNT = 64;
    private static final int BYTES_PER_FEED = 256;

    /** What all feeds together may read for one response. Each gets an equal part, so that a long backlog delays no other. */
    private static final int READ_BUDGET_BYTES = 8 << 20;

    private static final int MAX_FEED_READ_BYTES = 256 << 10;

    private final ShardLeader leader;
    private final Caller caller;
    private final Map<Integer, Feed> feedsById = new ConcurrentHashMap<>();
    private final AtomicLong byteCount = new AtomicLong();

    /** A subscription, or why it was refused. */
    private record Feed(
            @Nullable EventSubscription events, @Nullable RuntimeException failure, int byteCount) {}

    StreamFeeds(ShardLeader leader, Caller caller) {
        this.leader = leader;
        this.caller = caller;
    }

    void applyChange(ChangeFeeds change) {
        change.getClosedIdsList().forEach(this::removeFeed);
        InputBounds.checkRange("feed count", (long) feedsById.size() + change.getOpenedCount(), 0, MAX_FEED_COUNT);
        for (ChangeFeeds.Feed request : change.getOpenedList()) {
            InputBounds.checkRange("feed id", request.getId(), 1, Integer.MAX_VALUE);
            removeFeed(request.getId());
            Feed feed = openFeed(request);
            byteCount.addAndGet(feed.byteCount());
            feedsById.put(request.getId(), feed);
        }
    }

    boolean isEmpty() {
        return feedsById.isEmpty();
    }

    long estimateBytes() {
        return byteCount.get();
    }

    boolean hasUnsentItems() {
        for (Feed feed : feedsById.values()) {
            if (feed.events() == null || feed.events().getPosition() < leader.getPublishedPosition()) {
                return true;
            }
        }
        return false;
    }

    boolean isFarBehind() {
        return feedsById.values().stream()
                .anyMatch(feed -> feed.events() != null && feed.events().isFarBehind());
    }

    /** @param isTick whether a feed without events still reports its watermark */
    void addItems(TradeResponse.Builder response, HistoryReader reader, long endPosition, boolean isTick)
            throws IOException {
        int budgetBytes = Math.min(MAX_FEED_READ_BYTES, READ_BUDGET_BYTES / Math.max(1, feedsById.size()));
        for (Map.Entry<Integer, Feed> entry : feedsById.entrySet()) {
            EventSubscription events = entry.getValue().events();
            try {
                if (events == null) {
                    throw Objects.requireNonNull(entry.getValue().failure());
                }
                EventBatch batch = events.readEvents(reader, endPosition, budgetBytes, isTick);
                if (batch != null) {
                    response.addItems(
                            TradeItem.newBuilder().setFeedId(entry.getKey()).setEvents(batch));
                }
            } catch (InvalidInputException | StatusRuntimeException exception) {
                response.addItems(failFeed(
                        entry.getKey(), Statuses.toStatusException(exception).getStatus()));
            } catch (ExpiredEventsException | UnreadableArchiveException exception) {
                response.addItems(failFeed(
                        entry.getKey(),
                        Statuses.handleHistoryFailure(leader, exception).getStatus()));
            }
        }
    }

    private Feed openFeed(ChangeFeeds.Feed request) {
        try {
            DeviceScope scope = new DeviceScope(request.getDeviceIdPrefixesList(), request.getAggregatorId());
            InputBounds.checkRange(
                    "device id prefix count",
                    scope.prefixes().size(),
                    scope.hasAggregatorId() ? 0 : 1,
                    scope.hasAggregatorId() ? 0 : MAX_PREFIX_COUNT);
            caller.requireScope(scope);
            EventSubscription events = new EventSubscription(scope, request.getEvents(), leader);
            int idCount =
                    request.getDeviceIdPrefixesCount() + request.getEvents().getFeederIdsCount();
            return new Feed(events, null, BYTES_PER_FEED * Math.max(1, idCount) + 2 * request.getSerializedSize());
        } catch (InvalidInputException | StatusRuntimeException exception) {
            return new Feed(null, exception, BYTES_PER_FEED + request.getSerializedSize());
        }
    }

    private TradeItem failFeed(int id, Status status) {
        removeFeed(id);
        return TradeItem.newBuilder()
                .setFeedId(id)
                .setFeedFailure(FeedFailure.newBuilder()
                        .setCode(status.getCode().value())
                        .setDescription(Objects.toString(status.getDescription(), "")))
                .build();
    }

    private void removeFeed(int id) {
        Feed feed = feedsById.remove(id);
        if (feed != null) {
            byteCount.addAndGet(-feed.byteCount());
        }
    }
}
