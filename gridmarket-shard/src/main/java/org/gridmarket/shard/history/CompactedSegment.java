package org.gridmarket.shard.history;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.gridmarket.protocol.v1.log.CompactedSegmentIndex;
import org.gridmarket.protocol.v1.log.StatementBlock;
import org.gridmarket.shard.columns.StatementFields;

/**
 * What remains of a segment whose events have expired: its operations, moves and settlement, at their original
 * positions. The file holds the length and CRC-32C of a {@link CompactedSegmentIndex}, the index, and the records.
 */
record CompactedSegment(History.Segment segment, CompactedSegmentIndex index) {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** Writes the compacted form and the {@link StatementFile} of {@code segment}, which must be the oldest that has events. */
    static void write(History history, History.Segment segment, Path file, Path statementFile) throws IOException {
        CompactedSegmentIndex.Builder index = CompactedSegmentIndex.newBuilder();
        ByteArrayOutputStream records = new ByteArrayOutputStream();
        Map<String, Long> lastPositionsByFeederId = new TreeMap<>();
        long expiredBeforeMillis = history.readExpiredBeforeMillis();
        StatementFields event = new StatementFields();
        try (HistoryReader reader = HistoryReader.createSequential(history);
                StatementFileWriter statements = new StatementFileWriter(statementFile)) {
            for (long position = segment.startPosition();
                    position < segment.endPosition();
                    position = reader.getNextPosition()) {
                reader.seek(position);
                if (reader.getKind().isEvent()) {
                    event.parseEvent(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
                    String feederId = event.getFeederId();
                    expiredBeforeMillis = Math.max(expiredBeforeMillis, event.getTimeMillis() + 1);
                    if (reader.getKind() == RecordKind.EVENT) {
                        lastPositionsByFeederId.put(feederId, position);
                    }
                    statements.addEvent(feederId, event);
                } else if (reader.getKind() == RecordKind.COPIED_STATEMENTS) {
                    StatementBlock block = reader.parsePayload(StatementBlock.parser());
                    expiredBeforeMillis = Math.max(expiredBeforeMillis, block.getEmittedBeforeMillis());
                    statements.addBlock(block);
                } else {
                    index.addPositions(position).addOffsets(records.size());
                    records.write(
                            reader.getArray(),
                            reader.getPayloadOffset() - RecordLayout.HEADER_BYTES,
                            RecordLayout.HEADER_BYTES + reader.getPayloadLength());
                }
            }
        }
        lastPositionsByFeederId.forEach(
                (id, position) -> index.addFeedersBuilder().setId(id).setLastEventPosition(position));
        index.addOffsets(records.size()).setExpiredBeforeMillis(expiredBeforeMillis);
        writeFile(file, index.build().toByteArray(), records);
    }

    private static void writeFile(Path file, byte[] index, ByteArrayOutputStream records) throws IOException {
        try (FileOutputStream stream = new FileOutputStream(file.toFile())) {
            DataOutputStream output = new DataOutputStream(stream);
            output.writeInt(index.length);
            output.writeInt(BlockFile.computeChecksum(index));
            output.write(index);
            records.writeTo(output);
        }
    }

    static CompactedSegment read(History.Segment segment) throws IOException {
        try (FileChannel channel = FileChannel.open(segment.file())) {
            ByteBuffer header = ByteBuffer.wrap(HistoryFiles.readRange(segment.file(), channel, 0, HEADER_BYTES));
            byte[] index = HistoryFiles.readRange(
                    segment.file(), channel, HEADER_BYTES, (long) HEADER_BYTES + header.getInt());
            int checksum = header.getInt();
            if (index.length == 0 || checksum != BlockFile.computeChecksum(index)) {
                throw new InvalidRecordException(segment.file(), segment.startPosition());
            }
            return new CompactedSegment(segment, CompactedSegmentIndex.parseFrom(index));
        } catch (NoSuchFileException exception) {
            throw new InvalidRecordException(segment.file(), "is missing");
        }
    }

    /** Returns the position of the first remaining record at or after {@code position}, or the segment's end. */
    long findNextPosition(long position) {
        int recordIndex = findRecordIndex(position);
        return recordIndex < index.getPositionsCount() ? index.getPositions(recordIndex) : segment.endPosition();
    }

    /** Returns the file offset of the first remaining record at or after {@code position}, or the file's length. */
    long findFileOffset(long position) {
        return (long) HEADER_BYTES + index.getSerializedSize() + index.getOffsets(findRecordIndex(position));
    }

    /** Returns whether the segment had a streamed event of a matching feeder at or after {@code position}. */
    boolean hadEvents(long position, Predicate<String> feederFilter) {
        return index.getFeedersList().stream()
                .anyMatch(feeder -> feeder.getLastEventPosition() >= position && feederFilter.test(feeder.getId()));
    }

    private int findRecordIndex(long position) {
        int result = Collections.binarySearch(index.getPositionsList(), position);
        return result >= 0 ? result : -result - 1;
    }
}
