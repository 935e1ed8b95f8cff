package org.gridmarket.core.allowance;

import org.gridmarket.core.state.Codec;

/**
 * A root's latest two-phase transfer of load between the supply slices of its feeders.
 *
 * @param open whether the feeders should prepare. Otherwise the round has been committed
 * @param includedSlots 1 or {@link #REPAIRING} for each slot that the round balances
 * @param levelsWh for every slot, the root's load when it was last balanced. A feeder's target is its share of that
 * @param republishedSlots 1 for each slot whose import some feeder has not reported since its curve changed. A new value in
 *     {@code importsWh} may then stem from trades on the old curve, so it does not change the supplier's payment
 * @param importsWh for every slot, the tree's net import by each feeder's last report before a round for that slot
 * @param suspendedSlots {@link #MEASURING} or {@link #AWAITING_ROUND} for each slot in which trades wait for a new level
 * @param demands for every slot, the demand for depth that its last round served, on the scale of the level
 * @param roundingWh the most by which the feeders' whole Wh together can miss a tranche edge
 */
public record BalancingRound(
        long id,
        boolean open,
        SlotValues includedSlots,
        SlotValues levelsWh,
        SlotValues republishedSlots,
        SlotValues importsWh,
        SlotValues suspendedSlots,
        DepthDemands demands,
        long roundingWh) {
    /** The round serves no demand in the slot, so that all loads reach the level's tranche after a suspension or relief. */
    public static final int REPAIRING = 2;

    /** The slot was suspended when the open round began, so the replies to that round give its exact import. */
    public static final int MEASURING = 1;

    /** The slot was suspended after the latest round began. */
    public static final int AWAITING_ROUND = 2;

    static final BalancingRound NONE = new BalancingRound(
            0,
            false,
            SlotValues.ZEROS,
            SlotValues.ZEROS,
            SlotValues.ZEROS,
            SlotValues.ZEROS,
            SlotValues.ZEROS,
            DepthDemands.NONE,
            0);

    public boolean isPreparing(long epochSlot) {
        return open && includedSlots.get(epochSlot) != 0;
    }

    public boolean isRepairing(long epochSlot) {
        return open && includedSlots.get(epochSlot) == REPAIRING;
    }

    public int getLevelWh(long epochSlot) {
        return (int) levelsWh.get(epochSlot);
    }

    public boolean isRepublished(long epochSlot) {
        return republishedSlots.get(epochSlot) != 0;
    }

    public boolean isSuspended(long epochSlot) {
        return suspendedSlots.get(epochSlot) != 0;
    }

    /** Returns whether this round is open and {@code other} is a different or a closed round. */
    public boolean isOpenUnlike(BalancingRound other) {
        return open && !(other.open && other.id == id);
    }

    /** Returns this round with {@code epochSlot} marked as republished and suspended. */
    public BalancingRound withNewCurve(long epochSlot) {
        return new BalancingRound(
                id,
                open,
                includedSlots,
                levelsWh,
                republishedSlots.withValue(epochSlot, 1),
                importsWh,
                suspendedSlots.get(epochSlot) == MEASURING
                        ? suspendedSlots
                        : suspendedSlots.withValue(epochSlot, AWAITING_ROUND),
                demands,
                roundingWh);
    }

    BalancingRound transfer(Codec codec) {
        long newId = codec.transfer(id);
        boolean newOpen = codec.transfer(open);
        SlotValues newIncludedSlots = includedSlots.transfer(codec);
        SlotValues newLevelsWh = levelsWh.transfer(codec);
        BalancingRound result = new BalancingRound(
                newId,
                newOpen,
                newIncludedSlots,
                newLevelsWh,
                republishedSlots.transfer(codec),
                codec.getVersion() > 2 ? importsWh.transfer(codec) : newLevelsWh,
                codec.getVersion() > 2 ? suspendedSlots.transfer(codec) : SlotValues.ZEROS,
                codec.getVersion() > 2 ? demands.transfer(codec) : DepthDemands.NONE,
                codec.getVersion() > 2 ? codec.transfer(roundingWh) : 0);
        return codec.isReading() ? result : this;
    }
}
