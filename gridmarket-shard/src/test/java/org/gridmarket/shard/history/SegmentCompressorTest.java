package org.gridmarket.shard.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.gridmarket.protocol.v1.OrderProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentCompressorTest {
    private final Random random = new Random(1);
    private final List<Long> positions = new ArrayList<>(List.of(-1L));
    private History history;
    private ByteBuffer rawBytes;

    @BeforeEach
    void compressRandomRecords(@TempDir Path directory) throws IOException {
        history = new History(directory.resolve("history"), 1);
        appendRecords(20_000);
        appendRecords(1);
        appendRecords(1);
        SegmentCompressor compressor = new SegmentCompressor(history);
        assertThat(compressor.listPendingSegments()).containsExactly(history.getSegment(0));
        rawBytes = ByteBuffer.wrap(Files.readAllBytes(history.getSegment(0).file()));
        compressor.prepareSegment(history.getSegment(0), directory.resolve("compressing"));
        compressor.installSegments(rawBytes.limit());
        history.close();
        history = new History(directory.resolve("history"));
    }

    @AfterEach
    void closeHistory() throws IOException {
        history.close();
    }

    @Test
    void restoresArbitraryEventsByteForByte() throws IOException {
        assertThat(history.listSegments())
                .map(History.Segment::form)
                .containsExactly(History.Form.COMPRESSED, History.Form.RAW, History.Form.RAW);
        try (HistoryReader reader = HistoryReader.createRandom(history)) {
            assertThat(reader.readBytes(0, rawBytes.limit()).mismatch(rawBytes)).isEqualTo(-1);
            assertThat(reader.isRecordPosition(positions.get(12_345))).isTrue();
            assertThat(reader.isRecordPosition(positions.get(12_345) + 1)).isFalse();
        }
    }

    @Test
    void readersShareABlockAndNeverOverwriteIt() throws IOException {
        try (HistoryReader first = HistoryReader.createRandom(history);
                HistoryReader second = HistoryReader.createRandom(history)) {
            first.seek(0);
            byte[] block = first.getArray();
            first.seek(rawBytes.limit());
            second.seek(0);

            assertThat(second.getArray()).isSameAs(block);
        }
    }

    @Test
    void detectsDamageToABlockAndToTheIndex() throws IOException {
        Path file = history.getSegment(0).file();
        byte[] bytes = Files.readAllBytes(file);
        for (int offset : List.of(100, bytes.length - 20, bytes.length - 8, bytes.length - 1)) {
            byte[] damaged = bytes.clone();
            damaged[offset] ^= 1;
            Files.write(file, damaged);
            try (HistoryReader reader = HistoryReader.createRandom(history)) {
                assertThatThrownBy(() -> reader.seek(0)).isInstanceOf(InvalidRecordException.class);
            }
        }
    }

    private void appendRecords(int count) throws IOException {
        RecordBuffer records = new RecordBuffer(history.getEndPosition());
        for (int index = 0; index < count; index++) {
            byte[] payload = createEvent().toByteArray();
            RecordKind kind = index % 10 == 0 ? RecordKind.OPERATION : RecordKind.EVENT;
            positions.add(
                    records.append(kind, positions.get(random.nextInt(positions.size())), payload, payload.length));
        }
        history.append(records);
    }

    /** The packed fields follow no grammar, and some events have a field of a later release. */
    private OrderProto.DeviceEvent createEvent() {
        UnknownFieldSet.Builder unknownFields = UnknownFieldSet.newBuilder();
        if (random.nextInt(10) == 0) {
            unknownFields.mergeVarintField(99, random.nextInt());
        }
        return OrderProto.DeviceEvent.newBuilder()
                .setDeviceId("dévice-" + drawValue())
                .setFeederId("f".repeat(random.nextInt(20)))
                .setOrderId(Long.toString(drawValue()))
                .setSequence(drawValue())
                .setTimeMillis(drawValue())
                .setTypeValue(random.nextInt(9))
                .setStatusValue(random.nextInt(7))
                .setRefusalReasonValue(random.nextInt(3))
                .setFilledWh(drawValue())
                .setQueuedWh(drawValue())
                .setPendingReleaseWh(drawValue())
                .setQuoteVersion(drawValue())
                .setQuoteAgeMillis((int) drawValue())
                .addAllCommand(Stream.generate(this::drawValue)
                        .limit(random.nextInt(10))
                        .toList())
                .addAllChanges(Stream.generate(this::drawValue)
                        .limit(random.nextInt(50))
                        .toList())
                .setUnknownFields(unknownFields.build())
                .build();
    }

    private long drawValue() {
        return random.nextBoolean() ? random.nextInt(3) : random.nextLong() >> random.nextInt(Long.SIZE);
    }
}
