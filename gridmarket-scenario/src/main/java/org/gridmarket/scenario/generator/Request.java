package org.gridmarket.scenario.generator;

import org.gridmarket.core.Units;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.OrderTerms;

/**
 * What a device finally needs from one order. {@link CommandGenerator} adds the revisions that lead up to it.
 *
 * @param number counts the device's orders of the day from 1
 * @param timeMillis when the order is placed
 */
record Request(Device device, int dayIndex, int number, long timeMillis, OrderTerms terms, boolean isCancelled) {
    /** A request needs at most this share of its window at full power. */
    private static final double MAX_DUTY_CYCLE = 0.8;

    /** Reduces {@code energyWh} to what the device can take in the window with time to spare. */
    static long limitEnergyWh(double energyWh, long powerWatts, long startMillis, long deadlineMillis) {
        return (long) Math.min(
                energyWh, MAX_DUTY_CYCLE * Units.computeEnergyWh(powerWatts, (deadlineMillis - startMillis) / 1000));
    }

    /** Returns the last time from which the whole energy can still be delivered with that much time to spare. */
    long computeLatestStartMillis() {
        double hours = terms.energyWh() / (MAX_DUTY_CYCLE * terms.maxPowerWatts());
        return Math.max(timeMillis, terms.deadlineMillis() - (long) (hours * ScenarioCalendar.HOUR_MILLIS));
    }
}
