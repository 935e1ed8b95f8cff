package org.gridmarket.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CachedQueryTest {
    @Test
    void sharesRunInProgressAndRepeatsExpiredOne() {
        CachedQuery<String> query = new CachedQuery<>(Duration.ZERO);
        CompletableFuture<String> run = new CompletableFuture<>();
        CompletableFuture<String> first = query.getOrRun(() -> run);
        CompletableFuture<String> second = query.getOrRun(() -> completedFuture("second"));
        run.complete("first");
        assertThat(first).isCompletedWithValue("first");
        assertThat(second).isCompletedWithValue("first");
        assertThat(query.getOrRun(() -> completedFuture("third"))).isCompletedWithValue("third");
    }

    @Test
    void keepsResultButNotFailure() {
        CachedQuery<String> query = new CachedQuery<>(Duration.ofDays(1));
        assertThat(query.getOrRun(() -> failedFuture(new IOException()))).isCompletedExceptionally();
        assertThat(query.getOrRun(() -> completedFuture("first"))).isCompletedWithValue("first");
        assertThat(query.getOrRun(() -> completedFuture("second"))).isCompletedWithValue("first");
    }
}
