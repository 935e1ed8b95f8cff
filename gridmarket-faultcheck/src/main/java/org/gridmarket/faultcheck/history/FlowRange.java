package org.gridmarket.faultcheck.history;

/** A range of net import in watts, with both ends included. */
record FlowRange(long minimumWatts, long maximumWatts) {
    static FlowRange of(long watts) {
        return new FlowRange(watts, watts);
    }

    static FlowRange ofLimits(long importLimitWatts, long exportLimitWatts) {
        return new FlowRange(-exportLimitWatts, importLimitWatts);
    }

    FlowRange plus(FlowRange other) {
        return new FlowRange(minimumWatts + other.minimumWatts, maximumWatts + other.maximumWatts);
    }

    FlowRange extendTo(FlowRange other) {
        return new FlowRange(Math.min(minimumWatts, other.minimumWatts), Math.max(maximumWatts, other.maximumWatts));
    }
}
