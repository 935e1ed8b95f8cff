package org.gridmarket.shard.columns;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.gridmarket.protocol.v1.OrderProto;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.junit.jupiter.api.Test;

class LogEntryCodecTest {
    private final Random random = new Random(1);
    private final LogEntryCodec codec = new LogEntryCodec();

    @Test
    void compressesOrdinaryCommandsToUnderAThird() throws IOException {
        List<ByteString> entries =
                Stream.generate(() -> createEntry(batch -> batch)).limit(1000).toList();

        assertThat(checkRoundTrip(entries))
                .isLessThan(ByteString.copyFrom(entries).size() / 3);
    }

    @Test
    void restoresMalformedBatchesAndEntries() throws IOException {
        checkRoundTrip(Stream.generate(() -> createEntry(this::damageBytes))
                .limit(20_000)
                .toList());
        checkRoundTrip(Stream.generate(() -> damageBytes(createEntry(batch -> batch)))
                .limit(5000)
                .toList());
    }

    private int checkRoundTrip(List<ByteString> entries) throws IOException {
        byte[] block = codec.encodePayloads(entries);
        assertThat(codec.decodePayloads(block)).isEqualTo(entries);
        return block.length;
    }

    private ByteString createEntry(UnaryOperator<ByteString> batchEditor) {
        int baseOffsetMillis = random.nextInt(60_000);
        OrderProto.CommandBatch.Builder batch =
                OrderProto.CommandBatch.newBuilder().setBaseMillis(1_800_000_000_000L + baseOffsetMillis);
        for (int index = 0; index < 20; index++) {
            batch.addCommandsBuilder()
                    .setDeviceId("device-" + random.nextInt(100_000))
                    .setSequence(random.nextInt(100))
                    .setActionValue(random.nextInt(4))
                    .setOrderId("order-" + random.nextInt(3))
                    .setEnergyWh(random.nextInt(50_000))
                    .setDeadlineOffsetMillis(60_000L * random.nextInt(600) - baseOffsetMillis)
                    .setLimitPrice(random.nextInt(3) - 1);
        }
        LogEntry.Builder entry = LogEntry.newBuilder().setTick(random.nextBoolean());
        entry.addCommandBatchesBuilder()
                .setCommands(batchEditor.apply(batch.build().toByteString()))
                .addDeviceIdPrefixes("device");
        entry.addMessageBatchesBuilder()
                .addMessagesBuilder()
                .setSenderId("feeder-" + random.nextInt(9))
                .setPayload(ByteString.copyFromUtf8("summary " + random.nextInt()));
        return entry.build().toByteString();
    }

    private ByteString damageBytes(ByteString original) {
        byte[] bytes = original.toByteArray();
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        return ByteString.copyFrom(random.nextInt(4) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes);
    }
}
