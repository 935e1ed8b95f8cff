package org.gridmarket.server.grpc;

import io.grpc.Status;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.EventBatchWriter;
import org.gridmarket.protocol.EventFields;
import org.gridmarket.protocol.HistoryEpochs;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.SubscribeEvents;
import org.gridmarket.protocol.v1.log.MoveRecord;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.history.EntryRecords;
import org.gridmarket.shard.history.ExpiredEventsException;
import org.gridmarket.shard.history.HistoryReader;
import org.gridmarket.shard.history.RecentRecords;
import org.gridmarket.shard.history.RecordKind;
import org.jspecify.annotations.Nullable;

/** A cursor in a shard's history, with a filter by feeder and by the caller's scope. One thread at a time moves it. */
final class EventSubscription {
    /** Seconds of a peak's history, which is more than a subscription misses in a failover. */
    private static final long FAR_BEHIND_BYTES = 4 << 20;

    private final ShardState state;
    private final RecentRecords recentRecords;
    private final DeviceScope scope;
    private final @Nullable String requiredOwner;
    private final List<byte[]> prefixes;

    /** Whether the index of recent events, which compares only the bytes of a prefix, selects no device id outside the scope. */
    private final boolean isIndexExact;

    private final Set<String> feederIds;
    private volatile long position;
    private boolean positionVerified;
    private Map<Integer, Long> unsentSourcePositions;

    EventSubscription(DeviceScope scope, SubscribeEvents request, ShardLeader leader) {
        this.state = leader.getState();
        this.recentRecords = leader.getRecentRecords();
        long endPosition = state.getHistory().getEndPosition();
        InputBounds.checkRange("feeder count", request.getFeederIdsCount(), 0, InputBounds.MAX_MARKETS_PER_SHARD);
        this.scope = scope;
        this.requiredOwner = scope.findRequiredOwner();
        this.isIndexExact = scope.hasOnlyTerminatedPrefixes();
        this.prefixes = scope.prefixes().stream()
                .map(prefix -> prefix.getBytes(StandardCharsets.UTF_8))
                .toList();
        this.feederIds = Set.copyOf(request.getFeederIdsList());
        this.position =
                request.hasFromPosition() ? state.getEpochs().toHistoryOffset(request.getFromPosition()) : endPosition;
        this.unsentSourcePositions = request.hasFromPosition() ? Map.of() : findSourcePositions();
        this.positionVerified = position == endPosition;
        InputBounds.checkRange("from position", request.getFromPosition(), 0, Long.MAX_VALUE);
        if (state.getEpochs().isLost(request.getFromPosition(), endPosition)) {
            throw Status.OUT_OF_RANGE
                    .withDescription(
                            "from position " + request.getFromPosition()
                                    + " follows events that a restore or a forced recovery lost; read the devices' schedules again, and subscribe from the present")
                    .asRuntimeException();
        }
        if (position > endPosition && leader.getUnissuedPositions().isUnissued(position)) {
            throw Status.OUT_OF_RANGE
                    .withDescription(
                            "from position " + request.getFromPosition()
                                    + " was not issued by this cluster; read the devices' schedules again, and subscribe from the present")
                    .asRuntimeException();
        }
        if (position > endPosition) {
            // The position may be right, if this node has been replaced as leader and does not know it yet.
            throw Status.UNAVAILABLE
                    .withDescription("from position " + position + " is past this replica's history, which ends at "
                            + endPosition)
                    .asRuntimeException();
        }
    }

    private Map<Integer, Long> findSourcePositions() {
        return feederIds.isEmpty()
                ? state.getImportedMarkets().getSourcePositions()
                : state.getImportedMarkets().getSourcePositions(feederIds);
    }

    long getPosition() {
        return position;
    }

    boolean isFarBehind() {
        return state.getHistory().getEndPosition() - position > FAR_BEHIND_BYTES;
    }

    /** Moves past events that the stream has delivered as decisions. */
    void skipTo(long newPosition) {
        position = newPosition;
    }

    /**
     * Returns the matching events before {@code endPosition}, and moves past them. The batch ends early at a move of markets, or
     * soon after {@code budgetBytes} of history. It is null if it would have only a watermark, unless {@code includesEmptyBatch}.
     */
    @Nullable
    EventBatch readEvents(HistoryReader reader, long endPosition, long budgetBytes, boolean includesEmptyBatch)
            throws IOException {
        long limitPosition = Math.min(endPosition, position + budgetBytes);
        if (!positionVerified && position < limitPosition) {
            if (!reader.isRecordPosition(position)) {
                throw new InvalidInputException(
                        "from position " + position + " is not a watermark or an event's position");
            }
            positionVerified = true;
        }
        HistoryEpochs epochs = state.getEpochs();
        EventBatchWriter events = new EventBatchWriter(epochs);
        long nextPosition = position;
        Predicate<String> feederFilter = this::includesFeeder;
        EntryRecords.Visitor collector = (eventPosition, bytes, offset, length) -> {
            if (isIndexExact ? matchesFeeder(bytes, offset, length) : matches(bytes, offset, length)) {
                events.add(eventPosition, bytes, offset, length);
            }
        };
        while (nextPosition < limitPosition
                && nextPosition >= state.getHistory().getRetainedPosition()) {
            EntryRecords entry = recentRecords.find(nextPosition);
            if (entry == null || !entry.tryVisitEvents(nextPosition, endPosition, prefixes, requiredOwner, collector)) {
                break;
            }
            nextPosition = Math.min(endPosition, entry.getEndPosition());
        }
        while (nextPosition < limitPosition) {
            nextPosition = reader.seekRetained(nextPosition, feederFilter);
            if (nextPosition >= limitPosition) {
                break;
            }
            if (reader.getKind() == RecordKind.MOVE) {
                MoveRecord record = MoveRecord.parser()
                        .parseFrom(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
                if (record.getMove().getHasLostEvents()
                        && record.getMove().getMarketIdsList().stream().anyMatch(feederFilter)) {
                    throw new ExpiredEventsException("a forced recovery lost events of markets "
                            + record.getMove().getMarketIdsList()
                            + " from this stream; read the devices' schedules again, and subscribe from the present");
                }
                position = reader.getNextPosition();
                return finishBatch(events)
                        .setMove(record.getMove())
                        .setMovePosition(epochs.toPosition(nextPosition))
                        .setWatermark(epochs.toPosition(position))
                        .build();
            }
            if (reader.getKind() == RecordKind.EVENT
                    && matches(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength())) {
                events.add(nextPosition, reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
            }
            nextPosition = reader.getNextPosition();
        }
        position = nextPosition;
        if (!includesEmptyBatch && events.getEventCount() == 0 && unsentSourcePositions.isEmpty()) {
            return null;
        }
        return finishBatch(events).setWatermark(epochs.toPosition(nextPosition)).build();
    }

    private EventBatch.Builder finishBatch(EventBatchWriter events) {
        EventBatch.Builder batch = events.finish();
        if (!unsentSourcePositions.isEmpty()) {
            batch.putAllArrivalSourcePositions(unsentSourcePositions);
            unsentSourcePositions = Map.of();
        }
        return batch;
    }

    private boolean includesFeeder(String feederId) {
        return feederIds.isEmpty() || feederIds.contains(feederId);
    }

    private boolean matchesFeeder(byte[] bytes, int offset, int length) {
        return feederIds.isEmpty() || feederIds.contains(EventFields.readFeederId(bytes, offset, length));
    }

    private boolean matches(byte[] bytes, int offset, int length) {
        return matchesFeeder(bytes, offset, length)
                && scope.mayContain(EventFields.readDeviceId(bytes, offset, length))
                && matchesOwner(bytes, offset, length);
    }

    private boolean matchesOwner(byte[] bytes, int offset, int length) {
        return requiredOwner == null || requiredOwner.equals(EventFields.readAggregatorId(bytes, offset, length));
    }
}
