package org.gridmarket.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.gateway.http.Failures;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
    private static final int LARGE_BODY_BYTES = 1 << 20;
    private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

    private final List<StartedBatch> startedBatches = new CopyOnWriteArrayList<>();
    private BatchQueue queue = new BatchQueue(LONG_TIMEOUT, LONG_TIMEOUT);

    private record StartedBatch(String tokenName, IntConsumer byteRelease, CompletableFuture<String> result) {}

    @Test
    void largeBatchesWaitForAnswersAndTokensTakeTurns() {
        submitLargeBatches("a", "a", "a", "b", "c");
        assertThat(startedBatches).hasSize(2);

        startedBatches.get(0).result().completeExceptionally(new IllegalStateException());
        startedBatches.get(1).result().complete("refused");
        assertThat(startedBatches).hasSize(3);
        startedBatches.get(2).byteRelease().accept(LARGE_BODY_BYTES);

        assertThat(startedBatches).extracting(StartedBatch::tokenName).containsExactly("a", "b", "a", "c");
    }

    @Test
    void smallBatchDoesNotWait() {
        submitLargeBatches("a", "b", "c");

        assertThat(queue.runInTurn("b", 1000, Runnable::run, byteRelease -> CompletableFuture.completedFuture("")))
                .isCompleted();
    }

    @Test
    void batchesOfASilentShardDoNotStopTheOthers() {
        queue = new BatchQueue(LONG_TIMEOUT, Duration.ofMillis(10));

        submitLargeBatches("a", "a", "a", "a", "b");

        await().until(() -> startedBatches.size() == 5);
    }

    @Test
    @ExpectedFailure("the queue does not know which shards a batch is for")
    void batchDoesNotWaitForTheTurnTimeoutOfASilentShard() {
        submitLargeBatches("silent-a", "silent-b", "c");

        assertThat(startedBatches).extracting(StartedBatch::tokenName).contains("c");
    }

    @Test
    void batchThatHasWaitedTooLongIsRefusedUnread() throws InterruptedException {
        queue = new BatchQueue(Duration.ofSeconds(1), LONG_TIMEOUT);
        submitLargeBatches("a", "b");
        CompletableFuture<String> lateResult = submitLargeBatches("a").get(0);
        Thread.sleep(1100);
        CompletableFuture<String> nextResult = submitLargeBatches("a").get(0);

        startedBatches.get(0).byteRelease().accept(LARGE_BODY_BYTES);

        assertThat(lateResult.handle(
                        (value, failure) -> Failures.translate(failure, "").getCode()))
                .isCompletedWithValue("overloaded");
        assertThat(startedBatches).hasSize(3);
        startedBatches.get(2).result().complete("next");
        assertThat(nextResult).isCompletedWithValue("next");
    }

    private List<CompletableFuture<String>> submitLargeBatches(String... tokenNames) {
        return Stream.of(tokenNames).map(this::submitLargeBatch).toList();
    }

    private CompletableFuture<String> submitLargeBatch(String tokenName) {
        return queue.runInTurn(tokenName, LARGE_BODY_BYTES, Runnable::run, byteRelease -> {
            StartedBatch batch = new StartedBatch(tokenName, byteRelease, new CompletableFuture<>());
            startedBatches.add(batch);
            return batch.result();
        });
    }
}
