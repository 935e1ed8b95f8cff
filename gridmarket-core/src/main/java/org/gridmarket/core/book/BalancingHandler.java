package org.gridmarket.core.book;

import org.gridmarket.core.Units;
import org.gridmarket.core.supply.FeederSlices;

/** Applies the results of a balancing round to a feeder's accounts and queue. */
final class BalancingHandler implements FeederSlices.Listener {
    private final Book book;

    BalancingHandler(Book book) {
        this.book = book;
    }

    @Override
    public void onSupplyCostReduced(int slot, long amount) {
        long[] oldAccounts = book.beginPosting(slot);
        book.ledger.postSupply(slot, -amount);
        book.ledger.postSupplySpread(slot, amount);
        book.emitPosting(slot, oldAccounts, 0);
        // The totals in the summary follow the next scan.
        book.curveTimer.request(ScanPriority.ROUTINE);
    }

    @Override
    public void onDepthGranted(int slot) {
        book.depthWait.retrySlot(slot);
        book.releaseWait.retrySlot(slot);
    }

    /** The curves count an order that only its slice's price stops for as long as it has a demand. */
    @Override
    public void onFillDemandEnded(int slot) {
        for (QueueChanges changes : book.queueChanges) {
            changes.record(slot, slot + 1, 0);
        }
        book.curveTimer.request(ScanPriority.ROUTINE);
    }

    /** No depth arrives during a suspension. A retry stops the timeouts of the trades that wait. */
    @Override
    public void onSuspended(int slot) {
        if (isFillWaiting(slot)) {
            onDepthGranted(slot);
        }
    }

    @Override
    public long computeFreeWh(int row) {
        return Units.computeEnergyWh(book.offers.getFreeWatts(row), book.horizon.getSlotSeconds());
    }

    @Override
    public boolean isFillWaiting(int slot) {
        return book.depthWait.isWaitingIn(slot) || book.releaseWait.isWaitingIn(slot);
    }
}
