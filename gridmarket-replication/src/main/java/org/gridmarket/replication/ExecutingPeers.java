package org.gridmarket.replication;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.rejoin.PeerProber;
import org.jspecify.annotations.Nullable;

/** Tells a standby whether the two other members execute the log. It probes them only while it is asked, and never blocks. */
final class ExecutingPeers {
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Exceeds a probe's timeout, so it expires only a result that nobody has refreshed. */
    private static final long MAX_RESULT_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

    record Roles(String leaderId, String followerId) {}

    private final PeerProber prober;
    private final Supplier<List<String>> peerIds;
    private @Nullable Roles roles;
    private long resultNanos = System.nanoTime() - PROBE_INTERVAL_NANOS;
    private boolean probing;

    ExecutingPeers(PeerProber prober, Supplier<List<String>> peerIds) {
        this.prober = prober;
        this.peerIds = peerIds;
    }

    /** Returns null unless one peer has recently reported that it leads, and the other that it follows without deferring. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failed probe records null.
    synchronized @Nullable Roles findRoles() {
        if (!probing && System.nanoTime() - resultNanos >= PROBE_INTERVAL_NANOS) {
            List<String> ids = peerIds.get();
            if (ids.size() != 2) {
                return null;
            }
            probing = true;
            prober.requestReport(ids.get(0))
                    .thenCombine(prober.requestReport(ids.get(1)), (first, second) -> assignRoles(ids, first, second))
                    .whenComplete((result, error) -> recordResult(result));
        }
        return System.nanoTime() - resultNanos < MAX_RESULT_AGE_NANOS ? roles : null;
    }

    private synchronized void recordResult(@Nullable Roles result) {
        roles = result;
        resultNanos = System.nanoTime();
        probing = false;
    }

    private static @Nullable Roles assignRoles(List<String> ids, ProbeReport first, ProbeReport second) {
        if (!isExecuting(first) || !isExecuting(second) || first.getLeading() == second.getLeading()) {
            return null;
        }
        return first.getLeading() ? new Roles(ids.get(0), ids.get(1)) : new Roles(ids.get(1), ids.get(0));
    }

    private static boolean isExecuting(ProbeReport report) {
        return report.getRejoined() && !report.getHasDeferredEntries();
    }
}
