package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/** By home and direction, the {@linkplain CostFloors cost floor} of the energy that has left the schedules in the running slot. */
final class DeliveredFloors {
    /** By {@link BookingCache#toKey}. */
    private final Int2IntOpenHashMap floors = new Int2IntOpenHashMap(0);

    private long epochSlot;

    void addFloor(long deliveryEpochSlot, int home, Direction direction, int floor) {
        if (deliveryEpochSlot != epochSlot) {
            epochSlot = deliveryEpochSlot;
            floors.clear();
            floors.trim();
        }
        floors.mergeInt(BookingCache.toKey(home, direction), floor, Math::max);
    }

    /** Returns the slot to which {@link #getFloor} applies. It may have closed. */
    long getEpochSlot() {
        return epochSlot;
    }

    int getFloor(int home, Direction direction) {
        return floors.getOrDefault(BookingCache.toKey(home, direction), CostFloors.NO_FLOOR);
    }

    void transfer(Codec codec) {
        if (codec.getVersion() > 2) {
            epochSlot = codec.transfer(epochSlot);
            int[] keys = floors.keySet().toIntArray();
            Arrays.sort(keys);
            for (int key : codec.transferDeltas(keys)) {
                floors.put(key, codec.transfer(floors.get(key)));
            }
        }
    }
}
