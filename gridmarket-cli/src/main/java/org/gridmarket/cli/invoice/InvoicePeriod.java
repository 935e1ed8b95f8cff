package org.gridmarket.cli.invoice;

/** The slots that start in {@code [fromMillis, toMillis)}. */
record InvoicePeriod(long fromMillis, long toMillis, long slotMillis) {
    int countSlots() {
        return toSlotIndex(toMillis);
    }

    boolean contains(long millis) {
        return millis >= fromMillis && millis < toMillis;
    }

    int toSlotIndex(long millis) {
        return (int) ((millis - fromMillis) / slotMillis);
    }

    long getStartMillis(int slotIndex) {
        return fromMillis + slotIndex * slotMillis;
    }
}
