package org.gridmarket.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The segment has three records. The last one's header is in block 4, and its payload ends in block 6. */
class SegmentTailTest {
    private static final int PAYLOAD_BYTES = 2 * SegmentTail.BLOCK_BYTES;
    private static final LogPosition LAST_POSITION = new LogPosition(1, 3);

    private Path file;

    @BeforeEach
    void writeSegment(@TempDir Path directory) throws IOException {
        try (Segment segment = Segment.create(directory, 1)) {
            for (int index = 1; index <= LAST_POSITION.index(); index++) {
                segment.appendRecords(
                        List.of(new LogRecord(new LogPosition(1, index), false, ByteBuffer.allocate(PAYLOAD_BYTES))));
            }
        }
        file = directory.resolve(LogFiles.formatIndex(1) + Segment.SUFFIX);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 5, 6})
    void findsTheEndBesideAnUnreadableBlock(int blockIndex) throws IOException {
        assertThat(findEnd(blockIndex)).isEqualTo(new LogEnd(LAST_POSITION, 0));
    }

    @Test
    void reportsAnUnreadableBlockThatHidesTheLastHeader() throws IOException {
        assertThat(findEnd(4)).isEqualTo(new LogEnd(new LogPosition(1, 2), SegmentTail.BLOCK_BYTES));
    }

    private LogEnd findEnd(int unreadableBlockIndex) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        return SegmentTail.findEnd(bytes.length, (offset, block) -> {
            long firstIndex = offset / SegmentTail.BLOCK_BYTES;
            long lastIndex = (offset + block.remaining() - 1) / SegmentTail.BLOCK_BYTES;
            if (firstIndex <= unreadableBlockIndex && unreadableBlockIndex <= lastIndex) {
                throw new CorruptDataException(file, "offset " + offset + " is unreadable", new IOException("EIO"));
            }
            block.put(bytes, (int) offset, block.remaining());
        });
    }
}
