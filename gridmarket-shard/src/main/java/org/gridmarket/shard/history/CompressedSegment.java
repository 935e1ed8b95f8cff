package org.gridmarket.shard.history;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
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

    /** For the whole process. The thousands of repeats in a retried batch need the same few blocks. */
    private static final Cache<CacheKey, Block> CACHE = CacheBuilder.newBuilder()
            .maximumWeight(32 << 20)
            .weigher((CacheKey key, Block block) -> block.records().capacity())
            .build();

    private record CacheKey(Path file, int blockIndex, int checksum) {}

    /** {@code records} may be shared, and must not be modified. */
    record Block(long startPosition, ByteBuffer records) {}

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

    /** Returns the block that holds {@code position}. A scan should not set {@code usesCache}, because it would empty the cache. */
    static Block readBlock(BlockFile file, History.Segment segment, long position, boolean usesCache)
            throws IOException {
        int result = Collections.binarySearch(file.index().getPositionsList(), position);
        int blockIndex = result >= 0 ? result : -result - 2;
        CacheKey key = new CacheKey(file.path(), blockIndex, file.index().getChecksums(blockIndex));
        Block block = usesCache ? CACHE.getIfPresent(key) : null;
        if (block == null) {
            block = decodeBlock(file, segment, blockIndex);
            if (usesCache) {
                CACHE.put(key, block);
            }
        }
        return block;
    }

    private static Block decodeBlock(BlockFile file, History.Segment segment, int blockIndex) throws IOException {
        BlockIndex index = file.index();
        long endPosition =
                blockIndex + 1 < index.getPositionsCount() ? index.getPositions(blockIndex + 1) : segment.endPosition();
        ColumnBlock block = ColumnBlock.createReader(file.readBlock(blockIndex));
        EventColumns events = new EventColumns(block);
        long startPosition = index.getPositions(blockIndex);
        RecordBuffer records = new RecordBuffer(startPosition, (int) (endPosition - startPosition));
        while (records.getEndPosition() < endPosition) {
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
        return new Block(startPosition, records.getBytes());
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
