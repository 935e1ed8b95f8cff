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
 * @param demands the depth that its waiting trades need
 * @param requestCounts the number of feeders that request a round
 * @param republishedCounts the number of markets that require the slot in {@link BalancingRound#republishedSlots}
 * @param knownImportsWh the net import by the last report of every feeder, also of those that are cut off
 * @param suspendedCounts the number of markets that require the slot in {@link BalancingRound#suspendedSlots}
 * @param repairCounts the number of feeders with unbalanced relief or, in a reply to a repairing round, with a load beyond the level's tranche
 * @param receivedShare the share in the child's latest signal
 * @param preparedOffsetsWh how much further than {@code preparedWh} each tranche edge can move in that round
 */
public record SliceReport(
        long weight,
        int heldShare,
        int reachableShare,
        int reachableCount,
        long preparedRoundId,
        SlotValues preparedWh,
        SlotValues importsWh,
        DepthDemands demands,
        SlotValues requestCounts,
        SlotValues republishedCounts,
        SlotValues knownImportsWh,
        SlotValues suspendedCounts,
        SlotValues repairCounts,
        int receivedShare,
        EdgeValues preparedOffsetsWh) {
    public static final SliceReport NONE = new SliceReport(
            0,
            0,
            0,
            0,
            0,
            SlotValues.ZEROS,
            SlotValues.ZEROS,
            DepthDemands.NONE,
            SlotValues.ZEROS,
            SlotValues.ZEROS,
            SlotValues.ZEROS,
            SlotValues.ZEROS,
            SlotValues.ZEROS,
            0,
            EdgeValues.ZEROS);

    SliceReport transfer(Codec codec) {
        long newWeight = codec.transfer(weight);
        int newHeldShare = codec.transfer(heldShare);
        int newReachableShare = codec.transfer(reachableShare);
        int newReachableCount = codec.transfer(reachableCount);
        long newPreparedRoundId = codec.transfer(preparedRoundId);
        SlotValues newPreparedWh = preparedWh.transfer(codec);
        SlotValues newImportsWh = importsWh.transfer(codec);
        SliceReport result = new SliceReport(
                newWeight,
                newHeldShare,
                newReachableShare,
                newReachableCount,
                newPreparedRoundId,
                newPreparedWh,
                newImportsWh,
                demands.transfer(codec),
                requestCounts.transfer(codec),
                republishedCounts.transfer(codec),
                codec.getVersion() > 2 ? knownImportsWh.transfer(codec) : newImportsWh,
                codec.getVersion() > 2 ? suspendedCounts.transfer(codec) : SlotValues.ZEROS,
                codec.getVersion() > 2 ? repairCounts.transfer(codec) : SlotValues.ZEROS,
                codec.getVersion() > 2 ? codec.transfer(receivedShare) : 0,
                preparedOffsetsWh.transfer(codec));
        return codec.isReading() ? result : this;
    }
}
