package org.gridmarket.control.rebalancing;

import io.grpc.Status;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.gridmarket.control.ControlView;
import org.gridmarket.protocol.control.ControlChange;

/**
 * Commits the market assignments of many moves as one control change. Every node pays for each change, and of
 * concurrent proposals all but one lose the compare-and-set. It is thread-safe.
 */
final class ChangeBatcher implements AutoCloseable {
    private static final int MAX_QUEUED_REQUESTS = 8192;

    /** The proposer announces each change to every node. The pause limits the share of its core that this takes. */
    private static final long PAUSE_MILLIS_PER_NODE = 3;

    private static final long MAX_PAUSE_MILLIS = 1000;

    private final Committer committer;
    private final BlockingQueue<Request> queue = new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS);
    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("move-changes", true));

    /** Commits what {@code planner} returns until that is empty, and returns the resulting view. */
    interface Committer {
        ControlView updateState(Function<ControlView, ControlChange> planner) throws InterruptedException;
    }

    private record Request(Function<ControlView, ControlChange> planner, CompletableFuture<ControlView> result) {}

    ChangeBatcher(Committer committer) {
        this.committer = committer;
        thread.execute(this::commitBatches);
    }

    /** Completes with a view for which {@code planner} returns an empty change. It may change only markets. */
    CompletableFuture<ControlView> submitChange(Function<ControlView, ControlChange> planner) {
        Request request = new Request(planner, new CompletableFuture<>());
        if (!queue.offer(request)) {
            throw Status.UNAVAILABLE
                    .withDescription("the node has " + MAX_QUEUED_REQUESTS + " changes queued")
                    .asRuntimeException();
        }
        return request.result();
    }

    /** Leaves the waiting requests unanswered. Their callers retry when the node closes its connections. */
    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void commitBatches() {
        try {
            while (!thread.isShutdown()) {
                List<Request> batch = new ArrayList<>(List.of(queue.take()));
                queue.drainTo(batch);
                commitBatch(batch);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void commitBatch(List<Request> batch) throws InterruptedException {
        try {
            ControlView view = committer.updateState(current -> mergeChanges(current, batch));
            batch.forEach(request -> request.result().complete(view));
            Thread.sleep(Math.min(
                    MAX_PAUSE_MILLIS, PAUSE_MILLIS_PER_NODE * view.getState().getMembersCount()));
        } catch (RuntimeException exception) {
            batch.forEach(request -> request.result().completeExceptionally(exception));
        }
    }

    /** Each planner sees the changes of those before it. One that throws fails only its own request. */
    private static ControlChange mergeChanges(ControlView view, List<Request> batch) {
        batch.removeIf(request -> request.result().isDone());
        ControlChange.Builder merged = ControlChange.newBuilder();
        ControlView plannedView = view;
        for (Request request : batch) {
            try {
                ControlChange change = request.planner().apply(plannedView);
                if (change.getMarketsCount() > 0) {
                    plannedView = plannedView.applyChange(change);
                    merged.setBaseVersion(view.getVersion()).addAllMarkets(change.getMarketsList());
                }
            } catch (RuntimeException exception) {
                request.result().completeExceptionally(exception);
            }
        }
        return merged.build();
    }
}
