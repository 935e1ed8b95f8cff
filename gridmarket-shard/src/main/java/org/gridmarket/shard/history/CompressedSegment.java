package org.gridmarket.shard.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.protocol.v1.log.BlockIndex;
import org.gridmarket.shard.columns.Column;
import org.gridmarket.shard.columns.ColumnBlock;
import org.gridmarket.shard.columns.EventColumns;

/** A closed segment as a {@link BlockFile}. Each block restores a run of whole records, byte for byte. */
final class CompressedSegment {
    /** A larger block compresses better, and costs more to read for one record; see journal/history-compression.md. */
    private static final int BLOCK_BYTES = 128 << 10;

    private static final RecordKind[] KINDS = RecordKind.values();

    private CompressedSegment() {}

    static void write(History history, History.Segment segment, Path path) throws IOException {
        ColumnBlock block = ColumnBlock.createWriter();
        try (HistoryReader reader = HistoryReader.createSequential(history);
                BlockFile.Writer file = new BlockFile.Writer(path)) {
            for (long position = segment.startPosition(); position < segment.endPosition(); ) {
                long blockPosition = position;
                EventColumns events = new EventColumns(block);
                while (position < Math.min(segment.endPosition(), blockPosition + BLOCK_BYTES)) {
                    reader.seek(position);
                    writeRecord(reader, position, block, events);
                    position = reader.getNextPosition();
                }
                file.addBlock(block.compress()).addPositions(blockPosition);
            }
        }
    }

    private static void writeRecord(HistoryReader reader, long position, ColumnBlock block, EventColumns events) {
        int offset = reader.getPayloadOffset();
        block.transferUnsigned(Column.RECORD_KIND, reader.getKind().ordinal());
        transferLink(block, position, reader.getPreviousPosition());
        if (reader.getKind().isEvent()) {
            events.writeEvent(reader.getArray(), offset, reader.getPayloadLength());
        } else {
            block.transferBytes(Column.OPAQUE_BYTES, reader.copyPayload());
        }
    }

    /** Returns the records of the block that holds {@code position}, as far as they start before {@code limitPosition}. */
    static RecordBuffer readBlock(BlockFile file, History.Segment segment, long position, long limitPosition)
            throws IOException {
        BlockIndex index = file.index();
        int result = Collections.binarySearch(index.getPositionsList(), position);
        int blockIndex = result >= 0 ? result : -result - 2;
        long endPosition =
                blockIndex + 1 < index.getPositionsCount() ? index.getPositions(blockIndex + 1) : segment.endPosition();
        ColumnBlock block = ColumnBlock.createReader(file.readBlock(blockIndex));
        EventColumns events = new EventColumns(block);
        long startPosition = index.getPositions(blockIndex);
        RecordBuffer records = new RecordBuffer(startPosition, (int) (endPosition - startPosition));
        while (records.getEndPosition() < Math.min(endPosition, limitPosition)) {
            RecordKind kind = KINDS[(int) block.transferUnsigned(Column.RECORD_KIND, 0)];
            long previousPosition = transferLink(block, records.getEndPosition(), 0);
            if (kind.isEvent()) {
                int length = events.readEvent();
                records.append(kind, previousPosition, events.getBytes(), length);
            } else {
                byte[] payload = block.transferBytes(Column.OPAQUE_BYTES, new byte[0]);
                records.append(kind, previousPosition, payload, payload.length);
            }
        }
        return records;
    }

    private static long transferLink(ColumnBlock block, long position, long previousPosition) {
        long distance = block.transferSplit(
                Column.LINK,
                Column.LINK_LOW,
                2,
                previousPosition == DeviceEvent.NO_POSITION ? 0 : position - previousPosition);
        return distance == 0 ? DeviceEvent.NO_POSITION : position - distance;
    }
}
