package org.gridmarket.core.allowance;

import org.gridmarket.core.state.Codec;

/**
 * What a parent tells a child about its slice of the {@link SupplyCurves}.
 *
 * @param share the child's part of {@link SupplyCurves#WHOLE_SHARE}
 * @param transferredWh the total load that committed rounds have moved from the child's slice to other slices
 * @param offsetsWh how much further than {@code transferredWh} those rounds have moved each tranche edge, to serve demand
 * @param cutOff whether an ancestor cannot reach the root, so that no round will come
 */
public record SliceSignal(
        int share, BalancingRound round, SlotValues transferredWh, EdgeValues offsetsWh, boolean cutOff) {
    public static final SliceSignal NONE =
            new SliceSignal(0, BalancingRound.NONE, SlotValues.ZEROS, EdgeValues.ZEROS, false);

    /** The signal that a root starts from. */
    public static final SliceSignal WHOLE =
            new SliceSignal(SupplyCurves.WHOLE_SHARE, BalancingRound.NONE, SlotValues.ZEROS, EdgeValues.ZEROS, false);

    public SliceSignal withRound(BalancingRound newRound, boolean newCutOff) {
        return new SliceSignal(share, newRound, transferredWh, offsetsWh, newCutOff);
    }

    public SliceSignal transfer(Codec codec) {
        SliceSignal result = new SliceSignal(
                codec.transfer(share),
                round.transfer(codec),
                transferredWh.transfer(codec),
                offsetsWh.transfer(codec),
                codec.transfer(cutOff));
        return codec.isReading() ? result : this;
    }
}
