package org.gridmarket.replication;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.raft.RaftEndpoint;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.rejoin.PeerProber;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a leader's {@link AdmissionLimit} with its followers' progress, on the endpoint's thread. It asks them only when the last
 * answers would no longer prove that one of them is within half the limit.
 */
@SuppressWarnings(
        "FutureReturnValueIgnored") // The endpoint cancels the checks, and the next one repeats a failed probe.
final class FollowerPacing {
    private static final long CHECK_INTERVAL_MILLIS = 100;

    private final ReplicaContext context;
    private final RaftEndpoint endpoint;
    private final StateMachineDriver<?> driver;
    private final ReplayCost cost;
    private final PeerProber prober;
    private final AdmissionLimit limit = new AdmissionLimit();
    private final Map<String, Long> appliedIndexesByFollowerId = new HashMap<>();
    private final Set<String> probedFollowerIds = new HashSet<>();

    FollowerPacing(ReplicaContext context, RaftEndpoint endpoint, StateMachineDriver<?> driver) {
        this.context = context;
        this.endpoint = endpoint;
        this.driver = driver;
        this.cost = driver.getReplayCost();
        this.prober = new PeerProber(context.transport(), context.groupId());
    }

    void startChecks() {
        endpoint.getExecutor()
                .scheduleWithFixedDelay(
                        () -> context.runOrFail(this::updateLimit), 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Takes no lock. */
    boolean isLimitReached() {
        return limit.isReached(cost.getTotalNanos());
    }

    /** Takes no lock. */
    boolean isLimitNear() {
        return limit.isNear(cost.getTotalNanos());
    }

    private void updateLimit() {
        List<String> followerIds = endpoint.listFollowerIds();
        List<String> respondingIds =
                followerIds.stream().filter(endpoint::isResponding).toList();
        long leaderNanos = cost.getTotalNanos();
        long followerNanos = leaderNanos;
        // Followers that are no majority cannot replace this leader, however current they are.
        if (driver.isLeading() && 2 * respondingIds.size() > followerIds.size() + 1) {
            followerNanos = cost.getTotalNanosAt(respondingIds.stream()
                    .mapToLong(followerId -> appliedIndexesByFollowerId.getOrDefault(followerId, 0L))
                    .reduce(0, Math::max));
        }
        limit.update(leaderNanos, followerNanos, System.nanoTime());
        if (leaderNanos - followerNanos > Backlog.LIMIT_NANOS / 2) {
            respondingIds.forEach(this::probeFollower);
        }
    }

    private void probeFollower(String followerId) {
        if (probedFollowerIds.add(followerId)) {
            prober.requestReport(followerId)
                    .whenCompleteAsync((report, error) -> recordReport(followerId, report), endpoint.getExecutor());
        }
    }

    private void recordReport(String followerId, @Nullable ProbeReport report) {
        probedFollowerIds.remove(followerId);
        if (report != null) {
            appliedIndexesByFollowerId.put(followerId, report.getAppliedIndex());
        }
    }
}
