package org.gridmarket.shard.handoff;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.log.Arrival;
import org.gridmarket.protocol.v1.log.ArrivalState;
import org.gridmarket.protocol.v1.log.HandoffDelivery;
import org.gridmarket.protocol.v1.log.HandoffState;
import org.gridmarket.protocol.v1.log.StatementBlock;

/** Where the history holds the statement blocks of the markets that moved here. The public methods are thread-safe. */
public final class ImportedMarketIndex {
    private static final Arrival NO_MOVE =
            Arrival.newBuilder().setLastBlockPosition(DeviceEvent.NO_POSITION).build();

    private final Map<String, Arrival> arrivalsByMarketId;
    private final Map<String, Long> pendingPositionsByFeederId;
    private final Map<Integer, Long> sourcePositionsByShardId;
    private long pendingStartPosition;
    private volatile long missingBeforeMillis;

    ImportedMarketIndex(HandoffState handoff) {
        ArrivalState state = handoff.getArrivals();
        arrivalsByMarketId = new ConcurrentSkipListMap<>(state.getArrivalsMap());
        pendingPositionsByFeederId = new TreeMap<>(state.getPendingBlockPositionsMap());
        sourcePositionsByShardId = new ConcurrentSkipListMap<>(state.getSourcePositionsMap());
        pendingStartPosition = state.getPendingStartPosition();
        // Under snapshot format 1, an expired event left no statement block.
        missingBeforeMillis = handoff.hasArrivals() ? state.getMissingBeforeMillis() : handoff.getExpiredBeforeMillis();
    }

    ArrivalState captureState() {
        return ArrivalState.newBuilder()
                .putAllArrivals(arrivalsByMarketId)
                .putAllPendingBlockPositions(pendingPositionsByFeederId)
                .putAllSourcePositions(sourcePositionsByShardId)
                .setPendingStartPosition(pendingStartPosition)
                .setMissingBeforeMillis(missingBeforeMillis)
                .build();
    }

    public Arrival getArrival(String marketId) {
        return arrivalsByMarketId.getOrDefault(marketId, NO_MOVE);
    }

    /** Returns a market time before which the sources of moves emitted the events whose blocks they no longer had, or 0. */
    public long getMissingBeforeMillis() {
        return missingBeforeMillis;
    }

    /** Returns, by source shard, the source position of the last move from it. It covers the history that was appended before the call. */
    public Map<Integer, Long> getSourcePositions() {
        return Map.copyOf(sourcePositionsByShardId);
    }

    /** As {@link #getSourcePositions()}, for the moves of {@code marketIds} alone. */
    public Map<Integer, Long> getSourcePositions(Set<String> marketIds) {
        Map<Integer, Long> positions = new HashMap<>();
        for (String marketId : marketIds) {
            getArrival(marketId)
                    .getSourcePositionsMap()
                    .forEach((shardId, position) -> positions.merge(shardId, position, Math::max));
        }
        // A position of an abandoned epoch can exceed that of the last move.
        positions.replaceAll(
                (shardId, position) -> Math.min(position, sourcePositionsByShardId.getOrDefault(shardId, position)));
        return positions;
    }

    void startTransfer(long historyPosition) {
        pendingStartPosition = historyPosition;
        pendingPositionsByFeederId.clear();
    }

    void receiveBlocks(HandoffDelivery delivery, HandoffOutput output) {
        if (delivery.getStatementsExpiredBeforeMillis() > missingBeforeMillis) {
            missingBeforeMillis = delivery.getStatementsExpiredBeforeMillis();
        }
        for (StatementBlock block : delivery.getStatementBlocksList()) {
            long previousPosition =
                    pendingPositionsByFeederId.getOrDefault(block.getFeederId(), DeviceEvent.NO_POSITION);
            pendingPositionsByFeederId.put(block.getFeederId(), output.onCopiedBlock(previousPosition, block));
        }
    }

    void completeTransfer(MarketMove move) {
        sourcePositionsByShardId.put(move.getSourceShardId(), move.getSourcePosition());
        for (String marketId : move.getMarketIdsList()) {
            arrivalsByMarketId.put(
                    marketId,
                    getArrival(marketId).toBuilder()
                            .putSourcePositions(move.getSourceShardId(), move.getSourcePosition())
                            .setStartPosition(pendingStartPosition)
                            .setLastBlockPosition(
                                    pendingPositionsByFeederId.getOrDefault(marketId, DeviceEvent.NO_POSITION))
                            .build());
        }
    }
}
