package org.gridmarket.shard.history;

import com.google.protobuf.Parser;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies one record at a time, through a window of the file. The accessors describe the record of the last
 * {@link #seek}. It is not thread-safe. Closing it only releases the file: it can be used again.
 */
public final class HistoryReader implements Closeable {
    private static final int SEQUENTIAL_READ_BYTES = 64 << 10;
    private static final int RANDOM_READ_BYTES = 512;
    private static final RecordKind[] KINDS = RecordKind.values();

    private final History history;
    private final int readBytes;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private long windowPosition;
    /** Whether the window is a decompressed block, which starts at a record and is shared. */
    private boolean windowIsBlock;

    private @Nullable FileChannel channel;
    private @Nullable Path channelFile;
    private @Nullable CompactedSegment compacted;
    private @Nullable BlockFile compressed;
    private int recordOffset;

    private HistoryReader(History history, int readBytes) {
        this.history = history;
        this.readBytes = readBytes;
    }

    /** Returns a reader for consecutive records. */
    public static HistoryReader createSequential(History history) {
        return new HistoryReader(history, SEQUENTIAL_READ_BYTES);
    }

    /** Returns a reader for the scattered records of a chain. */
    public static HistoryReader createRandom(History history) {
        return new HistoryReader(history, RANDOM_READ_BYTES);
    }

    /** Moves to the record at {@code position}, which must lie inside the history. */
    public void seek(long position) throws IOException {
        loadWindow(position, RecordLayout.HEADER_BYTES);
        int recordBytes = RecordLayout.HEADER_BYTES + getPayloadLength();
        loadWindow(position, recordBytes);
        if (window.getInt(recordOffset)
                != RecordLayout.computeChecksum(window.array(), recordOffset, recordBytes, position)) {
            throw new InvalidRecordException(history.getSegment(position).file(), position);
        }
    }

    /**
     * Moves to the first retained record at or after {@code position}, and returns its position.
     *
     * @throws ExpiredEventsException if that would skip a streamed event of a feeder that {@code feederFilter} accepts
     */
    public long seekRetained(long position, Predicate<String> feederFilter) throws IOException {
        long nextPosition = position;
        while (true) {
            try {
                seek(nextPosition);
                return nextPosition;
            } catch (ExpiredEventsException exception) {
                CompactedSegment segment = loadCompacted(history.getSegment(nextPosition));
                if (segment.hadEvents(nextPosition, feederFilter)) {
                    throw exception;
                }
                nextPosition = segment.findNextPosition(nextPosition);
            }
        }
    }

    /**
     * Returns whether a record starts at the untrusted {@code position}, which must lie inside the history. A wrong
     * position is told from a damaged file by reading the segment from its start. An expired position cannot be
     * checked, and counts as right.
     */
    public boolean isRecordPosition(long position) throws IOException {
        try {
            seek(position);
            return true;
        } catch (ExpiredEventsException exception) {
            return true;
        } catch (InvalidRecordException exception) {
            loadWindow(position, 1);
            long startPosition = windowIsBlock
                    ? windowPosition
                    : history.getSegment(position).startPosition();
            for (long next = startPosition; next <= position; next = getNextPosition()) {
                seek(next);
            }
            return false;
        }
    }

    /** Returns up to {@code length} unverified bytes of a retained segment, or fewer at its end. */
    public ByteBuffer readBytes(long position, int length) throws IOException {
        int availableBytes = (int) Math.min(length, history.getSegment(position).endPosition() - position);
        ByteBuffer bytes = ByteBuffer.allocate(availableBytes);
        while (bytes.hasRemaining()) {
            loadWindow(position + bytes.position(), 1);
            bytes.put(window.slice(recordOffset, Math.min(bytes.remaining(), window.limit() - recordOffset)));
        }
        return bytes.flip();
    }

    public RecordKind getKind() {
        return KINDS[window.get(recordOffset + RecordLayout.KIND_AND_LENGTH_OFFSET)];
    }

    public long getPreviousPosition() {
        return window.getLong(recordOffset + RecordLayout.PREVIOUS_POSITION_OFFSET);
    }

    public long getNextPosition() {
        return windowPosition + getPayloadOffset() + getPayloadLength();
    }

    /** Returns the array that holds the payload until the next {@link #seek}. */
    public byte[] getArray() {
        return window.array();
    }

    public int getPayloadOffset() {
        return recordOffset + RecordLayout.HEADER_BYTES;
    }

    public int getPayloadLength() {
        return RecordLayout.getPayloadLength(window, recordOffset);
    }

    byte[] copyPayload() {
        return Arrays.copyOfRange(getArray(), getPayloadOffset(), getPayloadOffset() + getPayloadLength());
    }

    public <T> T parsePayload(Parser<T> parser) throws IOException {
        return parser.parseFrom(getArray(), getPayloadOffset(), getPayloadLength());
    }

    private void loadWindow(long position, int requiredBytes) throws IOException {
        if (position < windowPosition || position + requiredBytes > windowPosition + window.limit()) {
            History.Segment segment = history.getSegment(position);
            try {
                readSegment(segment, position, requiredBytes);
            } catch (NoSuchFileException exception) {
                if (segment.equals(history.getSegment(position))) {
                    throw new InvalidRecordException(segment.file(), "is missing");
                }
                // The segment has been compacted since the lookup.
                loadWindow(position, requiredBytes);
            }
        }
        recordOffset = (int) (position - windowPosition);
    }

    /** Fills the window from {@code position}. Of a compacted segment it reads one record, because the next is not adjacent. */
    private void readSegment(History.Segment segment, long position, int requiredBytes) throws IOException {
        long fileOffset = position - segment.startPosition();
        long availableBytes = segment.endPosition() - position;
        if (segment.form() == History.Form.COMPACTED) {
            fileOffset = loadCompacted(segment).findFileOffset(position);
            availableBytes = loadCompacted(segment).findFileOffset(position + 1) - fileOffset;
            if (availableBytes == 0) {
                throw new ExpiredEventsException(position, history);
            }
        }
        if (requiredBytes > availableBytes) {
            throw new InvalidRecordException(segment.file(), position);
        }
        if (segment.form() == History.Form.COMPRESSED) {
            readCompressedBlock(segment, position, requiredBytes);
            return;
        }
        readWindow(segment.file(), fileOffset, position, (int)
                Math.min(availableBytes, Math.max(requiredBytes, readBytes)));
    }

    private void readCompressedBlock(History.Segment segment, long position, int requiredBytes) throws IOException {
        if (compressed == null || !compressed.path().equals(segment.file())) {
            compressed = BlockFile.open(segment.file());
        }
        CompressedSegment.Block block =
                CompressedSegment.readBlock(compressed, segment, position, readBytes == RANDOM_READ_BYTES);
        window = block.records();
        windowPosition = block.startPosition();
        windowIsBlock = true;
        if (position + requiredBytes > windowPosition + window.limit()) {
            throw new InvalidRecordException(segment.file(), position);
        }
    }

    private CompactedSegment loadCompacted(History.Segment segment) throws IOException {
        if (compacted == null || !compacted.segment().equals(segment)) {
            compacted = CompactedSegment.read(segment);
        }
        return compacted;
    }

    private void readWindow(Path file, long fileOffset, long position, int length) throws IOException {
        if (channel == null || !file.equals(channelFile)) {
            close();
            channel = FileChannel.open(file);
            channelFile = file;
        }
        window = windowIsBlock || window.capacity() < length
                ? ByteBuffer.allocate(length)
                : window.clear().limit(length);
        windowPosition = position;
        windowIsBlock = false;
        try {
            HistoryFiles.readFully(file, channel, fileOffset, window);
        } catch (IOException exception) {
            window.limit(0);
            throw exception;
        }
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
            channel = null;
        }
    }
}
