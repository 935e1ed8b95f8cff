package org.gridmarket.scenario.generator;

import java.util.ArrayList;
import java.util.List;

/**
 * One day's weather.
 *
 * @param heatingFactor the demand for space heating, relative to a typical winter day
 * @param windFactor wind output as a share of its capacity
 * @param solarFactor solar output at noon as a share of its capacity
 */
record Weather(double heatingFactor, double windFactor, double solarFactor) {
    /** The share of a day's anomaly that persists into the next day. */
    private static final double PERSISTENCE = 0.6;

    static List<Weather> generateDays(GeneratorOptions options) {
        RandomSource random = new RandomSource(options.seed(), "weather", "");
        boolean isSummer = options.kind() == ScenarioKind.EXPORT_CONGESTION;
        double meanWind = options.kind() == ScenarioKind.WIND_DROP ? 0.85 : 0.45;
        List<Weather> days = new ArrayList<>();
        double coldAnomaly = 0;
        double windAnomaly = 0;
        while (days.size() < options.dayCount()) {
            coldAnomaly = random.nextNormal(PERSISTENCE * coldAnomaly, 0.12);
            windAnomaly = random.nextNormal(PERSISTENCE * windAnomaly, 0.15);
            days.add(new Weather(
                    (isSummer ? 0.2 : 1) * StrictMath.exp(coldAnomaly),
                    Math.max(0.05, Math.min(1, meanWind + windAnomaly)),
                    isSummer ? random.nextUniform(0.85, 1) : random.nextUniform(0.02, 0.15)));
        }
        return List.copyOf(days);
    }
}
