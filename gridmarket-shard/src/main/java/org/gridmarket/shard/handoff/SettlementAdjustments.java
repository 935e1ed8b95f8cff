package org.gridmarket.shard.handoff;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.MarketViewCodec;
import org.gridmarket.protocol.v1.ViewProto;

/**
 * Keeps each posting in the settlement of the shard that made it. A feeder takes its ledger along, so the source adds
 * the ledger's open rows to its own settlement and the destination subtracts them. The sum over shards then counts each
 * posting once, at whatever moments the shards are read.
 */
final class SettlementAdjustments {
    private final NavigableMap<Long, Map<String, Money>> moneyBySlotAndNodeId = new TreeMap<>();

    /** Returns the sums of {@code rows} minus those of {@code subtractedRows}, without the zeros. */
    static List<ViewProto.SettlementRow> computeDifference(
            List<ViewProto.SettlementRow> rows, List<ViewProto.SettlementRow> subtractedRows) {
        SettlementAdjustments difference = new SettlementAdjustments();
        difference.addRows(rows);
        difference.subtractRows(subtractedRows);
        return difference.listRows(0, Long.MAX_VALUE).stream()
                .map(MarketViewCodec::encode)
                .toList();
    }

    void addRows(List<ViewProto.SettlementRow> rows) {
        rows.stream().map(MarketViewCodec::decode).forEach(row -> addMoney(row, row.money()));
    }

    void subtractRows(List<ViewProto.SettlementRow> rows) {
        rows.stream()
                .map(MarketViewCodec::decode)
                .forEach(row -> addMoney(row, row.money().negate()));
    }

    /** Returns the rows of the slots that start in {@code [fromMillis, toMillis)}. */
    List<SettlementRow> listRows(long fromMillis, long toMillis) {
        List<SettlementRow> rows = new ArrayList<>();
        moneyBySlotAndNodeId
                .subMap(fromMillis, Math.max(fromMillis, toMillis))
                .forEach((startMillis, nodes) ->
                        nodes.forEach((nodeId, money) -> rows.add(new SettlementRow(startMillis, nodeId, money))));
        rows.removeIf(row -> row.money().equals(Money.ZERO));
        return rows;
    }

    /** Passes the rows of the slots that start before {@code millis} to {@code output}, and forgets them. */
    void settleBefore(long millis, HandoffOutput output) {
        if (moneyBySlotAndNodeId.lowerKey(millis) != null) {
            listRows(0, millis).forEach(output::onSettled);
            moneyBySlotAndNodeId.headMap(millis).clear();
        }
    }

    private void addMoney(SettlementRow row, Money money) {
        moneyBySlotAndNodeId
                .computeIfAbsent(row.slotStartMillis(), start -> new TreeMap<>())
                .merge(row.nodeId(), money, Money::plus);
    }
}
