package org.gridmarket.core.supply;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.SliceSignal;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Completes the supplier's payment for a feeder's state of format version 2. That version paid the cost of the load on the slice, and
 * its rounds took back the excess over the merit-order cost. This replaces that cost with the feeder's {@link SupplierPayment}, once a
 * round after the upgrade has measured the import.
 */
final class UpgradeCorrections {
    private final Boundary boundary;
    private final Horizon horizon;
    private final Link link;
    private final Ledger ledger;
    private final FeederSlices slices;

    /** By epoch slot that is not measured yet, the supplier's payment at the upgrade without the cost of the load on the slice. */
    private final NavigableMap<Long, Long> offsetsByEpochSlot = new TreeMap<>();

    // The link's curves and signal as last applied.
    private SupplyCurves curves;
    private SliceSignal signal;

    UpgradeCorrections(Boundary boundary, Ledger ledger, FeederSlices slices) {
        this.boundary = boundary;
        this.ledger = ledger;
        this.slices = slices;
        horizon = boundary.getHorizon();
        link = boundary.getLink();
        curves = link.getCurves();
        signal = link.getSliceSignal();
    }

    boolean isPending(int slot) {
        return offsetsByEpochSlot.containsKey(horizon.toEpochSlot(slot));
    }

    /** Must follow every change of the link's curves or signal. A new curve ends the correction, as it did in version 2. */
    void applySignal() {
        SupplyCurves oldCurves = curves;
        SliceSignal oldSignal = signal;
        curves = link.getCurves();
        signal = link.getSliceSignal();
        offsetsByEpochSlot
                .keySet()
                .removeIf(
                        epochSlot -> epochSlot < horizon.toEpochSlot(0) || !curves.hasSameSteps(oldCurves, epochSlot));
        // Version 2 valued a transfer at its round's price. The upgrade can come before all feeders have that round's
        // result.
        offsetsByEpochSlot.replaceAll((epochSlot, offset) -> {
            SupplySlice oldSlice = SupplySlice.of(curves, epochSlot, oldSignal);
            long transferWh = signal.transferredWh().get(epochSlot) - oldSlice.transferredWh();
            return offset + transferWh * curves.getPrice(oldSlice.findLevelTranche());
        });
    }

    /** Posts the correction of a pending slot whose import has just been measured. It includes the trades since the upgrade. */
    void completePayment(int slot) {
        long epochSlot = horizon.toEpochSlot(slot);
        long transferredWh = signal.transferredWh().get(epochSlot);
        SupplierPayment payment = new SupplierPayment(
                curves, epochSlot, signal, slices.getPayment(slot).reportedWh() - transferredWh);
        long amount = offsetsByEpochSlot.getOrDefault(epochSlot, 0L)
                + payment.computeTotal(slices.getNetWh(slot) - transferredWh);
        offsetsByEpochSlot.remove(epochSlot);
        slices.reduceSupplyCost(slot, ledger.getPaidToSupply(slot) - amount);
    }

    /** Must follow the transfer of the boundary, the ledger and the slices. */
    void transfer(Codec codec) {
        curves = link.getCurves();
        signal = link.getSliceSignal();
        if (codec.getVersion() > 2) {
            codec.transferMap(offsetsByEpochSlot, 0L, offset -> codec.transfer((long) offset));
        } else if (codec.getVersion() == 2 && !boundary.isRoot()) {
            for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
                // Nobody has paid for the imbalance of a republished slot.
                if (slices.hasEdges(slot) && !slices.isRepublishedInVersionTwo(slot)) {
                    long epochSlot = horizon.toEpochSlot(slot);
                    long loadWh = slices.getNetWh(slot) - signal.transferredWh().get(epochSlot);
                    offsetsByEpochSlot.put(
                            epochSlot,
                            ledger.getPaidToSupply(slot) - curves.computeCost(epochSlot, signal.share(), 0, loadWh));
                }
            }
        }
    }
}
