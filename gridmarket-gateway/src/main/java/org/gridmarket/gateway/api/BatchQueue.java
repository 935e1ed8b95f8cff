package org.gridmarket.gateway.api;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.eclipse.jetty.http.HttpStatus;
import org.gridmarket.gateway.http.HttpException;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the unanswered commands of a node's large HTTP batches. The other batches wait unparsed, and their tokens take turns. A command
 * that its shard refuses costs about as much as one that it decides, so without this bound an overload displaces the decisions. It is thread-safe.
 */
final class BatchQueue {
    /** About 9,000 commands, which keep a node busy at a latency of 100 ms. */
    private static final int MAX_ACTIVE_BYTES = 2 << 20;

    /** With one more body of the largest size, a token still leaves room for another's batch. */
    private static final int MAX_ACTIVE_BYTES_PER_TOKEN = MAX_ACTIVE_BYTES / 2;

    /** A batch of up to about 70 commands never waits. */
    private static final int MAX_UNQUEUED_BYTES = 16 << 10;

    private final Duration maxWait;
    private final Duration maxTurn;

    /** In the order of the tokens' turns. */
    private final Map<String, Queue<Batch>> batchesByTokenName = new LinkedHashMap<>();

    private final Multiset<String> activeBytesByTokenName = HashMultiset.create();

    private static final class Batch {
        final long arrivalNanos = System.nanoTime();
        final CompletableFuture<Void> start = new CompletableFuture<>();
        final String tokenName;
        final int bodyBytes;
        int activeBytes;

        Batch(String tokenName, int bodyBytes) {
            this.tokenName = tokenName;
            this.bodyBytes = bodyBytes;
        }
    }

    /**
     * @param maxWait a batch that has waited longer gets 429, so that those that start end before their request's timeout
     * @param maxTurn the time after which a batch no longer counts, so that a shard without a leader does not stop the others' batches
     */
    BatchQueue(Duration maxWait, Duration maxTurn) {
        this.maxWait = maxWait;
        this.maxTurn = maxTurn;
    }

    /**
     * Runs {@code submission} in its turn. Its argument releases a part of {@code bodyBytes}. The rest counts until the turn's timeout, unless
     * the submission fails.
     */
    <T> CompletableFuture<T> runInTurn(
            String tokenName, int bodyBytes, Executor worker, Function<IntConsumer, CompletableFuture<T>> submission) {
        if (bodyBytes <= MAX_UNQUEUED_BYTES) {
            return submission.apply(byteCount -> {});
        }
        Batch batch = new Batch(tokenName, bodyBytes);
        CompletableFuture<Void> turnEnd = new CompletableFuture<>();
        CompletableFuture<Void> unused = turnEnd.thenRun(() -> releaseBytes(batch, bodyBytes));
        synchronized (this) {
            batchesByTokenName
                    .computeIfAbsent(tokenName, name -> new ArrayDeque<>())
                    .add(batch);
        }
        releaseBytes(batch, 0);
        return batch.start
                .thenComposeAsync(
                        ignored -> {
                            CompletableFuture<Void> unusedTimeout =
                                    turnEnd.completeOnTimeout(null, maxTurn.toMillis(), TimeUnit.MILLISECONDS);
                            return submission.apply(byteCount -> releaseBytes(batch, byteCount));
                        },
                        worker)
                .whenComplete((result, failure) -> {
                    if (failure != null) {
                        turnEnd.complete(null);
                    }
                });
    }

    /** Also starts the batches that then fit, and refuses those that have waited too long. */
    private void releaseBytes(Batch batch, int byteCount) {
        List<Runnable> completions = new ArrayList<>(0);
        synchronized (this) {
            int releasedBytes = Math.min(byteCount, batch.activeBytes);
            batch.activeBytes -= releasedBytes;
            activeBytesByTokenName.remove(batch.tokenName, releasedBytes);
            for (String name = findNextTokenName(); name != null; name = findNextTokenName()) {
                completions.add(takeTurn(name));
            }
        }
        completions.forEach(Runnable::run);
    }

    private @Nullable String findNextTokenName() {
        if (activeBytesByTokenName.size() < MAX_ACTIVE_BYTES) {
            for (String tokenName : batchesByTokenName.keySet()) {
                if (activeBytesByTokenName.count(tokenName) < MAX_ACTIVE_BYTES_PER_TOKEN) {
                    return tokenName;
                }
            }
        }
        return null;
    }

    /** Returns the action that starts or refuses the token's next batch, outside the lock. */
    private Runnable takeTurn(String tokenName) {
        Queue<Batch> batches = Objects.requireNonNull(batchesByTokenName.get(tokenName));
        Batch batch = batches.remove();
        boolean isLate = System.nanoTime() - batch.arrivalNanos > maxWait.toNanos();
        if (!isLate || batches.isEmpty()) {
            batchesByTokenName.remove(tokenName);
        }
        if (isLate) {
            return () -> batch.start.completeExceptionally(new HttpException(
                    HttpStatus.TOO_MANY_REQUESTS_429,
                    "overloaded",
                    "the batch has waited over " + maxWait.toMillis() + " ms for earlier ones, and did not execute"));
        }
        if (!batches.isEmpty()) {
            batchesByTokenName.put(tokenName, batches);
        }
        batch.activeBytes = batch.bodyBytes;
        activeBytesByTokenName.add(tokenName, batch.bodyBytes);
        return () -> batch.start.complete(null);
    }
}
