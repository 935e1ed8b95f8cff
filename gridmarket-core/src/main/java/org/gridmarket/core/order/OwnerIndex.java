package org.gridmarket.core.order;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;

/** The rows of a {@link DeviceTable} by owner and then by id. It is derived, and valid until a device is added, is archived or changes its owner. */
final class OwnerIndex {
    private final DeviceTable devices;
    private final int[] rows;

    OwnerIndex(DeviceTable devices) {
        this.devices = devices;
        rows = devices.streamRows().toArray();
        String[] keys = new String[devices.getRowCount()];
        Arrays.stream(rows).forEach(row -> keys[row] = getKey(row));
        IntArrays.quickSort(rows, (left, right) -> keys[left].compareTo(keys[right]));
    }

    /** See {@link DeviceTable#collectDevices}. */
    void collectDevices(String aggregatorId, String idPrefix, BitSet result) {
        String keyPrefix = createKey(aggregatorId, idPrefix);
        int low = 0;
        for (int high = rows.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (getKey(rows[middle]).compareTo(keyPrefix) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (int index = low; index < rows.length && getKey(rows[index]).startsWith(keyPrefix); index++) {
            result.set(rows[index]);
        }
    }

    private String getKey(int device) {
        return createKey(devices.getAggregatorId(device), devices.getId(device));
    }

    /** No id contains a NUL character. */
    private static String createKey(String aggregatorId, String deviceId) {
        return aggregatorId + '\0' + deviceId;
    }
}
