package org.gridmarket.core.mixed;

/** A part of the workload. Each seed enables a random subset, so that rare combinations occur and the exclusions stay narrow. */
enum Feature {
    SELLS(75),
    RELIEF(60),
    MINIMUM_POWERS(60),
    LIMIT_PRICES(65),
    AMENDMENTS(80),
    PART_SLOTS(40),
    TRANCHES(75),
    REPUBLICATIONS(35),
    DERATINGS(70),
    OUTAGES(35),
    /** Limits below the base load, which make a capacity negative. */
    OVERLOADS(35),
    FORECASTS(20),
    MARGINS(15),
    REMOVALS(30),
    HOLDBACK(40),
    /** The advance share and the shadow price. */
    ADVANCE_SHARE(25),
    DEADBAND(60),
    /** Jumps of the market clock to a gate or to the end of a slot while faults are active. */
    TIME_JUMPS(35),
    MESSAGE_FAULTS(85),
    CLOCK_SKEW(20),
    /** Changes of leader, and restarts from a snapshot. */
    RESTARTS(35),
    MOVES(25),
    RECOVERIES(20),
    MEASUREMENTS(25),
    /** New, rerated and retired markets. */
    NETWORK_CHANGES(25),
    /** Switches of feeders to another parent. */
    SWITCHES(30),
    /** New ratings, minimum powers and owners. */
    DEVICE_CHANGES(25),
    /** Shards that defer work, as they do under load. */
    BUSY_SHARDS(35);

    final int percent;

    Feature(int percent) {
        this.percent = percent;
    }
}
