package org.gridmarket.shard.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
    private static final long SEGMENT_BYTES = 100_000;

    @TempDir
    Path directory;

    private final NavigableMap<Long, ByteBuffer> payloadsByPosition = new TreeMap<>();

    @BeforeEach
    void writeRecordsInTwoRuns() throws IOException {
        Random random = new Random(1);
        for (int run = 0; run < 2; run++) {
            try (History history = new History(directory, SEGMENT_BYTES)) {
                RecordBuffer records = new RecordBuffer(history.getEndPosition());
                for (int index = 1; index <= 500; index++) {
                    byte[] payload = new byte[index == 250 ? 200_000 : random.nextInt(1000)];
                    random.nextBytes(payload);
                    long previousPosition = payloadsByPosition.isEmpty() ? -1 : payloadsByPosition.lastKey();
                    payloadsByPosition.put(
                            records.append(RecordKind.EVENT, previousPosition, payload, payload.length),
                            ByteBuffer.wrap(payload));
                    if (index % 10 == 0) {
                        history.append(records);
                        records.advance();
                    }
                }
            }
        }
    }

    @Test
    void readsForwardAndBackwardAcrossSegments() throws IOException {
        Map<Long, ByteBuffer> forward = new TreeMap<>();
        Map<Long, ByteBuffer> backward = new TreeMap<>();
        try (History history = new History(directory);
                HistoryReader sequential = HistoryReader.createSequential(history);
                HistoryReader random = HistoryReader.createRandom(history)) {
            for (long position = 0; position < history.getEndPosition(); position = sequential.getNextPosition()) {
                forward.put(position, copyPayload(sequential, position));
            }
            for (long position = payloadsByPosition.lastKey(); position >= 0; position = random.getPreviousPosition()) {
                backward.put(position, copyPayload(random, position));
            }
            assertThat(history.listSegments()).hasSizeGreaterThan(4);
        }
        assertThat(forward).isEqualTo(payloadsByPosition);
        assertThat(backward).isEqualTo(payloadsByPosition);
    }

    @Test
    void tellsAWrongPositionFromADamagedFile() throws IOException {
        long position = payloadsByPosition.ceilingKey(5000L);
        try (History history = new History(directory);
                HistoryReader before = HistoryReader.createRandom(history);
                HistoryReader after = HistoryReader.createRandom(history)) {
            assertThat(before.isRecordPosition(position)).isTrue();
            assertThat(before.isRecordPosition(position + 1)).isFalse();

            Path file = history.listSegments().get(0).file();
            byte[] bytes = Files.readAllBytes(file);
            bytes[(int) position + RecordLayout.PREVIOUS_POSITION_OFFSET] ^= 1;
            Files.write(file, bytes);

            assertThatThrownBy(() -> after.isRecordPosition(position)).isInstanceOf(InvalidRecordException.class);
        }
    }

    @Test
    void fileThatIsDeletedFromAnOpenHistoryCountsAsDamage() throws IOException {
        try (History history = new History(directory);
                HistoryReader reader = HistoryReader.createRandom(history)) {
            Files.delete(history.listSegments().get(0).file());

            assertThatThrownBy(() -> reader.seek(0)).isInstanceOf(InvalidRecordException.class);
        }
    }

    @Test
    void refusesAMissingSegmentAndAnotherFormatVersion() throws IOException {
        String missingName;
        try (History history = new History(directory)) {
            missingName = history.listSegments().get(1).file().getFileName().toString();
        }
        Files.delete(directory.resolve(missingName));
        assertThatThrownBy(() -> new History(directory)).hasMessageContaining("follows segments that end at");
        assertThatThrownBy(() -> History.openAfterCrash(directory, Map.of(missingName, 1L)))
                .hasMessageContaining("follows segments that end at");
        try (History history = History.openAfterCrash(directory, Map.of(missingName, 0L))) {
            assertThat(history.listSegments()).hasSize(1);
        }

        Files.createFile(directory.resolve("0000000000000000000.v2.history"));
        assertThatThrownBy(() -> new History(directory)).hasMessageContaining("format version 1");
    }

    private static ByteBuffer copyPayload(HistoryReader reader, long position) throws IOException {
        reader.seek(position);
        int offset = reader.getPayloadOffset();
        return ByteBuffer.wrap(Arrays.copyOfRange(reader.getArray(), offset, offset + reader.getPayloadLength()));
    }
}
