package org.gridmarket.server.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.gridmarket.protocol.v1.log.SnapshotHeader;
import org.gridmarket.replication.SnapshotSink;
import org.gridmarket.replication.SnapshotTask;
import org.gridmarket.server.history.History;

/**
 * One copy-on-write snapshot. A background thread encodes one market at a time between log entries, and writes outside
 * the lock. A market that an entry is about to change is encoded first, on the apply thread, into the same queue, which
 * therefore holds at most one copy of the shard.
 */
final class SnapshotWriter implements SnapshotTask {
    private final ShardState state;
    private final Queue<byte[]> chunks = new ConcurrentLinkedQueue<>();
    private final SnapshotHeader header;
    private final List<History.Segment> segments;
    private boolean complete;

    /** Captures the present state. */
    SnapshotWriter(ShardState state) {
        this.state = state;
        this.segments = state.getHistory().listSegments();
        this.header = state.callLocked(applier -> applier.startSnapshot(this::copyChunk));
    }

    @Override
    public void writeTo(SnapshotSink sink) throws IOException {
        try {
            SnapshotFile.write(sink.getDirectory(), header, this::takeChunk);
        } finally {
            // After a write error the markets must still finish this snapshot, or they could not start the next.
            while (takeChunk().length > 0) {}
        }
        for (History.Segment segment : segments) {
            sink.addAppendOnlyFile(segment.file(), segment.endPosition() - segment.startPosition());
        }
    }

    private void copyChunk(ByteBuffer chunk) {
        byte[] copy = new byte[chunk.remaining()];
        chunk.get(chunk.position(), copy);
        chunks.add(copy);
    }

    private byte[] takeChunk() {
        while (chunks.isEmpty() && !complete) {
            complete = state.callLocked(applier -> applier.continueSnapshot(1));
        }
        return chunks.isEmpty() ? new byte[0] : chunks.remove();
    }
}
