package org.gridmarket.replication;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.gridmarket.replication.SlowLeaderDetector.Progress;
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

    private final ReplicaContext context;
    private final NodeImpl node;
    private final RaftEndpoint endpoint;
    private final StateMachineDriver<?> driver;
    private final BooleanSupplier hasDeferredEntries;
    private final PeerProber prober;
    private final SlowLeaderDetector detector;
    private final TransferBenefit benefit;
    private final LeadershipBackoff backoff;
    private final Map<String, ProbeReport> reportsByFollowerId = new HashMap<>();
    private final Set<String> probedFollowerIds = new HashSet<>();
    private volatile LongSupplier applyThreadCpuNanos = () -> 0;

    LeadershipTransfers(
            ReplicaContext context,
            NodeImpl node,
            RaftEndpoint endpoint,
            StateMachineDriver<?> driver,
            BooleanSupplier hasDeferredEntries,
            Duration maxLeaderLag,
            LeadershipBackoff backoff) {
        this.context = context;
        this.node = node;
        this.endpoint = endpoint;
        this.driver = driver;
        this.hasDeferredEntries = hasDeferredEntries;
        this.prober = new PeerProber(context.transport(), context.groupId());
        this.detector = new SlowLeaderDetector(maxLeaderLag);
        this.benefit = new TransferBenefit(maxLeaderLag);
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

    void setApplyThread(Thread thread) {
        applyThreadCpuNanos = () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
    }

    boolean isInBackoff() {
        return backoff.isActive(System.nanoTime());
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
                            if (report.getInLeadershipBackoff() || !isCaughtUp(report, lastIndex)) {
                                throw new ReplicationException(
                                        ReplicationException.Reason.BUSY,
                                        "node " + nodeId
                                                + (report.getInLeadershipBackoff()
                                                        ? " was recently too slow to lead"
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
        Progress progress = getProgress();
        if (!node.isLeader(false)) {
            driver.reportEndedTerm(context.storage().getTerm());
            long completedIndex =
                    hasDeferredEntries.getAsBoolean() ? progress.storedIndex() : progress.completedIndex();
            backoff.recordFollowerProgress(
                    context.groupId(),
                    progress.storedIndex(),
                    completedIndex,
                    endpoint.getLeaderCommitIndex(),
                    nowNanos);
            return;
        }
        benefit.recordLeader(readWorkNanos(), nowNanos);
        if (detector.recordLeader(progress, node.getLastLogIndex(), nowNanos)) {
            reportsByFollowerId.forEach(this::compareWithFollower);
            endpoint.listFollowerIds().forEach(this::probeFollower);
        }
    }

    private long readWorkNanos() {
        long collectionMillis = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
        return applyThreadCpuNanos.getAsLong() + TimeUnit.MILLISECONDS.toNanos(collectionMillis);
    }

    private void probeFollower(String followerId) {
        if (endpoint.isResponding(followerId) && probedFollowerIds.add(followerId)) {
            prober.requestReport(followerId)
                    .whenCompleteAsync(
                            (report, error) -> {
                                probedFollowerIds.remove(followerId);
                                if (error == null) {
                                    recordReport(followerId, report);
                                }
                            },
                            endpoint.getExecutor());
        }
    }

    private void recordReport(String followerId, ProbeReport report) {
        Progress follower = new Progress(
                report.getLastLogIndex(), report.getAppliedIndex(), report.getApplyNanos(), report.getApplyCostNanos());
        detector.recordFollower(followerId, follower, getProgress(), System.nanoTime());
        reportsByFollowerId.put(followerId, report);
        compareWithFollower(followerId, report);
    }

    private void compareWithFollower(String followerId, ProbeReport report) {
        long term = context.storage().getTerm();
        if (!node.isLeader(false) || !report.getRejoined() || report.getLastLogTerm() != term) {
            return;
        }
        long nowNanos = System.nanoTime();
        Progress leader = getProgress();
        if (hasMuchLongerBacklog(report)) {
            endpoint.requestCampaign(followerId, term);
            return;
        }
        SlowLeaderDetector.Rule rule =
                detector.findMatchingRule(followerId, report.getInLeadershipBackoff(), leader, nowNanos);
        CoreAvailability.Sample followerCores =
                new CoreAvailability.Sample(report.getCoreShare(), report.getIdleCoreShare());
        if (rule != null
                && benefit.isTransferUseful(rule, CoreAvailability.OF_THIS_PROCESS.getSample(), followerCores)
                && isCaughtUp(report, node.getLastLogIndex())
                && canFollowersElect()) {
            LOG.warn(
                    "Transferring group {} to {}, which is much faster by the rule {}. It reported the stored index {} and"
                            + " the applied index {}, and this leader has {} and {}. Its core is {}% idle, and this leader ran {}% of the time",
                    context.groupId(),
                    followerId,
                    rule,
                    report.getLastLogIndex(),
                    report.getAppliedIndex(),
                    leader.storedIndex(),
                    leader.appliedIndex(),
                    Math.round(100 * followerCores.idleShare()),
                    Math.round(100 * benefit.computeRunningShare(rule)));
            backoff.startAfterTransfer(context.groupId(), nowNanos);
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

    private Progress getProgress() {
        return new Progress(
                context.storage().getLastPosition().index(),
                driver.readAppliedIndex(),
                driver.getApplyNanos(),
                driver.getApplyCostNanos());
    }
}
