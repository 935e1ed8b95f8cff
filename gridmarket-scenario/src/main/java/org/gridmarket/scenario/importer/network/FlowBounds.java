package org.gridmarket.scenario.importer.network;

import org.gridmarket.core.network.DeviceBound;

/** The most that a set of elements can import, and the most that it can export. Neither is negative. */
record FlowBounds(long importWatts, long exportWatts) {
    static final FlowBounds ZERO = new FlowBounds(0, 0);

    static final FlowBounds UNBOUNDED = new FlowBounds(DeviceBound.UNBOUNDED, DeviceBound.UNBOUNDED);

    FlowBounds min(FlowBounds other) {
        return new FlowBounds(Math.min(importWatts, other.importWatts), Math.min(exportWatts, other.exportWatts));
    }

    /** A direction without a bound keeps none. */
    FlowBounds divide(int count) {
        return new FlowBounds(
                importWatts == DeviceBound.UNBOUNDED ? importWatts : importWatts / count,
                exportWatts == DeviceBound.UNBOUNDED ? exportWatts : exportWatts / count);
    }

    FlowBounds plus(FlowBounds other) {
        return new FlowBounds(importWatts + other.importWatts, exportWatts + other.exportWatts);
    }

    FlowBounds minus(FlowBounds other) {
        return new FlowBounds(importWatts - other.importWatts, exportWatts - other.exportWatts);
    }
}
