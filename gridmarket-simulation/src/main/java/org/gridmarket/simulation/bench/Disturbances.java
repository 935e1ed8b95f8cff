package org.gridmarket.simulation.bench;

/**
 * What happens to the market during a run. Each offset counts from the start of the measured period, or is {@link #NONE}.
 *
 * @param priceHerd whether a price change causes the herd, whose extra commands then move their orders' windows
 * @param slotBoundarySeconds the offset at which the first slot should end
 * @param measuresFlows whether every node reports a measurement every 10 s, from the start of the warm-up
 */
public record Disturbances(
        boolean priceHerd, int slotBoundarySeconds, int windDropSeconds, int stormStartSeconds, boolean measuresFlows) {
    public static final int NONE = -1;

    static final int STORM_SECONDS = 10;
}
