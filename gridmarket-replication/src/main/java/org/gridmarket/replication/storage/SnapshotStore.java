package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.replication.proto.SnapshotManifest;
import org.jspecify.annotations.Nullable;

/** A replica's latest snapshot, and the older ones that peers are still downloading. Thread-safe, with one writer. */
public final class SnapshotStore {
    private final Path directory;
    /** Holds a snapshot once for each time that it was pinned. */
    private final List<StoredSnapshot> pinnedSnapshots = new ArrayList<>();

    private volatile @Nullable StoredSnapshot latest;
    /** When {@link #latest} was staged or loaded. */
    private long latestNanos = System.nanoTime();

    private volatile long stagedNanos;

    SnapshotStore(Path directory) throws IOException {
        this.directory = directory;
        NavigableMap<Long, Path> snapshots = LogFiles.listByIndex(directory, "");
        this.latest = snapshots.isEmpty()
                ? null
                : StoredSnapshot.load(snapshots.lastEntry().getValue());
    }

    public @Nullable StoredSnapshot getLatest() {
        return latest;
    }

    /** Returns the position of the latest snapshot, or {@link LogPosition#EMPTY}. */
    public LogPosition getLatestPosition() {
        StoredSnapshot snapshot = latest;
        return snapshot == null ? LogPosition.EMPTY : snapshot.getPosition();
    }

    /**
     * Returns the latest snapshot's uptime plus the monotonic time since it was staged or loaded. Between two snapshots
     * it never advances by more than real time, so neither a wrong wall clock nor an outage expires data.
     */
    public synchronized long getUptimeMillis() {
        return (latest == null ? 0 : latest.manifest().getUptimeMillis())
                + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - latestNanos);
    }

    /** Returns the latest snapshot and protects it from deletion until {@link #unpinSnapshot}. */
    public synchronized @Nullable StoredSnapshot pinLatest() {
        if (latest != null) {
            pinnedSnapshots.add(latest);
        }
        return latest;
    }

    public synchronized void unpinSnapshot(StoredSnapshot snapshot) {
        pinnedSnapshots.remove(snapshot);
    }

    public synchronized Optional<StoredSnapshot> findPinned(long index) {
        return pinnedSnapshots.stream()
                .filter(snapshot -> snapshot.manifest().getIndex() == index)
                .findAny();
    }

    private Path getSharedDirectory() {
        return directory.resolve(StoredSnapshot.SHARED_DIRECTORY_NAME);
    }

    /** Starts a snapshot in the staging directory. The caller adds the files. */
    StoredSnapshot stageSnapshot(SnapshotManifest manifest) throws IOException {
        stagedNanos = System.nanoTime();
        deleteStagedSnapshot();
        StoredSnapshot staged = new StoredSnapshot(getStagingDirectory(), manifest);
        // No fsync here, on the apply thread: the commit syncs both directories.
        Files.createDirectories(getSharedDirectory());
        Files.createDirectories(staged.getStateDirectory(manifest.getIndex()));
        return staged;
    }

    void deleteStagedSnapshot() throws IOException {
        DurableFiles.deleteRecursively(getStagingDirectory());
    }

    private Path getStagingDirectory() {
        return directory.resolve("staging");
    }

    /** Atomically makes {@code staged} the latest snapshot, and deletes those that are no longer needed. */
    StoredSnapshot commitSnapshot(StoredSnapshot staged) throws IOException {
        long index = staged.manifest().getIndex();
        StoredSnapshot committed =
                new StoredSnapshot(directory.resolve(LogFiles.formatIndex(index)), staged.manifest());
        staged.saveManifest();
        DurableFiles.syncPath(directory);
        DurableFiles.moveAtomically(staged.directory(), committed.directory());
        synchronized (this) {
            latest = committed;
            latestNanos = stagedNanos;
        }
        for (Map.Entry<Long, Path> older :
                LogFiles.listByIndex(directory, "").headMap(index).entrySet()) {
            if (findPinned(older.getKey()).isEmpty()) {
                DurableFiles.deleteRecursively(older.getValue());
            }
        }
        deleteUnusedSharedFiles(committed);
        return committed;
    }

    private void deleteUnusedSharedFiles(StoredSnapshot committed) throws IOException {
        Set<Path> usedPaths = new HashSet<>(committed.listSharedPaths());
        listPinnedSnapshots().forEach(pinned -> usedPaths.addAll(pinned.listSharedPaths()));
        for (Path path : DurableFiles.listDirectory(getSharedDirectory())) {
            if (!usedPaths.contains(path)) {
                Files.delete(path);
            }
        }
    }

    private synchronized List<StoredSnapshot> listPinnedSnapshots() {
        return List.copyOf(pinnedSnapshots);
    }
}
