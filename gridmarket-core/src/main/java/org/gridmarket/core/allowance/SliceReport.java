package org.gridmarket.core.allowance;

import org.gridmarket.core.state.Codec;

/**
 * What a child tells its parent about its slice of the {@link SupplyCurves}. The values by slot are sums over the reachable
 * feeders of its subtree.
 *
 * @param weight the summed ratings of all its feeders, by which shares are divided, or 0 before the first report
 * @param heldShare the most share that its feeders can be using
 * @param reachableShare the share of its reachable feeders
 * @param reachableCount the number of those feeders
 * @param preparedRoundId the open round for which it has prepared, or 0. It sends no other report until that round ends
 * @param preparedWh the load that it can give away in that round, or take if negative
 * @param importsWh the load plus the transferred load of the child's signal, so no round changes it. At a feeder it is the net import
 * @param demandsWh the import that limit prices stopped at an edge of a slice, or export if negative
 * @param requestCounts the number of feeders that request a round
 * @param republishedCounts the number of markets that require the slot in {@link BalancingRound#republishedSlots}
 */
public record SliceReport(
        long weight,
        int heldShare,
        int reachableShare,
        int reachableCount,
        long preparedRoundId,
        SlotValues preparedWh,
        SlotValues importsWh,
        SlotValues demandsWh,
        SlotValues requestCounts,
        SlotValues republishedCounts) {
    public static final SliceReport NONE = new SliceReport(
            0, 0, 0, 0, 0, SlotValues.ZEROS, SlotValues.ZEROS, SlotValues.ZEROS, SlotValues.ZEROS, SlotValues.ZEROS);

    SliceReport transfer(Codec codec) {
        SliceReport result = new SliceReport(
                codec.transfer(weight),
                codec.transfer(heldShare),
                codec.transfer(reachableShare),
                codec.transfer(reachableCount),
                codec.transfer(preparedRoundId),
                preparedWh.transfer(codec),
                importsWh.transfer(codec),
                demandsWh.transfer(codec),
                requestCounts.transfer(codec),
                republishedCounts.transfer(codec));
        return codec.isReading() ? result : this;
    }
}
