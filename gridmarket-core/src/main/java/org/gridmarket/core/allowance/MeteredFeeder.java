package org.gridmarket.core.allowance;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.state.Codec;

/**
 * What an ancestor's meter expects of a transferred feeder, which counts on its old path until the confirmation.
 *
 * @param wattsByRowId the flow to add to that of the ancestor's subtree: the feeder's on the old path, and its negation on the new one
 * @param departedWatts the flow that the old parent's latest measurement lacks. That much may already be on the new path
 */
public record MeteredFeeder(NavigableMap<Long, Long> wattsByRowId, long departedWatts) {
    static final MeteredFeeder NONE = new MeteredFeeder(new TreeMap<>(), 0);

    long getWatts(long rowId) {
        return wattsByRowId.getOrDefault(rowId, 0L);
    }

    MeteredFeeder readOrWriteFields(Codec codec) {
        NavigableMap<Long, Long> storedWattsByRowId = codec.isReading() ? new TreeMap<>() : wattsByRowId;
        codec.readOrWriteMap(storedWattsByRowId, 0L, watts -> codec.readOrWriteField((long) watts));
        return new MeteredFeeder(storedWattsByRowId, codec.readOrWriteField(departedWatts));
    }
}
