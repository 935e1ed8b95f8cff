package org.gridmarket.core.supply;

import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/** By slot, direction and order, the energy of a feeder's fills, or of its releases, that waits for depth. */
final class WaitingTrades {
    private final NavigableMap<Long, Long> demandsWhByKey = new TreeMap<>();

    private static long toKey(long epochSlot, int directionIndex, int order) {
        return (epochSlot * Direction.BOTH.size() + directionIndex) << Integer.SIZE | order;
    }

    void setDemand(long epochSlot, Direction direction, int order, long energyWh) {
        demandsWhByKey.put(toKey(epochSlot, direction.getIndex(), order), energyWh);
    }

    long sumDemandsWh(long epochSlot, Direction direction) {
        if (demandsWhByKey.isEmpty()) {
            return 0;
        }
        int index = direction.getIndex();
        long sumWh = 0;
        for (long demandWh : demandsWhByKey
                .subMap(toKey(epochSlot, index, 0), toKey(epochSlot, index + 1, 0))
                .values()) {
            sumWh += demandWh;
        }
        return sumWh;
    }

    boolean hasDemand(long epochSlot) {
        return !demandsWhByKey.isEmpty() && !getSlotDemands(epochSlot).isEmpty();
    }

    void removeSlot(long epochSlot) {
        getSlotDemands(epochSlot).clear();
    }

    private SortedMap<Long, Long> getSlotDemands(long epochSlot) {
        return demandsWhByKey.subMap(toKey(epochSlot, 0, 0), toKey(epochSlot + 1, 0, 0));
    }

    void transfer(Codec codec) {
        codec.transferMap(demandsWhByKey, 0L, demandWh -> codec.transfer((long) demandWh));
    }
}
