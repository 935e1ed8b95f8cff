package org.gridmarket.gateway.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScanQueueTest {
    private final List<CompletableFuture<String>> startedScans = new CopyOnWriteArrayList<>();

    @Test
    void scanStartsWhenAnEarlierOneEndsOrFails() {
        List<CompletableFuture<String>> results = submitScans(new ScanQueue(Duration.ofHours(1)), 6);
        assertThat(startedScans).hasSize(2);

        startedScans.get(0).complete("first");
        startedScans.get(1).completeExceptionally(new IllegalStateException());

        assertThat(startedScans).hasSize(4);
        assertThat(results.get(0)).isCompletedWithValue("first");
        assertThat(results.get(1)).isCompletedExceptionally();
    }

    @Test
    void longScansDoNotHoldUpTheOthers() {
        List<CompletableFuture<String>> results = submitScans(new ScanQueue(Duration.ofMillis(10)), 7);

        await().until(() -> startedScans.size() == 7);
        assertThat(results).noneMatch(CompletableFuture::isDone);
    }

    private List<CompletableFuture<String>> submitScans(ScanQueue queue, int count) {
        return Stream.generate(() -> queue.runInTurn(() -> {
                    CompletableFuture<String> scan = new CompletableFuture<>();
                    startedScans.add(scan);
                    return scan;
                }))
                .limit(count)
                .toList();
    }
}
