package org.gridmarket.shard.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.protocol.HistoryEpochs;
import org.gridmarket.protocol.v1.OrderProto;
import org.gridmarket.protocol.v1.log.DecisionIndexState;
import org.gridmarket.protocol.v1.log.IndexedDecision;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DecisionIndexTest {
    private final DecisionIndex index = new DecisionIndex(DecisionIndexState.getDefaultInstance());
    private History history;

    @BeforeEach
    void openHistory(@TempDir Path directory) throws IOException {
        history = new History(directory);
    }

    @AfterEach
    void closeHistory() throws IOException {
        history.close();
    }

    @Test
    void findsEveryDecisionOfEachDevice() throws IOException {
        long shortChainPosition = appendChain(RecordKind.EVENT, "a", "short", 20);
        long longChainPosition = appendChain(RecordKind.EVENT, "b", "long", 70);

        for (int sequence = 1; sequence <= 70; sequence++) {
            assertThat(readOrderId("b", longChainPosition, sequence)).isEqualTo("long" + sequence);
        }
        assertThat(readOrderId("a", shortChainPosition, 17)).isEqualTo("short17");
    }

    @Test
    void ignoresTheCopyOfAnAbortedMove() throws IOException {
        appendChain(RecordKind.COPIED_EVENT, "a", "lost", 40);
        long lastPosition = appendChain(RecordKind.COPIED_EVENT, "a", "current", 20);

        assertThat(readOrderId("a", lastPosition, 3)).isEqualTo("current3");
        assertThat(readOrderId("a", lastPosition, 18)).isEqualTo("current18");
    }

    @Test
    void strideDoublesWhenFullAndHalvesAfterExpiry() throws IOException {
        long lastPosition = appendChain(RecordKind.EVENT, "a", "order", 70);
        int freeEntryCount =
                DecisionIndex.MAX_ENTRY_COUNT - index.captureState().getEntriesCount();
        for (int device = 0; device <= freeEntryCount; device++) {
            index.putEntry(IndexedDecision.newBuilder()
                    .setDeviceId("d" + device)
                    .setCommandSequence(16)
                    .build());
        }

        assertThat(index.captureState().getEntriesList())
                .map(IndexedDecision::getCommandSequence)
                .containsExactly(32L, 64L);
        assertThat(readOrderId("a", lastPosition, 1)).isEqualTo("order1");

        index.expireEntries(index.captureState().getEntries(1).getPosition());

        assertThat(index.captureState().getEntriesList())
                .map(IndexedDecision::getCommandSequence)
                .containsExactly(64L);
        assertThat(index.captureState().getStride()).isEqualTo(16);
    }

    /** Appends a chain of decisions from sequence 1, and returns the position of the last. */
    private long appendChain(RecordKind kind, String deviceId, String orderIdPrefix, int decisionCount)
            throws IOException {
        RecordBuffer records = new RecordBuffer(history.getEndPosition());
        long position = -1;
        for (int sequence = 1; sequence <= decisionCount; sequence++) {
            byte[] payload = OrderProto.DeviceEvent.newBuilder()
                    .setDeviceId(deviceId)
                    .setOrderId(orderIdPrefix + sequence)
                    .addCommand(0)
                    .addCommand(sequence)
                    .build()
                    .toByteArray();
            position = records.append(kind, position, payload, payload.length);
        }
        history.append(records);
        index.addRecords(records);
        return position;
    }

    /** Reads the decision without cached positions, as a new leader does. */
    private String readOrderId(String deviceId, long lastPosition, long sequence) throws IOException {
        try (HistoryReader reader = HistoryReader.createRandom(history)) {
            DeviceHistory devices =
                    new DeviceHistory(history, () -> new HistoryEpochs(List.of(), List.of(), List.of()), index);
            return OrderProto.DeviceEvent.parseFrom(devices.readDecision(reader, deviceId, lastPosition, sequence))
                    .getOrderId();
        }
    }
}
