package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.gridmarket.replication.SnapshotSource;
import org.gridmarket.replication.proto.SnapshotFile;

/** The state machine's view of one state in a {@link StoredSnapshot}. */
public final class StoredSnapshotSource implements SnapshotSource {
    private final StoredSnapshot snapshot;
    private final long index;
    private final boolean copiesFiles;

    private StoredSnapshotSource(StoredSnapshot snapshot, long index, boolean copiesFiles) {
        this.snapshot = snapshot;
        this.index = index;
        this.copiesFiles = copiesFiles;
    }

    /** Returns the latest state, for the replica that owns it. Append-only files are restored by hard link. */
    public static SnapshotSource openLatestState(StoredSnapshot snapshot) {
        return new StoredSnapshotSource(snapshot, snapshot.manifest().getIndex(), false);
    }

    /** Returns the verified state at which the archive starts, for replay. Append-only files are restored by copy. */
    public static SnapshotSource openBaseState(StoredSnapshot snapshot) throws IOException {
        for (SnapshotFile file : snapshot.manifest().getFilesList()) {
            if (file.getSnapshotIndex() == snapshot.getBaseIndex()) {
                snapshot.verifyFile(file);
            }
        }
        return new StoredSnapshotSource(snapshot, snapshot.getBaseIndex(), true);
    }

    @Override
    public long getIndex() {
        return index;
    }

    @Override
    public Path getDirectory() {
        return snapshot.getSubdirectory(SnapshotFile.Kind.STATE, index);
    }

    @Override
    public void restoreAppendOnlyFiles(Path directory) throws IOException {
        DurableFiles.deleteChildren(Files.createDirectories(directory));
        for (SnapshotFile file : snapshot.listFiles(SnapshotFile.Kind.APPEND_ONLY, index)) {
            Path target = directory.resolve(file.getName());
            if (copiesFiles) {
                Files.copy(snapshot.getPath(file), target);
            } else {
                Files.createLink(target, snapshot.getPath(file));
            }
            try (FileChannel channel = FileChannel.open(target, StandardOpenOption.WRITE)) {
                channel.truncate(file.getLengthBytes());
            }
        }
    }
}
