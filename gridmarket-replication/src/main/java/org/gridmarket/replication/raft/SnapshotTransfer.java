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
import java.util.ArrayDeque;
import java.util.Queue;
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

/** Downloads a snapshot from a peer, in chunks so that heartbeats on the same connection are not delayed. */
public final class SnapshotTransfer extends SnapshotCopier {
    private static final int CHUNK_BYTES = 480 << 10;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ReplicaContext context;
    private final String sourceId;
    private final SnapshotReadRequest manifestRequest;
    private final CompletableFuture<ByteString> cancellation = new CompletableFuture<>();
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
    private final ChunkWindow window = new ChunkWindow();
    private volatile @Nullable SnapshotReader reader;
    private volatile long maxBytesPerSecond = Long.MAX_VALUE;

    private record PendingChunk(long requestNanos, CompletableFuture<ByteString> response) {}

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
            SnapshotManifest manifest = SnapshotManifest.parseFrom(awaitResponse(sendRead(manifestRequest)));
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
        Queue<PendingChunk> chunks = new ArrayDeque<>();
        long offsetBytes = 0;
        while (offsetBytes < lengthBytes || !chunks.isEmpty()) {
            long startNanos = System.nanoTime();
            int maxChunkCount = maxBytesPerSecond == Long.MAX_VALUE ? window.getChunkCount() : 1;
            for (; offsetBytes < lengthBytes && chunks.size() < maxChunkCount; offsetBytes += CHUNK_BYTES) {
                SnapshotReadRequest request = manifestRequest.toBuilder()
                        .setFileIndex(fileIndex)
                        .setOffsetBytes(offsetBytes)
                        .build();
                chunks.add(new PendingChunk(startNanos, sendRead(request)));
            }
            PendingChunk oldest = chunks.remove();
            ByteString chunk = awaitResponse(oldest.response());
            window.recordLatency(System.nanoTime() - oldest.requestNanos());
            chunk.writeTo(output);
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

    private CompletableFuture<ByteString> sendRead(SnapshotReadRequest request) {
        return context.transport().sendRequest(sourceId, ChannelType.SNAPSHOT, request.toByteString(), READ_TIMEOUT);
    }

    private ByteString awaitResponse(CompletableFuture<ByteString> response) {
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
