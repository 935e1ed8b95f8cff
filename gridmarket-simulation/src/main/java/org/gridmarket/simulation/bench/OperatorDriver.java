package org.gridmarket.simulation.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;

/** Sends each step of an {@link OperatorScript} as its own call when it is due, whatever the earlier answers. */
final class OperatorDriver {
    private static final long DERATING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long POLL_INTERVAL_MILLIS = 500;

    private final GridClient operator;
    private final List<OperatorScript.Step> steps;
    private final Consumer<String> progressListener;
    private final Queue<Operation> appliedOperations = new ConcurrentLinkedQueue<>();
    private final List<CompletableFuture<Void>> calls = new ArrayList<>();

    OperatorDriver(GridClient operator, List<OperatorScript.Step> steps, Consumer<String> progressListener) {
        this.operator = operator;
        this.steps = steps;
        this.progressListener = progressListener;
    }

    /** Schedules the steps for a measured period that starts at the {@link System#nanoTime} {@code startNanos}. */
    void start(long startNanos) {
        for (OperatorScript.Step step : steps) {
            long delayNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(step.offsetMillis()) - System.nanoTime();
            calls.add(new CompletableFuture<Operation.OnMarket>()
                    .completeOnTimeout(step.operation(), delayNanos, TimeUnit.NANOSECONDS)
                    .thenCompose(this::applyOperation));
        }
    }

    /** Waits for all answers, adds to {@code totals}, and returns the deratings that their markets report as effective. */
    List<Operation.AddLimit> finish(Map<Total, Long> totals) throws InterruptedException {
        calls.forEach(Futures::await);
        List<Operation.AddLimit> deratings = appliedOperations.stream()
                .filter(Operation.AddLimit.class::isInstance)
                .map(Operation.AddLimit.class::cast)
                .toList();
        List<Operation.AddLimit> effective = List.of();
        long deadlineNanos = System.nanoTime() + DERATING_TIMEOUT_NANOS;
        while (effective.size() < deratings.size() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            effective = selectEffective(deratings);
        }
        Total.FAILED_OPERATIONS.addTo(totals, steps.size() - appliedOperations.size());
        Total.DERATINGS.addTo(totals, deratings.size());
        return effective;
    }

    private CompletableFuture<Void> applyOperation(Operation.OnMarket operation) {
        return operator.getOperations()
                .apply(operation)
                .thenRun(() -> appliedOperations.add(operation))
                .exceptionally(failure -> {
                    progressListener.accept("error: an operation on market '" + operation.marketId() + "' failed: "
                            + Futures.unwrap(failure).getMessage());
                    return null;
                });
    }

    private List<Operation.AddLimit> selectEffective(List<Operation.AddLimit> deratings) {
        Set<String> pendingIds = Futures.await(operator.getQueries().listMarkets()).stream()
                .filter(market -> market.changeStatus().isPending())
                .map(market -> market.node().id())
                .collect(Collectors.toSet());
        return deratings.stream()
                .filter(limit -> !pendingIds.contains(limit.marketId()))
                .toList();
    }
}
