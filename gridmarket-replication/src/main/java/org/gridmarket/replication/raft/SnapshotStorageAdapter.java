package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gridmarket.replication.storage.StoredSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * Presents a {@link SnapshotStore} to the library, which only passes the handles between its own parts. The files are
 * written by {@code SnapshotBuilder} and copied by {@link SnapshotTransfer}, so the per-file methods are unused.
 */
public record SnapshotStorageAdapter(ReplicaContext context) implements SnapshotStorage {
    /** Returns the snapshot behind a handle that the library passed to the state machine. */
    public static StoredSnapshot getSnapshot(SnapshotReader reader) {
        return ((ReadHandle) reader).snapshot;
    }

    @Override
    public boolean init(Void options) {
        return true;
    }

    @Override
    public SnapshotWriter create() {
        return new WriteHandle();
    }

    @Override
    public @Nullable SnapshotReader open() {
        StoredSnapshot snapshot = context.storage().snapshots().pinLatest();
        return snapshot == null ? null : new ReadHandle(context, snapshot, true);
    }

    @Override
    public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
        SnapshotTransfer transfer = new SnapshotTransfer(context, uri);
        transfer.start();
        return transfer;
    }

    @Override
    public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean setFilterBeforeCopyRemote() {
        return true;
    }

    @Override
    public void setSnapshotThrottle(SnapshotThrottle throttle) {}

    @Override
    public void shutdown() {}

    static final class ReadHandle extends SnapshotReader {
        private final StoredSnapshot snapshot;
        private final ReplicaContext context;
        private final AtomicBoolean pinned;

        ReadHandle(ReplicaContext context, StoredSnapshot snapshot, boolean pinned) {
            this.context = context;
            this.snapshot = snapshot;
            this.pinned = new AtomicBoolean(pinned);
        }

        @Override
        public boolean init(Void options) {
            return true;
        }

        @Override
        public SnapshotMeta load() {
            return RaftConversions.toSnapshotMeta(
                    snapshot.getPosition(), snapshot.manifest().getMembership());
        }

        @Override
        public String generateURIForCopy() {
            return SnapshotTransfer.formatUri(
                    context.transport().getNodeId(), snapshot.manifest().getIndex());
        }

        @Override
        public String getPath() {
            return snapshot.directory().toString();
        }

        @Override
        public Set<String> listFiles() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Message getFileMeta(String fileName) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {
            if (pinned.getAndSet(false)) {
                context.storage().snapshots().unpinSnapshot(snapshot);
            }
        }

        @Override
        public void shutdown() {}
    }

    /** Carries the snapshot's index, term and membership to the state machine. */
    private static final class WriteHandle extends SnapshotWriter {
        @Override
        public boolean init(Void options) {
            return true;
        }

        @Override
        public boolean saveMeta(SnapshotMeta meta) {
            return true;
        }

        @Override
        public boolean addFile(String fileName, Message fileMeta) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean removeFile(String fileName) {
            throw new UnsupportedOperationException();
        }

        @Override
        public String getPath() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Set<String> listFiles() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Message getFileMeta(String fileName) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}

        @Override
        public void close(boolean keepDataOnError) {}

        @Override
        public void shutdown() {}
    }
}
