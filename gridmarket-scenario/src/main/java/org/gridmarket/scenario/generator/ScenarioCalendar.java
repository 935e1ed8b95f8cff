package org.gridmarket.scenario.generator;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.LongStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.network.BaseLoad;

/** The local days of a generated scenario, with their weather. Habits follow the local clock across clock changes. */
public final class ScenarioCalendar {
    public static final ZoneId ZONE = ZoneId.of("Europe/London");
    static final long HOUR_MILLIS = 3_600_000;
    static final long MINUTE_MILLIS = 60_000;

    /** 10:00 on the next morning, which is after every deadline of a day's orders. */
    private static final int END_HOUR = 34;

    private static final int MAX_DAY_COUNT = 366;

    private final int startHour;
    private final long[] hourStartMillis;
    private final List<Weather> weatherByDay;

    ScenarioCalendar(GeneratorOptions options) {
        startHour = options.kind().getStartHour();
        hourStartMillis = LongStream.rangeClosed(0, 24L * (options.dayCount() + 2))
                .map(hour -> options.startDate()
                        .atStartOfDay()
                        .plusHours(hour)
                        .atZone(ZONE)
                        .toInstant()
                        .toEpochMilli())
                .toArray();
        weatherByDay = Weather.generateDays(options);
    }

    public static void checkDays(LocalDate startDate, int dayCount) {
        InputBounds.checkRange("year of the start date", startDate.getYear(), 1972, 2097);
        InputBounds.checkRange("day count", dayCount, 1, MAX_DAY_COUNT);
    }

    /** Returns the local time of day in hours. */
    static double toLocalHour(long millis) {
        return LocalTime.ofInstant(Instant.ofEpochMilli(millis), ZONE).toSecondOfDay() / 3600.0;
    }

    int getDayCount() {
        return weatherByDay.size();
    }

    long getStartMillis() {
        return toMillis(0, startHour);
    }

    long getEndMillis() {
        return toMillis(getDayCount() - 1, END_HOUR);
    }

    /** Returns the start of every half hour of the scenario. */
    LongStream getPeriodStarts() {
        return LongStream.iterate(
                getStartMillis(), millis -> millis < getEndMillis(), millis -> millis + BaseLoad.PERIOD_MILLIS);
    }

    int getPeriodIndex(long millis) {
        return (int) ((millis - getStartMillis()) / BaseLoad.PERIOD_MILLIS);
    }

    /** Converts a local time to epoch milliseconds. Hours from 24 lie on the next day. */
    long toMillis(int dayIndex, double localHour) {
        int index = 24 * dayIndex + (int) localHour;
        return hourStartMillis[index]
                + (long) ((localHour - (int) localHour) * (hourStartMillis[index + 1] - hourStartMillis[index]));
    }

    Weather getWeather(int dayIndex) {
        return weatherByDay.get(dayIndex);
    }

    /** Returns the weather at an instant. A day's weather lasts until the next day's first supply publication. */
    Weather findWeather(long millis) {
        int dayIndex = 0;
        while (dayIndex + 1 < getDayCount() && toMillis(dayIndex + 1, startHour) <= millis) {
            dayIndex++;
        }
        return getWeather(dayIndex);
    }
}
