package org.gridmarket.core.supply;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.BalancingRound;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.Row;
import org.gridmarket.core.allowance.SliceReport;
import org.gridmarket.core.allowance.SliceSignal;
import org.gridmarket.core.allowance.SlotValues;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;

/** A feeder's slices of all slots, and its part in the balancing rounds. It keeps the energy prices of the rows current. */
public final class FeederSlices {
    /** Receives the effects of a balancing round on the feeder's book. */
    public interface Listener {
        /** The supplier has been paid {@code amount} more than the slot's load now costs. The amount may be negative. */
        void onSupplyCostReduced(int slot, long amount);

        /** The depth that an order requested in {@code slot} has arrived, or the slot is no longer suspended. */
        void onDepthGranted(int slot);

        void onRoundEnded(int slot);

        /** Returns whether a fill waits for the result of a round in {@code slot}, even one that transfers nothing. */
        boolean isFillWaiting(int slot);
    }

    private final Boundary boundary;
    private final Horizon horizon;
    private final Table rows;
    private final Link link;
    private final Listener listener;

    /** The link's curves and signal as last applied. They differ from the link's only inside {@link #applySignal}. */
    private SupplyCurves curves;

    private SliceSignal signal;

    /** The epoch slot from which slots have entered the horizon since they were last priced. */
    private long unpricedEpochSlot;

    private SlotValues demandsWh = SlotValues.ZEROS;

    /** The new demand that the last round's level had no room for. A round that follows at once serves it. */
    private SlotValues carriedDemandsWh = SlotValues.ZEROS;

    private final ReliefLoads reliefLoads = new ReliefLoads();
    private final BitSet requestedSlots = new BitSet();

    /** The slots that have changed since their last request. Only they request again, so rounds end when trading does. */
    private final BitSet changedSlots = new BitSet();

    /** The slots that this feeder requires in {@link BalancingRound#suspendedSlots}, because its share has changed. */
    private final BitSet rescaledSlots = new BitSet();

    /** The slots whose slice is not valid after a new curve or share, until a round opens with the exact level. */
    private final BitSet suspendedSlots = new BitSet();

    /** By slot, {@link SupplierPayment#reportedWh}. */
    private long[] reportedWh;

    /** The slots whose demand the open round is to meet. */
    private final BitSet awaitedSlots = new BitSet();

    /** The slots with granted depth that no pass over the queue has seen. */
    private final BitSet heldSlots = new BitSet();

    private boolean reportDue = true;

    public FeederSlices(Boundary boundary, Listener listener) {
        this.boundary = boundary;
        this.listener = listener;
        horizon = boundary.getHorizon();
        rows = boundary.getRows();
        reportedWh = new long[horizon.getSlotCount()];
        link = boundary.getLink();
        curves = link.getCurves();
        signal = link.getSliceSignal();
    }

    boolean hasEdges(int slot) {
        return curves.countTranches(horizon.toEpochSlot(slot)) > 1;
    }

    SupplySlice getSlice(int slot) {
        long epochSlot = horizon.toEpochSlot(slot);
        long preparedWh =
                signal.round().open() ? link.getSliceReport().preparedWh().get(epochSlot) : 0;
        if (suspendedSlots.get(slot) && !signal.round().isPreparing(epochSlot)) {
            // No price may be better than that of the last known level.
            preparedWh = SupplySlice.of(curves, epochSlot, signal).computeBalancingTransferWh(reportedWh[slot], 0);
        }
        return SupplySlice.of(curves, epochSlot, signal)
                .withPendingTransfer(preparedWh, reliefLoads.getPreparedWh(epochSlot))
                .withPendingTransfer(reliefLoads.getUnpreparedWh(epochSlot), 0);
    }

    SupplierPayment getPayment(int slot) {
        return new SupplierPayment(curves, horizon.toEpochSlot(slot), signal, reportedWh[slot]);
    }

    /**
     * Returns whether fills and releases in {@code slot} must wait for a round. A feeder that is cut off trades on, and so does one
     * without a share, whose slice has no depth to sell.
     */
    public boolean isSuspended(int slot) {
        return suspendedSlots.get(slot) && hasShare() && boundary.canReachRoot();
    }

    /** Returns whether the feeder has a share of the supply, which a new one gets from its first round. */
    public boolean hasShare() {
        return signal.share() > 0;
    }

    long getNetWh(int slot) {
        return rows.get(Horizon.toRow(slot, Direction.IMPORT), Row.NET_WH);
    }

    /** Updates the slot's prices after a trade beyond its flat limit. The caller refreshes what depends on them. */
    void recordTrade(int slot) {
        changedSlots.set(slot);
        refreshSlot(slot, Boundary.PriceListener.NONE);
    }

    /** Records one side of a relief trade, after it has moved the net import. */
    void recordRelief(int slot, long importWh) {
        reliefLoads.addTrade(horizon.toEpochSlot(slot), boundary.isRoot() ? 0 : importWh);
        if (hasEdges(slot)) {
            recordTrade(slot);
        }
    }

    /** Requests a repairing round for the relief that the feeder has traded. The other side must have traded or given up. */
    public void closeRelief() {
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            long epochSlot = horizon.toEpochSlot(slot);
            if (reliefLoads.getOpenWh(epochSlot) != 0) {
                reliefLoads.closeTrades(epochSlot);
                reportDue = true;
            }
        }
    }

    /** Returns the net import that balancing rounds count. */
    private long getBalancedWh(int slot) {
        return getNetWh(slot) - reliefLoads.getUnpreparedWh(horizon.toEpochSlot(slot));
    }

    /** Requests {@code energyWh} more at the present price in the row's direction, from the other feeders' slices. */
    public void requestDepth(int row, long energyWh) {
        int slot = Horizon.toSlot(row);
        if (hasEdges(slot) && !boundary.isRoot() && !suspendedSlots.get(slot)) {
            long[] values = new long[horizon.getSlotCount()];
            demandsWh.addTo(values, horizon.toEpochSlot(0));
            values[slot] =
                    IntegerMath.saturate(values[slot] + Horizon.toDirection(row).getSign() * energyWh);
            demandsWh = SlotValues.copyOf(horizon.toEpochSlot(0), values);
            requestedSlots.set(slot);
            reportDue = true;
        }
    }

    /** Adopts the link's curves and signal. It must follow every change of either. */
    public void applySignal(Boundary.PriceListener priceListener) {
        SupplyCurves oldCurves = curves;
        SliceSignal oldSignal = signal;
        curves = link.getCurves();
        signal = link.getSliceSignal();
        boolean curvesChanged = !curves.isEqualTo(oldCurves);
        boolean signalChanged = !signal.equals(oldSignal);
        long firstEpochSlot = horizon.toEpochSlot(0);
        int firstNewSlot = (int) IntegerMath.clamp(unpricedEpochSlot - firstEpochSlot, 0, horizon.getSlotCount());
        unpricedEpochSlot = firstEpochSlot + horizon.getSlotCount();
        if (!curvesChanged && !signalChanged && firstNewSlot == horizon.getSlotCount()) {
            return;
        }
        BitSet grantedSlots = (BitSet) suspendedSlots.clone();
        BitSet affectedSlots = signalChanged ? findAffectedSlots(oldSignal) : new BitSet();
        for (int slot = 0; curvesChanged && slot < horizon.getSlotCount(); slot++) {
            if (!curves.hasSameSteps(oldCurves, firstEpochSlot + slot)) {
                recordNewCurve(slot, oldCurves);
            }
        }
        for (int slot = affectedSlots.nextSetBit(0); slot >= 0; slot = affectedSlots.nextSetBit(slot + 1)) {
            correctPayment(slot, oldSignal);
            if (applyResult(slot, oldSignal)) {
                grantedSlots.set(slot);
            }
            suspendIfRequired(slot, oldSignal);
        }
        reportDue |= signal.share() != oldSignal.share();
        if (signal.round().isOpenUnlike(oldSignal.round())) {
            prepare();
        } else if (!signal.round().open()) {
            carriedDemandsWh = SlotValues.ZEROS;
        }
        affectedSlots.set(curvesChanged ? 0 : firstNewSlot, horizon.getSlotCount());
        for (int slot = affectedSlots.nextSetBit(0); slot >= 0; slot = affectedSlots.nextSetBit(slot + 1)) {
            if (curves.countTranches(firstEpochSlot + slot) > 0) {
                refreshSlot(slot, priceListener);
            }
        }
        grantedSlots.andNot(suspendedSlots);
        for (int slot = grantedSlots.nextSetBit(0); slot >= 0; slot = grantedSlots.nextSetBit(slot + 1)) {
            listener.onDepthGranted(slot);
        }
    }

    private void recordNewCurve(int slot, SupplyCurves oldCurves) {
        changedSlots.set(slot);
        long epochSlot = horizon.toEpochSlot(slot);
        if (!hasEdges(slot)) {
            suspendedSlots.clear(slot);
            rescaledSlots.clear(slot);
        } else if (signal.round().isRepublished(epochSlot)
                && !curves.hasSimilarSteps(
                        oldCurves, epochSlot, signal.round().importsWh().get(epochSlot))) {
            // This feeder may have been cut off while the root suspended the slot.
            suspendSlot(slot);
        }
    }

    private void suspendIfRequired(int slot, SliceSignal oldSignal) {
        // Round 0 carries the first shares of a tree, which has no load yet.
        if (signal.share() != oldSignal.share() && signal.round().id() != 0) {
            rescaledSlots.set(slot);
        }
        if (rescaledSlots.get(slot)
                || suspendedSlots.get(slot)
                || signal.round().isSuspended(horizon.toEpochSlot(slot))) {
            suspendSlot(slot);
        }
    }

    private void suspendSlot(int slot) {
        suspendedSlots.set(slot);
        requestedSlots.set(slot);
        reportDue = true;
    }

    private BitSet findAffectedSlots(SliceSignal oldSignal) {
        BitSet slots = new BitSet();
        long firstEpochSlot = horizon.toEpochSlot(0);
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            if (curves.countTranches(firstEpochSlot + slot) > 1 && isAffected(firstEpochSlot + slot, oldSignal)) {
                slots.set(slot);
            }
        }
        return slots;
    }

    private boolean isAffected(long epochSlot, SliceSignal oldSignal) {
        return signal.share() != oldSignal.share()
                || oldSignal.round().isPreparing(epochSlot)
                || signal.round().isPreparing(epochSlot)
                || signal.round().isSuspended(epochSlot)
                || signal.round().importsWh().get(epochSlot)
                        != oldSignal.round().importsWh().get(epochSlot)
                || signal.round().getLevelWh(epochSlot) != oldSignal.round().getLevelWh(epochSlot)
                || signal.transferredWh().get(epochSlot)
                        != oldSignal.transferredWh().get(epochSlot);
    }

    /** Posts the difference that the new signal makes to the supplier's payment. */
    private void correctPayment(int slot, SliceSignal oldSignal) {
        long epochSlot = horizon.toEpochSlot(slot);
        BalancingRound round = signal.round();
        BalancingRound oldRound = oldSignal.round();
        SupplierPayment oldPayment = new SupplierPayment(curves, epochSlot, oldSignal, reportedWh[slot]);
        if ((round.isPreparing(epochSlot) && round.isOpenUnlike(oldRound))
                || (oldRound.isPreparing(epochSlot) && oldRound.isOpenUnlike(round))) {
            reportedWh[slot] = link.getSliceReport().importsWh().get(epochSlot);
        }
        long reduction = oldPayment.computeReduction(getPayment(slot), getNetWh(slot));
        if (reduction != 0 && !oldRound.isRepublished(epochSlot) && !round.isRepublished(epochSlot)) {
            listener.onSupplyCostReduced(slot, reduction);
        }
    }

    /** Accounts for the slot's change from {@code oldSignal}, and returns whether it brings requested depth. */
    private boolean applyResult(int slot, SliceSignal oldSignal) {
        long epochSlot = horizon.toEpochSlot(slot);
        SupplySlice before = SupplySlice.of(curves, epochSlot, oldSignal);
        SupplySlice after = SupplySlice.of(curves, epochSlot, signal);
        long transferWh = after.transferredWh() - before.transferredWh();
        if (transferWh != 0 || after.share() != before.share() || after.levelWh() != before.levelWh()) {
            changedSlots.set(slot);
        }
        if (!oldSignal.round().isPreparing(epochSlot) || !oldSignal.round().isOpenUnlike(signal.round())) {
            return false;
        }
        reliefLoads.commitTransfer(epochSlot);
        listener.onRoundEnded(slot);
        reportDue |= link.getSliceReport().repairCounts().get(epochSlot) != 0;
        boolean granted = awaitedSlots.get(slot)
                && (transferWh != 0 || oldSignal.round().isRepairing(epochSlot) || listener.isFillWaiting(slot));
        // Another round would take granted depth back before an order can use it.
        changedSlots.set(slot, !granted && changedSlots.get(slot));
        if (!granted && awaitedSlots.get(slot)) {
            requestedSlots.set(slot);
            reportDue = true;
        }
        heldSlots.set(slot, granted);
        awaitedSlots.clear(slot);
        return granted;
    }

    private void prepare() {
        BalancingRound round = signal.round();
        long firstEpochSlot = horizon.toEpochSlot(0);
        long[] preparedWh = new long[horizon.getSlotCount()];
        long[] unmetDemandsWh = new long[horizon.getSlotCount()];
        demandsWh.addTo(unmetDemandsWh, firstEpochSlot);
        for (int slot = 0; slot < preparedWh.length; slot++) {
            long epochSlot = firstEpochSlot + slot;
            if (round.isPreparing(epochSlot)) {
                long demandWh = (demandsWh.get(epochSlot) != 0 ? demandsWh : carriedDemandsWh).get(epochSlot);
                unmetDemandsWh[slot] = 0;
                if (round.isRepairing(epochSlot)) {
                    reliefLoads.prepareTransfer(epochSlot);
                }
                if (hasEdges(slot)) {
                    SupplySlice slice = SupplySlice.of(curves, epochSlot, signal);
                    preparedWh[slot] = slice.computeBalancingTransferWh(
                            getBalancedWh(slot), round.isRepairing(epochSlot) ? 0 : demandWh);
                    unmetDemandsWh[slot] = slice.computeOvershootWh(getBalancedWh(slot) - preparedWh[slot] + demandWh);
                }
                if (round.isSuspended(epochSlot)) {
                    rescaledSlots.clear(slot);
                } else if (!rescaledSlots.get(slot)) {
                    suspendedSlots.clear(slot);
                }
                awaitedSlots.set(slot, demandWh != 0);
                requestedSlots.clear(slot);
            }
        }
        carriedDemandsWh = collectValues(
                slot -> round.isPreparing(firstEpochSlot + slot) && demandsWh.get(firstEpochSlot + slot) != 0
                        ? unmetDemandsWh[slot]
                        : 0);
        demandsWh = collectValues(slot -> round.isPreparing(firstEpochSlot + slot) ? 0 : unmetDemandsWh[slot]);
        sendReport(
                round.id(),
                SlotValues.copyOf(firstEpochSlot, preparedWh),
                SlotValues.copyOf(firstEpochSlot, unmetDemandsWh));
    }

    /** Sets the slot's prices and flat limits, and requests a round if the slot needs one. */
    private void refreshSlot(int slot, Boundary.PriceListener priceListener) {
        SupplySlice slice = getSlice(slot);
        long netWh = getNetWh(slot);
        int importTranche = slice.findTranche(netWh, true);
        int exportTranche = slice.findTranche(netWh, false);
        long endWh = slice.getEdgeWh(importTranche, true);
        long startWh = slice.getEdgeWh(exportTranche, false);
        boolean flat = importTranche == exportTranche;
        if (!boundary.isRoot()) {
            SupplierPayment payment = getPayment(slot);
            flat &= importTranche == payment.findTranche();
            long highestWh = Math.min(slice.computeRequestThresholdWh(true), payment.getEdgeWh(true));
            long lowestWh = Math.max(slice.computeRequestThresholdWh(false), payment.getEdgeWh(false));
            endWh = Math.min(endWh, highestWh + 1);
            startWh = Math.max(startWh, lowestWh - 1);
            if (netWh < lowestWh || netWh > highestWh) {
                flat = false;
                requestRound(slot);
            }
        }
        setFlatLimit(Horizon.toRow(slot, Direction.IMPORT), flat, endWh);
        setFlatLimit(Horizon.toRow(slot, Direction.EXPORT), flat, -startWh);
        boundary.setEnergyPrices(slot, curves.getPrice(importTranche), curves.getPrice(exportTranche), priceListener);
    }

    private void setFlatLimit(int row, boolean flat, long netWh) {
        rows.set(row, Row.FLAT_LIMIT_WH, flat ? IntegerMath.saturate(netWh) : Integer.MIN_VALUE);
    }

    private void requestRound(int slot) {
        if (changedSlots.get(slot)
                && !requestedSlots.get(slot)
                && !signal.round().isPreparing(horizon.toEpochSlot(slot))) {
            changedSlots.clear(slot);
            requestedSlots.set(slot);
            reportDue = true;
        }
    }

    /** Returns the granted depth that a pass over the queue has left unused, by a round without this demand. */
    public void returnUnusedDepth() {
        requestedSlots.or(heldSlots);
        reportDue |= !heldSlots.isEmpty();
        heldSlots.clear();
    }

    /** Requests a round for each slot that its last one left unbalanced, such as after a lost message. */
    public void review() {
        closeRelief();
        for (int slot = 0; slot < horizon.getSlotCount() && !boundary.isRoot(); slot++) {
            if (hasEdges(slot) && !getSlice(slot).isBalanced(getNetWh(slot))) {
                changedSlots.set(slot);
                requestRound(slot);
            }
        }
    }

    public boolean isReportDue() {
        return reportDue && !signal.round().open();
    }

    public void report() {
        if (isReportDue()) {
            sendReport(0, SlotValues.ZEROS, demandsWh);
        }
    }

    private void sendReport(long preparedRoundId, SlotValues preparedWh, SlotValues reportedDemandsWh) {
        reportDue = false;
        long firstEpochSlot = horizon.toEpochSlot(0);
        SlotValues importsWh =
                collectValues(slot -> curves.countTranches(firstEpochSlot + slot) > 1 ? getBalancedWh(slot) : 0);
        link.setSliceReport(new SliceReport(
                Math.max(1, boundary.getRatingWatts()),
                signal.share(),
                signal.share(),
                1,
                preparedRoundId,
                preparedWh,
                importsWh,
                reportedDemandsWh,
                collectFlags(requestedSlots),
                SlotValues.ZEROS,
                importsWh,
                collectFlags(rescaledSlots),
                collectValues(slot -> needsRepair(slot) ? 1 : 0),
                signal.share()));
    }

    private boolean needsRepair(int slot) {
        long epochSlot = horizon.toEpochSlot(slot);
        return hasEdges(slot)
                && (reliefLoads.hasClosedTrades(epochSlot)
                        || (signal.round().isPreparing(epochSlot)
                                && SupplySlice.of(curves, epochSlot, signal).isBeyondTranche(getBalancedWh(slot))));
    }

    private SlotValues collectFlags(BitSet slots) {
        return slots.isEmpty() ? SlotValues.ZEROS : collectValues(slot -> slots.get(slot) ? 1 : 0);
    }

    private SlotValues collectValues(IntToLongFunction valueOfSlot) {
        long[] values = new long[horizon.getSlotCount()];
        Arrays.setAll(values, valueOfSlot);
        return SlotValues.copyOf(horizon.toEpochSlot(0), values);
    }

    public void closeSlot() {
        listSlotSets().forEach(slots -> Bits.shiftDown(slots, 1));
        Bits.shiftDown(suspendedSlots, 1);
        reliefLoads.closeSlot(horizon.toEpochSlot(0));
        reportedWh = Arrays.copyOfRange(reportedWh, 1, reportedWh.length + 1);
    }

    private List<BitSet> listSlotSets() {
        return List.of(requestedSlots, changedSlots, rescaledSlots, awaitedSlots, heldSlots);
    }

    /** Must follow the transfer of the boundary. */
    public void transfer(Codec codec) {
        curves = link.getCurves();
        signal = link.getSliceSignal();
        if (codec.getVersion() > 1) {
            unpricedEpochSlot = codec.transfer(unpricedEpochSlot);
            demandsWh = demandsWh.transfer(codec);
            listSlotSets().forEach(codec::transferBits);
            reportDue = codec.transfer(reportDue);
        }
        if (codec.getVersion() > 2) {
            codec.transferBits(suspendedSlots);
            reportedWh = codec.transfer(reportedWh);
            carriedDemandsWh = carriedDemandsWh.transfer(codec);
            reliefLoads.transfer(codec);
        } else {
            Arrays.setAll(reportedWh, this::getNetWh);
        }
    }
}
