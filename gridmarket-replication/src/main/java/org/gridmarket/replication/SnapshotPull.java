package org.gridmarket.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.proto.SnapshotInquiry;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.raft.SnapshotTransfer;
import org.gridmarket.replication.rejoin.PeerProber;
import org.gridmarket.replication.rejoin.ReportSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a follower's recent snapshot to a starting replica or a standby, if that is quicker than applying the entries. The
 * library would send only the leader's snapshot, which is old, and only once the leader's log is compacted.
 *
 * <p>Meanwhile a starting replica acknowledges nothing and a standby applies nothing, so the pull is abandoned as soon as the leader or the follower fails.
 */
final class SnapshotPull {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotPull.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final long OFFER_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final ReplicaContext context;
    private final PeerProber prober;
    private final String leaderId;
    private final String sourceId;
    private final BooleanSupplier isAllowed;

    SnapshotPull(ReplicaContext context, String leaderId, String sourceId, BooleanSupplier isAllowed) {
        this.context = context;
        this.prober = new PeerProber(context.transport(), context.groupId());
        this.leaderId = leaderId;
        this.sourceId = sourceId;
        this.isAllowed = isAllowed;
    }

    /** Blocks until the storage has the snapshot, or the pull is needless or has been abandoned. */
    static void pullIfQuicker(ReplicaContext context, ReportSet reports) throws IOException {
        Map.Entry<String, ProbeReport> leader = reports.findRunningMember(/* leading= */ true);
        Map.Entry<String, ProbeReport> source = reports.findRunningMember(/* leading= */ false);
        if (leader == null || source == null) {
            return;
        }
        SnapshotPull pull = new SnapshotPull(context, leader.getKey(), source.getKey(), () -> true);
        long index = pull.requestOffer(
                context.storage().snapshots().getLatestPosition().index(),
                source.getValue().getAppliedIndex());
        if (index > 0) {
            pull.downloadSnapshot(index);
        }
        context.requireRunning();
        context.storage().removeObsoleteFiles();
    }

    /** Returns the index of a snapshot that the source has pinned, or 0. {@link SnapshotInquiry} describes the parameters. */
    long requestOffer(long ownIndex, long sufficientIndex) throws IOException {
        SnapshotInquiry inquiry = SnapshotInquiry.newBuilder()
                .setOwnIndex(ownIndex)
                .setSufficientIndex(sufficientIndex)
                .setSenderId(context.transport().getNodeId())
                .build();
        long startNanos = System.nanoTime();
        try {
            ProbeReport report = awaitWithLeader(prober.requestSnapshot(sourceId, inquiry));
            while (report.getSnapshotPending() && System.nanoTime() - startNanos < OFFER_TIMEOUT_NANOS) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                report = awaitWithLeader(prober.requestSnapshot(sourceId, inquiry));
            }
            if (report.getOfferedSnapshotIndex() > 0) {
                LOG.info(
                        "Group {} copies snapshot {} from {} instead of applying the entries after {}",
                        context.groupId(),
                        report.getOfferedSnapshotIndex(),
                        sourceId,
                        ownIndex);
            }
            return report.getOfferedSnapshotIndex();
        } catch (CompletionException e) {
            logFailure(e);
            return 0;
        }
    }

    /** Blocks until the storage has the snapshot, or the download has been abandoned. */
    void downloadSnapshot(long index) throws IOException {
        SnapshotTransfer transfer = new SnapshotTransfer(context, SnapshotTransfer.formatUri(sourceId, index));
        transfer.start();
        try {
            while (!transfer.awaitEnd(POLL_INTERVAL)) {
                awaitWithLeader(prober.requestReport(sourceId));
            }
        } catch (CompletionException e) {
            logFailure(e);
        } finally {
            transfer.cancel();
            transfer.join();
        }
    }

    private void logFailure(CompletionException failure) {
        LOG.info(
                "Group {} continues without a peer's snapshot: {}",
                context.groupId(),
                String.valueOf(failure.getCause()));
    }

    /** Throws {@link CompletionException} unless the source and the leader both answer. */
    private ProbeReport awaitWithLeader(CompletableFuture<ProbeReport> sourceReport) throws IOException {
        context.requireRunning();
        return sourceReport
                .thenCombine(prober.requestReport(leaderId), (report, leaderReport) -> {
                    if (!report.getRejoined() || !leaderReport.getRejoined()) {
                        throw new IllegalStateException("node " + sourceId + " or " + leaderId + " has restarted");
                    }
                    if (!isAllowed.getAsBoolean()) {
                        throw new IllegalStateException("the group needs this replica to execute");
                    }
                    return report;
                })
                .join();
    }
}
