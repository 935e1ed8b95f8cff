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

    /** {@code held} has the present event count and ledger hash of the shard's copy. */
    static DepartureLoss ofHeldMarket(RecoveryPlan plan, MarketCopy held) {
        List<ImportReceipt> receipts = listReceipts(plan, held.getMarketId());
        if (receipts.isEmpty() || receipts.get(0).getPreviousArrival().getMoveId() != held.getMoveId()) {
            // Every change up to the market's last arrival may have been this shard's.
            return compareCopies(held, plan.getNewestCopiesOrThrow(held.getMarketId()));
        }

        ImportReceipt first = receipts.get(0);
        DepartureLoss loss = compareCopies(held, first.getArrival());
        if (first.hasLedgerRows()) {
            loss = new DepartureLoss(loss.hasLostEvents, false, ImportReceipts.parseRows(first));
        }
        return loss.addLostArrivals(receipts.subList(1, receipts.size()));
    }

    /** The shard has lost the market's arrival too. */
    static DepartureLoss ofAbsentMarket(RecoveryPlan plan, String marketId) {
        List<ImportReceipt> receipts = listReceipts(plan, marketId);
        return receipts.isEmpty()
                ? compareCopies(MarketCopy.getDefaultInstance(), plan.getNewestCopiesOrThrow(marketId))
                : new DepartureLoss(false, false, null).addLostArrivals(receipts);
    }

    /** Adds what the market did between each of these departures and the arrival before it. */
    private DepartureLoss addLostArrivals(List<ImportReceipt> receipts) {
        List<DepartureLoss> losses = receipts.stream()
                .map(receipt -> compareCopies(receipt.getPreviousArrival(), receipt.getArrival()))
                .toList();
        return new DepartureLoss(
                hasLostEvents || losses.stream().anyMatch(DepartureLoss::hasLostEvents),
                hasLostPostings || losses.stream().anyMatch(DepartureLoss::hasLostPostings),
                finalRows);
    }

    private static DepartureLoss compareCopies(MarketCopy earlier, MarketCopy later) {
        boolean hasEvents = earlier.getArrivalEventCount() != later.getArrivalEventCount();
        return new DepartureLoss(
                hasEvents, hasEvents || earlier.getArrivalLedgerHash() != later.getArrivalLedgerHash(), null);
    }

    private static List<ImportReceipt> listReceipts(RecoveryPlan plan, String marketId) {
        return plan.getImportReceiptsList().stream()
                .filter(receipt -> receipt.getArrival().getMarketId().equals(marketId))
                .toList();
    }
}
