package org.gridmarket.shard.history;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The layout of a history record, big-endian.
 *
 * <pre>
 * offset  bytes
 *      0      4  CRC-32C of the rest, xor the low 32 bits of the record's position
 *      4      1  kind
 *      5      3  payload length
 *      8      8  position of the previous record in the same chain, or -1
 *     16         payload
 * </pre>
 */
final class RecordLayout {
    static final int KIND_AND_LENGTH_OFFSET = 4;
    static final int PREVIOUS_POSITION_OFFSET = 8;
    static final int HEADER_BYTES = 16;
    static final int LENGTH_BITS = 24;
    static final int MAX_PAYLOAD_BYTES = (1 << LENGTH_BITS) - 1;

    private RecordLayout() {}

    static int getPayloadLength(ByteBuffer records, int offset) {
        return records.getInt(offset + KIND_AND_LENGTH_OFFSET) & MAX_PAYLOAD_BYTES;
    }

    static int computeChecksum(byte[] bytes, int offset, int recordBytes, long position) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset + KIND_AND_LENGTH_OFFSET, recordBytes - KIND_AND_LENGTH_OFFSET);
        return (int) (crc.getValue() ^ position);
    }
}
