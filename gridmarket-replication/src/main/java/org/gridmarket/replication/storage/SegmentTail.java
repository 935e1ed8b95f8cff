package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Finds where a damaged {@link Segment} ends. It reads backwards, so an unreadable block matters only if it hides that. */
final class SegmentTail {
    static final int BLOCK_BYTES = 4096;

    private SegmentTail() {}

    @FunctionalInterface
    interface BlockReader {
        /** Fills {@code block} from {@code offset} of the file. */
        void readBlock(long offset, ByteBuffer block) throws IOException;
    }

    /**
     * Returns the position in the last intact record header, or {@link LogPosition#EMPTY}.
     *
     * @throws CorruptDataException if an unreadable block may hold a later header
     */
    static LogPosition findLastPosition(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return findLastPosition(
                    Math.toIntExact(channel.size()),
                    (offset, block) -> LogFiles.readFully(file, channel, offset, block));
        }
    }

    static LogPosition findLastPosition(int sizeBytes, BlockReader reader) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(sizeBytes);
        CorruptDataException readFailure = null;
        int blockOffset = sizeBytes;
        for (int offset = sizeBytes - 1; offset >= 0; offset--) {
            if (offset < blockOffset) {
                int endOffset = blockOffset;
                blockOffset = offset - offset % BLOCK_BYTES;
                try {
                    reader.readBlock(blockOffset, content.slice(blockOffset, endOffset - blockOffset));
                } catch (CorruptDataException e) {
                    readFailure = e;
                }
            }
            RecordHeader header = RecordHeader.decode(content, offset);
            if (header != null) {
                if (readFailure == null || header.payloadBytes() >= sizeBytes - offset - RecordHeader.BYTES) {
                    return header.position();
                }
                break;
            }
        }
        if (readFailure != null) {
            throw readFailure;
        }
        return LogPosition.EMPTY;
    }
}
