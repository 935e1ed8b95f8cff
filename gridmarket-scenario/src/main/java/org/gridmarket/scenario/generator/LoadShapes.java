package org.gridmarket.scenario.generator;

/** Synthetic daily shapes of inflexible load, each with a peak of 1, in {@link ScenarioCalendar#ZONE}. */
public final class LoadShapes {
    /** Household demand at each local hour from 00:00 to 24:00. */
    private static final double[] DEMAND_BY_HOUR = {
        0.38, 0.30, 0.27, 0.26, 0.26, 0.28, 0.38, 0.55, 0.60, 0.55, 0.52, 0.52, 0.54, 0.52, 0.51, 0.55, 0.70, 0.90,
        1.00, 0.98, 0.90, 0.81, 0.68, 0.52, 0.38
    };

    private static final double SOLAR_NOON_HOUR = 12.75;
    private static final double SOLAR_HALF_DAY_HOURS = 6.5;

    private LoadShapes() {}

    public static double computeDemand(long millis) {
        double hour = ScenarioCalendar.toLocalHour(millis);
        int index = (int) hour;
        return DEMAND_BY_HOUR[index] + (hour - index) * (DEMAND_BY_HOUR[index + 1] - DEMAND_BY_HOUR[index]);
    }

    public static double computeSolar(long millis) {
        double distance = (ScenarioCalendar.toLocalHour(millis) - SOLAR_NOON_HOUR) / SOLAR_HALF_DAY_HOURS;
        double parabola = Math.max(0, 1 - distance * distance);
        return parabola * parabola;
    }
}
