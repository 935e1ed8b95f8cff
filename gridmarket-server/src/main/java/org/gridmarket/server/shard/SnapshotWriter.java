package org.gridmarket.server.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.protocol.v1.log.SnapshotHeader;
import org.gridmarket.replication.SnapshotSink;
import org.gridmarket.replication.SnapshotTask;
import org.gridmarket.server.history.History;
import org.jspecify.annotations.Nullable;

/**
 * One copy-on-write snapshot. A background thread encodes one market at a time between log entries. A market that an
 * entry is about to change is encoded first, on the apply thread. Either thread writes its chunk to the page cache at
 * once, because a copy of the shard on the heap would lengthen every collection. The state's lock guards the fields.
 */
final class SnapshotWriter implements SnapshotTask {
    private final ShardState state;
    private final SnapshotHeader header;
    private final List<History.Segment> segments;

    /** The chunks that were encoded before the file was opened. */
    private final List<ByteBuffer> earlyChunks = new ArrayList<>();

    private @Nullable FileChannel channel;
    private @Nullable IOException failure;

    /** Captures the present state. */
    SnapshotWriter(ShardState state) {
        this.state = state;
        this.segments = state.getHistory().listSegments();
        this.header = state.callLocked(applier -> applier.startSnapshot(this::writeChunk));
    }

    @Override
    public void writeTo(SnapshotSink sink) throws IOException {
        try {
            writeFile(sink.getDirectory());
        } finally {
            // After an error the markets must still finish this snapshot, or they could not start the next.
            if (channel == null) {
                encodeRemainingMarkets();
            }
        }
        for (History.Segment segment : segments) {
            sink.addAppendOnlyFile(segment.file(), segment.endPosition() - segment.startPosition());
        }
    }

    private void writeFile(Path directory) throws IOException {
        try (FileChannel file = SnapshotFile.createFile(directory, header)) {
            state.callLocked(applier -> {
                channel = file;
                earlyChunks.forEach(this::writeChunk);
                earlyChunks.clear();
                return file;
            });
            encodeRemainingMarkets();
            if (failure != null) {
                throw failure;
            }
            SnapshotFile.writeChunk(file, ByteBuffer.allocate(0));
        }
    }

    private void encodeRemainingMarkets() {
        while (!state.callLocked(applier -> applier.continueSnapshot(1))) {}
    }

    /** Throws nothing, because an exception inside the markets would be taken for a failure of the present input. */
    private void writeChunk(ByteBuffer chunk) {
        if (channel == null) {
            earlyChunks.add(ByteBuffer.allocate(chunk.remaining())
                    .put(chunk.duplicate())
                    .flip());
        } else if (failure == null) {
            try {
                SnapshotFile.writeChunk(channel, chunk.duplicate());
            } catch (IOException exception) {
                failure = exception;
            }
        }
    }
}
