package org.gridmarket.scenario.importer.network;

/** The most that a set of elements can import, and the most that it can export. Neither is negative. */
record FlowBounds(long importWatts, long exportWatts) {
    static final FlowBounds ZERO = new FlowBounds(0, 0);

    FlowBounds plus(FlowBounds other) {
        return new FlowBounds(importWatts + other.importWatts, exportWatts + other.exportWatts);
    }

    FlowBounds minus(FlowBounds other) {
        return new FlowBounds(importWatts - other.importWatts, exportWatts - other.exportWatts);
    }
}
