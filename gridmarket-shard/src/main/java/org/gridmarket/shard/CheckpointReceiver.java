package org.gridmarket.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.gridmarket.protocol.v1.log.Checkpoint;
import org.gridmarket.protocol.v1.log.CheckpointPiece;
import org.gridmarket.protocol.v1.log.CheckpointRequest;
import org.gridmarket.replication.StoredResults;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The follower's side of a {@link CheckpointSender}. It downloads on the event loop, and the apply thread makes all calls. */
final class CheckpointReceiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointReceiver.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);
    private static final int MAX_QUEUED_CHECKPOINTS = 8;

    private final NodeTransport transport;
    private final String leaderId;
    private final CheckpointRequest subscription;
    /** Each list ends with the piece that has the checkpoint. */
    private final Queue<List<CheckpointPiece>> checkpoints = new ConcurrentLinkedQueue<>();

    private volatile boolean closed;
    private boolean hasBase;

    /** Subscribes to the results of the entries after some index from {@code minIndex} on. */
    CheckpointReceiver(NodeTransport transport, String leaderId, int shardId, long minIndex) {
        this.transport = transport;
        this.leaderId = leaderId;
        this.subscription = CheckpointRequest.newBuilder()
                .setShardId(shardId)
                .setSubscriptionId(ThreadLocalRandom.current().nextLong())
                .setMinIndex(minIndex)
                .build();
        requestPiece(0, new ArrayList<>());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failure closes the receiver.
    private void requestPiece(long pieceNumber, List<CheckpointPiece> pieces) {
        ByteString request =
                subscription.toBuilder().setPieceNumber(pieceNumber).build().toByteString();
        transport
                .sendRequest(leaderId, ChannelType.CHECKPOINT, request, REQUEST_TIMEOUT)
                .thenAccept(response -> acceptPiece(pieceNumber, pieces, response))
                .exceptionally(failure -> {
                    LOGGER.info("Shard {} gets no more results: {}", subscription.getShardId(), failure.toString());
                    close();
                    return null;
                });
    }

    private void acceptPiece(long pieceNumber, List<CheckpointPiece> pieces, ByteString response) {
        CheckpointPiece piece;
        try {
            piece = CheckpointPiece.parseFrom(response);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("piece " + pieceNumber + " is malformed", exception);
        }
        pieces.add(piece);
        if (piece.hasCheckpoint()) {
            checkpoints.add(pieces);
        }
        if (checkpoints.size() > MAX_QUEUED_CHECKPOINTS) {
            close();
        }
        if (!closed) {
            requestPiece(pieceNumber + 1, piece.hasCheckpoint() ? new ArrayList<>() : pieces);
        }
    }

    /** Implements {@link org.gridmarket.replication.StateMachine#storeResults}. */
    @Nullable
    StoredResults storeResults(ShardState state, LogPosition applied, LogPosition committed) throws IOException {
        if (!hasBase && applied.index() < subscription.getMinIndex()) {
            return null;
        }
        List<CheckpointPiece> pieces = checkpoints.peek();
        if (pieces == null) {
            return closed ? null : StoredResults.PENDING;
        }
        Checkpoint checkpoint = pieces.get(pieces.size() - 1).getCheckpoint();
        LogPosition position = new LogPosition(checkpoint.getTerm(), checkpoint.getIndex());
        if (!hasBase) {
            return applied.index() < position.index() ? null : verifyBase(state, applied.equals(position), checkpoint);
        }
        if (position.index() > committed.index()) {
            return closed ? null : StoredResults.PENDING;
        }
        // A leader applies only committed entries, but a forced recovery can replace them.
        if (RecoveryEpochs.getEpoch(position.term()) != RecoveryEpochs.getEpoch(committed.term())) {
            return null;
        }
        state.storeCheckpoint(checkpoints.remove());
        return new StoredResults(
                position, checkpoint.getEntryCount(), checkpoint.getEntryBytes(), checkpoint.getCpuNanos());
    }

    private @Nullable StoredResults verifyBase(ShardState state, boolean isAtBase, Checkpoint base) {
        checkpoints.remove();
        hasBase = true;
        if (isAtBase && state.captureImage() == base.getImageChecksum()) {
            LOGGER.info(
                    "Shard {} stores the leader's results after entry {}", subscription.getShardId(), base.getIndex());
            return StoredResults.PENDING;
        }
        if (isAtBase) {
            LOGGER.error(
                    "The state of shard {} differs from the leader's at entry {}",
                    subscription.getShardId(),
                    base.getIndex());
        }
        return null;
    }

    /** Returns whether the replica may apply the entry at {@code index} itself without ending the subscription. */
    boolean precedesBase(long index) {
        List<CheckpointPiece> pieces = checkpoints.peek();
        long baseIndex = pieces == null
                ? subscription.getMinIndex()
                : pieces.get(pieces.size() - 1).getCheckpoint().getIndex();
        return !hasBase && !closed && index <= baseIndex;
    }

    void close() {
        closed = true;
    }
}
