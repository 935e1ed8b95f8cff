package org.gridmarket.core.supply;

import static org.gridmarket.core.allowance.SupplyCurves.WHOLE_SHARE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;
import org.gridmarket.core.Apportionment;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.BalancingRound;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.SliceReport;
import org.gridmarket.core.allowance.SliceSignal;
import org.gridmarket.core.allowance.SlotValues;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * A parent's part in the balancing rounds: it sums its children's reports, and divides its own transfers between them. A root
 * also opens and commits the rounds. No round waits for a child that is cut off.
 */
public final class SliceBalancer {
    private final Boundary boundary;
    private final Horizon horizon;
    private final Link link;
    private final RoundBudget budget;
    private Link[] children = new Link[0];

    /** The link's signal as last passed on to the children. */
    private SliceSignal signal;

    private final BitSet reachableChildren = new BitSet();
    private boolean reportDue = true;

    public SliceBalancer(Boundary boundary) {
        this.boundary = boundary;
        horizon = boundary.getHorizon();
        link = boundary.getLink();
        budget = new RoundBudget(horizon.getClock());
        signal = link.getSliceSignal();
    }

    /** Sets the links to the children. A child keeps its index. */
    public void setChildren(Link[] children) {
        this.children = children;
        reportDue = true;
    }

    public void recordChildReport() {
        reportDue = true;
    }

    /** Adopts the link's curves and signal. It must follow every change of either. */
    public void applySignal(Boundary.PriceListener priceListener) {
        SliceSignal oldSignal = signal;
        signal = link.getSliceSignal();
        if (!signal.equals(oldSignal)) {
            signalChildren(oldSignal.round());
            reportDue = true;
        }
        if (signal.share() != oldSignal.share()) {
            ShareDivider.divide(signal.share(), children);
        }
        SupplyCurves curves = link.getCurves();
        long firstEpochSlot = horizon.toEpochSlot(0);
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            long epochSlot = firstEpochSlot + slot;
            if (curves.countTranches(epochSlot) > 0) {
                int price =
                        curves.findPrice(epochSlot, WHOLE_SHARE, signal.round().getLevelWh(epochSlot));
                boundary.setEnergyPrices(slot, price, price, priceListener);
            }
        }
    }

    /** Passes the round on, and commits {@code oldRound} if it has ended. */
    private void signalChildren(BalancingRound oldRound) {
        long firstEpochSlot = horizon.toEpochSlot(0);
        boolean committing = oldRound.open() && !oldRound.equals(signal.round());
        long[][] transferredWh = new long[children.length][horizon.getSlotCount()];
        long[] totalsWh = new long[horizon.getSlotCount()];
        SlotValues[] preparedWh = new SlotValues[children.length];
        for (int index = 0; index < children.length; index++) {
            children[index].getSliceSignal().transferredWh().addTo(transferredWh[index], firstEpochSlot);
            children[index].getSliceSignal().transferredWh().addTo(totalsWh, firstEpochSlot);
            SliceReport report = children[index].getSliceReport();
            preparedWh[index] =
                    committing && report.preparedRoundId() == oldRound.id() ? report.preparedWh() : SlotValues.ZEROS;
        }
        for (int slot = 0; slot < totalsWh.length && children.length > 0; slot++) {
            long epochSlot = firstEpochSlot + slot;
            long netWh = signal.transferredWh().get(epochSlot) - totalsWh[slot];
            if (netWh != 0 || (committing && oldRound.isPreparing(epochSlot))) {
                long[] transfersWh = divideTransfer(preparedWh, epochSlot, netWh);
                for (int index = 0; index < children.length; index++) {
                    transferredWh[index][slot] += transfersWh[index];
                }
            }
        }
        for (int index = 0; index < children.length; index++) {
            children[index].setSliceSignal(new SliceSignal(
                    children[index].getSliceSignal().share(),
                    signal.round(),
                    SlotValues.copyOf(firstEpochSlot, transferredWh[index]),
                    !boundary.canReachRoot()));
        }
    }

    /** Returns the largest parts of the children's prepared transfers that sum to {@code netWh}. */
    private static long[] divideTransfer(SlotValues[] preparedWh, long epochSlot, long netWh) {
        long[] transfersWh = new long[preparedWh.length];
        long excessWh = -netWh;
        for (int index = 0; index < transfersWh.length; index++) {
            transfersWh[index] = preparedWh[index].get(epochSlot);
            excessWh += transfersWh[index];
        }
        int sign = Long.signum(excessWh);
        long[] cutsWh = new long[transfersWh.length];
        long[] maxCutsWh = new long[transfersWh.length];
        Arrays.setAll(maxCutsWh, index -> Math.max(0, sign * transfersWh[index]));
        Apportionment.interpolate(cutsWh, maxCutsWh, Math.abs(excessWh));
        for (int index = 0; index < transfersWh.length; index++) {
            transfersWh[index] -= sign * cutsWh[index];
            excessWh -= sign * cutsWh[index];
        }
        // An excess remains only after a market lost committed entries. The loads must still sum to the net import.
        transfersWh[0] -= excessWh;
        return transfersWh;
    }

    public boolean isReportDue() {
        return reportDue && !hasPrepared(link);
    }

    private boolean hasPrepared(Link reportingLink) {
        return signal.round().open()
                && reportingLink.getSliceReport().preparedRoundId()
                        == signal.round().id();
    }

    /** The upward half of a tick. At a root it changes the link's signal. */
    public void report() {
        boolean cutOff = !boundary.canReachRoot();
        boolean waiting = false;
        for (int index = 0; index < children.length; index++) {
            SliceSignal sent = children[index].getSliceSignal();
            // A child may also have been added since the round was passed on.
            if (sent.cutOff() != cutOff || sent.round().id() != signal.round().id()) {
                children[index].setSliceSignal(sent.withRound(signal.round(), cutOff));
            }
            boolean reachable = children[index].isFresh()
                    && children[index].getSliceReport().weight() > 0;
            reportDue |= reachable != reachableChildren.get(index);
            reachableChildren.set(index, reachable);
            waiting |= reachable && signal.round().open() && !hasPrepared(children[index]);
        }
        if (!isReportDue()) {
            return;
        }
        reportDue = false;
        ShareDivider.divide(signal.share(), children);
        if (!waiting) {
            int oldReachableShare = link.getSliceReport().reachableShare();
            link.setSliceReport(sumReports());
            if (boundary.isRoot()) {
                link.setSliceSignal(signal.withRound(
                        planNextRound(link.getSliceReport().reachableShare() != oldReachableShare), false));
            }
        }
    }

    private SliceReport sumReports() {
        long weight = 0;
        long reachableShare = 0;
        int reachableCount = 0;
        for (int index = 0; index < children.length; index++) {
            SliceReport report = children[index].getSliceReport();
            weight += report.weight();
            if (reachableChildren.get(index)) {
                reachableShare += report.reachableShare();
                reachableCount += report.reachableCount();
            }
        }
        boolean open = signal.round().open();
        return new SliceReport(
                Math.max(1, weight),
                IntegerMath.saturate(Math.max(signal.share(), ShareDivider.sumHeldShares(children))),
                IntegerMath.saturate(reachableShare),
                reachableCount,
                open ? signal.round().id() : 0,
                open ? sumReachable(SliceReport::preparedWh) : SlotValues.ZEROS,
                sumImports(),
                sumReachable(SliceReport::demandsWh),
                sumReachable(SliceReport::requestCounts),
                sumRepublishedCounts());
    }

    /** A child that is cut off cannot confirm that its loads are balanced, so it counts in every republished slot. */
    private SlotValues sumRepublishedCounts() {
        long firstEpochSlot = horizon.toEpochSlot(0);
        long[] counts = new long[horizon.getSlotCount()];
        sumReachable(SliceReport::republishedCounts).addTo(counts, firstEpochSlot);
        if (reachableChildren.cardinality() < children.length) {
            signal.round().republishedSlots().addTo(counts, firstEpochSlot);
        }
        return SlotValues.copyOf(firstEpochSlot, counts);
    }

    /** A child that is cut off leaves the load that it has transferred with its siblings. */
    private SlotValues sumImports() {
        long firstEpochSlot = horizon.toEpochSlot(0);
        long[] sums = new long[horizon.getSlotCount()];
        for (int index = 0; index < children.length; index++) {
            SlotValues importsWh = reachableChildren.get(index)
                    ? children[index].getSliceReport().importsWh()
                    : children[index].getSliceSignal().transferredWh();
            importsWh.addTo(sums, firstEpochSlot);
        }
        return SlotValues.copyOf(firstEpochSlot, sums);
    }

    private SlotValues sumReachable(Function<SliceReport, SlotValues> field) {
        long firstEpochSlot = horizon.toEpochSlot(0);
        long[] sums = new long[horizon.getSlotCount()];
        reachableChildren.stream()
                .forEach(index -> field.apply(children[index].getSliceReport()).addTo(sums, firstEpochSlot));
        return SlotValues.copyOf(firstEpochSlot, sums);
    }

    /** Returns a round for the requested slots, or for all if the reachable feeders have changed. With no slot it is closed. */
    private BalancingRound planNextRound(boolean feedersChanged) {
        SliceReport report = link.getSliceReport();
        long firstEpochSlot = horizon.toEpochSlot(0);
        long[] includedSlots = new long[horizon.getSlotCount()];
        long[] levelsWh = new long[horizon.getSlotCount()];
        signal.round().levelsWh().addTo(levelsWh, firstEpochSlot);
        boolean requested = false;
        boolean exempt = feedersChanged;
        for (int slot = 0; slot < levelsWh.length && report.reachableShare() > 0; slot++) {
            long epochSlot = firstEpochSlot + slot;
            if (link.getCurves().countTranches(epochSlot) > 1
                    && (feedersChanged
                            || report.requestCounts().get(epochSlot) > 0
                            || hasMissedTranche(report, epochSlot))) {
                requested = true;
                exempt |= hasMissedTranche(report, epochSlot);
                includedSlots[slot] = 1;
                levelsWh[slot] = computeLevelWh(report, epochSlot);
            }
        }
        // Only requests stay in the reports, so only they can wait for the budget.
        reportDue = requested && !exempt && !budget.allowsRound();
        if (!requested || reportDue) {
            return signal.round().close(findRepublishedSlots(report));
        }
        budget.consumeRound(report.reachableCount());
        // The clock keeps a root that has lost entries from using an id again.
        return new BalancingRound(
                Math.max(signal.round().id() + 1, horizon.getClock().getRealMillis()),
                true,
                SlotValues.copyOf(firstEpochSlot, includedSlots),
                SlotValues.copyOf(firstEpochSlot, levelsWh),
                findRepublishedSlots(report));
    }

    /** Any report can mark a slot as republished. Only the replies to a round for that slot can clear the mark. */
    private SlotValues findRepublishedSlots(SliceReport report) {
        BalancingRound round = signal.round();
        long[] flags = new long[horizon.getSlotCount()];
        for (int slot = 0; slot < flags.length; slot++) {
            long epochSlot = horizon.toEpochSlot(slot);
            if (report.republishedCounts().get(epochSlot) > 0
                    || (round.isRepublished(epochSlot) && !round.isPreparing(epochSlot))) {
                flags[slot] = 1;
            }
        }
        return SlotValues.copyOf(horizon.toEpochSlot(0), flags);
    }

    /** Only the replies to a round have every feeder's current load, which may lie outside the tranche of the level. */
    private boolean hasMissedTranche(SliceReport report, long epochSlot) {
        return signal.round().isPreparing(epochSlot)
                && link.getCurves()
                                .findTranche(
                                        epochSlot, WHOLE_SHARE, signal.round().getLevelWh(epochSlot))
                        != link.getCurves().findTranche(epochSlot, WHOLE_SHARE, computeLevelWh(report, epochSlot));
    }

    /** Returns the load of the reachable feeders, scaled to the whole tree, plus the demand that fits in its tranche. */
    private int computeLevelWh(SliceReport report, long epochSlot) {
        SupplyCurves curves = link.getCurves();
        long loadWh = scaleToWholeTree(report.importsWh().get(epochSlot), report);
        // Rounding can leave each feeder 2 Wh short of its exact part of a tranche.
        int tranche = curves.findTranche(epochSlot, WHOLE_SHARE, loadWh + 2L * report.reachableCount());
        return IntegerMath.saturate(IntegerMath.clamp(
                loadWh + scaleToWholeTree(report.demandsWh().get(epochSlot), report),
                curves.getLowerEdgeWh(epochSlot, WHOLE_SHARE, tranche),
                curves.getUpperEdgeWh(epochSlot, WHOLE_SHARE, tranche) - 1));
    }

    private static long scaleToWholeTree(long energyWh, SliceReport report) {
        return (long) IntegerMath.saturate(energyWh) * WHOLE_SHARE / report.reachableShare();
    }

    /** Must follow the transfer of the boundary and the children. */
    public void transfer(Codec codec) {
        signal = link.getSliceSignal();
        if (codec.getVersion() > 1) {
            codec.transferBits(reachableChildren);
            budget.transfer(codec);
            reportDue = codec.transfer(reportDue);
        }
    }
}
