package org.gridmarket.simulation.bench;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.GetClusterStatusRequest;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ReplicaReport;

/** The entries that replicas have yet to apply. Followers wait for leaders, so an overload shows here before it shows in the latency. */
final class FollowerLag {
    private static final int CAUGHT_UP_ENTRY_COUNT = 20;
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final long CATCH_UP_TIMEOUT_SECONDS = 120;

    private FollowerLag() {}

    /** Returns the largest lag of a reachable replica that {@code filter} accepts. It counts from a copied snapshot. */
    static CompletableFuture<Long> requestMaxEntryCount(GridClient client, Predicate<ReplicaReport> filter) {
        return requestStatus(client)
                .thenApply(status -> status.getNodesList().stream()
                        .flatMap(node -> node.getReplicasList().stream())
                        .filter(filter)
                        .mapToLong(replica -> replica.getLastLogIndex()
                                - Math.max(replica.getAppliedIndex(), replica.getSnapshotIndex()))
                        .max()
                        .orElse(0));
    }

    /** Waits until no replica lags. After the timeout the run starts anyway, and reports what lag remains. */
    static void awaitCatchUp(GridClient client) throws InterruptedException {
        waitUntil(() -> Futures.await(requestMaxEntryCount(client, replica -> true)) <= CAUGHT_UP_ENTRY_COUNT);
    }

    /** Waits until all reachable nodes have the same control state, and so know the tokens that have been created. */
    static void awaitControlState(GridClient client) throws InterruptedException {
        waitUntil(() -> Futures.await(requestStatus(client)).getNodesList().stream()
                        .filter(NodeStatus::getReachable)
                        .map(NodeStatus::getControlVersion)
                        .distinct()
                        .count()
                == 1);
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(CATCH_UP_TIMEOUT_SECONDS);
        while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    private static CompletableFuture<ClusterStatus> requestStatus(GridClient client) {
        return client.callAnyNode(
                ControlGrpc.getGetClusterStatusMethod(), GetClusterStatusRequest.getDefaultInstance());
    }
}
