package org.gridmarket.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.proto.SnapshotInquiry;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.raft.SnapshotTransfer;
import org.gridmarket.replication.rejoin.PeerLogStates;
import org.gridmarket.replication.rejoin.PeerProber;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a peer's recent snapshot to a replica that is behind, if that is quicker than applying the entries. The library would send
 * only the leader's latest snapshot, however old, and only once the leader's log is compacted.
 *
 * <p>Meanwhile a starting replica acknowledges nothing, so the pull is abandoned as soon as the leader or the other follower fails.
 */
final class SnapshotPull {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotPull.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final long OFFER_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final ReplicaContext context;
    private final PeerProber prober;
    private final String otherPeerId;
    private final String sourceId;
    private final BooleanSupplier isAllowed;

    SnapshotPull(ReplicaContext context, PeerRoles.Roles roles, BooleanSupplier isAllowed) {
        this.context = context;
        this.prober = new PeerProber(context.transport(), context.groupId());
        this.sourceId = roles.getSnapshotSourceId();
        this.otherPeerId = sourceId.equals(roles.leaderId()) ? roles.followerId() : roles.leaderId();
        this.isAllowed = isAllowed;
    }

    /** Blocks until the storage has the snapshot, or the pull is needless or has been abandoned. */
    static void pullIfQuicker(ReplicaContext context, PeerLogStates reports) throws IOException {
        Map.Entry<String, ProbeReport> leader = reports.findRunningMember(/* leading= */ true);
        Map.Entry<String, ProbeReport> follower = reports.findRunningMember(/* leading= */ false);
        if (leader == null || follower == null) {
            return;
        }
        PeerRoles.Roles roles = PeerRoles.Roles.of(leader.getKey(), follower.getKey(), follower.getValue());
        SnapshotPull pull = new SnapshotPull(context, roles, () -> true);
        long index = pull.requestOffer(
                context.storage().snapshots().getLatestPosition().index(),
                (roles.isFollowerExecuting() ? follower : leader).getValue().getAppliedIndex(),
                /* isUrgent= */ true);
        if (index > 0) {
            pull.downloadSnapshot(index, () -> Long.MAX_VALUE);
        }
        context.requireRunning();
        context.storage().removeObsoleteFiles();
    }

    /** Returns the index of a snapshot that the source has pinned, or 0. {@link SnapshotInquiry} describes the parameters. */
    long requestOffer(long ownIndex, long sufficientIndex, boolean isUrgent) {
        SnapshotInquiry inquiry = SnapshotInquiry.newBuilder()
                .setOwnIndex(ownIndex)
                .setSufficientIndex(sufficientIndex)
                .setUrgent(isUrgent)
                .setSenderId(context.transport().getNodeId())
                .build();
        long startNanos = System.nanoTime();
        try {
            ProbeReport report = awaitWithOtherPeer(prober.requestSnapshot(sourceId, inquiry));
            while (report.getSnapshotPending() && System.nanoTime() - startNanos < OFFER_TIMEOUT_NANOS) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                report = awaitWithOtherPeer(prober.requestSnapshot(sourceId, inquiry));
            }
            return report.getOfferedSnapshotIndex();
        } catch (CompletionException e) {
            logFailure(e);
            return 0;
        }
    }

    /** Blocks until the storage has the snapshot, or the download has been abandoned. The calling thread polls {@code maxBytesPerSecond}. */
    void downloadSnapshot(long index, LongSupplier maxBytesPerSecond) {
        LOG.info(
                "Group {} copies snapshot {} from {} instead of applying its entries",
                context.groupId(),
                index,
                sourceId);
        SnapshotTransfer transfer = new SnapshotTransfer(context, SnapshotTransfer.formatUri(sourceId, index));
        transfer.setMaxBytesPerSecond(maxBytesPerSecond.getAsLong());
        transfer.start();
        try {
            while (!transfer.awaitEnd(POLL_INTERVAL)) {
                transfer.setMaxBytesPerSecond(maxBytesPerSecond.getAsLong());
                awaitWithOtherPeer(prober.requestReport(sourceId));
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

    /** Throws {@link CompletionException} unless both peers answer. */
    private ProbeReport awaitWithOtherPeer(CompletableFuture<ProbeReport> sourceReport) {
        return sourceReport
                .thenCombine(prober.requestReport(otherPeerId), (report, otherReport) -> {
                    if (!report.getRejoined() || !otherReport.getRejoined()) {
                        throw new IllegalStateException("node " + sourceId + " or " + otherPeerId + " has restarted");
                    }
                    if (context.termination().isDone() || !isAllowed.getAsBoolean()) {
                        throw new IllegalStateException("the replica has stopped, or the group needs it to execute");
                    }
                    return report;
                })
                .join();
    }
}
