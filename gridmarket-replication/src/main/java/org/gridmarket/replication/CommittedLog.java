package org.gridmarket.replication;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Reads the committed entries of a stopped group, without modifying its directories. */
@SuppressWarnings("DoNotCallSuggester")
public final class CommittedLog implements Closeable {
    /** Receives the same entries as {@link StateMachine#apply}. */
    @FunctionalInterface
    public interface EntryVisitor {
        void visit(long index, long term, ByteBuffer data) throws IOException;
    }

    private CommittedLog() {}

    /** Opens a group, given all of its replicas' directories. Missing, empty and retired ones may be included. */
    public static CommittedLog open(Collection<Path> replicaDirectories) throws IOException {
        throw new UnsupportedOperationException("not implemented yet");
    }

    /** Returns the snapshot at which the retained entries start, or null if they start at entry 1. */
    public @Nullable SnapshotSource getBaseSnapshot() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    /** Visits every entry after the base snapshot, in order. */
    public void forEachEntry(EntryVisitor visitor) throws IOException {
        throw new UnsupportedOperationException("not implemented yet");
    }

    @Override
    public void close() throws IOException {}
}
