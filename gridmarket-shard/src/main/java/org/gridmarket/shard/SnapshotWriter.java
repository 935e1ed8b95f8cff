package org.gridmarket.shard;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.gridmarket.protocol.v1.log.SnapshotHeader;
import org.gridmarket.protocol.v1.log.StateHashReport;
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
 * about to change is encoded first, on the apply thread. The file is written from a buffer, outside the state's lock: a follower that waited
 * for the disk would fall behind, and then take its node's leader half of the core. See journal/background-work.md.
 */
final class SnapshotWriter implements SnapshotTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotWriter.class);

    /** A follower's limit. A leader has none, because its clients would wait, and the heap has room for its whole state. */
    static final long MAX_BUFFER_BYTES = Runtime.getRuntime().maxMemory() / 10;

    private final ShardState state;
    private final Consumer<String> corruptionHandler;
    private final SnapshotHeader header;
    private final long statementsFromMillis;

    private final long maxBufferBytes;
    private final SnapshotBuffer buffer = new SnapshotBuffer();

    /** Guarded by this. */
    private @Nullable OutputStream fileOutput;

    private volatile @Nullable IOException writeFailure;

    private boolean complete;

    private final AtomicLong copyOnWriteCount = new AtomicLong();

    /** Guarded by the state's lock. */
    private boolean isEncodingInTask;

    /**
     * Captures the present state.
     *
     * @param maxBufferBytes beyond this, entries wait for the disk
     */
    SnapshotWriter(
            ShardState state,
            StateHashReport hashReport,
            long maxBufferBytes,
            Duration statementRetention,
            Consumer<String> corruptionHandler) {
        this.state = state;
        this.maxBufferBytes = maxBufferBytes;
        this.corruptionHandler = corruptionHandler;
        this.statementsFromMillis =
                state.query(view -> view.queries().getMarketMillis()) - statementRetention.toMillis();
        state.getDecisionIndex().expireEntries(state.getHistory().getRetainedPosition());
        this.header = state.callLocked(applier -> applier.startSnapshot(this::acceptChunk).toBuilder()
                .setHashReport(hashReport)
                .setDecisionIndex(state.getDecisionIndex().captureState())
                .build());
    }

    @Override
    public void writeTo(SnapshotSink sink) throws IOException {
        try (DataOutputStream output = SnapshotFile.createFile(sink, header)) {
            writeMarkets(output);
            if (writeFailure != null) {
                throw writeFailure;
            }
            SnapshotFile.writeChunk(output, ByteBuffer.allocate(0));
        } finally {
            // The file may not have opened.
            writeMarkets(OutputStream.nullOutputStream());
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

    /** Completes the markets even after a write error, or they could not start the next snapshot. */
    private void writeMarkets(OutputStream output) {
        setOutput(output);
        drainBuffer();
        while (!complete) {
            encodeNextMarket();
            drainBuffer();
        }
    }

    private synchronized void setOutput(OutputStream output) {
        fileOutput = output;
    }

    private synchronized void drainBuffer() {
        try {
            if (fileOutput != null) {
                buffer.drainTo(fileOutput);
            }
        } catch (IOException exception) {
            writeFailure = exception;
            fileOutput = OutputStream.nullOutputStream();
        }
    }

    private void encodeNextMarket() {
        complete = state.callLocked(applier -> {
            isEncodingInTask = true;
            boolean isLastMarket = applier.continueSnapshot(1);
            isEncodingInTask = false;
            return isLastMarket;
        });
    }

    /** Throws no write error, because an exception inside the markets would be taken for a failure of the present input. */
    private void acceptChunk(ByteBuffer chunk) {
        if (!isEncodingInTask) {
            copyOnWriteCount.incrementAndGet();
        }
        try {
            SnapshotFile.writeChunk(new DataOutputStream(buffer), chunk);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        if (buffer.getCapacityBytes() > maxBufferBytes) {
            drainBuffer();
        }
    }
}
