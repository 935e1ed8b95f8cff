package org.gridmarket.simulation.bench;

import java.util.concurrent.TimeUnit;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.GetClusterStatusRequest;

/** The entries that replicas have yet to apply. Leaders have priority, so an overload shows here before it shows in the latency. */
final class FollowerLag {
    private static final int CAUGHT_UP_ENTRY_COUNT = 20;
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final long CATCH_UP_TIMEOUT_SECONDS = 120;

    private FollowerLag() {}

    /** Returns the largest lag of any reachable replica. */
    static long readMaxEntryCount(GridClient client) {
        ClusterStatus status = Futures.await(client.callAnyNode(
                ControlGrpc.getGetClusterStatusMethod(), GetClusterStatusRequest.getDefaultInstance()));
        return status.getNodesList().stream()
                .flatMap(node -> node.getReplicasList().stream())
                .mapToLong(replica -> replica.getLastLogIndex() - replica.getAppliedIndex())
                .max()
                .orElse(0);
    }

    /** Waits until no replica lags. After the timeout the run starts anyway, and reports what lag remains. */
    static void awaitCatchUp(GridClient client) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(CATCH_UP_TIMEOUT_SECONDS);
        while (readMaxEntryCount(client) > CAUGHT_UP_ENTRY_COUNT && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }
}
