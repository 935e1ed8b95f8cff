package org.gridmarket.shard.history;

import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.gridmarket.protocol.EventFields;
import org.gridmarket.protocol.v1.log.StatementBlock;
import org.gridmarket.shard.columns.ColumnBlock;
import org.gridmarket.shard.columns.EventColumns;
import org.gridmarket.shard.columns.StatementFields;

/** Groups one segment's events by feeder, into a {@link BlockFile} of {@link StatementBlock}s. */
final class StatementFileWriter implements Closeable {
    /** Before compression. It bounds the cost of reading one home, and the size of a move's delivery. */
    private static final int MAX_BLOCK_BYTES = 256 << 10;

    private final BlockFile.Writer file;
    private final ColumnBlock columns = ColumnBlock.createWriter();
    private final Map<String, PendingBlock> blocksByFeederId = new LinkedHashMap<>();

    /** Its events share one array, because many small objects would lengthen each young collection. */
    private static final class PendingBlock {
        final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        final IntArrayList offsets = IntArrayList.of(0);
        long emittedBeforeMillis;

        Event getEvent(byte[] content, int index) {
            int offset = offsets.getInt(index);
            int length = offsets.getInt(index + 1) - offset;
            return new Event(EventFields.readDeviceId(content, offset, length), offset, length);
        }
    }

    private record Event(String deviceId, int offset, int length) {}

    StatementFileWriter(Path path) throws IOException {
        file = new BlockFile.Writer(path);
    }

    void addEvent(String feederId, StatementFields event) throws IOException {
        if (!event.affectsStatement()) {
            return;
        }
        PendingBlock block = blocksByFeederId.computeIfAbsent(feederId, id -> new PendingBlock());
        block.emittedBeforeMillis = Math.max(block.emittedBeforeMillis, event.getTimeMillis() + 1);
        event.appendTo(block.bytes);
        block.offsets.add(block.bytes.size());
        if (block.bytes.size() >= MAX_BLOCK_BYTES) {
            addBlock(encodeBlock(feederId, block));
            blocksByFeederId.remove(feederId);
        }
    }

    void addBlock(StatementBlock block) throws IOException {
        file.addBlock(block.toByteArray()).addFeederIds(block.getFeederId());
    }

    private StatementBlock encodeBlock(String feederId, PendingBlock block) {
        EventColumns events = new EventColumns(columns);
        byte[] content = block.bytes.toByteArray();
        int eventCount = block.offsets.size() - 1;
        IntStream.range(0, eventCount)
                .mapToObj(index -> block.getEvent(content, index))
                .sorted(Comparator.comparing(Event::deviceId))
                .forEachOrdered(event -> events.writeEvent(content, event.offset(), event.length()));
        return StatementBlock.newBuilder()
                .setFeederId(feederId)
                .setEmittedBeforeMillis(block.emittedBeforeMillis)
                .setEventCount(eventCount)
                .setColumns(UnsafeByteOperations.unsafeWrap(columns.compress()))
                .build();
    }

    @Override
    public void close() throws IOException {
        try (file) {
            for (Map.Entry<String, PendingBlock> block : blocksByFeederId.entrySet()) {
                addBlock(encodeBlock(block.getKey(), block.getValue()));
            }
        }
    }
}
