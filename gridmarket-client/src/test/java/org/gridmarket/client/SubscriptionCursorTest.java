package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SubscriptionCursorTest {
    @Test
    void cursorFromInsideABatchRepeatsOnlyTheRunningEvent() throws IOException {
        try (ScriptedCluster cluster = new ScriptedCluster();
                GridClient client = GridClient.create(cluster.createOptions())) {
            for (int sequence = 1; sequence <= 5; sequence++) {
                client.submit(CommandRequest.cancel("d1", "order").toCommand(sequence))
                        .join();
            }
            CompletableFuture<EventSubscription> first = new CompletableFuture<>();
            CompletableFuture<String> cursor = new CompletableFuture<>();
            first.complete(client.subscribeEvents(EventSelection.FROM_START, (shardId, event) -> {
                if (event.getSequence() == 4) {
                    first.join().close();
                    cursor.complete(first.join().getCursor());
                }
            }));

            CompletableFuture<Long> resumedSequence = new CompletableFuture<>();
            client.subscribeEvents(
                    EventSelection.fromCursor(cursor.join()),
                    (shardId, event) -> resumedSequence.complete(event.getSequence()));

            assertThat(resumedSequence.join()).isEqualTo(4);
        }
    }
}
