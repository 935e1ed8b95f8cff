package org.gridmarket.core.allowance;

import org.gridmarket.core.state.Codec;

/** A period inside one slot in which a feeder has a lower capacity than its row. */
public record PartSlotLimit(long startSecond, long endSecond, int capacityWatts) {
    static final PartSlotLimit BLANK = new PartSlotLimit(0, 0, 0);

    public boolean overlaps(long otherStartSecond, long otherEndSecond) {
        return startSecond < otherEndSecond && otherStartSecond < endSecond;
    }

    PartSlotLimit readOrWriteFields(Codec codec) {
        return new PartSlotLimit(
                codec.readOrWriteField(startSecond),
                codec.readOrWriteField(endSecond),
                codec.readOrWriteField(capacityWatts));
    }
}
