package org.gridmarket.replication.storage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gridmarket.replication.proto.KeptSnapshot;
import org.gridmarket.replication.proto.SnapshotFile;
import org.gridmarket.replication.proto.SnapshotManifest;

/**
 * Decides which kept snapshots and archive files a new snapshot carries. The archive starts at a kept snapshot, so
 * it exceeds the retention by up to the interval between two of them.
 *
 * @param recentInterval the interval of the last two kept snapshots, which bounds the replay of a suspect state
 * @param uptimeMillis the value of {@link SnapshotStore#getUptimeMillis} at the new snapshot
 */
public record RetentionPolicy(Duration retention, Duration recentInterval, long uptimeMillis, int rulesVersion) {
    /** Each costs a copy of the state on disk. */
    private static final int KEPT_SNAPSHOTS_PER_PERIOD = 4;

    private static final int RECENT_SNAPSHOT_COUNT = 2;

    /** Returns the kept snapshots of a new snapshot at {@code index}, given its predecessor. */
    List<KeptSnapshot> selectKeptSnapshots(SnapshotManifest previous, long index) {
        List<KeptSnapshot> kept = new ArrayList<>(previous.getKeptSnapshotsList());
        // Replay under new rules starts at the last snapshot of the old ones.
        boolean startsRules = kept.isEmpty() || kept.get(kept.size() - 1).getRulesVersion() != rulesVersion;
        Duration interval = retention.dividedBy(KEPT_SNAPSHOTS_PER_PERIOD);
        if (startsRules || isOlder(kept.get(kept.size() - 1), Collections.min(List.of(interval, recentInterval)))) {
            kept.add(KeptSnapshot.newBuilder()
                    .setIndex(startsRules ? previous.getIndex() : index)
                    .setRulesVersion(rulesVersion)
                    .setUptimeMillis(uptimeMillis)
                    .build());
            int candidate = kept.size() - RECENT_SNAPSHOT_COUNT - 1;
            if (candidate > 0 && isRedundant(kept.get(candidate), kept.get(candidate - 1), interval)) {
                kept.remove(candidate);
            }
        }
        while (kept.size() > 1 && isOlder(kept.get(1), retention)) {
            kept.remove(0);
        }
        return kept;
    }

    static boolean isRetained(SnapshotFile file, List<KeptSnapshot> kept) {
        return file.getKind() == SnapshotFile.Kind.ARCHIVE
                ? file.getSnapshotIndex() > kept.get(0).getIndex()
                : kept.stream().anyMatch(snapshot -> snapshot.getIndex() == file.getSnapshotIndex());
    }

    private static boolean isRedundant(KeptSnapshot snapshot, KeptSnapshot predecessor, Duration interval) {
        return snapshot.getRulesVersion() == predecessor.getRulesVersion()
                && snapshot.getUptimeMillis() - predecessor.getUptimeMillis() < interval.toMillis();
    }

    private boolean isOlder(KeptSnapshot snapshot, Duration age) {
        return uptimeMillis - snapshot.getUptimeMillis() >= age.toMillis();
    }
}
