package org.gridmarket.shard.handoff;

import java.util.List;
import org.gridmarket.protocol.control.ImportReceipt;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.v1.ViewProto;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
import org.jspecify.annotations.Nullable;

/**
 * What a shard lacks of a market whose departure it has lost.
 *
 * @param hasLostPostings whether its settlement is incomplete even with {@code finalRows}
 * @param finalRows the ledger rows with which the shard's copy of the market really left, if they are known
 */
record DepartureLoss(
        boolean hasLostEvents,
        boolean hasLostPostings,
        @Nullable List<ViewProto.SettlementRow> finalRows) {

    /** The shard holds the copy that came with {@code arrival}, and that copy has had {@code eventCount} events. */
    static DepartureLoss ofHeldMarket(RecoveryPlan plan, MarketCopy arrival, long eventCount) {
        List<ImportReceipt> receipts = listReceipts(plan, arrival.getMarketId());
        if (receipts.isEmpty() || receipts.get(0).getPreviousArrival().getMoveId() != arrival.getMoveId()) {
            return compareWithNewestCopy(plan, arrival.getMarketId(), eventCount);
        }

        ImportReceipt first = receipts.get(0);
        boolean isCopyBehind = first.getArrival().getArrivalEventCount() != eventCount;
        boolean hasLaterEvents = hasEventsOnSource(receipts.subList(1, receipts.size()));
        return new DepartureLoss(
                isCopyBehind || hasLaterEvents,
                (isCopyBehind && !first.hasLedgerRows()) || hasLaterEvents,
                first.hasLedgerRows() ? ImportReceipts.parseRows(first) : null);
    }

    /** The shard has lost the market's arrival too. */
    static DepartureLoss ofAbsentMarket(RecoveryPlan plan, String marketId) {
        List<ImportReceipt> receipts = listReceipts(plan, marketId);
        boolean hasEvents = hasEventsOnSource(receipts);
        return receipts.isEmpty()
                ? compareWithNewestCopy(plan, marketId, 0)
                : new DepartureLoss(hasEvents, hasEvents, null);
    }

    /** Without a receipt, each event up to the market's last arrival may have been this shard's. */
    private static DepartureLoss compareWithNewestCopy(RecoveryPlan plan, String marketId, long eventCount) {
        boolean differs = plan.getNewestCopiesOrThrow(marketId).getArrivalEventCount() != eventCount;
        return new DepartureLoss(differs, differs, null);
    }

    private static boolean hasEventsOnSource(List<ImportReceipt> receipts) {
        return receipts.stream()
                .anyMatch(receipt -> receipt.getArrival().getArrivalEventCount()
                        != receipt.getPreviousArrival().getArrivalEventCount());
    }

    private static List<ImportReceipt> listReceipts(RecoveryPlan plan, String marketId) {
        return plan.getImportReceiptsList().stream()
                .filter(receipt -> receipt.getArrival().getMarketId().equals(marketId))
                .toList();
    }
}
