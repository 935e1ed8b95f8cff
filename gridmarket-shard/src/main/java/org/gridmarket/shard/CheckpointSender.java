package org.gridmarket.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.v1.log.Checkpoint;
import org.gridmarket.protocol.v1.log.CheckpointPiece;
import org.gridmarket.protocol.v1.log.CheckpointRequest;
import org.gridmarket.replication.SystemProperties;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of one follower's subscription to its results. The first checkpoint has only a checksum, because the follower
 * executes up to it and encodes its own image. The apply thread produces the pieces, and any thread may request them.
 */
final class CheckpointSender {
    /** With a checkpoint's own cost and its transfer, it must stay within the backlog that a leader allows. */
    private static final long INTERVAL_CPU_NANOS =
            TimeUnit.MILLISECONDS.toNanos(SystemProperties.readLong("gridmarket.results.intervalCpuMillis", 400));

    private static final int INTERVAL_ENTRY_COUNT = 100;
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_QUEUED_BYTES = 128 << 20;
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final CheckpointRequest subscription;
    private final Queue<CheckpointPiece> pieces = new ArrayDeque<>();
    private long queuedBytes;
    private long nextPieceNumber;
    private long requestNanos = System.nanoTime();
    private @Nullable CompletableFuture<ByteString> response;
    private boolean closed;

    // Used only on the apply thread.
    private boolean hasBase;
    private Checkpoint.Builder checkpoint = Checkpoint.newBuilder();
    private long checkpointNanos;

    CheckpointSender(CheckpointRequest subscription) {
        this.subscription = subscription;
    }

    /** Follows each applied entry. Returns false once the subscription has ended. */
    boolean recordEntry(ShardState state, long index, long term, int entryBytes, EntryOutcome outcome, long cpuNanos) {
        if (!isOpen() || index < subscription.getMinIndex()) {
            return isOpen();
        }
        checkpoint.setIndex(index).setTerm(term);
        if (!hasBase) {
            hasBase = true;
            checkpoint.setImageChecksum(state.captureImage());
            finishCheckpoint();
            return true;
        }
        addPiece(CheckpointPiece.newBuilder()
                .addEntryRecords(ByteString.copyFrom(outcome.records().getBytes()))
                .build());
        checkpoint
                .setEntryCount(checkpoint.getEntryCount() + 1)
                .setEntryBytes(checkpoint.getEntryBytes() + entryBytes)
                .setCpuNanos(checkpoint.getCpuNanos() + cpuNanos);
        if (checkpoint.getCpuNanos() >= INTERVAL_CPU_NANOS
                || checkpoint.getEntryCount() >= INTERVAL_ENTRY_COUNT
                || System.nanoTime() - checkpointNanos >= INTERVAL_NANOS) {
            state.updateImage(
                    checkpoint,
                    deltas -> addPiece(
                            CheckpointPiece.newBuilder().setDeltas(deltas).build()));
            finishCheckpoint();
        }
        return true;
    }

    private void finishCheckpoint() {
        addPiece(CheckpointPiece.newBuilder().setCheckpoint(checkpoint).build());
        checkpoint = Checkpoint.newBuilder();
        checkpointNanos = System.nanoTime();
    }

    /** Completes once there is a piece. A request that is out of sequence fails. */
    synchronized CompletableFuture<ByteString> requestPiece(CheckpointRequest request) throws IOException {
        if (closed
                || request.getSubscriptionId() != subscription.getSubscriptionId()
                || request.getPieceNumber() != nextPieceNumber) {
            throw new IOException("subscription " + request.getSubscriptionId() + " has ended");
        }
        nextPieceNumber++;
        requestNanos = System.nanoTime();
        CompletableFuture<ByteString> result = new CompletableFuture<>();
        response = result;
        sendPiece();
        return result;
    }

    private synchronized void addPiece(CheckpointPiece piece) {
        pieces.add(piece);
        queuedBytes += piece.getSerializedSize();
        // One entry's records are not worth a round trip.
        if (piece.getEntryRecordsCount() == 0 || queuedBytes >= ShardState.PIECE_BYTES) {
            sendPiece();
        }
    }

    /** Serialized messages merge when they are concatenated. */
    private void sendPiece() {
        CompletableFuture<ByteString> current = response;
        if (current == null || pieces.isEmpty()) {
            return;
        }
        ByteString bytes = ByteString.EMPTY;
        for (boolean isFull = false; !isFull && !pieces.isEmpty(); ) {
            CheckpointPiece piece = pieces.remove();
            bytes = bytes.concat(UnsafeByteOperations.unsafeWrap(piece.toByteArray()));
            isFull = piece.getEntryRecordsCount() == 0 || bytes.size() >= ShardState.PIECE_BYTES;
        }
        queuedBytes -= bytes.size();
        response = null;
        current.complete(bytes);
    }

    private synchronized boolean isOpen() {
        if (queuedBytes > MAX_QUEUED_BYTES || System.nanoTime() - requestNanos > REQUEST_TIMEOUT_NANOS) {
            close();
        }
        return !closed;
    }

    synchronized void close() {
        closed = true;
        pieces.clear();
        if (response != null) {
            response.completeExceptionally(new IOException("the leader has ended the subscription"));
        }
    }
}
