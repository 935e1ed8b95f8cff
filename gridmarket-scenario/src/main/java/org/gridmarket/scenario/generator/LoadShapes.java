package org.gridmarket.scenario.generator;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.gridmarket.core.network.BaseLoad;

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

    /**
     * Returns a load for each of {@code periodStarts}, or none if {@code loads} is empty. A half hour that {@code loads}
     * does not list gets its last load for the same local time of day, or else the nearest earlier time of day.
     */
    public static List<BaseLoad> repeatDaily(List<BaseLoad> loads, LongStream periodStarts) {
        if (loads.isEmpty()) {
            return loads;
        }
        Map<Long, Long> wattsByStart = new HashMap<>();
        NavigableMap<Double, Long> wattsByHour = new TreeMap<>();
        for (BaseLoad load : loads) {
            wattsByStart.put(load.startMillis(), load.watts());
            double hour = ScenarioCalendar.toLocalHour(load.startMillis());
            wattsByHour.put(hour, load.watts());
            wattsByHour.put(hour - 24, load.watts());
        }
        return periodStarts
                .mapToObj(millis -> {
                    long dailyWatts = requireNonNull(wattsByHour.floorEntry(ScenarioCalendar.toLocalHour(millis)))
                            .getValue();
                    return new BaseLoad(millis, wattsByStart.getOrDefault(millis, dailyWatts));
                })
                .toList();
    }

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
