package org.gridmarket.simulation.virtual;

import org.gridmarket.core.InputBounds;
import org.gridmarket.core.config.MarketParameters;

/**
 * The settings of a {@link Simulation}.
 *
 * @param parameters replace those of the scenario, and must have the same slot length
 * @param clockSpeed market time over monotonic time; price rounds are {@code 250 * clockSpeed} ms of market time apart
 */
public record SimulationOptions(MarketParameters parameters, int clockSpeed, int threadCount) {
    /**
     * Also the maximum: it leaves four price rounds in a gate of two minutes. See journal/virtual-time.md for the run
     * time and the allocation quality at each speed.
     */
    public static final int DEFAULT_CLOCK_SPEED = 120;

    public SimulationOptions {
        InputBounds.checkRange("clock speed", clockSpeed, 1, DEFAULT_CLOCK_SPEED);
        InputBounds.checkRange("thread count", threadCount, 1, 4096);
    }

    public static SimulationOptions of(MarketParameters parameters) {
        return new SimulationOptions(
                parameters, DEFAULT_CLOCK_SPEED, Runtime.getRuntime().availableProcessors());
    }
}
