package org.gridmarket.core.supply;

import static org.gridmarket.core.allowance.SupplyCurves.WHOLE_SHARE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.gridmarket.core.Apportionment;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.BalancingRound;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.DepthDemands;
import org.gridmarket.core.allowance.EdgeValues;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.SliceReport;
import org.gridmarket.core.allowance.SliceSignal;
import org.gridmarket.core.allowance.SlotValues;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.network.Direction;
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

    /** The link's curves as last applied. */
    private SupplyCurves curves;

    private final BitSet reachableChildren = new BitSet();

    /** Whether the state comes from a format version without {@link BalancingRound#importsWh}, and no round has measured them. */
    private boolean importsUnknown;

    private boolean reportDue = true;

    public SliceBalancer(Boundary boundary) {
        this.boundary = boundary;
        horizon = boundary.getHorizon();
        link = boundary.getLink();
        budget = new RoundBudget(horizon.getClock());
        curves = link.getCurves();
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
        SupplyCurves oldCurves = curves;
        curves = link.getCurves();
        if (boundary.isRoot() && (importsUnknown || !curves.isEqualTo(oldCurves))) {
            suspendSlots(epochSlot ->
                    curves.countTranches(epochSlot) > 1 && (importsUnknown || needsNewLevel(oldCurves, epochSlot)));
        }
        importsUnknown = false;
        SliceSignal oldSignal = signal;
        signal = link.getSliceSignal();
        if (!signal.equals(oldSignal)) {
            signalChildren(oldSignal.round());
            reportDue = true;
        }
        if (signal.share() != oldSignal.share()) {
            ShareDivider.divide(signal.share(), children);
        }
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

    private boolean needsNewLevel(SupplyCurves oldCurves, long epochSlot) {
        BalancingRound round = link.getSliceSignal().round();
        // The children have not resumed trading yet, so the level that was just measured is exact for any curve.
        boolean resuming = signal.round().isSuspended(epochSlot)
                && signal.round().isRepublished(epochSlot)
                && !round.isSuspended(epochSlot);
        return oldCurves.countTranches(epochSlot) > 0
                && !resuming
                && !curves.hasSimilarSteps(
                        oldCurves, epochSlot, round.importsWh().get(epochSlot));
    }

    private void suspendSlots(LongPredicate hasNewCurve) {
        SliceSignal current = link.getSliceSignal();
        BalancingRound round = current.round();
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            if (hasNewCurve.test(horizon.toEpochSlot(slot))) {
                round = round.withNewCurve(horizon.toEpochSlot(slot));
            }
        }
        link.setSliceSignal(current.withRound(round, false));
    }

    /** Passes the round on, and commits {@code oldRound} if it has ended. */
    private void signalChildren(BalancingRound oldRound) {
        long firstEpochSlot = horizon.toEpochSlot(0);
        boolean committing = oldRound.isOpenUnlike(signal.round());
        long[][] transferredWh = new long[children.length][horizon.getSlotCount()];
        long[] totalsWh = new long[horizon.getSlotCount()];
        SliceReport[] replies = new SliceReport[children.length];
        for (int index = 0; index < children.length; index++) {
            children[index].getSliceSignal().transferredWh().addTo(transferredWh[index], firstEpochSlot);
            children[index].getSliceSignal().transferredWh().addTo(totalsWh, firstEpochSlot);
            SliceReport report = children[index].getSliceReport();
            replies[index] = committing && report.preparedRoundId() == oldRound.id() ? report : SliceReport.NONE;
        }
        EdgeValues totalOffsetsWh = EdgeValues.sumSlots(
                firstEpochSlot,
                totalsWh.length,
                Arrays.stream(children)
                        .map(child -> child.getSliceSignal().offsetsWh())
                        .toList());
        long[][][] offsetsWh = new long[totalsWh.length][0][];
        for (int slot = 0; slot < totalsWh.length && children.length > 0; slot++) {
            long epochSlot = firstEpochSlot + slot;
            long netWh = signal.transferredWh().get(epochSlot) - totalsWh[slot];
            if (netWh != 0
                    || (committing && oldRound.isPreparing(epochSlot))
                    || !signal.offsetsWh().hasSameValues(totalOffsetsWh, epochSlot)) {
                long[] transfersWh =
                        divideTransfer(replies, reply -> reply.preparedWh().get(epochSlot), netWh);
                for (int index = 0; index < children.length; index++) {
                    transferredWh[index][slot] += transfersWh[index];
                }
                offsetsWh[slot] = commitOffsets(replies, epochSlot, transfersWh, totalOffsetsWh);
            }
        }
        for (int index = 0; index < children.length; index++) {
            int childIndex = index;
            SliceSignal sent = children[index].getSliceSignal();
            children[index].setSliceSignal(new SliceSignal(
                    sent.share(),
                    signal.round(),
                    SlotValues.copyOf(firstEpochSlot, transferredWh[index]),
                    EdgeValues.collectSlots(
                            firstEpochSlot,
                            offsetsWh.length,
                            slot -> offsetsWh[slot].length == 0
                                    ? sent.offsetsWh().copyValues(firstEpochSlot + slot)
                                    : offsetsWh[slot][childIndex]),
                    !boundary.canReachRoot()));
        }
    }

    /** Commits each edge of the slot by itself, and returns the children's new offsets from their loads after {@code transfersWh}. */
    private long[][] commitOffsets(
            SliceReport[] replies, long epochSlot, long[] transfersWh, EdgeValues totalOffsetsWh) {
        int edgeCount = signal.offsetsWh().countEdges(epochSlot);
        for (int index = 0; index < children.length; index++) {
            edgeCount = Math.max(
                    edgeCount, children[index].getSliceSignal().offsetsWh().countEdges(epochSlot));
            edgeCount = Math.max(edgeCount, replies[index].preparedOffsetsWh().countEdges(epochSlot));
        }
        long netWh = Arrays.stream(transfersWh).sum();
        long[][] offsetsWh = new long[children.length][edgeCount];
        IntStream.range(0, edgeCount).forEach(edge -> {
            long[] movesWh = divideTransfer(
                    replies,
                    reply -> reply.preparedWh().get(epochSlot)
                            + reply.preparedOffsetsWh().get(epochSlot, edge),
                    netWh + signal.offsetsWh().get(epochSlot, edge) - totalOffsetsWh.get(epochSlot, edge));
            for (int index = 0; index < children.length; index++) {
                offsetsWh[index][edge] =
                        children[index].getSliceSignal().offsetsWh().get(epochSlot, edge)
                                + movesWh[index]
                                - transfersWh[index];
            }
        });
        return offsetsWh;
    }

    /** Returns the largest parts of the children's prepared transfers that sum to {@code netWh}. */
    private static long[] divideTransfer(SliceReport[] replies, ToLongFunction<SliceReport> preparedWh, long netWh) {
        long[] transfersWh = new long[replies.length];
        long excessWh = -netWh;
        for (int index = 0; index < transfersWh.length; index++) {
            transfersWh[index] = preparedWh.applyAsLong(replies[index]);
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
                DepthDemands.collectDirections(
                        direction -> sumReachable(report -> report.demands().getValues(direction))),
                sumReachable(SliceReport::requestCounts),
                sumRepublishedCounts(),
                sumKnownImports(),
                sumSuspendedCounts(),
                sumReachable(SliceReport::repairCounts),
                signal.share(),
                open ? sumPreparedOffsets() : EdgeValues.ZEROS);
    }

    private EdgeValues sumPreparedOffsets() {
        return EdgeValues.sumSlots(
                horizon.toEpochSlot(0),
                horizon.getSlotCount(),
                reachableChildren.stream()
                        .mapToObj(index -> children[index].getSliceReport().preparedOffsetsWh())
                        .toList());
    }

    /** A child that is cut off cannot report its import, so it counts in every republished slot. */
    private SlotValues sumRepublishedCounts() {
        return reachableChildren.cardinality() < children.length
                ? signal.round().republishedSlots()
                : sumReachable(SliceReport::republishedCounts);
    }

    /** A level is scaled by the shares in the reports, so a suspension lasts until they are those that were sent. */
    private SlotValues sumSuspendedCounts() {
        boolean dividing = reachableChildren.stream()
                .anyMatch(index -> children[index].getSliceReport().receivedShare()
                        != children[index].getSliceSignal().share());
        return dividing && !signal.round().suspendedSlots().equals(SlotValues.ZEROS)
                ? signal.round().suspendedSlots()
                : sumReachable(SliceReport::suspendedCounts);
    }

    private SlotValues sumKnownImports() {
        long firstEpochSlot = horizon.toEpochSlot(0);
        long[] sums = new long[horizon.getSlotCount()];
        for (Link child : children) {
            child.getSliceReport().knownImportsWh().addTo(sums, firstEpochSlot);
        }
        return SlotValues.copyOf(firstEpochSlot, sums);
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
        BalancingRound round = signal.round();
        SlotValues suspendedSlots = collectFlags(epochSlot -> staysSuspended(report, epochSlot));
        SlotValues urgentSlots = collectFlags(epochSlot -> canBalance(report, epochSlot)
                && (feedersChanged
                        || round.isSuspended(epochSlot)
                        || suspendedSlots.get(epochSlot) != 0
                        || isRoundIncomplete(report, epochSlot)
                        || hasMissedTranche(report, epochSlot)));
        SlotValues requestedSlots = collectFlags(epochSlot -> urgentSlots.get(epochSlot) != 0
                || (canBalance(report, epochSlot)
                        && (report.requestCounts().get(epochSlot) > 0
                                || needsRepair(report, epochSlot)
                                || hasMissedDemand(report, epochSlot))));
        boolean requested = !requestedSlots.equals(SlotValues.ZEROS);
        // Only requests stay in the reports, so only they can wait for the budget.
        reportDue = requested && urgentSlots.equals(SlotValues.ZEROS) && !budget.allowsRound();
        boolean open = requested && !reportDue;

        long[] includedSlots = new long[horizon.getSlotCount()];
        long[] levelsWh = new long[horizon.getSlotCount()];
        long[] importsWh = new long[horizon.getSlotCount()];
        for (int slot = 0; slot < levelsWh.length; slot++) {
            long epochSlot = firstEpochSlot + slot;
            boolean included = open && requestedSlots.get(epochSlot) != 0;
            boolean repairing = needsRepair(report, epochSlot);
            includedSlots[slot] = !included ? 0 : repairing ? BalancingRound.REPAIRING : 1;
            levelsWh[slot] = included ? computeLevelWh(report, epochSlot) : round.getLevelWh(epochSlot);
            importsWh[slot] = (included || round.isPreparing(epochSlot) ? report.knownImportsWh() : round.importsWh())
                    .get(epochSlot);
        }
        DepthDemands demands = DepthDemands.collectDirections(direction -> collectValues(epochSlot -> {
            if (!open || requestedSlots.get(epochSlot) == 0) {
                return round.demands().getWh(epochSlot, direction);
            }
            return suspendedSlots.get(epochSlot) != 0 || needsRepair(report, epochSlot)
                    ? 0
                    : computeDemandWh(report, epochSlot, direction);
        }));
        if (open) {
            budget.consumeRound(report.reachableCount());
        }
        // The clock keeps a root that has lost entries from using an id again.
        return new BalancingRound(
                open || feedersChanged
                        ? Math.max(round.id() + 1, horizon.getClock().getRealMillis())
                        : round.id(),
                open,
                SlotValues.copyOf(firstEpochSlot, includedSlots),
                SlotValues.copyOf(firstEpochSlot, levelsWh),
                collectFlags(epochSlot -> staysRepublished(report, epochSlot)),
                SlotValues.copyOf(firstEpochSlot, importsWh),
                suspendedSlots,
                demands,
                open ? computeRoundingWh(report) : round.roundingWh());
    }

    private SlotValues collectFlags(LongPredicate isSet) {
        return collectValues(epochSlot -> isSet.test(epochSlot) ? 1 : 0);
    }

    private SlotValues collectValues(LongUnaryOperator valueOfEpochSlot) {
        long[] values = new long[horizon.getSlotCount()];
        Arrays.setAll(values, slot -> valueOfEpochSlot.applyAsLong(horizon.toEpochSlot(slot)));
        return SlotValues.copyOf(horizon.toEpochSlot(0), values);
    }

    private boolean canBalance(SliceReport report, long epochSlot) {
        return report.reachableShare() > 0 && curves.countTranches(epochSlot) > 1;
    }

    private boolean needsRepair(SliceReport report, long epochSlot) {
        BalancingRound round = signal.round();
        return round.isSuspended(epochSlot)
                || (report.repairCounts().get(epochSlot) > 0 && !round.isRepairing(epochSlot))
                || isRoundIncomplete(report, epochSlot);
    }

    /** If the level differed from the load, the round commits only part of the transfers, and may leave loads beyond the tranche. */
    private boolean isRoundIncomplete(SliceReport report, long epochSlot) {
        return signal.round().isPreparing(epochSlot)
                && report.repairCounts().get(epochSlot) > 0
                && canBalance(report, epochSlot)
                && hasMissedLevel(report, epochSlot);
    }

    private boolean hasMissedLevel(SliceReport report, long epochSlot) {
        return Math.abs((long) computeLevelWh(report, epochSlot)
                        - signal.round().getLevelWh(epochSlot))
                > computeRoundingWh(report);
    }

    /** Returns whether the round may leave depth where it is not needed, because it began with another demand or level than its replies have. */
    private boolean hasMissedDemand(SliceReport report, long epochSlot) {
        return signal.round().isPreparing(epochSlot)
                && Direction.BOTH.stream().anyMatch(direction -> {
                    long demandWh = computeDemandWh(report, epochSlot, direction);
                    return demandWh != signal.round().demands().getWh(epochSlot, direction)
                            || (demandWh > computeRoundingWh(report) && hasMissedLevel(report, epochSlot));
                });
    }

    private static long computeRoundingWh(SliceReport report) {
        return (long) SupplySlice.ROUNDING_WH * report.reachableCount();
    }

    /** Any report can suspend a slot. Only the replies to a round that began during the suspension can end it. */
    private boolean staysSuspended(SliceReport report, long epochSlot) {
        BalancingRound round = signal.round();
        boolean measured =
                round.isPreparing(epochSlot) && round.suspendedSlots().get(epochSlot) == BalancingRound.MEASURING;
        return curves.countTranches(epochSlot) > 1
                && (report.suspendedCounts().get(epochSlot) > 0 || (round.isSuspended(epochSlot) && !measured));
    }

    /** Only the replies of all feeders to a round for the slot can clear its mark. */
    private boolean staysRepublished(SliceReport report, long epochSlot) {
        return signal.round().isRepublished(epochSlot)
                && (staysSuspended(report, epochSlot)
                        || !signal.round().isPreparing(epochSlot)
                        || report.republishedCounts().get(epochSlot) > 0);
    }

    /** Only the replies to a round have every feeder's current load, which may lie outside the tranche of the level. */
    private boolean hasMissedTranche(SliceReport report, long epochSlot) {
        return signal.round().isPreparing(epochSlot)
                && curves.findTranche(epochSlot, WHOLE_SHARE, signal.round().getLevelWh(epochSlot))
                        != curves.findTranche(epochSlot, WHOLE_SHARE, computeLevelWh(report, epochSlot));
    }

    /** Returns the load of the reachable feeders, scaled to the whole tree. A tranche of which only rounding is left is used up. */
    private int computeLevelWh(SliceReport report, long epochSlot) {
        long loadWh = scaleToWholeTree(report.importsWh().get(epochSlot), report);
        int tranche = curves.findTranche(epochSlot, WHOLE_SHARE, loadWh + computeRoundingWh(report));
        return IntegerMath.saturate(Math.max(loadWh, curves.getLowerEdgeWh(epochSlot, WHOLE_SHARE, tranche)));
    }

    private static long computeDemandWh(SliceReport report, long epochSlot, Direction direction) {
        return IntegerMath.saturate(scaleToWholeTree(report.demands().getWh(epochSlot, direction), report));
    }

    private static long scaleToWholeTree(long energyWh, SliceReport report) {
        return (long) IntegerMath.saturate(energyWh) * WHOLE_SHARE / report.reachableShare();
    }

    /** Must follow the transfer of the boundary and the children. */
    public void transfer(Codec codec) {
        curves = link.getCurves();
        signal = link.getSliceSignal();
        if (codec.getVersion() > 1) {
            codec.transferBits(reachableChildren);
            budget.transfer(codec);
            reportDue = codec.transfer(reportDue);
        }
        importsUnknown = codec.getVersion() <= 2 || codec.transfer(importsUnknown);
    }
}
