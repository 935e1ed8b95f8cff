package org.gridmarket.replication;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.gridmarket.replication.SlowLeaderDetector.Sample;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.raft.RaftConversions;
import org.gridmarket.replication.raft.RaftEndpoint;
import org.gridmarket.replication.raft.RaftSettings;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.rejoin.PeerProber;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a replica's leadership to a follower: on request, or because the replica is much slower than that follower. Its
 * checks run on the endpoint's thread, which waits for neither the state machine nor the log's writes.
 */
@SuppressWarnings(
        "FutureReturnValueIgnored") // The endpoint cancels the checks, and the next one repeats a failed probe.
final class LeadershipTransfers {
    private static final Logger LOG = LoggerFactory.getLogger(LeadershipTransfers.class);
    private static final long CHECK_INTERVAL_MILLIS = 100;

    /** A healthy append takes a few milliseconds. Writes below this limit keep a leader's eight entries in flight within a second. */
    private static final long SLOW_APPEND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Below this share of a core, a node with a whole one serves two shards better than this node serves one. */
    private static final double MIN_HEALTHY_CORE_SHARE = 0.5;

    private final ReplicaContext context;
    private final NodeImpl node;
    private final RaftEndpoint endpoint;
    private final StateMachineDriver<?> driver;
    private final PeerProber prober;
    private final Duration maxLeaderLag;
    private final LeadershipBackoff backoff;
    private final Set<String> probedFollowerIds = new HashSet<>();

    /** Empty unless this replica leads, and has an entry that it has not applied since the previous check. */
    private final Map<String, SlowLeaderDetector> detectorsByFollowerId = new HashMap<>();

    private long previousLastIndex;

    LeadershipTransfers(
            ReplicaContext context,
            NodeImpl node,
            RaftEndpoint endpoint,
            StateMachineDriver<?> driver,
            Duration maxLeaderLag,
            LeadershipBackoff backoff) {
        this.context = context;
        this.node = node;
        this.endpoint = endpoint;
        this.driver = driver;
        this.prober = new PeerProber(context.transport(), context.groupId());
        this.maxLeaderLag = maxLeaderLag;
        this.backoff = backoff;
    }

    void startChecks() {
        endpoint.getExecutor()
                .scheduleWithFixedDelay(
                        () -> context.runOrFail(this::checkProgress),
                        CHECK_INTERVAL_MILLIS,
                        CHECK_INTERVAL_MILLIS,
                        TimeUnit.MILLISECONDS);
    }

    boolean hasSlowDisk() {
        return context.storage().log().getRecentAppendNanos() >= SLOW_APPEND_NANOS;
    }

    /** Asks the target first, because appends fail from the start of a transfer until the new leader has applied its log. */
    CompletableFuture<Void> transferTo(String nodeId) {
        if (!driver.isLeading()) {
            throw new ReplicationException(ReplicationException.Reason.NOT_LEADER, "the replica is not the leader");
        }
        if (nodeId.equals(context.transport().getNodeId())) {
            return CompletableFuture.completedFuture(null);
        }
        long lastIndex = node.getLastLogIndex();
        return prober.requestReport(nodeId)
                .thenAcceptAsync(
                        report -> {
                            if (report.getHasSlowDisk() || !isCaughtUp(report, lastIndex)) {
                                throw new ReplicationException(
                                        ReplicationException.Reason.BUSY,
                                        "node " + nodeId
                                                + (report.getHasSlowDisk()
                                                        ? " has a slow disk"
                                                        : " has not caught up"));
                            }
                            Status status = startTransfer(nodeId);
                            if (!status.isOk()) {
                                throw RaftStatuses.toException(status);
                            }
                        },
                        context.workers());
    }

    private static boolean isCaughtUp(ProbeReport report, long lastIndex) {
        return report.getRejoined()
                && !report.getHasDeferredEntries()
                && lastIndex - report.getAppliedIndex() <= RaftSettings.MAX_CAUGHT_UP_LAG;
    }

    private Status startTransfer(String nodeId) {
        Status status = node.transferLeadershipTo(RaftConversions.toPeerId(nodeId));
        endpoint.sendDeferredEntries();
        return status;
    }

    private void checkProgress() {
        long nowNanos = System.nanoTime();
        CoreAvailability.OF_THIS_PROCESS.sampleIfDue(nowNanos);
        Sample sample = takeSample();
        if (sample.hasSlowDisk() || sample.coreShare() < MIN_HEALTHY_CORE_SHARE) {
            backoff.recordSlowness(nowNanos);
        }
        boolean isLeader = node.isLeader(false);
        if (!isLeader) {
            driver.reportEndedTerm(context.storage().getTerm());
        }
        if (sample.appliedIndex() < previousLastIndex && isLeader) {
            endpoint.listFollowerIds().forEach(this::probeFollower);
        } else {
            detectorsByFollowerId.clear();
        }
        previousLastIndex = isLeader ? node.getLastLogIndex() : 0;
    }

    private void probeFollower(String followerId) {
        if (endpoint.isResponding(followerId) && probedFollowerIds.add(followerId)) {
            detectorsByFollowerId.computeIfAbsent(followerId, id -> new SlowLeaderDetector(maxLeaderLag));
            prober.requestReport(followerId)
                    .whenCompleteAsync(
                            (report, error) -> {
                                probedFollowerIds.remove(followerId);
                                if (error == null) {
                                    compareWithFollower(followerId, report);
                                }
                            },
                            endpoint.getExecutor());
        }
    }

    private void compareWithFollower(String followerId, ProbeReport report) {
        long term = context.storage().getTerm();
        SlowLeaderDetector detector = detectorsByFollowerId.get(followerId);
        if (detector == null || !node.isLeader(false) || !report.getRejoined() || report.getLastLogTerm() != term) {
            return;
        }
        if (hasMuchLongerBacklog(report)) {
            endpoint.requestCampaign(followerId, term);
            return;
        }
        long nowNanos = System.nanoTime();
        Sample leader = takeSample();
        Sample follower = new Sample(
                report.getAppliedIndex(), report.getHasSlowDisk(), report.getCoreShare(), report.getIdleCores());
        SlowLeaderDetector.Cause cause = detector.compareSamples(leader, follower, nowNanos);
        if (cause != null && isCaughtUp(report, node.getLastLogIndex()) && canFollowersElect()) {
            LOG.warn(
                    "Transferring group {} to {} because of {}. It has applied index {} with {}% of a core available,"
                            + " and this leader index {} with {}%",
                    context.groupId(),
                    followerId,
                    cause,
                    follower.appliedIndex(),
                    Math.round(100 * follower.coreShare()),
                    leader.appliedIndex(),
                    Math.round(100 * leader.coreShare()));
            backoff.start(nowNanos);
            forceTransfer(followerId, term);
        }
    }

    /**
     * The library refuses a transfer until the term's first entry is applied, and on a slow node its round trips can outlast
     * its timeout. A direct request therefore follows, late enough for the entries in flight to reach the successor first.
     */
    private void forceTransfer(String followerId, long term) {
        startTransfer(followerId);
        endpoint.getExecutor()
                .schedule(
                        () -> endpoint.requestCampaign(followerId, term), CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** A slow disk can delay this replica's vote past every election timeout, which would leave the group with no leader. */
    private boolean canFollowersElect() {
        List<String> followerIds = endpoint.listFollowerIds();
        return 2 * followerIds.stream().filter(endpoint::isResponding).count() > followerIds.size() + 1;
    }

    /** Returns whether this replica was elected with a long backlog, as after a restart, that is twice the follower's. */
    private boolean hasMuchLongerBacklog(ProbeReport report) {
        long lastIndex = node.getLastLogIndex();
        long backlog = lastIndex - driver.getAppliedIndex();
        return !driver.isLeading()
                && backlog > RaftSettings.MAX_CAUGHT_UP_LAG
                && lastIndex - report.getAppliedIndex() < backlog / 2;
    }

    private Sample takeSample() {
        CoreAvailability cores = CoreAvailability.OF_THIS_PROCESS;
        return new Sample(driver.readAppliedIndex(), hasSlowDisk(), cores.getShare(), cores.getIdleCores());
    }
}
