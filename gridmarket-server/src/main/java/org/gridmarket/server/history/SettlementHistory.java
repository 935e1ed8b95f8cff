package org.gridmarket.server.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.MarketViewCodec;
import org.gridmarket.protocol.v1.log.SettledSlot;

/** The settlement of closed slots, which the markets retain only for a while, as a chain of one record per slot. */
public final class SettlementHistory {
    private SettlementHistory() {}

    /**
     * Appends the rows of one slot, summed by node, and returns the record's position.
     *
     * @param late whether the chain may already have a record of a later slot
     */
    public static long appendSlot(RecordBuffer records, long previousPosition, List<SettlementRow> rows, boolean late) {
        long slotStartMillis = rows.get(0).slotStartMillis();
        Map<String, Money> moneyByNodeId = new TreeMap<>();
        rows.forEach(row -> moneyByNodeId.merge(row.nodeId(), row.money(), Money::plus));
        SettledSlot.Builder slot = SettledSlot.newBuilder().setLate(late);
        moneyByNodeId.forEach((nodeId, money) ->
                slot.addRows(MarketViewCodec.encode(new SettlementRow(slotStartMillis, nodeId, money))));
        byte[] payload = slot.build().toByteArray();
        return records.append(RecordKind.SETTLEMENT, previousPosition, payload, payload.length);
    }

    /**
     * Returns the rows of the slots that start in {@code [fromMillis, toMillis)}, by slot and node.
     *
     * @param rowLimit the reading stops, and leaves out the oldest slots, once it has more rows than this
     */
    public static List<SettlementRow> listRows(
            History history, long lastPosition, long fromMillis, long toMillis, int rowLimit) throws IOException {
        List<List<SettlementRow>> slots = new ArrayList<>();
        int rowCount = 0;
        try (HistoryReader reader = HistoryReader.createRandom(history)) {
            for (long position = lastPosition;
                    position != DeviceEvent.NO_POSITION && rowCount <= rowLimit;
                    position = reader.getPreviousPosition()) {
                reader.seek(position);
                List<SettlementRow> rows = readRows(reader);
                long slotStartMillis = rows.get(0).slotStartMillis();
                if (slotStartMillis < fromMillis && !parseSlot(reader).getLate()) {
                    break;
                }
                if (slotStartMillis >= fromMillis && slotStartMillis < toMillis) {
                    slots.add(rows);
                    rowCount += rows.size();
                }
            }
        }
        Collections.reverse(slots);
        return slots.stream().flatMap(Collection::stream).toList();
    }

    /** Decodes the settlement record that {@code reader} is at. */
    public static List<SettlementRow> readRows(HistoryReader reader) throws IOException {
        return parseSlot(reader).getRowsList().stream()
                .map(MarketViewCodec::decode)
                .toList();
    }

    private static SettledSlot parseSlot(HistoryReader reader) throws IOException {
        return SettledSlot.parser().parseFrom(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
    }
}
