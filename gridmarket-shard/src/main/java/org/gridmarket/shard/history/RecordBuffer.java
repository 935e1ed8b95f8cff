package org.gridmarket.shard.history;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** The records of the log entry that is being applied. It assigns their positions, and does no I/O. */
public final class RecordBuffer {
    private static final int INITIAL_BYTES = 64 << 10;
    private static final int MAX_RETAINED_BYTES = 4 << 20;

    private ByteBuffer buffer;
    private long startPosition;
    private int checksummedBytes;
    private boolean isWithoutOwners;

    public RecordBuffer(long startPosition) {
        this(startPosition, INITIAL_BYTES);
    }

    RecordBuffer(long startPosition, int capacityBytes) {
        this.buffer = ByteBuffer.allocate(capacityBytes);
        this.startPosition = startPosition;
    }

    /** Returns a copy of the {@link #getBytes} of another replica's buffer. */
    public static RecordBuffer copyOf(long startPosition, ByteString bytes) {
        RecordBuffer records = new RecordBuffer(startPosition, bytes.size());
        bytes.copyTo(records.buffer);
        records.checksummedBytes = bytes.size();
        return records;
    }

    /** Appends a record whose payload is the first {@code length} bytes of {@code payload}, and returns its position. */
    public long append(RecordKind kind, long previousPosition, byte[] payload, int length) {
        if (length > RecordLayout.MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "payload has " + length + " bytes, but the limit is " + RecordLayout.MAX_PAYLOAD_BYTES);
        }
        int recordBytes = RecordLayout.HEADER_BYTES + length;
        int offset = buffer.position();
        if (buffer.remaining() < recordBytes) {
            buffer = ByteBuffer.allocate(2 * (offset + recordBytes)).put(buffer.flip());
        }
        long position = startPosition + offset;
        buffer.putInt(0)
                .putInt(kind.ordinal() << RecordLayout.LENGTH_BITS | length)
                .putLong(previousPosition)
                .put(payload, 0, length);
        return position;
    }

    public long getStartPosition() {
        return startPosition;
    }

    public long getEndPosition() {
        return startPosition + buffer.position();
    }

    /** Returns a view of the records, which is valid until the next change. */
    public ByteBuffer getBytes() {
        addChecksums();
        return ByteBuffer.wrap(buffer.array(), 0, buffer.position());
    }

    /** Runs once for many records, because reading bytes that were just copied stalls until their stores complete. */
    private void addChecksums() {
        while (checksummedBytes < buffer.position()) {
            int offset = checksummedBytes;
            int recordBytes = RecordLayout.HEADER_BYTES + RecordLayout.getPayloadLength(buffer, offset);
            buffer.putInt(
                    offset, RecordLayout.computeChecksum(buffer.array(), offset, recordBytes, startPosition + offset));
            checksummedBytes += recordBytes;
        }
    }

    /** States that no event has an aggregator id, which spares its readers the search for one. */
    public void markWithoutOwners() {
        isWithoutOwners = true;
    }

    boolean isWithoutOwners() {
        return isWithoutOwners;
    }

    /** Forgets the records. The next record follows them. */
    public void advance() {
        startPosition = getEndPosition();
        checksummedBytes = 0;
        isWithoutOwners = false;
        buffer = buffer.capacity() > MAX_RETAINED_BYTES ? ByteBuffer.allocate(INITIAL_BYTES) : buffer.clear();
    }
}
