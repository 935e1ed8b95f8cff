package org.gridmarket.scenario.generator;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.Locale;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.Direction;

/** A built-in scenario, with its default length and shortage. */
public enum ScenarioKind {
    /** A winter evening and night with import limits that bind at all three levels. */
    EVENING_PEAK(1, 5),
    /** An evening on which the wind forecast collapses at the supply points of about two ninths of the feeders. */
    WIND_DROP(1, 5),
    /** An evening on which a price cut makes all devices amend their orders within ten seconds. */
    HERDING(1, 5),
    /** Scarce evenings behind one substation with up to 600 feeders. */
    HOT_SPOT(4, 20),
    /** Fourteen scarce evenings in changing weather. */
    SCARCE_FORTNIGHT(14, 15),
    /** An evening on which no limit can bind, so that only supply prices shape the schedules. */
    AMPLE(1, 0),
    /** A summer day on which sellers compete with rooftop solar for export capacity, at negative prices. */
    EXPORT_CONGESTION(1, 15);

    private final int defaultDayCount;
    private final int defaultShortagePercent;

    ScenarioKind(int defaultDayCount, int defaultShortagePercent) {
        this.defaultDayCount = defaultDayCount;
        this.defaultShortagePercent = defaultShortagePercent;
    }

    public static ScenarioKind parseName(String name) {
        return Arrays.stream(values())
                .filter(kind -> kind.getName().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("scenario name '" + name + "' is unknown; expected one of "
                        + Arrays.stream(values()).map(ScenarioKind::getName).toList()));
    }

    /** Returns the name on the command line, such as {@code evening-peak}. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public LocalDate getDefaultStartDate() {
        return this == EXPORT_CONGESTION ? LocalDate.of(2027, 6, 15) : LocalDate.of(2027, 1, 12);
    }

    int getDefaultDayCount() {
        return defaultDayCount;
    }

    int getDefaultShortagePercent() {
        return defaultShortagePercent;
    }

    Direction getCongestedDirection() {
        return this == EXPORT_CONGESTION ? Direction.EXPORT : Direction.IMPORT;
    }

    /** Returns the local hour of each day's first supply publication, which precedes the day's orders. */
    int getStartHour() {
        return this == EXPORT_CONGESTION ? 6 : 14;
    }
}
