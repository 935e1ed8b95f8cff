package org.gridmarket.core.mixed;

import static org.gridmarket.core.fixture.TestGrid.START_MILLIS;

/** The half hours that the simulation trades, counted from the start of the grid. */
final class Slots {
    static final int COUNT = 4;
    static final int MILLIS = 1_800_000;
    static final int GATE_MILLIS = 120_000;
    static final long END_MILLIS = START_MILLIS + (long) COUNT * MILLIS;

    private Slots() {}

    static int toSlot(long millis) {
        return (int) Math.floorDiv(millis - START_MILLIS, MILLIS);
    }

    /** Returns a time as its slot and the seconds into it, such as {@code 1+300.25}. */
    static String formatTime(long millis) {
        int offsetMillis = Math.floorMod(millis - START_MILLIS, MILLIS);
        return toSlot(millis) + (offsetMillis == 0 ? "" : "+" + offsetMillis / 1000.0);
    }

    static String formatPeriod(long startMillis, long endMillis) {
        return "[" + formatTime(startMillis) + ", " + formatTime(endMillis) + ")";
    }
}
