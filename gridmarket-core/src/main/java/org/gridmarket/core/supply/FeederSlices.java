package org.gridmarket.core.supply;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.RowMapping;
import org.gridmarket.core.allowance.BalancingRound;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.DepthDemands;
import org.gridmarket.core.allowance.EdgeValues;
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

        void onFillDemandEnded(int slot);

        void onSuspended(int slot);

        /** Returns whether a fill waits for the result of a round in {@code slot}, even one that transfers nothing. */
        boolean isFillWaiting(int slot);

        /** Returns the energy that the free headroom of {@code row} can take. */
        long computeFreeWh(int row);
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

    // A demand counts until its trade has been tried again, so that no round takes granted depth back before that.
    private final WaitingTrades waitingFills = new WaitingTrades();
    private final WaitingTrades waitingReleases = new WaitingTrades();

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

    /** By slot, the supply point's price of the next import, as far as the feeder knows. */
    private int[] treePrices;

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
        treePrices = new int[horizon.getSlotCount()];
        link = boundary.getLink();
        curves = link.getCurves();
        signal = link.getSliceSignal();
    }

    boolean hasEdges(int slot) {
        return curves.countTranches(horizon.toEpochSlot(slot)) > 1;
    }

    SupplySlice getSlice(int slot) {
        return SupplySlice.of(curves, horizon.toEpochSlot(slot), signal);
    }

    /** Returns the slot's edges after the result of the open round and of relief that is worst for a trade in {@code direction}. */
    SliceEdges getEdges(int slot, Direction direction) {
        long epochSlot = horizon.toEpochSlot(slot);
        SupplySlice slice = getSlice(slot);
        int sign = direction.getSign();
        long preparedReliefWh = Math.min(0, sign * reliefLoads.getPreparedWh(epochSlot));
        long unpreparedReliefWh = Math.min(0, sign * reliefLoads.getUnpreparedWh(epochSlot));
        return new SliceEdges(curves, epochSlot, direction, edge -> {
            long pendingWh = Math.min(sign * getPendingMoveWh(slot, slice, edge), preparedReliefWh);
            long positionWh = slice.getPositionWh(edge) + sign * (pendingWh + unpreparedReliefWh);
            // A feeder that has been cut off since before the new curve can have used more of it than its slice.
            return signal.round().isRepublished(epochSlot)
                    ? sign * Math.min(sign * positionWh, sign * getPayment(slot).getPositionWh(edge))
                    : positionWh;
        });
    }

    private long getPendingMoveWh(int slot, SupplySlice slice, int edge) {
        if (signal.round().isPreparing(slice.epochSlot())) {
            SliceReport reply = link.getSliceReport();
            return reply.preparedWh().get(slice.epochSlot())
                    + reply.preparedOffsetsWh().get(slice.epochSlot(), edge);
        }
        // In a suspended slot, no price may be better than that of the last known level.
        return suspendedSlots.get(slot)
                ? slice.computeBalancingTransferWh(reportedWh[slot])
                        + slice.computeOffsetChangeWh(edge, DepthDemands.NONE)
                : 0;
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

    /** Returns whether the slice is not valid until a round has measured the slot's level. Until then it gets no depth. */
    public boolean awaitsLevel(int slot) {
        return suspendedSlots.get(slot);
    }

    /** Returns whether the feeder has a share of the supply, which a new one gets from its first round. */
    public boolean hasShare() {
        return signal.share() > 0;
    }

    /** Returns the price of opposite trades that cross. They need no depth, so it does not depend on the slice. */
    public int getCrossingPrice(int slot) {
        return hasEdges(slot) ? treePrices[slot] : getImportPrice(slot);
    }

    private int getImportPrice(int slot) {
        return boundary.getEnergyPrice(Horizon.toRow(slot, Direction.IMPORT));
    }

    long getNetWh(int slot) {
        return rows.get(Horizon.toRow(slot, Direction.IMPORT), Row.NET_WH);
    }

    /** Updates the slot's prices after a trade beyond its flat limit. The caller refreshes what depends on them. */
    public void recordTrade(int slot) {
        if (hasEdges(slot)) {
            changedSlots.set(slot);
            refreshSlot(slot, Boundary.PriceListener.NONE);
        }
    }

    /** Records one side of a relief trade, after it has moved the net import. */
    void recordRelief(int slot, long importWh) {
        reliefLoads.addTrade(horizon.toEpochSlot(slot), boundary.isRoot() ? 0 : importWh);
        recordTrade(slot);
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

    /**
     * Sets the depth that the order needs from the other feeders' slices, as far as the supply point has it at {@code maxEnergyCost}.
     *
     * @param filledWh the part of {@code energyWh} that the caller is about to fill
     */
    public void requestFillDepth(int order, int row, long energyWh, long filledWh, long maxEnergyCost) {
        int slot = Horizon.toSlot(row);
        if (hasEdges(slot) && !boundary.isRoot()) {
            Direction direction = Horizon.toDirection(row);
            long treeDepthWh = getPayment(slot).computeDepthWh(getNetWh(slot), direction, maxEnergyCost);
            long demandWh = Math.min(energyWh, treeDepthWh) - filledWh;
            if (demandWh > 0) {
                waitingFills.setDemand(horizon.toEpochSlot(slot), direction, order, demandWh);
                reportDemand(slot);
            }
        }
    }

    /** Returns whether the order has requested depth in {@code row} that the supply point has at its limit price. */
    public boolean hasFillDemand(int order, int row) {
        return waitingFills.hasDemand(horizon.toEpochSlot(Horizon.toSlot(row)), Horizon.toDirection(row), order);
    }

    public void updateOrderRows(RowMapping mapping) {
        waitingFills.updateOrderRows(mapping);
        waitingReleases.updateOrderRows(mapping);
    }

    /** Sets the depth that the order's release needs in the row's direction, until {@link #beginReleasePass}. */
    public void requestReleaseDepth(int order, int row, long energyWh) {
        waitingReleases.setDemand(horizon.toEpochSlot(Horizon.toSlot(row)), Horizon.toDirection(row), order, energyWh);
        reportDemand(Horizon.toSlot(row));
    }

    private void reportDemand(int slot) {
        requestedSlots.set(slot);
        reportDue = true;
    }

    /** Must precede a pass over all pending releases, in which those that still wait request their depth again. */
    public void beginReleasePass() {
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            if (waitingReleases.hasDemand(horizon.toEpochSlot(slot))) {
                waitingReleases.removeSlot(horizon.toEpochSlot(slot));
                reportDemand(slot);
            }
        }
    }

    /** Must precede a pass over the queue, in which the orders of the granted slots request the depth that they still need. */
    public void beginQueuePass() {
        for (int slot = heldSlots.nextSetBit(0); slot >= 0; slot = heldSlots.nextSetBit(slot + 1)) {
            if (waitingFills.removeServed(horizon.toEpochSlot(slot))) {
                listener.onFillDemandEnded(slot);
            }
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
        }
        if (signalChanged) {
            addProvisionalSlots(affectedSlots, oldSignal);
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
        if (!suspendedSlots.get(slot)) {
            listener.onSuspended(slot);
        }
        suspendedSlots.set(slot);
        requestedSlots.set(slot);
        reportDue = true;
    }

    /** Adds the suspended and republished slots, whose {@linkplain #getEdges edges} depend on more than a round's transfers. */
    private void addProvisionalSlots(BitSet slots, SliceSignal oldSignal) {
        slots.or(suspendedSlots);
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            long epochSlot = horizon.toEpochSlot(slot);
            if (signal.round().isRepublished(epochSlot) != oldSignal.round().isRepublished(epochSlot)) {
                slots.set(slot);
            }
        }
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
                || hasMovedEdges(epochSlot, oldSignal);
    }

    private boolean hasMovedEdges(long epochSlot, SliceSignal oldSignal) {
        return signal.transferredWh().get(epochSlot)
                        != oldSignal.transferredWh().get(epochSlot)
                || !signal.offsetsWh().hasSameValues(oldSignal.offsetsWh(), epochSlot);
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
        long reduction = oldRound.isRepublished(epochSlot) || round.isRepublished(epochSlot)
                ? 0
                : oldPayment.computeTotal(getNetWh(slot)) - getPayment(slot).computeTotal(getNetWh(slot));
        reduceSupplyCost(slot, reduction);
    }

    void reduceSupplyCost(int slot, long amount) {
        if (amount != 0) {
            listener.onSupplyCostReduced(slot, amount);
        }
    }

    /** Must directly follow the transfer of version 2, which has the feeder's own marks in place of {@link #rescaledSlots}. */
    boolean isRepublishedInVersionTwo(int slot) {
        return rescaledSlots.get(slot) || signal.round().isRepublished(horizon.toEpochSlot(slot));
    }

    /** Accounts for the slot's change from {@code oldSignal}, and returns whether it brings requested depth. */
    private boolean applyResult(int slot, SliceSignal oldSignal) {
        long epochSlot = horizon.toEpochSlot(slot);
        boolean moved = hasMovedEdges(epochSlot, oldSignal);
        if (moved
                || signal.share() != oldSignal.share()
                || signal.round().getLevelWh(epochSlot) != oldSignal.round().getLevelWh(epochSlot)) {
            changedSlots.set(slot);
        }
        if (!oldSignal.round().isPreparing(epochSlot) || !oldSignal.round().isOpenUnlike(signal.round())) {
            return false;
        }
        reliefLoads.commitTransfer(epochSlot);
        waitingFills.countRound(epochSlot);
        reportDue |= link.getSliceReport().repairCounts().get(epochSlot) != 0;
        boolean granted = awaitedSlots.get(slot)
                && (moved || heldSlots.get(slot) || requestedSlots.get(slot) || listener.isFillWaiting(slot));
        // The pass over the queue requests the next round.
        changedSlots.set(slot, !granted && changedSlots.get(slot));
        if (!granted && awaitedSlots.get(slot)) {
            removeDemands(epochSlot);
            listener.onFillDemandEnded(slot);
            reportDemand(slot);
        }
        heldSlots.set(slot, granted);
        awaitedSlots.clear(slot);
        return granted;
    }

    private void prepare() {
        BalancingRound round = signal.round();
        long firstEpochSlot = horizon.toEpochSlot(0);
        long[] preparedWh = new long[horizon.getSlotCount()];
        DepthDemands demands = collectDemands();
        for (int slot = 0; slot < preparedWh.length; slot++) {
            long epochSlot = firstEpochSlot + slot;
            if (round.isPreparing(epochSlot)) {
                if (round.isRepairing(epochSlot)) {
                    reliefLoads.prepareTransfer(epochSlot);
                }
                if (hasEdges(slot)) {
                    preparedWh[slot] = getSlice(slot).computeBalancingTransferWh(getBalancedWh(slot));
                }
                if (round.isSuspended(epochSlot)) {
                    rescaledSlots.clear(slot);
                } else if (!rescaledSlots.get(slot)) {
                    suspendedSlots.clear(slot);
                }
                awaitedSlots.set(slot, waitingFills.hasDemand(epochSlot) || waitingReleases.hasDemand(epochSlot));
                requestedSlots.set(slot, demands.exceeds(round.demands(), epochSlot));
                if (!requestedSlots.get(slot)) {
                    waitingFills.markAnnounced(epochSlot);
                }
            }
        }
        sendReport(
                round.id(),
                SlotValues.copyOf(firstEpochSlot, preparedWh),
                EdgeValues.collectSlots(firstEpochSlot, preparedWh.length, slot -> prepareOffsets(slot, demands)),
                demands);
    }

    private long[] prepareOffsets(int slot, DepthDemands demands) {
        long epochSlot = horizon.toEpochSlot(slot);
        if (!signal.round().isPreparing(epochSlot) || !hasEdges(slot)) {
            return new long[0];
        }
        SupplySlice slice = getSlice(slot);
        long[] changesWh = new long
                [Math.max(
                        curves.countTranches(epochSlot) - 1, signal.offsetsWh().countEdges(epochSlot))];
        Arrays.setAll(changesWh, edge -> slice.computeOffsetChangeWh(edge, demands));
        return changesWh;
    }

    private DepthDemands collectDemands() {
        return DepthDemands.collectDirections(
                direction -> collectValues(slot -> hasEdges(slot) ? computeDemandWh(slot, direction) : 0));
    }

    private long computeDemandWh(int slot, Direction direction) {
        long epochSlot = horizon.toEpochSlot(slot);
        LongSupplier freeWh = () -> listener.computeFreeWh(Horizon.toRow(slot, direction));
        long waitingWh = waitingFills.sumDemandsWh(epochSlot, direction, freeWh)
                + waitingReleases.sumDemandsWh(epochSlot, direction, freeWh);
        return waitingWh > 0
                ? IntegerMath.saturate(waitingWh)
                : getSlice(slot).computeMinDemandWh(getBalancedWh(slot), direction);
    }

    private void removeDemands(long epochSlot) {
        waitingFills.removeSlot(epochSlot);
        waitingReleases.removeSlot(epochSlot);
    }

    /** Sets the slot's prices and flat limits, and requests a round if the slot needs one. */
    private void refreshSlot(int slot, Boundary.PriceListener priceListener) {
        SupplySlice slice = getSlice(slot);
        long netWh = getNetWh(slot);
        SliceEdges importEdges = getEdges(slot, Direction.IMPORT);
        SliceEdges exportEdges = getEdges(slot, Direction.EXPORT);
        int importTranche = importEdges.findTranche(netWh);
        int exportTranche = exportEdges.findTranche(netWh);
        long endWh = importEdges.getEndWh(importTranche);
        long startWh = exportEdges.getEndWh(exportTranche);
        boolean flat = importTranche == exportTranche;
        SupplierPayment payment = getPayment(slot);
        treePrices[slot] = (int) payment.computeAmount(netWh, 1);
        if (!boundary.isRoot()) {
            flat &= importTranche == payment.findTranche();
            long highestWh = Math.min(
                    slice.computeRequestThresholdWh(Direction.IMPORT),
                    payment.getEndWh(payment.findTranche(), Direction.IMPORT));
            long lowestWh = Math.max(
                    slice.computeRequestThresholdWh(Direction.EXPORT),
                    payment.getEndWh(payment.findTranche(), Direction.EXPORT));
            endWh = Math.min(endWh, highestWh + 1);
            startWh = Math.max(startWh, lowestWh - 1);
            if (netWh < lowestWh || netWh > highestWh || slice.lacksDepth(netWh)) {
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

    /** Requests a round for each slot that its last one left unbalanced, such as after a lost message. It also reports the net imports, which the root needs if the feeder is cut off. */
    public void review() {
        reportDue = true;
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
            sendReport(0, SlotValues.ZEROS, EdgeValues.ZEROS, collectDemands());
        }
    }

    private void sendReport(
            long preparedRoundId, SlotValues preparedWh, EdgeValues preparedOffsetsWh, DepthDemands demands) {
        reportDue = false;
        SlotValues importsWh = collectValues(this::getBalancedWh);
        link.setSliceReport(new SliceReport(
                Math.max(1, boundary.getRatingWatts()),
                signal.share(),
                signal.share(),
                1,
                preparedRoundId,
                preparedWh,
                importsWh,
                demands,
                collectFlags(requestedSlots),
                SlotValues.ZEROS,
                importsWh,
                collectFlags(rescaledSlots),
                collectValues(slot -> needsRepair(slot) ? 1 : 0),
                signal.share(),
                preparedOffsetsWh));
    }

    private boolean needsRepair(int slot) {
        long epochSlot = horizon.toEpochSlot(slot);
        return hasEdges(slot)
                && (reliefLoads.hasClosedTrades(epochSlot)
                        || (signal.round().isRepairing(epochSlot)
                                && getSlice(slot).isBeyondTranche(getBalancedWh(slot))));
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
        removeDemands(horizon.toEpochSlot(0));
        reliefLoads.closeSlot(horizon.toEpochSlot(0));
        reportedWh = Arrays.copyOfRange(reportedWh, 1, reportedWh.length + 1);
        treePrices = Arrays.copyOfRange(treePrices, 1, treePrices.length + 1);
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
            if (codec.getVersion() == 2) {
                // That version's demands name no order. The orders request their depth again.
                SlotValues.ZEROS.transfer(codec);
            }
            listSlotSets().forEach(codec::transferBits);
            reportDue = codec.transfer(reportDue);
        }
        if (codec.getVersion() > 2) {
            codec.transferBits(suspendedSlots);
            reportedWh = codec.transfer(reportedWh);
            treePrices = codec.transferDeltas(treePrices);
            waitingFills.transfer(codec);
            waitingReleases.transfer(codec);
            reliefLoads.transfer(codec);
        } else {
            // A feeder that is a root takes part in no round, so its announced import stays 0.
            Arrays.setAll(reportedWh, slot -> boundary.isRoot() ? 0 : getNetWh(slot));
            Arrays.setAll(treePrices, this::getImportPrice);
        }
    }
}
