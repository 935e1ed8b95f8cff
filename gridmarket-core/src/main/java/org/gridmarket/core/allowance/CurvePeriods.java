package org.gridmarket.core.allowance;

import org.gridmarket.core.state.Codec;

/**
 * A root's division of each slot's trades into <i>periods</i>, each of which it settles with the supplier on one curve. It is
 * the same in the whole tree. Ids ascend, and {@link #NO_PERIOD} stands for all trades that need no further correction.
 *
 * @param lastId rises with every change of the curves, and is the id of the periods that the change starts
 * @param firstEpochSlot the root has settled every earlier slot
 * @param currentIds by slot, the period to which new trades belong
 * @param firstUnsettledIds by slot, the earliest period whose accounts the root still needs
 */
public record CurvePeriods(long lastId, long firstEpochSlot, SlotValues currentIds, SlotValues firstUnsettledIds) {
    public static final long NO_PERIOD = 0;
    public static final CurvePeriods NONE = new CurvePeriods(NO_PERIOD, 0, SlotValues.ZEROS, SlotValues.ZEROS);

    public CurvePeriods withFirstEpochSlot(long newFirstEpochSlot) {
        return new CurvePeriods(lastId, newFirstEpochSlot, currentIds, firstUnsettledIds);
    }

    public CurvePeriods readOrWriteFields(Codec codec) {
        CurvePeriods result = new CurvePeriods(
                codec.readOrWriteField(lastId),
                codec.readOrWriteField(firstEpochSlot),
                currentIds.readOrWriteFields(codec),
                firstUnsettledIds.readOrWriteFields(codec));
        return codec.isReading() ? result : this;
    }
}
