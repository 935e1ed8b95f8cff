package org.gridmarket.core.supply;

import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.RowMapping;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/** By slot, direction and order, the energy of a feeder's fills, or of its releases, that waits for depth. */
final class WaitingTrades {
    /** The open round and the next can have begun without a new demand. */
    private static final int MAX_ROUND_COUNT = 3;

    /** @param roundCount the rounds that must end before one of them has served the demand */
    private record Demand(long energyWh, int roundCount) {}

    private final NavigableMap<Long, Demand> demandsByKey = new TreeMap<>();

    private static long toKey(long epochSlot, int directionIndex, int order) {
        return (epochSlot * Direction.BOTH.size() + directionIndex) << Integer.SIZE | order;
    }

    void setDemand(long epochSlot, Direction direction, int order, long energyWh) {
        demandsByKey.put(toKey(epochSlot, direction.getIndex(), order), new Demand(energyWh, MAX_ROUND_COUNT));
    }

    /** @param freeWh the headroom, which each demand has counted for itself. It bounds the sum, but not below the largest demand */
    long sumDemandsWh(long epochSlot, Direction direction, LongSupplier freeWh) {
        if (demandsByKey.isEmpty()) {
            return 0;
        }
        int index = direction.getIndex();
        long sumWh = 0;
        long maxWh = 0;
        for (Demand demand : demandsByKey
                .subMap(toKey(epochSlot, index, 0), toKey(epochSlot, index + 1, 0))
                .values()) {
            sumWh += demand.energyWh;
            maxWh = Math.max(maxWh, demand.energyWh);
        }
        return sumWh == maxWh ? sumWh : IntegerMath.clamp(freeWh.getAsLong(), maxWh, sumWh);
    }

    boolean hasDemand(long epochSlot) {
        return !demandsByKey.isEmpty() && !getSlotDemands(epochSlot).isEmpty();
    }

    boolean hasDemand(long epochSlot, Direction direction, int order) {
        return !demandsByKey.isEmpty() && demandsByKey.containsKey(toKey(epochSlot, direction.getIndex(), order));
    }

    /** Notes that the round that opens has announced all demands of the slot. */
    void markAnnounced(long epochSlot) {
        getSlotDemands(epochSlot)
                .replaceAll((key, demand) -> new Demand(demand.energyWh, Math.min(1, demand.roundCount)));
    }

    void countRound(long epochSlot) {
        getSlotDemands(epochSlot).replaceAll((key, demand) -> new Demand(demand.energyWh, demand.roundCount - 1));
    }

    /** Returns whether any was served. The others stay, because an order whose limit price the slice does not meet cannot request its depth again. */
    boolean removeServed(long epochSlot) {
        return getSlotDemands(epochSlot).values().removeIf(demand -> demand.roundCount <= 0);
    }

    void removeSlot(long epochSlot) {
        getSlotDemands(epochSlot).clear();
    }

    void updateOrderRows(RowMapping mapping) {
        mapping.updateKeys(demandsByKey, 0);
    }

    private SortedMap<Long, Demand> getSlotDemands(long epochSlot) {
        return demandsByKey.subMap(toKey(epochSlot, 0, 0), toKey(epochSlot + 1, 0, 0));
    }

    void transfer(Codec codec) {
        codec.transferMap(
                demandsByKey,
                new Demand(0, 0),
                demand -> new Demand(codec.transfer(demand.energyWh), codec.transfer(demand.roundCount)));
    }
}
