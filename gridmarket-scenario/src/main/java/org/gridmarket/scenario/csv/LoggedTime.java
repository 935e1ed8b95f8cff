package org.gridmarket.scenario.csv;

/**
 * A time in another system's file, in epoch milliseconds. It may be a placeholder outside the range of market times. The
 * two instants differ only for a local time that occurs twice at a clock change.
 *
 * @param hasOffset whether the text states its own offset or zone
 */
public record LoggedTime(long earlierMillis, long laterMillis, boolean hasOffset) {
    /** Returns the earlier instant if it is after {@code millis}, and otherwise the later one. */
    public long resolveAfter(long millis) {
        return earlierMillis > millis ? earlierMillis : laterMillis;
    }
}
