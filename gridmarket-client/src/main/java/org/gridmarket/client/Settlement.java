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
 * @param nextFromMillis where the next page should start: no slot from the requested end until then has rows
 */
public record Settlement(List<SettlementRow> rows, Map<Integer, Long> positionsByShardId, long nextFromMillis) {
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
        long nextFromMillis = responsesByShardId.values().stream()
                .mapToLong(ListSettlementResponse::getNextFromMillis)
                .min()
                .orElse(Long.MAX_VALUE);
        return new Settlement(List.copyOf(rows), Map.copyOf(positions), nextFromMillis);
    }
}
