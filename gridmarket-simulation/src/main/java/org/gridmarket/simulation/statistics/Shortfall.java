package org.gridmarket.simulation.statistics;

import org.gridmarket.core.network.Direction;

/**
 * An ended order that received less than it requested.
 *
 * @param watts the most power that the order could take in {@code [startMillis, endMillis)}
 * @param requestedWh at most what the other orders of the device left of its rating
 */
record Shortfall(
        Direction direction,
        long startMillis,
        long endMillis,
        long watts,
        long minWatts,
        int limitPrice,
        long requestedWh,
        long servedWh,
        EarlierRevisions earlier) {

    /** The most that the order requested, and what it had booked, before its last terms applied from {@code endMillis}. */
    record EarlierRevisions(long endMillis, long requestedWh, long servedWh) {}
}
