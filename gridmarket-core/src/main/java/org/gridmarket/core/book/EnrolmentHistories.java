package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.EnrolmentHistory;
import org.gridmarket.core.network.EnrolmentHistory.Absence;
import org.gridmarket.core.state.Codec;

/** The {@link EnrolmentHistory} of each device of a feeder. Trading does not read it, and an unchanged device takes no memory. */
public final class EnrolmentHistories {
    /** An entry of the map, with one absence. */
    private static final long HISTORY_BYTES = 140;

    private final Book book;

    /** The first ordinal and the time of each enrolment since the first load. Both ascend. */
    private long[] firstOrdinals = {};

    private long[] enrolmentsMillis = {};

    /** Without the absence before the first enrolment. */
    private final NavigableMap<Long, EnrolmentHistory> historiesByDevice = new TreeMap<>();

    EnrolmentHistories(Book book) {
        this.book = book;
    }

    /** Records that the devices from {@code firstOrdinal} on are enrolled now. */
    void recordEnrolment(int firstOrdinal) {
        int count = firstOrdinals.length;
        if (count == 0 || !isInRunningSlot(enrolmentsMillis[count - 1])) {
            firstOrdinals = Arrays.copyOf(firstOrdinals, count + 1);
            enrolmentsMillis = Arrays.copyOf(enrolmentsMillis, count + 1);
            firstOrdinals[count] = firstOrdinal;
            enrolmentsMillis[count] = getMarketMillis();
        }
    }

    void recordRemoval(int device) {
        List<Absence> absences = new ArrayList<>(getStoredHistory(device).absences());
        absences.add(new Absence(getMarketMillis(), Long.MAX_VALUE));
        setAbsences(device, absences);
    }

    void recordRestoration(int device) {
        List<Absence> absences = new ArrayList<>(getStoredHistory(device).absences());
        long startMillis = absences.remove(absences.size() - 1).startMillis();
        if (!isInRunningSlot(startMillis)) {
            absences.add(new Absence(startMillis, getMarketMillis()));
        }
        setAbsences(device, absences);
    }

    void recordFormerRating(int device, Device previous) {
        raiseFormerRating(device, Math.max(previous.maxImportWatts(), previous.maxExportWatts()));
    }

    private void raiseFormerRating(int device, long ratingWatts) {
        EnrolmentHistory history = getStoredHistory(device);
        historiesByDevice.put(
                (long) device,
                new EnrolmentHistory(history.absences(), Math.max(history.formerRatingWatts(), ratingWatts)));
    }

    EnrolmentHistory getHistory(int device) {
        EnrolmentHistory history = getStoredHistory(device);
        int index = findEnrolmentIndex(device);
        if (index < 0) {
            return history;
        }
        List<Absence> absences = new ArrayList<>(List.of(new Absence(0, enrolmentsMillis[index])));
        absences.addAll(history.absences());
        return new EnrolmentHistory(absences, history.formerRatingWatts());
    }

    /** Returns -1 for a device of the first load. */
    private int findEnrolmentIndex(int device) {
        int position = Arrays.binarySearch(firstOrdinals, book.devices.getOrdinal(device));
        return position >= 0 ? position : -position - 2;
    }

    void clearRow(int device) {
        historiesByDevice.remove((long) device);
    }

    /** Undoes {@link #clearRow}, given the result of {@link #getHistory}. */
    void restoreRow(int device, EnrolmentHistory history) {
        List<Absence> absences = history.absences();
        historiesByDevice.put(
                (long) device,
                new EnrolmentHistory(
                        absences.subList(findEnrolmentIndex(device) < 0 ? 0 : 1, absences.size()),
                        history.formerRatingWatts()));
    }

    long getAllocatedBytes() {
        return 2L * Long.BYTES * firstOrdinals.length + HISTORY_BYTES * historiesByDevice.size();
    }

    private EnrolmentHistory getStoredHistory(int device) {
        return historiesByDevice.getOrDefault((long) device, EnrolmentHistory.EMPTY);
    }

    private void setAbsences(int device, List<Absence> absences) {
        historiesByDevice.put(
                (long) device,
                new EnrolmentHistory(absences, getStoredHistory(device).formerRatingWatts()));
    }

    private boolean isInRunningSlot(long millis) {
        long slotMillis = book.horizon.getSlotSeconds() * 1000L;
        return millis / slotMillis == getMarketMillis() / slotMillis;
    }

    private long getMarketMillis() {
        return book.horizon.getClock().getMarketMillis();
    }

    void readOrWriteFields(Codec codec) {
        if (!codec.hasFieldsOf(5)) {
            completeUpgrade();
            return;
        }
        firstOrdinals = codec.readOrWriteField(firstOrdinals);
        enrolmentsMillis = codec.readOrWriteField(enrolmentsMillis);
        codec.readOrWriteMap(historiesByDevice, EnrolmentHistory.EMPTY, history -> readOrWriteHistory(codec, history));
    }

    static EnrolmentHistory readOrWriteHistory(Codec codec, EnrolmentHistory history) {
        return new EnrolmentHistory(
                codec.readOrWriteList(
                        history.absences(),
                        new Absence(0, 0),
                        absence -> new Absence(
                                codec.readOrWriteField(absence.startMillis()),
                                codec.readOrWriteField(absence.endMillis() == Long.MAX_VALUE)
                                        ? Long.MAX_VALUE
                                        : codec.readOrWriteField(absence.endMillis()))),
                codec.readOrWriteField(history.formerRatingWatts()));
    }

    /** Earlier releases stored neither the time of a removal nor the rating before a derating. */
    private void completeUpgrade() {
        for (int device = 0; device < book.devices.getRowCount(); device++) {
            if (book.devices.isRemoved(device)) {
                recordRemoval(device);
            }
            if (book.devices.isRestricted(device)) {
                raiseFormerRating(device, InputBounds.MAX_DEVICE_WATTS);
            }
        }
    }
}
