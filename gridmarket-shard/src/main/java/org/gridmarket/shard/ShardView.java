package org.gridmarket.shard;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.settlement.SettlementCopy;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.HistoryEpochs;
import org.gridmarket.shard.handoff.ShardHandoff;

/**
 * A shard between two entries.
 *
 * @param monotonicMillis the monotonic stamp of the last entry
 * @param historyPosition the end of the history
 * @param lastSettlementPosition the newest of the history's settlement records, which cover the slots that start before
 *     {@code settledBeforeMillis}
 * @param droppedInputCount the inputs that made the engine throw since the last change of the rules version
 */
public record ShardView(
        ShardQueries queries,
        ShardHandoff handoff,
        long monotonicMillis,
        long tickCount,
        long historyPosition,
        HistoryEpochs epochs,
        long lastSettlementPosition,
        long settledBeforeMillis,
        int droppedInputCount) {

    /** Returns the rows of the slots in {@code [fromMillis, toMillis)} that the history does not hold yet. */
    public List<SettlementRow> listOpenSettlement(long fromMillis, long toMillis) {
        List<SettlementRow> rows = new ArrayList<>();
        copyOpenSettlement(fromMillis, toMillis, Integer.MAX_VALUE).drainRows(rows::add);
        rows.addAll(handoff.listAdjustments(fromMillis, toMillis));
        return rows;
    }

    /** {@linkplain ShardQueries#copySettlement Copies} the ledgers' part of {@link #listOpenSettlement}. */
    public SettlementCopy copyOpenSettlement(long fromMillis, long toMillis, int maxSlotCount) {
        return toMillis > settledBeforeMillis
                ? queries.copySettlement(Math.max(fromMillis, settledBeforeMillis), toMillis, maxSlotCount)
                : new SettlementCopy();
    }

    /** Returns a lower bound, from {@code fromMillis} on, for the slots of the present and future open rows, and of lost rows. */
    public long findFirstOpenSlot(long fromMillis) {
        long nowMillis = queries.getMarketMillis();
        long currentSlotMillis = nowMillis - nowMillis % queries.getParameters().getSlotMillis();
        long openMillis = listOpenSettlement(fromMillis, currentSlotMillis).stream()
                .mapToLong(SettlementRow::slotStartMillis)
                .min()
                .orElse(Math.max(fromMillis, currentSlotMillis));
        return Math.min(openMillis, handoff.getSettlementGaps().findNextGapMillis(fromMillis));
    }
}
