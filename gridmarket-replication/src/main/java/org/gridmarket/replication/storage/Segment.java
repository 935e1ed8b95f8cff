package org.gridmarket.replication.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.files.DurableFiles;

/** One file of consecutive log records. One thread writes; any thread reads, without waiting for an append's fsync. */
final class Segment implements Closeable {
    static final String SUFFIX = ".log";

    private final Path file;
    private final long firstIndex;
    private final FileChannel channel;
    /** The offset of each durable record, followed by the end offset of the last one. */
    private final List<Integer> offsets = new ArrayList<>(List.of(FileFormat.EMPTY_BLOCK_BYTES));

    Segment(Path file, long firstIndex, boolean writable) throws IOException {
        this.file = file;
        this.firstIndex = firstIndex;
        this.channel = writable
                ? FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)
                : FileChannel.open(file);
    }

    static Segment create(Path directory, long firstIndex) throws IOException {
        Path file = directory.resolve(LogFiles.formatIndex(firstIndex) + SUFFIX);
        DurableFiles.writeAtomically(file, FileFormat.encodeBlock(new byte[0]));
        return new Segment(file, firstIndex, true);
    }

    /**
     * Verifies and indexes the existing records, up to a torn tail. Only the last batch of the last segment can be torn,
     * but its pages may have reached the disk in any order.
     */
    synchronized void loadRecords(boolean isLastSegment, RecordVisitor visitor) throws IOException {
        byte[] bytes = LogFiles.readAllBytes(file);
        FileFormat.decodeBlock(file, bytes);
        ByteBuffer content = ByteBuffer.wrap(bytes);
        while (getSizeBytes() < bytes.length) {
            LogRecord record = RecordHeader.decodeRecord(content, getSizeBytes());
            if (record == null || record.getIndex() != getNextIndex()) {
                if (!isLastSegment || hasLaterBatch(content)) {
                    throw createDamagedRecordException(getNextIndex());
                }
                return;
            }
            addOffset(record);
            visitor.visit(record);
        }
    }

    private boolean hasLaterBatch(ByteBuffer content) {
        for (int offset = getSizeBytes(); offset < content.limit(); offset++) {
            RecordHeader header = RecordHeader.decode(content, offset);
            if (header != null && header.syncedIndex() >= getNextIndex()) {
                return true;
            }
        }
        return false;
    }

    synchronized long getNextIndex() {
        return firstIndex + offsets.size() - 1;
    }

    synchronized int getSizeBytes() {
        return offsets.get(offsets.size() - 1);
    }

    /** Appends a batch with one write and one fdatasync. */
    void appendRecords(List<LogRecord> records) throws IOException {
        long syncedIndex = getNextIndex() - 1;
        ByteBuffer[] buffers = new ByteBuffer[2 * records.size()];
        long remainingBytes = 0;
        for (int i = 0; i < records.size(); i++) {
            buffers[2 * i] = RecordHeader.encode(records.get(i), syncedIndex);
            buffers[2 * i + 1] = records.get(i).payload();
            remainingBytes += RecordHeader.BYTES + buffers[2 * i + 1].remaining();
        }
        try {
            channel.position(getSizeBytes());
            while (remainingBytes > 0) {
                remainingBytes -= channel.write(buffers);
            }
            channel.force(false);
        } catch (IOException e) {
            discardUnsyncedBytes(e);
            throw e;
        }
        records.forEach(this::addOffset);
    }

    /** After a failed fsync Linux can keep pages that it will never write, and a restart would take them as durable. */
    private void discardUnsyncedBytes(IOException cause) {
        try {
            channel.truncate(getSizeBytes());
        } catch (IOException e) {
            cause.addSuppressed(e);
        }
    }

    private synchronized void addOffset(LogRecord record) {
        offsets.add(getSizeBytes() + RecordHeader.BYTES + record.payload().remaining());
    }

    synchronized LogRecord readRecord(long index) throws IOException {
        int offset = offsets.get((int) (index - firstIndex));
        ByteBuffer buffer = ByteBuffer.allocate(offsets.get((int) (index - firstIndex) + 1) - offset);
        LogRecord record = RecordHeader.decodeRecord(LogFiles.readFully(file, channel, offset, buffer), 0);
        if (record == null || record.getIndex() != index) {
            throw createDamagedRecordException(index);
        }
        return record;
    }

    private CorruptDataException createDamagedRecordException(long index) {
        return new CorruptDataException(file, "the record at index " + index + " is damaged");
    }

    /** Durably removes everything after {@code lastIndexKept}, including a torn tail. */
    synchronized void truncateAfter(long lastIndexKept) throws IOException {
        offsets.subList((int) (lastIndexKept - firstIndex) + 2, offsets.size()).clear();
        channel.truncate(getSizeBytes());
        channel.force(true);
    }

    void deleteFile() throws IOException {
        close();
        Files.delete(file);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
