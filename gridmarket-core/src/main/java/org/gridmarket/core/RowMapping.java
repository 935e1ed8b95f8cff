package org.gridmarket.core;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** The new rows of a table whose rows have moved. */
public final class RowMapping {
    private static final int DROPPED = -1;

    private final int[] newRows;

    /** @param oldRows by new row, its index among the {@code oldRowCount} earlier rows */
    public RowMapping(int[] oldRows, int oldRowCount) {
        newRows = new int[oldRowCount];
        Arrays.fill(newRows, DROPPED);
        for (int row = 0; row < oldRows.length; row++) {
            newRows[oldRows[row]] = row;
        }
    }

    /** Replaces the row in the 32 bits from {@code shift} of each key, and removes the entries of dropped rows. A negative row stays. */
    public <V> void updateKeys(Map<Long, V> map, int shift) {
        Map<Long, V> oldEntries = new TreeMap<>(map);
        map.clear();
        oldEntries.forEach((key, value) -> {
            int row = (int) (key >> shift);
            if (row < 0) {
                map.put(key, value);
            } else if (row < newRows.length && newRows[row] != DROPPED) {
                map.put(key + ((long) (newRows[row] - row) << shift), value);
            }
        });
    }
}
