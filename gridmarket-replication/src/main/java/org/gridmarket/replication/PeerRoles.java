package org.gridmarket.replication;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.rejoin.PeerProber;
import org.jspecify.annotations.Nullable;

/** Tells a follower what the two other members do. It probes them only while it is asked, and never blocks. */
final class PeerRoles {
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Exceeds a probe's timeout, so it expires only a result that nobody has refreshed. */
    private static final long MAX_RESULT_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Leaves room for a follower that the leader's {@link AdmissionLimit} holds at its limit. */
    private static final long MAX_EXECUTING_BACKLOG_ENTRIES = 256;

    /** @param isFollowerExecuting whether the follower neither defers entries nor is far behind */
    record Roles(String leaderId, String followerId, boolean isFollowerExecuting) {
        static Roles of(String leaderId, String followerId, ProbeReport follower) {
            return new Roles(leaderId, followerId, isExecuting(follower));
        }

        /** Returns the peer whose snapshot is current, and whose clients it delays least. */
        String getSnapshotSourceId() {
            return isFollowerExecuting ? followerId : leaderId;
        }
    }

    private final PeerProber prober;
    private final Supplier<List<String>> peerIds;
    private final LongSupplier baseIndex;
    private @Nullable Roles roles;
    private long resultNanos = System.nanoTime() - PROBE_INTERVAL_NANOS;
    private boolean probing;
    private long replayBaseIndex;
    private long replayNanos;

    PeerRoles(PeerProber prober, Supplier<List<String>> peerIds, LongSupplier baseIndex) {
        this.prober = prober;
        this.peerIds = peerIds;
        this.baseIndex = baseIndex;
    }

    /** Returns null unless both peers have recently reported, and either exactly one leads or both execute. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failed probe records null.
    synchronized @Nullable Roles findRoles() {
        if (!probing && System.nanoTime() - resultNanos >= PROBE_INTERVAL_NANOS) {
            List<String> ids = peerIds.get();
            if (ids.size() != 2) {
                return null;
            }
            probing = true;
            long index = baseIndex.getAsLong();
            prober.requestReport(ids.get(0), index)
                    .thenCombine(prober.requestReport(ids.get(1), index), (first, second) -> {
                        recordReplay(index, Math.min(first.getReplayNanos(), second.getReplayNanos()));
                        return assignRoles(ids, first, second);
                    })
                    .whenComplete((result, error) -> recordResult(result));
        }
        return System.nanoTime() - resultNanos < MAX_RESULT_AGE_NANOS ? roles : null;
    }

    /** Returns the CPU time that the peers took for the entries after {@code index}, or 0 if the last probe asked about another. */
    synchronized long getReplayNanos(long index) {
        return index == replayBaseIndex ? replayNanos : 0;
    }

    private synchronized void recordReplay(long index, long cpuNanos) {
        replayBaseIndex = index;
        replayNanos = cpuNanos;
    }

    private synchronized void recordResult(@Nullable Roles result) {
        roles = result;
        resultNanos = System.nanoTime();
        probing = false;
    }

    private static boolean isExecuting(ProbeReport report) {
        return !report.getHasDeferredEntries()
                && report.getLastLogIndex() - report.getAppliedIndex() <= MAX_EXECUTING_BACKLOG_ENTRIES;
    }

    private static @Nullable Roles assignRoles(List<String> ids, ProbeReport first, ProbeReport second) {
        if (!first.getRejoined() || !second.getRejoined()) {
            return null;
        }
        if (first.getLeading() == second.getLeading()) {
            // The leadership is moving. If both peers execute, either can lead and the other can succeed it.
            return isExecuting(first) && isExecuting(second) ? new Roles(ids.get(0), ids.get(1), true) : null;
        }
        return first.getLeading() ? Roles.of(ids.get(0), ids.get(1), second) : Roles.of(ids.get(1), ids.get(0), first);
    }
}
