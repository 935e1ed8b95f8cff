package org.gridmarket.shard;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.gridmarket.protocol.v1.log.SnapshotHeader;
import org.gridmarket.replication.SnapshotSink;
import org.gridmarket.replication.SnapshotTask;
import org.gridmarket.shard.history.History;
import org.gridmarket.shard.history.InvalidRecordException;
import org.gridmarket.shard.history.UnreadableArchiveException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One snapshot, which is copy-on-write: a background thread encodes one market at a time between log entries. A market that an entry is
 * about to change is encoded first, on the apply thread.
 */
final class SnapshotWriter implements SnapshotTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotWriter.class);

    private final ShardState state;
    private final Consumer<String> corruptionHandler;
    private final boolean isLeader;
    private final SnapshotHeader header;
    private final long statementsFromMillis;

    // Guarded by the state's lock until the markets are complete.
    private final SnapshotBuffer buffer = new SnapshotBuffer();
    private DataOutputStream chunkOutput = new DataOutputStream(buffer);
    private @Nullable IOException writeFailure;

    private boolean complete;

    private final AtomicLong copyOnWriteCount = new AtomicLong();

    /** Guarded by the state's lock. */
    private boolean isEncodingInTask;

    /**
     * Captures the present state.
     *
     * @param isLeader whether to encode onto the heap, at normal priority. Clients would otherwise wait for the disk, or for a
     *     low-priority thread that holds the state's lock on a busy core
     */
    SnapshotWriter(
            ShardState state, boolean isLeader, Duration statementRetention, Consumer<String> corruptionHandler) {
        this.state = state;
        this.isLeader = isLeader;
        this.corruptionHandler = corruptionHandler;
        this.statementsFromMillis =
                state.query(view -> view.queries().getMarketMillis()) - statementRetention.toMillis();
        state.getDecisionIndex().expireEntries(state.getHistory().getRetainedPosition());
        this.header = state.startSnapshot(this::acceptChunk).toBuilder()
                .setDecisionIndex(state.getDecisionIndex().captureState())
                .build();
    }

    @Override
    public void prepareState() {
        while (isLeader && !complete) {
            encodeNextMarket();
        }
    }

    @Override
    public void writeTo(SnapshotSink sink) throws IOException {
        try (DataOutputStream output = SnapshotFile.createFile(sink, header)) {
            writeChunks(output);
        } finally {
            // After a write error the markets must still finish this snapshot, or they could not start the next.
            if (!complete) {
                writeMarkets(new DataOutputStream(OutputStream.nullOutputStream()));
            }
        }
        try {
            saveHistory(sink);
        } catch (InvalidRecordException exception) {
            if (!state.getHistory().isClosed()) {
                corruptionHandler.accept(String.valueOf(exception.getMessage()));
            }
            throw exception;
        }
    }

    @Override
    public long getCopyOnWriteCount() {
        return copyOnWriteCount.get();
    }

    private void saveHistory(SnapshotSink sink) throws IOException {
        try {
            shrinkHistory(sink);
        } catch (UnreadableArchiveException exception) {
            LOGGER.warn("Events stay beyond their retention: {}", exception.getMessage());
        }
        addHistoryFiles(sink);
    }

    /** Events expire when their log entries leave the archive. */
    private void shrinkHistory(SnapshotSink sink) throws IOException {
        // The snapshot's last segment stays raw, because a restart appends to it.
        long closedPosition = header.getHistoryPosition() - 1;
        state.getCompressor().installSegments(closedPosition);
        Path baseDirectory = sink.findBaseDirectory();
        if (baseDirectory != null) {
            long basePosition =
                    SnapshotFile.read(baseDirectory, (baseHeader, baseChunks) -> baseHeader.getHistoryPosition());
            state.getHistory().expireEvents(Math.min(basePosition, closedPosition), sink.getDirectory());
        }
        state.getHistory().expireStatements(statementsFromMillis);
    }

    private void addHistoryFiles(SnapshotSink sink) throws IOException {
        long endPosition = header.getHistoryPosition();
        for (History.Segment segment : state.getHistory().listSegments()) {
            if (segment.form() == History.Form.COMPRESSED) {
                addBlockFile(sink, segment.file());
            } else if (segment.endPosition() < endPosition) {
                addRecordFile(sink, segment, segment.readLengthBytes());
            } else if (segment.startPosition() < endPosition) {
                addRecordFile(sink, segment, endPosition - segment.startPosition());
            }
        }
        for (Path file : state.getHistory().listStatementFiles()) {
            addBlockFile(sink, file);
        }
    }

    /** Verification follows the sink's checksum, so that damage at any moment fails one of the two. */
    private void addRecordFile(SnapshotSink sink, History.Segment segment, long lengthBytes) throws IOException {
        long verifiedBytes = sink.addAppendOnlyFile(segment.file(), lengthBytes);
        state.getHistory().verifyRecords(segment, verifiedBytes);
    }

    private static void addBlockFile(SnapshotSink sink, Path file) throws IOException {
        if (sink.addImmutableFile(file)) {
            History.verifyBlocks(file);
        }
    }

    private void writeChunks(DataOutputStream output) throws IOException {
        if (complete) {
            buffer.drainTo(output);
        } else {
            writeMarkets(output);
        }
        if (writeFailure != null) {
            throw writeFailure;
        }
        SnapshotFile.writeChunk(output, ByteBuffer.allocate(0));
    }

    /** Writes the buffered chunks to {@code output}, and the remaining markets directly. */
    private void writeMarkets(DataOutputStream output) {
        state.callLocked(applier -> {
            chunkOutput = output;
            try {
                buffer.drainTo(output);
            } catch (IOException exception) {
                writeFailure = exception;
            }
            return output;
        });
        while (!complete) {
            encodeNextMarket();
        }
    }

    private void encodeNextMarket() {
        complete = state.callLocked(applier -> {
            isEncodingInTask = true;
            boolean isLastMarket = state.continueSnapshot();
            isEncodingInTask = false;
            return isLastMarket;
        });
    }

    private void acceptChunk(ByteBuffer chunk) {
        if (!isEncodingInTask) {
            copyOnWriteCount.incrementAndGet();
        }
        storeChunk(chunk);
    }

    /** Throws nothing, because an exception inside the markets would be taken for a failure of the present input. */
    private void storeChunk(ByteBuffer chunk) {
        if (writeFailure == null) {
            try {
                SnapshotFile.writeChunk(chunkOutput, chunk);
            } catch (IOException exception) {
                writeFailure = exception;
            }
        }
    }
}
