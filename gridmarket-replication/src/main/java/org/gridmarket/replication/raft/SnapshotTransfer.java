package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.gridmarket.replication.proto.SnapshotFile;
import org.gridmarket.replication.proto.SnapshotManifest;
import org.gridmarket.replication.proto.SnapshotReadRequest;
import org.gridmarket.replication.storage.SnapshotImporter;
import org.gridmarket.replication.storage.StoredSnapshot;
import org.gridmarket.replication.transport.ChannelType;
import org.jspecify.annotations.Nullable;

/** Downloads a snapshot from a peer, one chunk at a time so that heartbeats on the same connection are not delayed. */
public final class SnapshotTransfer extends SnapshotCopier {
    private static final int CHUNK_BYTES = 480 << 10;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ReplicaContext context;
    private final String sourceId;
    private final SnapshotReadRequest manifestRequest;
    private final CompletableFuture<ByteString> cancellation = new CompletableFuture<>();
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
    private volatile @Nullable SnapshotReader reader;
    private volatile long maxBytesPerSecond = Long.MAX_VALUE;

    public SnapshotTransfer(ReplicaContext context, String uri) {
        int separatorIndex = uri.indexOf('/');
        this.context = context;
        this.sourceId = uri.substring(0, separatorIndex);
        this.manifestRequest = SnapshotReadRequest.newBuilder()
                .setGroupId(context.groupId())
                .setSnapshotIndex(Long.parseLong(uri.substring(separatorIndex + 1)))
                .build();
    }

    public static String formatUri(String nodeId, long snapshotIndex) {
        return nodeId + "/" + snapshotIndex;
    }

    /** Answers a read on the source. A file is verified before its first chunk, so damage stops the replica that has it. */
    public static ByteString serveRead(ReplicaContext context, SnapshotReadRequest request) {
        StoredSnapshot snapshot = context.storage()
                .snapshots()
                .findPinned(request.getSnapshotIndex())
                .orElseThrow(() ->
                        new IllegalStateException("snapshot " + request.getSnapshotIndex() + " is not being sent"));
        if (!request.hasFileIndex()) {
            return snapshot.manifest().toByteString();
        }
        SnapshotFile file = snapshot.manifest().getFiles(request.getFileIndex());
        try {
            return UnsafeByteOperations.unsafeWrap(snapshot.readChunk(file, request.getOffsetBytes(), CHUNK_BYTES));
        } catch (IOException e) {
            // A snapshot that was unpinned during the read may have been deleted, which is no fault.
            if (!snapshot.isExternal(file)
                    && context.storage()
                            .snapshots()
                            .findPinned(request.getSnapshotIndex())
                            .isPresent()) {
                context.termination().complete(e);
            }
            throw new UncheckedIOException(e);
        }
    }

    /** Any thread may call it, also during the download. */
    public void setMaxBytesPerSecond(long maxBytesPerSecond) {
        this.maxBytesPerSecond = maxBytesPerSecond;
    }

    @Override
    public void start() {
        context.workers().execute(() -> {
            context.runOrFail(this::downloadSnapshot);
            finished.complete(true);
        });
    }

    /** A remote failure only fails this attempt, which the leader repeats. A local I/O error is thrown. */
    private void downloadSnapshot() throws IOException {
        try {
            SnapshotManifest manifest = SnapshotManifest.parseFrom(readRemote(manifestRequest));
            SnapshotImporter importer = new SnapshotImporter(
                    context.storage().snapshots(),
                    context.externalArchive(),
                    (fileIndex, output) ->
                            downloadFile(fileIndex, manifest.getFiles(fileIndex).getLengthBytes(), output));
            reader = new SnapshotStorageAdapter.ReadHandle(context, importer.importSnapshot(manifest), false);
        } catch (CompletionException | CancellationException e) {
            setError(RaftError.ECANCELED, "snapshot download from node %s stopped: %s", sourceId, e);
        }
    }

    private void downloadFile(int fileIndex, long lengthBytes, OutputStream output) throws IOException {
        long offsetBytes = 0;
        while (offsetBytes < lengthBytes) {
            long startNanos = System.nanoTime();
            ByteString chunk = readRemote(manifestRequest.toBuilder()
                    .setFileIndex(fileIndex)
                    .setOffsetBytes(offsetBytes)
                    .build());
            chunk.writeTo(output);
            offsetBytes += chunk.size();
            waitForRateLimit(startNanos, chunk.size());
        }
    }

    private void waitForRateLimit(long startNanos, long byteCount) {
        while (!cancellation.isDone()) {
            long remainingNanos =
                    TimeUnit.SECONDS.toNanos(byteCount) / maxBytesPerSecond - (System.nanoTime() - startNanos);
            if (remainingNanos <= 0) {
                return;
            }
            LockSupport.parkNanos(Math.min(remainingNanos, MAX_PAUSE_NANOS));
        }
    }

    private ByteString readRemote(SnapshotReadRequest request) {
        CompletableFuture<ByteString> response =
                context.transport().sendRequest(sourceId, ChannelType.SNAPSHOT, request.toByteString(), READ_TIMEOUT);
        return (ByteString) CompletableFuture.anyOf(cancellation, response).join();
    }

    @Override
    public void cancel() {
        cancellation.cancel(false);
    }

    @Override
    public void join() {
        finished.join();
    }

    /** Returns whether the download has ended, with or without success. */
    public boolean awaitEnd(Duration timeout) {
        return finished.copy()
                .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    @Override
    public @Nullable SnapshotReader getReader() {
        return reader;
    }

    @Override
    public void close() {
        cancel();
    }
}
