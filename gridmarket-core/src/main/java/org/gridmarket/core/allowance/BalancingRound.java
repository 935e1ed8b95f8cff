package org.gridmarket.core.allowance;

import org.gridmarket.core.state.Codec;

/**
 * A root's latest two-phase transfer of load between the supply slices of its feeders.
 *
 * @param open whether the feeders should prepare. Otherwise the round has been committed
 * @param includedSlots 1 for each slot that the round balances
 * @param levelsWh for every slot, the root's load when it was last balanced. A feeder's target is its share of that
 */
public record BalancingRound(long id, boolean open, SlotValues includedSlots, SlotValues levelsWh) {
    static final BalancingRound NONE = new BalancingRound(0, false, SlotValues.ZEROS, SlotValues.ZEROS);

    public boolean isPreparing(long epochSlot) {
        return open && includedSlots.get(epochSlot) != 0;
    }

    public int getLevelWh(long epochSlot) {
        return (int) levelsWh.get(epochSlot);
    }

    public BalancingRound close() {
        return new BalancingRound(id, false, SlotValues.ZEROS, levelsWh);
    }

    BalancingRound transfer(Codec codec) {
        BalancingRound result = new BalancingRound(
                codec.transfer(id), codec.transfer(open), includedSlots.transfer(codec), levelsWh.transfer(codec));
        return codec.isReading() ? result : this;
    }
}
