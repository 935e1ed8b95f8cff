package org.gridmarket.simulation.virtual;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.market.MarketMessage;
import org.gridmarket.core.market.ShardOutput;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.scenario.result.FillSink;
import org.gridmarket.simulation.statistics.ShardStatistics;
import org.jspecify.annotations.Nullable;

/** Passes a shard's output to the statistics and, where present, to the result files and the audit. */
final class ShardRecorder implements ShardOutput {
    private final ShardStatistics statistics;
    private final @Nullable FillSink fills;
    private final @Nullable ShardAudit audit;
    private final List<SettlementRow> settlement = new ArrayList<>();

    /** Sums the slot that is closing, since every feeder yields a row for each of its ancestors. */
    private final Map<String, Money> closingByNodeId = new HashMap<>();

    private long closingSlotStartMillis;
    private long eventCount;

    ShardRecorder(ShardStatistics statistics, @Nullable FillSink fills, @Nullable ShardAudit audit) {
        this.statistics = statistics;
        this.fills = fills;
        this.audit = audit;
    }

    @Override
    public long onEvent(DeviceEvent event) {
        statistics.addEvent(event);
        if (fills != null) {
            fills.addEvent(event);
        }
        if (audit != null) {
            audit.addEvent(event);
        }
        return eventCount++;
    }

    @Override
    public void onMessage(MarketMessage message) {
        throw new IllegalStateException(
                "market '" + message.recipientId() + "' is not on the shard of its supply point");
    }

    @Override
    public void onSettled(SettlementRow row) {
        statistics.addSettlement(row);
        if (audit != null) {
            audit.addSettlement(row);
        }
        if (fills != null) {
            if (row.slotStartMillis() != closingSlotStartMillis) {
                flushClosingSlot();
                closingSlotStartMillis = row.slotStartMillis();
            }
            closingByNodeId.merge(row.nodeId(), row.money(), Money::plus);
        }
    }

    @Override
    public boolean acceptsPostings() {
        return audit != null;
    }

    @Override
    public void onPosting(Posting posting) {
        if (audit != null) {
            audit.addPosting(posting);
        }
    }

    List<SettlementRow> getSettlement() {
        flushClosingSlot();
        return settlement;
    }

    private void flushClosingSlot() {
        closingByNodeId.forEach(
                (nodeId, money) -> settlement.add(new SettlementRow(closingSlotStartMillis, nodeId, money)));
        closingByNodeId.clear();
    }
}
