package org.gridmarket.simulation.report;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.gridmarket.simulation.statistics.RunStatistics;
import org.gridmarket.simulation.statistics.SlotGrid;

/** The horizontal axis of a chart: evenly spaced points, some of them labelled. */
record Axis(int pointCount, Map<Integer, String> labelsByIndex) {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final int MAX_LABEL_COUNT = 5;

    /** Returns an axis with the points 0% to 100%. */
    static Axis ofPercentiles() {
        Map<Integer, String> labels = new TreeMap<>();
        for (int percent = 0; percent <= 100; percent += 20) {
            labels.put(percent, percent + "%");
        }
        return new Axis(101, labels);
    }

    /** Returns an axis with one point per slot, labelled with UTC hours, and with the date at midnight. */
    static Axis ofSlots(RunStatistics run) {
        SlotGrid grid = run.getGrid();
        long minStepHours = run.getSlotCount() * grid.slotMillis() / HOUR_MILLIS / MAX_LABEL_COUNT + 1;
        long stepHours = LongStream.of(1, 3, 6, 12)
                .filter(hours -> hours >= minStepHours)
                .findFirst()
                .orElse((minStepHours + 23) / 24 * 24);
        Map<Integer, String> labels = new TreeMap<>();
        for (int slotIndex = 0; slotIndex < run.getSlotCount(); slotIndex++) {
            long startMillis = grid.getSlotStartMillis(slotIndex);
            if (startMillis % (stepHours * HOUR_MILLIS) == 0) {
                OffsetDateTime time = Instant.ofEpochMilli(startMillis).atOffset(ZoneOffset.UTC);
                String pattern = time.getHour() == 0 ? "d MMM" : "HH:mm";
                labels.put(slotIndex, time.format(DateTimeFormatter.ofPattern(pattern, Locale.US)));
            }
        }
        return new Axis(run.getSlotCount(), labels);
    }
}
