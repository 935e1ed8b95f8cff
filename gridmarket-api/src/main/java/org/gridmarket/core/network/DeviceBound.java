package org.gridmarket.core.network;

import org.gridmarket.core.InputBounds;

/**
 * The most that the import ratings, and the export ratings, of a feeder's devices may add up to. A node's limit bounds only its net flow, so
 * opposite flows of larger devices could overload a line that is no node of its own.
 */
public record DeviceBound(long importWatts, long exportWatts) {
    public static final long UNBOUNDED = InputBounds.MAX_DEVICES_PER_FEEDER * (long) InputBounds.MAX_DEVICE_WATTS;
    public static final DeviceBound NONE = new DeviceBound(UNBOUNDED, UNBOUNDED);

    public DeviceBound {
        InputBounds.checkPower("device import bound", importWatts, 0, UNBOUNDED);
        InputBounds.checkPower("device export bound", exportWatts, 0, UNBOUNDED);
    }

    public long getWatts(Direction direction) {
        return direction == Direction.IMPORT ? importWatts : exportWatts;
    }

    /** Returns the reason for refusing ratings that exceed the bound in {@code direction}. */
    public String describeExcess(Direction direction) {
        return "the " + (direction == Direction.IMPORT ? "import" : "export")
                + " ratings of the feeder's devices would exceed its bound of " + getWatts(direction)
                + " W, which protects lines that the network omits; removed devices count, so to replace a device"
                + " in its home, first set the old one's ratings to 0";
    }
}
