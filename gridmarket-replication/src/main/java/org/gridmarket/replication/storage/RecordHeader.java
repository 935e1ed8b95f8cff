package org.gridmarket.replication.storage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Precedes each payload in segments and archives. It has its own checksum, so that it can be found after damaged bytes.
 *
 * @param syncedIndex the last index that was durable when this record was written
 */
record RecordHeader(
        LogPosition position, long syncedIndex, boolean isMembership, int payloadBytes, int payloadChecksum) {
    static final int BYTES = 3 * Long.BYTES + 1 + 3 * Integer.BYTES;

    private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

    static ByteBuffer encode(LogRecord record, long syncedIndex) {
        ByteBuffer header = ByteBuffer.allocate(BYTES)
                .putLong(record.position().term())
                .putLong(record.getIndex())
                .putLong(syncedIndex)
                .put((byte) (record.isMembership() ? 1 : 0))
                .putInt(record.payload().remaining())
                .putInt(FileFormat.computeChecksum(record.payload()));
        return header.putInt(FileFormat.computeChecksum(header.slice(0, CHECKED_BYTES)))
                .flip();
    }

    /** Returns the header at {@code offset}, or null if it is incomplete or damaged. */
    static @Nullable RecordHeader decode(ByteBuffer buffer, int offset) {
        if (buffer.limit() - offset < BYTES
                || FileFormat.computeChecksum(buffer.slice(offset, CHECKED_BYTES))
                        != buffer.getInt(offset + CHECKED_BYTES)) {
            return null;
        }
        ByteBuffer fields = buffer.slice(offset, CHECKED_BYTES);
        LogPosition position = new LogPosition(fields.getLong(), fields.getLong());
        return new RecordHeader(position, fields.getLong(), fields.get() == 1, fields.getInt(), fields.getInt());
    }

    /** Returns the record at {@code offset}, or null if it is incomplete or damaged. */
    static @Nullable LogRecord decodeRecord(ByteBuffer buffer, int offset) {
        RecordHeader header = decode(buffer, offset);
        if (header == null || header.payloadBytes < 0 || header.payloadBytes > buffer.limit() - offset - BYTES) {
            return null;
        }
        return header.attachPayload(buffer.slice(offset + BYTES, header.payloadBytes));
    }

    /** Returns the record, or null if {@code payload} fails the checksum. */
    @Nullable
    LogRecord attachPayload(ByteBuffer payload) {
        return FileFormat.computeChecksum(payload.slice()) == payloadChecksum
                ? new LogRecord(position, isMembership, payload)
                : null;
    }
}
