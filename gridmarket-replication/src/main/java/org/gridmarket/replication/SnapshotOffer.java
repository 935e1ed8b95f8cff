package org.gridmarket.replication;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.proto.SnapshotInquiry;
import org.gridmarket.replication.storage.Memberships;
import org.gridmarket.replication.storage.SnapshotStore;
import org.gridmarket.replication.storage.StoredSnapshot;
import org.jspecify.annotations.Nullable;

/** The source's side of a {@link SnapshotPull}. It pins one snapshot at a time, and is thread-safe. */
final class SnapshotOffer {
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final SnapshotStore store;
    private final StateMachineDriver<?> driver;
    private final int rulesVersion;
    private @Nullable StoredSnapshot pinnedSnapshot;
    private volatile long lastUseNanos;

    SnapshotOffer(SnapshotStore store, StateMachineDriver<?> driver, int rulesVersion) {
        this.store = store;
        this.driver = driver;
        this.rulesVersion = rulesVersion;
    }

    /** Offers a recent snapshot, or starts one, unless the peer can apply its missing entries about as quickly. */
    synchronized void answerInquiry(SnapshotInquiry inquiry, ProbeReport.Builder report) {
        if (!driver.isReplaySlow(inquiry.getOwnIndex()) && !hasOtherRulesAfter(inquiry.getOwnIndex())) {
            return;
        }
        long latestIndex = store.getLatestPosition().index();
        if (latestIndex <= inquiry.getOwnIndex()
                || (latestIndex < inquiry.getSufficientIndex() && driver.isReplaySlow(latestIndex))) {
            requestNewerSnapshot(inquiry, report);
            return;
        }
        releaseSnapshot();
        pinnedSnapshot = Objects.requireNonNull(store.pinLatest());
        recordUse();
        if (Memberships.listMembers(pinnedSnapshot.manifest().getMembership()).equals(List.of(inquiry.getSenderId()))) {
            // The library would elect the sender as soon as it starts from this snapshot.
            requestNewerSnapshot(inquiry, report);
        } else {
            report.setOfferedSnapshotIndex(pinnedSnapshot.getPosition().index());
        }
    }

    private void requestNewerSnapshot(SnapshotInquiry inquiry, ProbeReport.Builder report) {
        driver.requestSnapshot(inquiry.getUrgent());
        report.setSnapshotPending(true);
    }

    /** A peer refuses the entries of other rules, however few they are. */
    private boolean hasOtherRulesAfter(long index) {
        StoredSnapshot latest = store.getLatest();
        return latest != null && index < latest.findReplayBaseIndex(rulesVersion);
    }

    void recordUse() {
        lastUseNanos = System.nanoTime();
    }

    synchronized void releaseIfIdle() {
        if (System.nanoTime() - lastUseNanos > IDLE_TIMEOUT_NANOS) {
            releaseSnapshot();
        }
    }

    private void releaseSnapshot() {
        if (pinnedSnapshot != null) {
            store.unpinSnapshot(pinnedSnapshot);
            pinnedSnapshot = null;
        }
    }
}
