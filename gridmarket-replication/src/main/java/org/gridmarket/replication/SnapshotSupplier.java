package org.gridmarket.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;

/** A snapshot's manifest and files, for {@link ReplicaDirectories#importSnapshot}. */
public interface SnapshotSupplier {
    ByteString getManifest();

    /** Returns the next bytes of the manifest's file number {@code fileIndex}, or none at its end. It may block. */
    ByteString readChunk(int fileIndex, long offsetBytes) throws IOException;
}
