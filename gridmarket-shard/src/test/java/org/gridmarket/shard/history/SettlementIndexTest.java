package org.gridmarket.shard.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettlementIndexTest {
    private final SettlementIndex index = new SettlementIndex();
    private final NavigableMap<Long, SettlementRow> rowsByPosition = new TreeMap<>();
    private int slotCount;

    /** The queries reach further back each round, while the chain grows, and some use an older end of the chain. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 200})
    void matchesAScanOfAChainWithLateRecords(int initialRecordCount, @TempDir Path directory) throws IOException {
        Random random = new Random(initialRecordCount);
        try (History history = new History(directory)) {
            appendRecords(history, random, initialRecordCount);
            for (int round = 1; round <= 200; round++) {
                Long floorPosition = rowsByPosition.floorKey(history.getEndPosition() - random.nextInt(200));
                long lastPosition = floorPosition == null ? DeviceEvent.NO_POSITION : floorPosition;
                long fromMillis = (long) slotCount - random.nextInt(2 * round);
                long toMillis = fromMillis + random.nextInt(10);

                assertThat(index.listRows(history, lastPosition, fromMillis, toMillis, Integer.MAX_VALUE))
                        .containsExactlyInAnyOrderElementsOf(
                                rowsByPosition.headMap(lastPosition, true).values().stream()
                                        .filter(row ->
                                                row.slotStartMillis() >= fromMillis && row.slotStartMillis() < toMillis)
                                        .toList());
                appendRecords(history, random, random.nextInt(3));
            }
        }
    }

    private void appendRecords(History history, Random random, int recordCount) throws IOException {
        RecordBuffer records = new RecordBuffer(history.getEndPosition());
        for (int count = 0; count < recordCount; count++) {
            boolean isLate = slotCount > 0 && random.nextInt(4) == 0;
            long startMillis = isLate ? random.nextInt(slotCount) : slotCount++;
            SettlementRow row = new SettlementRow(startMillis, "feeder", new Money(rowsByPosition.size(), 0, 0, 1));
            long previousPosition = rowsByPosition.isEmpty() ? DeviceEvent.NO_POSITION : rowsByPosition.lastKey();
            rowsByPosition.put(SettlementHistory.appendSlot(records, previousPosition, List.of(row), isLate), row);
        }
        history.append(records);
    }
}
