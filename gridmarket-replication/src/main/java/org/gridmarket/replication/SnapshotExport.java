package org.gridmarket.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.gridmarket.replication.proto.SnapshotFile;
import org.gridmarket.replication.storage.SnapshotStore;
import org.gridmarket.replication.storage.StoredSnapshot;

/** A snapshot whose files stay on disk, whatever snapshots follow it, until it is closed. */
public final class SnapshotExport implements SnapshotSupplier, AutoCloseable {
    /** Small enough not to delay the heartbeats that share a connection with it. */
    private static final int CHUNK_BYTES = 480 << 10;

    private final SnapshotStore store;
    private final StoredSnapshot snapshot;
    private final Consumer<IOException> damageListener;
    private volatile boolean closed;

    /** A file of the external archive is damaged or unreachable, which no recovery of the replica changes. */
    public static final class ExternalFileException extends IOException {
        private static final long serialVersionUID = 1L;

        ExternalFileException(Path file, IOException cause) {
            super("file " + file + " of the external archive is damaged or unreachable: " + cause.getMessage(), cause);
        }
    }

    /** {@code damageListener} receives each failure to read or verify one of the replica's own files. */
    SnapshotExport(SnapshotStore store, Consumer<IOException> damageListener) {
        StoredSnapshot latest = store.pinLatest();
        if (latest == null) {
            throw new ReplicationException(ReplicationException.Reason.UNAVAILABLE, "the replica has no snapshot");
        }
        this.store = store;
        this.snapshot = latest;
        this.damageListener = damageListener;
    }

    @Override
    public ByteString getManifest() {
        return snapshot.manifest().toByteString();
    }

    @Override
    public ByteString readChunk(int fileIndex, long offsetBytes) throws IOException {
        SnapshotFile file = snapshot.manifest().getFiles(fileIndex);
        try {
            return UnsafeByteOperations.unsafeWrap(snapshot.readChunk(file, offsetBytes, CHUNK_BYTES));
        } catch (IOException exception) {
            if (snapshot.isExternal(file)) {
                throw new ExternalFileException(Files.readSymbolicLink(snapshot.getPath(file)), exception);
            }
            // The files of a closed export may have been deleted, which is no fault.
            if (!closed) {
                damageListener.accept(exception);
            }
            throw exception;
        }
    }

    @Override
    public void close() {
        closed = true;
        store.unpinSnapshot(snapshot);
    }
}
