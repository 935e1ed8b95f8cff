package org.gridmarket.core.supply;

import static org.gridmarket.core.allowance.SupplyCurves.WHOLE_SHARE;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.DepthDemands;
import org.gridmarket.core.allowance.SliceSignal;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.network.Direction;

/** One slot of a feeder's slice after the committed rounds, as a function of the feeder's net import. The slot must have supply. */
record SupplySlice(SupplyCurves curves, long epochSlot, SliceSignal signal, long transferredWh, int levelWh) {
    /** Less depth than this is not worth a round. */
    private static final int MIN_SHARED_DEPTH_WH = 16;

    /** Rounding can leave each feeder this far short of its exact part of a tranche. */
    static final int ROUNDING_WH = 2;

    static SupplySlice of(SupplyCurves curves, long epochSlot, SliceSignal signal) {
        return new SupplySlice(
                curves,
                epochSlot,
                signal,
                signal.transferredWh().get(epochSlot),
                signal.round().getLevelWh(epochSlot));
    }

    private int countEdges() {
        return curves.countTranches(epochSlot) - 1;
    }

    /** Returns the net import at which the slice has {@code edge}. */
    long getPositionWh(int edge) {
        return transferredWh + signal.offsetsWh().get(epochSlot, edge) + scaleEdge(edge, signal.share());
    }

    private long scaleEdge(int edge, int share) {
        return curves.getUpperEdgeWh(epochSlot, share, curves.getFirstTranche(epochSlot) + edge);
    }

    int findLevelTranche() {
        return findTrancheAfter(0);
    }

    /** Returns the tranche of the level after {@code importWh} more. */
    int findTrancheAfter(long importWh) {
        return curves.findTranche(epochSlot, WHOLE_SHARE, levelWh + importWh);
    }

    /** Returns the direction of the trades that move the level toward {@code edge}. */
    private Direction findDirection(int edge) {
        return scaleEdge(edge, WHOLE_SHARE) > levelWh ? Direction.IMPORT : Direction.EXPORT;
    }

    /** Returns {@code share} of the energy from the level to the end of its tranche. */
    private long computeDepthWh(Direction direction, int share) {
        return Math.abs(
                curves.getEndWh(epochSlot, share, findLevelTranche(), direction) - SupplyCurves.scale(levelWh, share));
    }

    /**
     * Returns the net import at which the feeder has halved the distance from its share of the level to the tranche edge ahead, or
     * doubled that to the edge behind. In the second case its siblings lack the depth that it has gained.
     */
    long computeRequestThresholdWh(Direction direction) {
        long distanceWh = Math.min(
                computeDepthWh(direction, signal.share()) / 2,
                computeDepthWh(direction.getOpposite(), signal.share()) + MIN_SHARED_DEPTH_WH);
        return transferredWh + SupplyCurves.scale(levelWh, signal.share()) + direction.getSign() * distanceWh;
    }

    boolean isBalanced(long netWh) {
        return netWh >= computeRequestThresholdWh(Direction.EXPORT)
                && netWh <= computeRequestThresholdWh(Direction.IMPORT)
                && !lacksDepth(netWh);
    }

    /** Returns whether the next Wh at {@code netWh} leaves the level's tranche, although the tree has some of it to spare. */
    boolean lacksDepth(long netWh) {
        for (Direction direction : Direction.BOTH) {
            if (computeOvershootWh(netWh, direction) >= 0
                    && hasSpareDepth(computeDepthWh(direction, WHOLE_SHARE), direction)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the round's demand leaves enough of {@code treeDepthWh} for every feeder to have some. */
    private boolean hasSpareDepth(long treeDepthWh, Direction direction) {
        return treeDepthWh - signal.round().demands().getWh(epochSlot, direction)
                > signal.round().roundingWh();
    }

    /**
     * Returns 1 if a round without a demand may leave the feeder at {@code netWh} none of the level's tranche, so that it could not
     * quote that price. One feeder can bear the rounding of all, but no such round takes its last Wh.
     */
    long computeMinDemandWh(long netWh, Direction direction) {
        long roundingWh = signal.round().roundingWh();
        long sharedDepthWh = computeDepthWh(direction, signal.share());
        boolean mayGetNone =
                sharedDepthWh == 0 || (sharedDepthWh <= roundingWh && computeOvershootWh(netWh, direction) >= 0);
        return mayGetNone && computeDepthWh(direction, WHOLE_SHARE) > roundingWh ? 1 : 0;
    }

    /** Returns whether the load at {@code netWh} lies beyond the level's tranche by more than rounding explains. */
    boolean isBeyondTranche(long netWh) {
        return computeOvershootWh(netWh, Direction.IMPORT) > ROUNDING_WH
                || computeOvershootWh(netWh, Direction.EXPORT) > ROUNDING_WH;
    }

    /** Returns by how much {@code netWh} has left the level's tranche in {@code direction}. It is negative inside it. */
    private long computeOvershootWh(long netWh, Direction direction) {
        SliceEdges edges = new SliceEdges(curves, epochSlot, direction, this::getPositionWh);
        return direction.getSign() * (netWh - edges.getEndWh(findLevelTranche()));
    }

    /** Returns the transfer that brings the load at {@code netWh} to the feeder's share of the level. */
    long computeBalancingTransferWh(long netWh) {
        return netWh - transferredWh - SupplyCurves.scale(levelWh, signal.share());
    }

    /**
     * Returns how much further than the balancing transfer {@code edge} must move. The depth between the level and the edge goes
     * to the demands first, and the rest by share. The edge never passes the net import, so no part of the move has a negative gain.
     */
    long computeOffsetChangeWh(int edge, DepthDemands ownDemands) {
        long offsetWh = signal.offsetsWh().get(epochSlot, edge);
        if (edge >= countEdges()) {
            return -offsetWh;
        }
        Direction direction = findDirection(edge);
        long treeDemandWh = signal.round().demands().getWh(epochSlot, direction);
        if (treeDemandWh == 0) {
            return -offsetWh;
        }
        long treeDepthWh = Math.abs(scaleEdge(edge, WHOLE_SHARE) - levelWh);
        long sharedDepthWh = Math.abs(scaleEdge(edge, signal.share()) - SupplyCurves.scale(levelWh, signal.share()));
        long demandWh = Math.min(treeDemandWh, ownDemands.getWh(epochSlot, direction));
        // Feeders can have used half of their depth without a report, so each offers that much more than its part of
        // the demand.
        long keptWh = Math.max(
                demandWh == 0 && hasSpareDepth(treeDepthWh, direction) ? 1 : 0,
                sharedDepthWh / 2 - IntegerMath.scale(treeDemandWh, signal.share(), WHOLE_SHARE) - ROUNDING_WH);
        return direction.getSign() * (demandWh + keptWh - sharedDepthWh) - offsetWh;
    }
}
