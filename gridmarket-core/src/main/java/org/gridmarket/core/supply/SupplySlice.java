package org.gridmarket.core.supply;

import static org.gridmarket.core.allowance.SupplyCurves.WHOLE_SHARE;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.SliceSignal;
import org.gridmarket.core.allowance.SupplyCurves;

/**
 * One slot of a feeder's slice, as a function of the feeder's net import. The slot must have supply.
 *
 * @param minPendingWh the lowest transfer that an open round or a relief trade may still add to {@code transferredWh}, at most 0
 * @param maxPendingWh the highest such transfer, at least 0
 */
record SupplySlice(
        SupplyCurves curves,
        long epochSlot,
        int share,
        long transferredWh,
        long minPendingWh,
        long maxPendingWh,
        int levelWh) {
    /** Less depth than this is not worth a round. */
    private static final int MIN_SHARED_DEPTH_WH = 16;

    /** Rounding can leave each feeder this far short of its exact part of a tranche. */
    static final int ROUNDING_WH = 2;

    static SupplySlice of(SupplyCurves curves, long epochSlot, SliceSignal signal) {
        return new SupplySlice(
                curves,
                epochSlot,
                signal.share(),
                signal.transferredWh().get(epochSlot),
                0,
                0,
                signal.round().getLevelWh(epochSlot));
    }

    /** Returns this slice with a further pending transfer: any part of {@code firstWh}, or else of {@code secondWh}. */
    SupplySlice withPendingTransfer(long firstWh, long secondWh) {
        return new SupplySlice(
                curves,
                epochSlot,
                share,
                transferredWh,
                minPendingWh + Math.min(0, Math.min(firstWh, secondWh)),
                maxPendingWh + Math.max(0, Math.max(firstWh, secondWh)),
                levelWh);
    }

    /** Returns the transferred load after the pending transfer that is worst for a trade in that direction. */
    private long getWorstTransferredWh(boolean importing) {
        return transferredWh + (importing ? minPendingWh : maxPendingWh);
    }

    /** Returns the tranche of the next Wh that is imported or exported at {@code netWh}. */
    int findTranche(long netWh, boolean importing) {
        return curves.findTranche(epochSlot, share, netWh - getWorstTransferredWh(importing) - (importing ? 0 : 1));
    }

    /** Returns the net import at which further imports or exports leave {@code tranche}. */
    long getEdgeWh(int tranche, boolean importing) {
        return getWorstTransferredWh(importing) + getLoadEdgeWh(tranche, importing);
    }

    private long getLoadEdgeWh(int tranche, boolean importing) {
        return importing
                ? curves.getUpperEdgeWh(epochSlot, share, tranche)
                : curves.getLowerEdgeWh(epochSlot, share, tranche);
    }

    /** Returns what a device pays for {@code importWh}. */
    long computeDeviceAmount(long netWh, long importWh) {
        long loadWh = netWh - getWorstTransferredWh(importWh > 0);
        return curves.computeCost(epochSlot, share, loadWh, loadWh + importWh);
    }

    int findLevelTranche() {
        return curves.findTranche(epochSlot, WHOLE_SHARE, levelWh);
    }

    /**
     * Returns the net import at which the feeder has halved the distance from its share of the level to the tranche edge ahead, or
     * doubled that to the edge behind. In the second case its siblings lack the depth that it has gained.
     */
    long computeRequestThresholdWh(boolean importing) {
        long targetWh = SupplyCurves.scale(levelWh, share);
        int tranche = findLevelTranche();
        long distanceWh = Math.min(
                Math.abs(getLoadEdgeWh(tranche, importing) - targetWh) / 2,
                Math.abs(getLoadEdgeWh(tranche, !importing) - targetWh) + MIN_SHARED_DEPTH_WH);
        return transferredWh + targetWh + (importing ? distanceWh : -distanceWh);
    }

    boolean isBalanced(long netWh) {
        return netWh >= computeRequestThresholdWh(false) && netWh <= computeRequestThresholdWh(true);
    }

    /** Returns whether the load at {@code netWh} lies beyond the level's tranche by more than rounding explains. */
    boolean isBeyondTranche(long netWh) {
        return Math.abs(computeOvershootWh(netWh)) > ROUNDING_WH;
    }

    /** Returns by how much the load at {@code netWh} lies above the level's tranche, or below it if negative. */
    long computeOvershootWh(long netWh) {
        int tranche = findLevelTranche();
        long loadWh = netWh - transferredWh;
        return loadWh - IntegerMath.clamp(loadWh, getLoadEdgeWh(tranche, false), getLoadEdgeWh(tranche, true));
    }

    /**
     * Returns the transfer after which {@code demandWh} more import reaches the feeder's share of the level. It ends inside
     * the level's tranche, so no part of it has a negative gain.
     */
    long computeBalancingTransferWh(long netWh, long demandWh) {
        int tranche = findLevelTranche();
        long targetWh = IntegerMath.clamp(
                SupplyCurves.scale(levelWh, share) - demandWh,
                getLoadEdgeWh(tranche, false),
                getLoadEdgeWh(tranche, true));
        return netWh - transferredWh - targetWh;
    }
}
