package org.gridmarket.core.allowance;

import org.gridmarket.core.state.Codec;

/**
 * A root's latest two-phase transfer of load between the supply slices of its feeders.
 *
 * @param open whether the feeders should prepare. Otherwise the round has been committed
 * @param includedSlots 1 for each slot that the round balances
 * @param levelsWh for every slot, the root's load when it was last balanced. A feeder's target is its share of that
 * @param republishedSlots 1 for each slot whose loads have not all been in one tranche since its curve changed. The supplier
 *     was never paid the cost that transfers remove there, so they post no gain
 */
public record BalancingRound(
        long id, boolean open, SlotValues includedSlots, SlotValues levelsWh, SlotValues republishedSlots) {
    static final BalancingRound NONE =
            new BalancingRound(0, false, SlotValues.ZEROS, SlotValues.ZEROS, SlotValues.ZEROS);

    public boolean isPreparing(long epochSlot) {
        return open && includedSlots.get(epochSlot) != 0;
    }

    public int getLevelWh(long epochSlot) {
        return (int) levelsWh.get(epochSlot);
    }

    public boolean isRepublished(long epochSlot) {
        return republishedSlots.get(epochSlot) != 0;
    }

    public BalancingRound close(SlotValues newRepublishedSlots) {
        return new BalancingRound(id, false, SlotValues.ZEROS, levelsWh, newRepublishedSlots);
    }

    BalancingRound transfer(Codec codec) {
        BalancingRound result = new BalancingRound(
                codec.transfer(id),
                codec.transfer(open),
                includedSlots.transfer(codec),
                levelsWh.transfer(codec),
                republishedSlots.transfer(codec));
        return codec.isReading() ? result : this;
    }
}
