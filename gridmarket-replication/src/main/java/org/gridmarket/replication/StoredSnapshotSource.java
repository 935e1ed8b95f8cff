package org.gridmarket.replication;

import java.io.IOException;
import java.nio.file.Path;
import org.gridmarket.replication.proto.KeptSnapshot;
import org.gridmarket.replication.storage.StoredSnapshot;
import org.jspecify.annotations.Nullable;

/** The state machine's view of one state in a {@link StoredSnapshot}. */
record StoredSnapshotSource(StoredSnapshot snapshot, long index, boolean copiesFiles) implements SnapshotSource {
    /** Returns the latest state, for the replica that owns it. Append-only files are restored by hard link. */
    static SnapshotSource openLatestState(StoredSnapshot snapshot) {
        return new StoredSnapshotSource(snapshot, snapshot.manifest().getIndex(), false);
    }

    /** Returns a verified kept or latest state, for replay. Append-only files are restored by copy, and verified by their reader. */
    static SnapshotSource openBaseState(StoredSnapshot snapshot, long index) throws IOException {
        snapshot.verifyState(index);
        return new StoredSnapshotSource(snapshot, index, true);
    }

    @Override
    public long getIndex() {
        return index;
    }

    @Override
    public Path getDirectory() {
        return snapshot.getStateDirectory(index);
    }

    @Override
    public boolean hasOlderState(int rulesVersion) {
        return snapshot.findReplayBaseIndex(rulesVersion) < index;
    }

    @Override
    public @Nullable SnapshotSource openOlderState() throws IOException {
        long olderIndex = snapshot.manifest().getKeptSnapshotsList().stream()
                .mapToLong(KeptSnapshot::getIndex)
                .filter(keptIndex -> keptIndex < index)
                .max()
                .orElseThrow();
        return olderIndex == 0 ? null : openBaseState(snapshot, olderIndex);
    }

    @Override
    public void forEachArchivedEntry(long firstIndex, CommittedLog.EntryVisitor visitor) throws IOException {
        snapshot.forEachArchivedRecord(firstIndex, new CommittedLog.Cursor(firstIndex, visitor));
    }

    @Override
    public void restoreAppendOnlyFiles(Path directory) throws IOException {
        snapshot.restoreAppendOnlyFiles(index, directory, copiesFiles);
    }
}
