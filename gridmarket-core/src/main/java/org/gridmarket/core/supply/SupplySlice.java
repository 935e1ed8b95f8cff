package org.gridmarket.core.supply;

import static org.gridmarket.core.allowance.SupplyCurves.WHOLE_SHARE;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.SliceSignal;
import org.gridmarket.core.allowance.SupplyCurves;

/**
 * One slot of a feeder's slice, as a function of the feeder's net import. The slot must have supply.
 *
 * @param preparedWh the transfer that an open round may commit in whole, in part or not at all
 */
record SupplySlice(SupplyCurves curves, long epochSlot, int share, long transferredWh, long preparedWh, int levelWh) {
    /** Less depth than this is not worth a round. */
    private static final int MIN_SHARED_DEPTH_WH = 16;

    static SupplySlice of(SupplyCurves curves, long epochSlot, SliceSignal signal, long preparedWh) {
        return new SupplySlice(
                curves,
                epochSlot,
                signal.share(),
                signal.transferredWh().get(epochSlot),
                preparedWh,
                signal.round().getLevelWh(epochSlot));
    }

    /** Returns the transferred load after the result of the open round that is worst for a trade in that direction. */
    private long getWorstTransferredWh(boolean importing) {
        return transferredWh + (importing ? Math.min(0, preparedWh) : Math.max(0, preparedWh));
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
