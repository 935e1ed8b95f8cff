package org.gridmarket.simulation.statistics;

import org.gridmarket.core.network.Direction;

/**
 * An ended order that received less than it requested.
 *
 * @param watts the most power that the order could take in {@code [startMillis, endMillis)}
 */
record Shortfall(
        Direction direction,
        long startMillis,
        long endMillis,
        long watts,
        long minWatts,
        int limitPrice,
        long requestedWh,
        long servedWh) {}
