package org.gridmarket.simulation.device;

import org.gridmarket.core.network.Device;

/**
 * A heat pump in a home with one thermal mass, on a winter day. It orders the energy that brings the home to its
 * setpoint by the end of a three-hour window. It preheats when that window is cheaper than the next, and coasts when it
 * is dearer.
 */
final class HeatPump extends DeviceModel {
    private static final long WINDOW_MILLIS = 3 * HOUR_MILLIS;
    private static final double MAX_SETPOINT_OFFSET_KELVIN = 1;

    /** The steady difference between indoors and outdoors that rated power sustains. */
    private static final double RATED_LIFT_KELVIN = 35;

    private final double timeConstantHours;
    private double indoorCelsius;

    HeatPump(Device device, long fleetSeed, long startMillis) {
        super(device, fleetSeed, startMillis);
        timeConstantHours = drawUniform(Variate.SIZE, 0, 25, 50);
        indoorCelsius = getSetpointCelsius() + drawUniform(Variate.INITIAL_STATE, 0, -0.5, 0.5);
    }

    private double getSetpointCelsius() {
        return drawUniform(Variate.SETPOINT, 0, 19, 21);
    }

    /** Returns 1 degree at 03:00 UTC and 7 degrees at 15:00. */
    private static double getOutdoorCelsius(long timeMillis) {
        return 4 + 3 * Math.cos(2 * Math.PI * (toHours(timeMillis % DAY_MILLIS) - 15) / 24);
    }

    @Override
    void integrate(long fromMillis, long toMillis, int importWatts) {
        double steadyCelsius = getOutdoorCelsius((fromMillis + toMillis) / 2)
                + RATED_LIFT_KELVIN * importWatts / Math.max(1, maxImportWatts);
        indoorCelsius = steadyCelsius + (indoorCelsius - steadyCelsius) * computeDecay(toMillis - fromMillis);
    }

    private double computeDecay(long millis) {
        return Math.exp(-toHours(millis) / timeConstantHours);
    }

    @Override
    Demand computeDemand(long nowMillis, PriceOutlook prices) {
        long deadlineMillis = getWindowEndMillis(nowMillis, WINDOW_MILLIS);
        double targetCelsius = getSetpointCelsius()
                + MAX_SETPOINT_OFFSET_KELVIN * computePreheatFactor(nowMillis, deadlineMillis, prices);
        double decay = computeDecay(deadlineMillis - nowMillis);
        double steadyCelsius = (targetCelsius - indoorCelsius * decay) / (1 - decay);
        double duty = (steadyCelsius - getOutdoorCelsius((nowMillis + deadlineMillis) / 2)) / RATED_LIFT_KELVIN;
        return Demand.buyAtAnyPrice(
                Math.min(1, duty) * maxImportWatts * toHours(deadlineMillis - nowMillis), deadlineMillis);
    }

    /** Returns 1 if the next window is at least 100 pounds per MWh dearer than this one, down to -1 for the reverse. */
    private double computePreheatFactor(long nowMillis, long deadlineMillis, PriceOutlook prices) {
        if (isInHerd(nowMillis)) {
            return 1;
        }
        double rise = prices.computeMeanPrice(deadlineMillis, deadlineMillis + WINDOW_MILLIS)
                - prices.computeMeanPrice(nowMillis, deadlineMillis);
        return Double.isNaN(rise) ? 0 : Math.max(-1, Math.min(1, rise / 10_000));
    }

    @Override
    double getStoredLevel() {
        return indoorCelsius;
    }
}
