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

    /** Returns the position in the last intact record header, or {@link LogPosition#EMPTY}. */
    static LogEnd findEnd(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return findEnd(
                    Math.toIntExact(channel.size()),
                    (offset, block) -> LogFiles.readFully(file, channel, offset, block));
        }
    }

    static LogEnd findEnd(int sizeBytes, BlockReader reader) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(sizeBytes);
        long unreadableBytes = 0;
        int blockOffset = sizeBytes;
        for (int offset = sizeBytes - 1; offset >= 0; offset--) {
            if (offset < blockOffset) {
                int endOffset = blockOffset;
                blockOffset = offset - offset % BLOCK_BYTES;
                try {
                    reader.readBlock(blockOffset, content.slice(blockOffset, endOffset - blockOffset));
                } catch (CorruptDataException e) {
                    unreadableBytes += endOffset - blockOffset;
                }
            }
            RecordHeader header = RecordHeader.decode(content, offset);
            if (header != null) {
                boolean isLast = header.payloadBytes() >= sizeBytes - offset - RecordHeader.BYTES;
                return new LogEnd(header.position(), isLast ? 0 : unreadableBytes);
            }
        }
        return new LogEnd(LogPosition.EMPTY, unreadableBytes);
    }
}
