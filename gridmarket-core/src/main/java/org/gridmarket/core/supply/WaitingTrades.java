package org.gridmarket.core.supply;

import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.gridmarket.core.IntegerMath;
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

    /** @param freeWh the headroom, which each demand has counted for itself. It bounds the sum, but not below the largest demand */
    long sumDemandsWh(long epochSlot, Direction direction, LongSupplier freeWh) {
        if (demandsWhByKey.isEmpty()) {
            return 0;
        }
        int index = direction.getIndex();
        long sumWh = 0;
        long maxWh = 0;
        for (long demandWh : demandsWhByKey
                .subMap(toKey(epochSlot, index, 0), toKey(epochSlot, index + 1, 0))
                .values()) {
            sumWh += demandWh;
            maxWh = Math.max(maxWh, demandWh);
        }
        return sumWh == maxWh ? sumWh : IntegerMath.clamp(freeWh.getAsLong(), maxWh, sumWh);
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
