package org.gridmarket.scenario.generator;

import java.time.LocalDate;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;

/**
 * Everything that determines a generated scenario.
 *
 * @param scale the size; 1.0 is 4 million devices
 * @param startDate the first day, in {@link ScenarioCalendar#ZONE}
 * @param shortagePercent the share of the requested energy that the limits exclude even with hindsight
 * @param hasLimitPrices whether some silver and bronze orders carry a limit price
 */
public record GeneratorOptions(
        ScenarioKind kind,
        double scale,
        long seed,
        LocalDate startDate,
        int dayCount,
        int shortagePercent,
        boolean hasLimitPrices) {
    public static final int FULL_SCALE_DEVICE_COUNT = 4_000_000;
    static final double MIN_SCALE = 0.000_002;
    static final double MAX_SCALE = 10;

    public GeneratorOptions {
        if (!(scale >= MIN_SCALE && scale <= MAX_SCALE)) {
            throw new InvalidInputException("scale " + scale + " is outside the range 0.000002 to 10");
        }
        ScenarioCalendar.checkDays(startDate, dayCount);
        InputBounds.checkRange("shortage percent", shortagePercent, 0, kind == ScenarioKind.AMPLE ? 0 : 50);
    }

    /** Returns the defaults of {@code kind}. */
    public static GeneratorOptions of(ScenarioKind kind, double scale, long seed) {
        return new GeneratorOptions(
                kind,
                scale,
                seed,
                kind.getDefaultStartDate(),
                kind.getDefaultDayCount(),
                kind.getDefaultShortagePercent(),
                true);
    }

    public GeneratorOptions withStartDate(LocalDate date) {
        return new GeneratorOptions(kind, scale, seed, date, dayCount, shortagePercent, hasLimitPrices);
    }

    public GeneratorOptions withDayCount(int count) {
        return new GeneratorOptions(kind, scale, seed, startDate, count, shortagePercent, hasLimitPrices);
    }

    public GeneratorOptions withShortagePercent(int percent) {
        return new GeneratorOptions(kind, scale, seed, startDate, dayCount, percent, hasLimitPrices);
    }

    public GeneratorOptions withoutLimitPrices() {
        return new GeneratorOptions(kind, scale, seed, startDate, dayCount, shortagePercent, false);
    }

    public int getDeviceCount() {
        return (int) Math.round(scale * FULL_SCALE_DEVICE_COUNT);
    }
}
