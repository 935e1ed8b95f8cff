package org.gridmarket.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.MarketViewCodec;
import org.gridmarket.protocol.v1.ListSettlementResponse;

/**
 * The settlement of a set of shards.
 *
 * @param rows one row per slot and node, in that order
 * @param positionsByShardId the rows cover exactly each shard's events before this history position
 */
public record Settlement(List<SettlementRow> rows, Map<Integer, Long> positionsByShardId) {
    static Settlement merge(Map<Integer, ListSettlementResponse> responsesByShardId) {
        Map<SettlementRow, Money> sums = new TreeMap<>(
                Comparator.comparingLong(SettlementRow::slotStartMillis).thenComparing(SettlementRow::nodeId));
        Map<Integer, Long> positions = new HashMap<>();
        responsesByShardId.forEach((shardId, response) -> {
            positions.put(shardId, response.getHistoryPosition());
            response.getRowsList().stream()
                    .map(MarketViewCodec::decode)
                    .forEach(row -> sums.merge(row, row.money(), Money::plus));
        });
        List<SettlementRow> rows = new ArrayList<>();
        sums.forEach((row, money) -> rows.add(new SettlementRow(row.slotStartMillis(), row.nodeId(), money)));
        return new Settlement(List.copyOf(rows), Map.copyOf(positions));
    }
}
