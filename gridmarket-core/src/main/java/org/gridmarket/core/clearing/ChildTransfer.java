package org.gridmarket.core.clearing;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.PresentFlows;
import org.gridmarket.core.allowance.ReliefMessage;
import org.gridmarket.core.allowance.Signal;
import org.gridmarket.core.allowance.SlotValues;
import org.gridmarket.core.allowance.SupplySignal;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/** One parent's part in moving a feeder between two parents on its shard. It holds no state. */
public final class ChildTransfer {
    private final Clearing clearing;
    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final ReliefRouter relief;
    private final PledgeRebuild rebuild;

    ChildTransfer(Clearing clearing, AllowanceState allowanceState, ReliefRouter relief, PledgeRebuild rebuild) {
        this.clearing = clearing;
        this.allowanceState = allowanceState;
        this.relief = relief;
        this.rebuild = rebuild;
        horizon = allowanceState.getHorizon();
    }

    /** Sets whether the parent accepts no pledge of the child. It returns the present ones, and first curtails what relies on them. */
    public void setSwitching(String childId, boolean isSwitching) {
        clearing.getChild(childId).isSwitching = isSwitching;
        allowanceState.getCapacity().requestCheck();
        clearing.rebuildSums();
    }

    /** Returns what {@link #setSwitchedWatts} has set. */
    public Map<Long, Long> getSwitchedWatts(String childId) {
        return Collections.unmodifiableMap(clearing.getChild(childId).switchedWattsByRowId);
    }

    /** Makes the child's floor in each gross row cover the allowance that is to leave it with a feeder. */
    public void setSwitchedWatts(String childId, Map<Long, Long> wattsByRowId) {
        clearing.getChild(childId).switchedWattsByRowId.clear();
        clearing.getChild(childId).switchedWattsByRowId.putAll(wattsByRowId);
        clearing.rebuildSums();
    }

    /** See {@link Child#getTransferableWatts}. */
    public long getTransferableWatts(String childId, int row) {
        return clearing.getChild(childId).getTransferableWatts(row);
    }

    /** Returns whether the child holds the current signal, and neither a recovery nor a supply round is open between the two. */
    public boolean isLinkSettled(String childId) {
        Link link = clearing.getChild(childId).getLink();
        SupplySignal.Round round = link.getSupplySignal().round();
        // A child without feeders gets no signal of a round until the next one opens.
        boolean hasCurrentRound = link.getSupplyReport().weight() == 0
                || round.equals(allowanceState.getLink().getSupplySignal().round());
        return link.isIdle()
                && link.hasReceived()
                && !link.isPeerRecovering()
                && !round.open()
                && hasCurrentRound
                && IntStream.range(0, horizon.getRowCount()).noneMatch(rebuild::isRebuilding);
    }

    /** Returns the base flow plus the present flow that the child has last reported for {@code row}. */
    public long getReportedFlowWatts(String childId, int row) {
        Child child = clearing.getChild(childId);
        return child.getForecast()
                        .getPublishedWatts(horizon.getStartMillis(Horizon.toSlot(row)), Horizon.toDirection(row))
                + PresentFlows.readIncoming(child.getLink(), horizon, row);
    }

    public boolean hasReliefParticipants() {
        return relief.hasParticipants();
    }

    public boolean acceptsPledge(int row) {
        return clearing.getPledges().canNet(row);
    }

    /** Returns the children's flow in {@code row} after the cuts that are ordered, and without the lowest {@code cutLevelCount} service levels. */
    public long sumCurtailedFloors(int row, int cutLevelCount) {
        return Arrays.stream(clearing.getChildren())
                .mapToLong(child -> CurtailmentPlanner.computeCurtailedFloor(child, row, cutLevelCount))
                .sum();
    }

    /** Removes a child that has another parent, with its allowance and its base load. */
    public void dropChild(String childId) {
        clearing.removeChild(childId);
        relief.removeChild(childId);
        clearing.rebuildSums();
        clearing.updateForecasts();
    }

    /** Makes a child of {@code source} a child of this market. Its link keeps its totals and versions. */
    public void takeChild(ChildTransfer source, String childId) {
        Codec writer = Codec.createWriter();
        source.clearing.removeChild(childId).getLink().readOrWriteFields(writer);
        source.relief.removeChild(childId);
        source.clearing.rebuildSums();

        List<Long> announcedRowIds = relief.getAnnouncedRowIds();
        clearing.addChildren(List.of(childId));
        Child child = clearing.getChild(childId);
        Link link = child.getLink();
        link.readOrWriteFields(Codec.createReader(ByteBuffer.wrap(writer.drainToArray())));
        link.scaleHeartbeat(clearing.getChildren().length);
        link.setOutgoingRelief(new ReliefMessage(link.getOutgoingRelief().call(), List.of(), announcedRowIds));
        relief.getQuotes().updateChild(child);
        // The former parent's terms may allow sales in a row that is overloaded here, until this market has cleared it.
        for (int row = 0; row < horizon.getRowCount(); row++) {
            int terms = link.getOutgoing(row, Signal.TERMS);
            if (terms != 0) {
                child.setTerms(row, terms | Signal.OVERLOADED);
            }
            // A busy shard must not defer the report that the row is no longer drained.
            clearing.invalidate(row);
        }
        clearing.rebuildSums();
    }

    /**
     * Signals a child that a feeder joins or leaves its subtree. The child must itself release the allowance of one that leaves.
     *
     * @param sign 1 if the feeder joins, and -1 if it leaves
     * @param allowances the feeder's allowance by row
     * @param supply the feeder's share and transfers
     */
    public void shiftSignal(String childId, int sign, long[] allowances, SupplySignal supply) {
        Child child = clearing.getChild(childId);
        Link link = child.getLink();
        for (int row = 0; row < allowances.length; row++) {
            if (allowances[row] > 0) {
                link.addOutgoingLong(row, Signal.GRANTED, sign > 0 ? allowances[row] : 0);
                link.setOutgoing(
                        row, Signal.TARGET, IntegerMath.saturate(child.getTarget(row) + sign * allowances[row]));
            }
        }
        SupplySignal signal = link.getSupplySignal();
        long firstEpochSlot = horizon.toEpochSlot(0);
        long[] transferredWh = new long[horizon.getSlotCount()];
        Arrays.setAll(
                transferredWh,
                slot -> signal.transferredWh().get(firstEpochSlot + slot)
                        + sign * supply.transferredWh().get(firstEpochSlot + slot));
        link.setSupplySignal(new SupplySignal(
                signal.share() + sign * supply.share(),
                signal.targetShare() + sign * supply.targetShare(),
                supply.round(),
                SlotValues.copyOf(firstEpochSlot, transferredWh),
                signal.cutOff(),
                signal.recoveryVersion()));
    }
}
