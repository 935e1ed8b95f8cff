package org.gridmarket.core.allowance;

import java.util.function.Supplier;
import org.gridmarket.core.migration.LegacyEdgeShifts;
import org.gridmarket.core.migration.LegacySlices;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/**
 * What a parent tells a child about its part of the {@link SupplyCurves}.
 *
 * @param share the child's part of {@link SupplyCurves#WHOLE_SHARE}
 * @param targetShare the part that its weight gives it. A feeder releases any more in a {@linkplain Round#movesShares share round}
 * @param transferredWh the total load that has been moved from the child's subtree to the rest of the tree
 * @param cutOff whether an ancestor cannot reach the root
 * @param recoveryVersion it rises when an ancestor has lost entries. That ancestor can commit offers of different rounds together
 */
public record SupplySignal(
        int share, int targetShare, Round round, SlotValues transferredWh, boolean cutOff, long recoveryVersion) {
    public static final SupplySignal NONE = new SupplySignal(0, 0, Round.NONE, SlotValues.ZEROS, false, 0);

    /** The signal that a root starts from. */
    static final SupplySignal WHOLE = new SupplySignal(
            SupplyCurves.WHOLE_SHARE, SupplyCurves.WHOLE_SHARE, Round.NONE, SlotValues.ZEROS, false, 0);

    /**
     * A root's latest transfer of load between shards.
     *
     * @param open whether the feeders should make offers. Otherwise the round has been committed
     * @param levelsWh the tree's reported net import when the round opened, and in a quiet round its requested depth
     * @param spansWh how far the level has moved since the last round, if a rebate awaits that and it has crossed an edge. Load then moves
     *     at the mean price of that span, and otherwise at the level's price
     * @param connected whether every feeder was reachable then
     * @param movesShares whether the feeders release their excess share, with its part of their shard's load, and make no offers
     * @param quiet whether the tree was connected, and only a few devices had traded
     */
    public record Round(
            long id,
            boolean open,
            SlotValues levelsWh,
            SlotValues spansWh,
            boolean connected,
            boolean movesShares,
            boolean quiet) {
        static final Round NONE = new Round(0, false, SlotValues.ZEROS, SlotValues.ZEROS, false, false, false);

        /** Returns the level from which the other shards can still take load that has moved in {@code direction}. */
        public long getBaseLevelWh(long epochSlot, Direction direction) {
            long spanWh = spansWh.get(epochSlot);
            return levelsWh.get(epochSlot) - (open && direction.getSign() * spanWh > 0 ? spanWh : 0);
        }

        public boolean isOpen(long roundId) {
            return open && id == roundId;
        }

        /**
         * Returns whether a parent that has lost entries asks for the child's share, transfers and open offers. The child keeps all three,
         * and ignores the rest of the signal. Such a round has a negative id.
         */
        public boolean isRecovery() {
            return id < 0;
        }

        /** Returns {@code share} of the slot's level. */
        public long computeTargetWh(long epochSlot, int share) {
            return SupplyCurves.scale((int) levelsWh.get(epochSlot), share);
        }
    }

    /** Returns whether the child has a weight, but no share yet. All its trades would have the dearest or the cheapest price. */
    public boolean awaitsShare() {
        return share == 0 && targetShare > 0;
    }

    public SupplySignal withRound(Round newRound, boolean newCutOff) {
        return new SupplySignal(share, targetShare, newRound, transferredWh, newCutOff, recoveryVersion);
    }

    SupplySignal withRecoveryRound(long linkVersion) {
        Round recoveryRound = new Round(-linkVersion, true, round.levelsWh, SlotValues.ZEROS, false, false, false);
        return new SupplySignal(share, targetShare, recoveryRound, transferredWh, cutOff, linkVersion);
    }

    SupplySignal readOrWriteFields(Codec codec, Supplier<LegacyEdgeShifts> shifts) {
        if (!codec.hasFieldsOf(4)) {
            LegacySlices.Signal<SlotValues> stored =
                    LegacySlices.readSignal(codec, SlotValues.ZEROS::readOrWriteFields, shifts.get());
            return new SupplySignal(
                    stored.share(),
                    stored.share(),
                    new Round(0, false, stored.levelsWh(), SlotValues.ZEROS, false, false, false),
                    stored.transferredWh(),
                    stored.cutOff(),
                    0);
        }
        return new SupplySignal(
                codec.readOrWriteField(share),
                codec.readOrWriteField(targetShare),
                new Round(
                        codec.readOrWriteField(round.id),
                        codec.readOrWriteField(round.open),
                        round.levelsWh.readOrWriteFields(codec),
                        codec.hasFieldsOf(5) ? round.spansWh.readOrWriteFields(codec) : SlotValues.ZEROS,
                        codec.readOrWriteField(round.connected),
                        codec.readOrWriteField(round.movesShares),
                        codec.hasFieldsOf(5) && codec.readOrWriteField(round.quiet)),
                transferredWh.readOrWriteFields(codec),
                codec.readOrWriteField(cutOff),
                codec.hasFieldsOf(5) ? codec.readOrWriteField(recoveryVersion) : 0);
    }
}
