package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.GetLeaderResponse;
import org.gridmarket.protocol.v1.MarketMove;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A market leaves shard 1 at position 20, and arrives on shard 2 before a stream from the present has a position there. */
@Timeout(60)
class MoveDuringStartTest {
    private static final EventBatch DESTINATION_BATCH = EventBatch.newBuilder()
            .setWatermark(50)
            .putArrivalSourcePositions(1, 20)
            .build();

    private static final EventBatch DEPARTURE_BATCH = EventBatch.newBuilder()
            .setMove(MarketMove.newBuilder()
                    .setSourceShardId(1)
                    .setDestinationShardId(2)
                    .setSourcePosition(20))
            .setMovePosition(20)
            .setWatermark(30)
            .build();

    private final EventSubscription events = new EventSubscription(
            EventSelection.FROM_NOW, null, (shardId, batch, watermark) -> {}, null, CompletableFuture::new);

    @Test
    void searchAsksTheSourceAgain() throws IOException, InterruptedException {
        try (ScriptedCluster cluster = new ScriptedCluster();
                GridClient client = GridClient.create(cluster.createOptions())) {
            cluster.addedShardIds.add(2);
            cluster.positionsByShardId.put(1, createPosition(10).build());
            PositionSearch search = client.findPresentPositions();
            while (!search.listSilentShardIds().equals(List.of(2))) {
                Thread.sleep(10);
            }

            cluster.positionsByShardId.put(1, createPosition(30).build());
            cluster.positionsByShardId.put(
                    2, createPosition(50).putArrivalSourcePositions(1, 20).build());

            assertThat(search.getSelection().join().positionsByShardId()).isEqualTo(Map.of(1, 30L, 2, 50L));
        }
    }

    @Test
    void subscriptionThatBeganBeforeTheDepartureFails() {
        events.deliver(1, List.of(), 10);
        events.deliver(1, List.of(), 30);

        events.deliverBatch(2, DESTINATION_BATCH);

        assertThat(events.getPositions()).containsOnlyKeys(1);
        assertThatThrownBy(() -> Futures.await(events.getCompletion()))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        exception -> assertThat(exception.getKind()).isEqualTo(ClientException.Kind.EXPIRED));
    }

    /** A gateway that continued from a later position could not tell that the subscription began before the departure. */
    @Test
    void subscriptionDoesNotPassADepartureToAShardWithoutAPosition() {
        events.deliver(1, List.of(), 10);

        events.deliverBatch(1, DEPARTURE_BATCH);

        assertThat(events.getPositions()).isEqualTo(Map.of(1, 20L));
        assertThatThrownBy(() -> events.getCompletion().getNow(null)).hasMessageContaining("markets left shard 1");
    }

    @Test
    void subscriptionPassesADepartureToAShardWithAPosition() {
        events.deliver(1, List.of(), 10);
        events.deliver(2, List.of(), 40);

        events.deliverBatch(1, DEPARTURE_BATCH);

        assertThat(events.getPositions()).isEqualTo(Map.of(1, 30L, 2, 40L));
        assertThat(events.getCompletion()).isNotDone();
    }

    @Test
    void subscriptionThatBeganAfterTheDepartureContinues() {
        events.deliverBatch(2, DESTINATION_BATCH);
        events.deliver(1, List.of(), 20);

        assertThat(events.getCompletion()).isNotDone();
    }

    @Test
    void moveFromAnAbandonedEpochIsIgnored() throws Exception {
        long abandonedOffset = 1L << 45;
        events.deliver(1, List.of(), 10);
        events.deliverBatch(
                2,
                DESTINATION_BATCH.toBuilder()
                        .putArrivalSourcePositions(1, abandonedOffset)
                        .build());
        assertThat(events.getCompletion()).isNotDone();

        try (ScriptedCluster cluster = new ScriptedCluster();
                GridClient client = GridClient.create(cluster.createOptions())) {
            cluster.addedShardIds.add(2);
            cluster.positionsByShardId.put(1, createPosition(10).build());
            cluster.positionsByShardId.put(
                    2,
                    createPosition(50)
                            .putArrivalSourcePositions(1, abandonedOffset)
                            .build());

            assertThat(client.findPresentPositions().getSelection().get().positionsByShardId())
                    .isEqualTo(Map.of(1, 10L, 2, 50L));
        }
    }

    private static GetLeaderResponse.Builder createPosition(long position) {
        return GetLeaderResponse.newBuilder().setHistoryPosition(position);
    }
}
