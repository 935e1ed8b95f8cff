package org.gridmarket.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import org.gridmarket.replication.storage.SnapshotStore;
import org.gridmarket.replication.storage.StoredSnapshot;

/** A snapshot whose files stay on disk, whatever snapshots follow it, until it is closed. */
public final class SnapshotExport implements SnapshotSupplier, AutoCloseable {
    /** Small enough not to delay the heartbeats that share a connection with it. */
    private static final int CHUNK_BYTES = 480 << 10;

    private final SnapshotStore store;
    private final StoredSnapshot snapshot;

    SnapshotExport(SnapshotStore store) {
        StoredSnapshot latest = store.pinLatest();
        if (latest == null) {
            throw new ReplicationException(ReplicationException.Reason.UNAVAILABLE, "the replica has no snapshot");
        }
        this.store = store;
        this.snapshot = latest;
    }

    @Override
    public ByteString getManifest() {
        return snapshot.manifest().toByteString();
    }

    @Override
    public ByteString readChunk(int fileIndex, long offsetBytes) throws IOException {
        return UnsafeByteOperations.unsafeWrap(
                snapshot.readChunk(snapshot.manifest().getFiles(fileIndex), offsetBytes, CHUNK_BYTES));
    }

    @Override
    public void close() {
        store.unpinSnapshot(snapshot);
    }
}
