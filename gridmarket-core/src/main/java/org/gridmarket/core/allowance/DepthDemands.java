package org.gridmarket.core.allowance;

import java.util.function.Function;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/** By epoch slot and direction, the energy that waits for the depth of other feeders' slices. No value is negative. */
public record DepthDemands(SlotValues importsWh, SlotValues exportsWh) {
    public static final DepthDemands NONE = new DepthDemands(SlotValues.ZEROS, SlotValues.ZEROS);

    public static DepthDemands collectDirections(Function<Direction, SlotValues> valuesOfDirection) {
        return new DepthDemands(valuesOfDirection.apply(Direction.IMPORT), valuesOfDirection.apply(Direction.EXPORT));
    }

    public SlotValues getValues(Direction direction) {
        return direction == Direction.IMPORT ? importsWh : exportsWh;
    }

    public long getWh(long epochSlot, Direction direction) {
        return getValues(direction).get(epochSlot);
    }

    /** Returns whether the slot has more demand than in {@code other}, in either direction. */
    public boolean exceeds(DepthDemands other, long epochSlot) {
        return importsWh.get(epochSlot) > other.importsWh.get(epochSlot)
                || exportsWh.get(epochSlot) > other.exportsWh.get(epochSlot);
    }

    DepthDemands transfer(Codec codec) {
        SlotValues newImportsWh = importsWh.transfer(codec);
        if (codec.getVersion() <= 2) {
            // That version has one signed value for both directions. Queued orders request their depth again.
            return NONE;
        }
        DepthDemands result = new DepthDemands(newImportsWh, exportsWh.transfer(codec));
        return codec.isReading() ? result : this;
    }
}
