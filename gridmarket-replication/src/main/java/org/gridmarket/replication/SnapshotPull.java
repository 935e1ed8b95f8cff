package org.gridmarket.replication;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.proto.SnapshotInquiry;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.raft.SnapshotTransfer;
import org.gridmarket.replication.rejoin.PeerProber;
import org.gridmarket.replication.rejoin.ReportSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a follower's recent snapshot before a replica starts Raft, if that is quicker than applying the entries. The
 * library would send only the leader's snapshot, which is old, and only once the leader's log is compacted.
 *
 * <p>Meanwhile the replica acknowledges nothing, so the pull is abandoned as soon as the leader or the follower fails.
 */
final class SnapshotPull {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotPull.class);
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final long OFFER_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final ReplicaContext context;
    private final PeerProber prober;
    private final String leaderId;
    private final String sourceId;

    private SnapshotPull(ReplicaContext context, String leaderId, String sourceId) {
        this.context = context;
        this.prober = new PeerProber(context.transport(), context.groupId());
        this.leaderId = leaderId;
        this.sourceId = sourceId;
    }

    /** Blocks until the storage has the snapshot, or the pull is needless or has been abandoned. */
    static void pullIfQuicker(ReplicaContext context, ReportSet reports) throws IOException, InterruptedException {
        Map.Entry<String, ProbeReport> leader = reports.findRunningMember(/* leading= */ true);
        Map.Entry<String, ProbeReport> source = reports.findRunningMember(/* leading= */ false);
        if (leader == null || source == null) {
            return;
        }
        try {
            new SnapshotPull(context, leader.getKey(), source.getKey())
                    .pullSnapshot(source.getValue().getAppliedIndex());
        } catch (CompletionException e) {
            LOG.info("Group {} starts without a peer's snapshot: {}", context.groupId(), String.valueOf(e.getCause()));
        }
        context.requireRunning();
        context.storage().removeObsoleteFiles();
    }

    private void pullSnapshot(long sufficientIndex) throws IOException, InterruptedException {
        SnapshotInquiry inquiry = SnapshotInquiry.newBuilder()
                .setOwnIndex(context.storage().snapshots().getLatestPosition().index())
                .setSufficientIndex(sufficientIndex)
                .build();
        long startNanos = System.nanoTime();
        ProbeReport report = awaitWithLeader(prober.requestSnapshot(sourceId, inquiry));
        while (report.getSnapshotPending() && System.nanoTime() - startNanos < OFFER_TIMEOUT_NANOS) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            report = awaitWithLeader(prober.requestSnapshot(sourceId, inquiry));
        }
        if (report.getOfferedSnapshotIndex() > 0) {
            LOG.info(
                    "Group {} copies snapshot {} from {} instead of applying the entries after {}",
                    context.groupId(),
                    report.getOfferedSnapshotIndex(),
                    sourceId,
                    inquiry.getOwnIndex());
            downloadSnapshot(report.getOfferedSnapshotIndex());
        }
    }

    private void downloadSnapshot(long index) throws IOException, InterruptedException {
        SnapshotTransfer transfer = new SnapshotTransfer(context, SnapshotTransfer.formatUri(sourceId, index));
        transfer.start();
        try {
            while (!transfer.awaitEnd(POLL_INTERVAL_MILLIS)) {
                awaitWithLeader(prober.requestReport(sourceId));
            }
        } finally {
            transfer.cancel();
            transfer.join();
        }
    }

    /** Throws {@link CompletionException} unless the source and the leader both answer. */
    private ProbeReport awaitWithLeader(CompletableFuture<ProbeReport> sourceReport) throws IOException {
        context.requireRunning();
        return sourceReport
                .thenCombine(prober.requestReport(leaderId), (report, leaderReport) -> {
                    if (!report.getRejoined() || !leaderReport.getRejoined()) {
                        throw new IllegalStateException("node " + sourceId + " or " + leaderId + " has restarted");
                    }
                    return report;
                })
                .join();
    }
}
