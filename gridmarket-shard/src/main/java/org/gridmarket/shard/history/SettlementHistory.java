package org.gridmarket.shard.history;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.MarketViewCodec;
import org.gridmarket.protocol.SettledSlotEncoder;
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
        byte[] payload = SettledSlotEncoder.encode(slotStartMillis, moneyByNodeId, late);
        return records.append(RecordKind.SETTLEMENT, previousPosition, payload, payload.length);
    }

    /** Decodes the settlement record that {@code reader} is at. */
    public static List<SettlementRow> readRows(HistoryReader reader) throws IOException {
        return parseSlot(reader).getRowsList().stream()
                .map(MarketViewCodec::decode)
                .toList();
    }

    static SettledSlot parseSlot(HistoryReader reader) throws IOException {
        return SettledSlot.parser().parseFrom(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
    }
}
