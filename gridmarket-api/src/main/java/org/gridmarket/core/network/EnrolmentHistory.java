package org.gridmarket.core.network;

import java.util.List;

/**
 * What a meter reading of a device's past is checked against.
 *
 * @param absences the periods in which the device was not enrolled, oldest first. Those within one slot are omitted
 * @param formerRatingWatts the highest rating in either direction that the device had before a change, or 0
 */
public record EnrolmentHistory(List<Absence> absences, long formerRatingWatts) {
    /** That of a device that the first load enrolled, and that has not changed. */
    public static final EnrolmentHistory EMPTY = new EnrolmentHistory(List.of(), 0);

    /** A period of market time. A removed device's last one ends at {@link Long#MAX_VALUE}. */
    public record Absence(long startMillis, long endMillis) {}

    public EnrolmentHistory {
        absences = List.copyOf(absences);
    }

    public boolean isAbsentThroughout(long startMillis, long endMillis) {
        for (Absence absence : absences) {
            if (absence.startMillis <= startMillis && endMillis <= absence.endMillis) {
                return true;
            }
        }
        return false;
    }
}
