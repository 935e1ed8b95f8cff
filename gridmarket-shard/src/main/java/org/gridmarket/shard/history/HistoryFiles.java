package org.gridmarket.shard.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Reads history files. One that is too short, or that opens and cannot be read, is damaged. */
final class HistoryFiles {
    private HistoryFiles() {}

    /** Fills {@code buffer}, which must be at position 0, from {@code offset} of {@code file}. */
    static void readFully(Path file, FileChannel channel, long offset, ByteBuffer buffer) throws IOException {
        int byteCount = 0;
        try {
            while (buffer.hasRemaining() && byteCount >= 0) {
                byteCount = channel.read(buffer, offset + buffer.position());
            }
        } catch (ClosedChannelException exception) {
            throw exception;
        } catch (IOException exception) {
            throw new InvalidRecordException(
                    file, "is unreadable from offset " + offset + ": " + exception.getMessage(), exception);
        }
        if (buffer.hasRemaining()) {
            throw new InvalidRecordException(file, "is shorter than " + (offset + buffer.limit()) + " bytes");
        }
    }

    /** Returns the bytes {@code [startOffset, endOffset)}, whose bounds come from an unverified index. */
    static byte[] readRange(Path file, FileChannel channel, long startOffset, long endOffset) throws IOException {
        if (startOffset < 0 || endOffset < startOffset || endOffset > channel.size()) {
            throw new InvalidRecordException(file, "has no valid index, or is shorter than " + endOffset + " bytes");
        }
        ByteBuffer buffer = ByteBuffer.allocate((int) (endOffset - startOffset));
        readFully(file, channel, startOffset, buffer);
        return buffer.array();
    }
}
