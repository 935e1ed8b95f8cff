package org.gridmarket.core.allowance;

import java.util.function.Supplier;
import org.gridmarket.core.migration.LegacyEdgeShifts;
import org.gridmarket.core.migration.LegacySlices;
import org.gridmarket.core.state.Codec;

/**
 * What a child tells its parent about the supply that its subtree uses.
 *
 * @param weight the summed ratings of its feeders, by which shares are divided
 * @param heldShare the share that its feeders trade on
 * @param cutOffShare the part of it at feeders that are cut off, and so cannot learn of a lower one
 * @param importsWh the net import, by the last report of every feeder
 * @param roundId the latest round that it has answered
 * @param offeredWh the load that it can give away in that round, or take if negative. In a share round, the load of {@code releasedShare}
 * @param releasedShare the share that it has stopped trading on in that round
 * @param hasExcessShare whether a reachable feeder holds more than its target
 * @param transferredWh in the answer to a {@linkplain SupplySignal.Round#isRecovery recovery round}, the transfers that it has received
 * @param requestsRound whether a load has changed since that answer, or a feeder has missed the round
 * @param requestedWh the net import that orders with a limit price would add if their shards had the depth
 * @param hasClaims whether a reachable feeder has a claim to a rebate
 * @param traderCount about the number of devices that have recently traded at reachable feeders, if the tree is on several shards
 */
public record SupplyReport(
        long weight,
        int heldShare,
        int cutOffShare,
        SlotValues importsWh,
        long roundId,
        SlotValues offeredWh,
        int releasedShare,
        boolean hasExcessShare,
        SlotValues transferredWh,
        boolean requestsRound,
        SlotValues requestedWh,
        boolean hasClaims,
        int traderCount) {
    static final SupplyReport NONE = new SupplyReport(
            0,
            0,
            0,
            SlotValues.ZEROS,
            0,
            SlotValues.ZEROS,
            0,
            false,
            SlotValues.ZEROS,
            false,
            SlotValues.ZEROS,
            false,
            0);

    /** Returns a report of an earlier format, which requests a round. */
    static SupplyReport createUpgraded(long weight, int heldShare, SlotValues importsWh) {
        return new SupplyReport(
                weight,
                heldShare,
                0,
                importsWh,
                0,
                SlotValues.ZEROS,
                0,
                false,
                SlotValues.ZEROS,
                true,
                SlotValues.ZEROS,
                false,
                0);
    }

    SupplyReport readOrWriteFields(Codec codec, Supplier<LegacyEdgeShifts> shifts) {
        if (!codec.hasFieldsOf(4)) {
            LegacySlices.Report<SlotValues> stored =
                    LegacySlices.readReport(codec, SlotValues.ZEROS::readOrWriteFields, shifts.get());
            return createUpgraded(stored.weight(), stored.heldShare(), stored.importsWh());
        }
        return new SupplyReport(
                codec.readOrWriteField(weight),
                codec.readOrWriteField(heldShare),
                codec.readOrWriteField(cutOffShare),
                importsWh.readOrWriteFields(codec),
                codec.readOrWriteField(roundId),
                offeredWh.readOrWriteFields(codec),
                codec.readOrWriteField(releasedShare),
                codec.readOrWriteField(hasExcessShare),
                transferredWh.readOrWriteFields(codec),
                codec.readOrWriteField(requestsRound),
                codec.hasFieldsOf(5) ? requestedWh.readOrWriteFields(codec) : SlotValues.ZEROS,
                codec.hasFieldsOf(5) && codec.readOrWriteField(hasClaims),
                codec.hasFieldsOf(5) ? codec.readOrWriteField(traderCount) : 0);
    }
}
