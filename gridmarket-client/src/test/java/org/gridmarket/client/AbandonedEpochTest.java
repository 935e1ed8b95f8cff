package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.MarketMove;
import org.junit.jupiter.api.Test;

/** A market leaves shard 1 for shard 2 after a forced recovery of shard 1, which a second one may abandon. */
class AbandonedEpochTest {
    private static final long EPOCH_BITS = 7L << 52;
    private static final long DEPARTURE_OFFSET = 1L << 45;
    private static final long SECOND_EPOCH_START = EPOCH_BITS | 1L << 40;

    private final CompletableFuture<EventSelection> presentPositions = new CompletableFuture<>();
    private final EventSubscription events = new EventSubscription(
            EventSelection.FROM_START, null, (shardId, batch, watermark) -> {}, null, () -> presentPositions);

    @Test
    void destinationContinuesOnceTheSourceIsReadToItsEnd() {
        pauseDestination(SECOND_EPOCH_START + 100);
        events.deliver(1, List.of(), SECOND_EPOCH_START);
        assertThat(deliverArrival()).isFalse();

        events.deliver(1, List.of(), SECOND_EPOCH_START + 100);

        assertThat(deliverArrival()).isTrue();
    }

    @Test
    void destinationContinuesIfTheSourceWaitsForTheMoveBack() {
        pauseDestination(SECOND_EPOCH_START + 100);

        assertThat(events.deliverBatch(1, createBatch(2, 2, 1, 80, SECOND_EPOCH_START + 50)))
                .isFalse();

        assertThat(deliverArrival()).isTrue();
    }

    @Test
    void destinationWaitsForADepartureInThePresentEpoch() {
        long laggingPosition = EPOCH_BITS | (DEPARTURE_OFFSET - 100);
        pauseDestination(laggingPosition);
        events.deliver(1, List.of(), laggingPosition);
        assertThat(deliverArrival()).isFalse();

        events.deliver(1, List.of(), EPOCH_BITS | DEPARTURE_OFFSET);

        assertThat(deliverArrival()).isTrue();
    }

    private void pauseDestination(long sourceEndPosition) {
        assertThat(deliverArrival()).isFalse();
        presentPositions.complete(EventSelection.fromPositions(Map.of(1, sourceEndPosition, 2, 200L)));
    }

    private boolean deliverArrival() {
        return events.deliverBatch(2, createBatch(1, 1, 2, DEPARTURE_OFFSET, 30));
    }

    private static EventBatch createBatch(
            long moveId, int sourceShardId, int destinationShardId, long sourcePosition, long movePosition) {
        return EventBatch.newBuilder()
                .setMove(MarketMove.newBuilder()
                        .setId(moveId)
                        .setSourceShardId(sourceShardId)
                        .setDestinationShardId(destinationShardId)
                        .setSourcePosition(sourcePosition))
                .setMovePosition(movePosition)
                .setWatermark(movePosition + 10)
                .build();
    }
}
