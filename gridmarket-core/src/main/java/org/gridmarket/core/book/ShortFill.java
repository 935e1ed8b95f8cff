package org.gridmarket.core.book;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;

/** The power and duration that deliver an energy which is too small for a whole interval at an order's minimum power. */
record ShortFill(int watts, int seconds) {
    /** Returns the longest such fill. Its energy is below {@code energyWh} only if whole seconds cannot give that. */
    static ShortFill of(long energyWh, long minWatts, long maxWatts, int maxSeconds) {
        int seconds = (int) Math.min(maxSeconds, Units.computeMaxSeconds(energyWh, minWatts));
        return seconds == 0
                ? new ShortFill(0, 0)
                : new ShortFill(
                        (int) IntegerMath.clamp(Units.computePowerWatts(energyWh, seconds), minWatts, maxWatts),
                        seconds);
    }

    long getEnergyWh() {
        return Units.computeEnergyWh(watts, seconds);
    }
}
