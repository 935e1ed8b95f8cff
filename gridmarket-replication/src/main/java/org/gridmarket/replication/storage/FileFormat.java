package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** The block that starts each of the log's files: a magic number, the format version, a length, a body and a CRC32C. */
final class FileFormat {
    static final int EMPTY_BLOCK_BYTES = 4 * Integer.BYTES;

    private static final int MAGIC = 0x474d524c; // "GMRL"
    private static final int VERSION = 1;

    private FileFormat() {}

    /** Consumes {@code bytes} and returns their CRC32C. */
    static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    static byte[] encodeBlock(byte[] body) {
        byte[] block = new byte[EMPTY_BLOCK_BYTES + body.length];
        ByteBuffer buffer = ByteBuffer.wrap(block)
                .putInt(MAGIC)
                .putInt(VERSION)
                .putInt(body.length)
                .put(body);
        buffer.putInt(computeChecksum(buffer.slice(0, buffer.position())));
        return block;
    }

    /** Returns the body of the block that starts {@code content}. An unknown version is not corruption. */
    static ByteBuffer decodeBlock(Path file, byte[] content) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(content);
        if (content.length < EMPTY_BLOCK_BYTES || buffer.getInt() != MAGIC) {
            throw new CorruptDataException(file, "missing file header");
        }
        int version = buffer.getInt();
        int bodyBytes = buffer.getInt();
        int checksumOffset = buffer.position() + bodyBytes;
        if (bodyBytes < 0
                || bodyBytes > content.length - EMPTY_BLOCK_BYTES
                || computeChecksum(buffer.slice(0, checksumOffset)) != buffer.getInt(checksumOffset)) {
            throw new CorruptDataException(file, "checksum mismatch in the file header");
        }
        if (version != VERSION) {
            throw new IOException(file + ": format version is " + version + ", but only " + VERSION + " is supported");
        }
        return buffer.slice(buffer.position(), bodyBytes);
    }
}
