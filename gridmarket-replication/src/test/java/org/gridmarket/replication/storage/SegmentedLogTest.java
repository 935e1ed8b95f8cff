package org.gridmarket.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.gridmarket.replication.TestFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentedLogTest {
    private static final int PAYLOAD_BYTES = 8;
    private static final int RECORD_BYTES = RecordHeader.BYTES + PAYLOAD_BYTES;

    @TempDir
    Path directory;

    @Test
    void truncatesTailThatIsTornAtAnyByte() throws IOException {
        Path file = writeTwoBatches();
        byte[] content = Files.readAllBytes(file);
        for (int length = getOffset(3); length < content.length; length++) {
            Files.write(file, Arrays.copyOf(content, length));
            int expectedIndex = length < getOffset(4) ? 2 : 3;
            try (SegmentedLog log = openLog()) {
                assertThat(log.getLastPosition().index()).isEqualTo(expectedIndex);
            }
            assertThat(file).hasSize(getOffset(expectedIndex + 1));
        }
    }

    @Test
    void treatsGapInsideTheLastBatchAsTornTail() throws IOException {
        Path file = writeTwoBatches();
        TestFiles.invertByte(file, getOffset(3));

        try (SegmentedLog log = SegmentedLog.open(directory, 0, false)) {
            assertThat(log.getLastPosition().index()).isEqualTo(2);
        }
        assertThat(file).as("a read-only open does not truncate").hasSize(getOffset(5));
    }

    @Test
    void detectsDamageAtAnyByteBeforeTheLastBatch() throws IOException {
        Path file = writeTwoBatches();
        for (int offset = 0; offset < getOffset(3); offset++) {
            TestFiles.invertByte(file, offset);
            assertThatThrownBy(this::openLog).isInstanceOf(CorruptDataException.class);
            TestFiles.invertByte(file, offset);
        }
    }

    @Test
    void refusesNewerFormatWithoutCallingItCorrupt() throws IOException {
        Path file = writeTwoBatches();
        byte[] content = Files.readAllBytes(file);
        ByteBuffer header = ByteBuffer.wrap(content).putInt(4, 2);
        header.putInt(12, FileFormat.computeChecksum(header.slice(0, 12)));
        Files.write(file, content);

        assertThatThrownBy(this::openLog).isExactlyInstanceOf(IOException.class).hasMessageContaining("version is 2");
    }

    @Test
    void detectsMissingSegment() throws IOException {
        try (SegmentedLog log = openLog()) {
            for (int index = 1; index <= 12; index++) {
                log.appendRecords(List.of(createRecord(1, index)));
            }
        }
        Files.delete(TestFiles.findFiles(directory, Segment.SUFFIX).get(1));

        assertThatThrownBy(this::openLog)
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("starts at index 5");
    }

    @Test
    void matchesModelThroughAppendsTruncationsAndReopens() throws IOException {
        Random random = new Random(7);
        NavigableMap<Long, LogRecord> model = new TreeMap<>();
        long nextIndex = 1;
        for (int term = 1; term <= 80; term++) {
            try (SegmentedLog log = openLog()) {
                assertMatchesModel(log, model);
                for (int batchCount = 1 + random.nextInt(4); batchCount > 0; batchCount--) {
                    List<LogRecord> batch = List.of(createRecord(term, nextIndex++), createRecord(term, nextIndex++));
                    log.appendRecords(batch);
                    batch.forEach(record -> model.put(record.getIndex(), record));
                }
                long index = random.nextLong(model.firstKey(), nextIndex + 1);
                if (random.nextBoolean()) {
                    log.truncatePrefix(index);
                    model.headMap(index).clear();
                } else {
                    log.truncateSuffix(index - 1);
                    model.tailMap(index).clear();
                    nextIndex = index;
                }
                assertMatchesModel(log, model);
                assertThat(log.readRecord(nextIndex)).isNull();
            }
        }
    }

    private static void assertMatchesModel(SegmentedLog log, NavigableMap<Long, LogRecord> model) throws IOException {
        for (LogRecord expected : model.values()) {
            assertThat(log.readRecord(expected.getIndex())).isEqualTo(expected);
        }
        if (!model.isEmpty()) {
            assertThat(log.getLastPosition())
                    .isEqualTo(model.lastEntry().getValue().position());
        }
    }

    private SegmentedLog openLog() throws IOException {
        return SegmentedLog.open(directory, 3L * RECORD_BYTES, true);
    }

    private Path writeTwoBatches() throws IOException {
        try (SegmentedLog log = openLog()) {
            log.appendRecords(List.of(createRecord(1, 1), createRecord(1, 2)));
            log.appendRecords(List.of(createRecord(1, 3), createRecord(1, 4)));
        }
        return TestFiles.findFiles(directory, Segment.SUFFIX).get(0);
    }

    private static int getOffset(int index) {
        return FileFormat.EMPTY_BLOCK_BYTES + (index - 1) * RECORD_BYTES;
    }

    private static LogRecord createRecord(long term, long index) {
        return new LogRecord(
                new LogPosition(term, index),
                false,
                ByteBuffer.allocate(PAYLOAD_BYTES).putLong(0, term * index));
    }
}
