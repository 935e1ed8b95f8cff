package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/** By slot, the least cost per Wh of a fill opposite to a set of fills of the same home, which is priced as their release. */
final class CostFloors {
    static final int NO_FLOOR = Integer.MIN_VALUE;

    private final int[] floors;
    /** By slot, the number of fills with each floor. It is null if orders are never removed. */
    private final @Nullable Int2ObjectMap<Int2IntAVLTreeMap> countsBySlot;

    CostFloors(int slotCount, boolean supportsRemoval) {
        floors = new int[slotCount];
        countsBySlot = supportsRemoval ? new Int2ObjectOpenHashMap<>() : null;
    }

    /** Must precede the first addition. */
    void clear(int slotCount) {
        Arrays.fill(floors, 0, slotCount, NO_FLOOR);
    }

    /** Adds the fills of {@code schedule} if {@code sign} is 1, and removes them if {@code sign} is -1. */
    void addFills(Horizon horizon, Schedule schedule, int sign) {
        for (int fill = 0; fill < schedule.size(); fill++) {
            int slot = horizon.getSlot(schedule.getStart(fill));
            if (slot >= 0 && schedule.getEnergyWh(fill) > 0) {
                addFloor(slot, computeFloor(schedule, fill), sign);
            }
        }
    }

    /** Returns the floor that {@code fill} sets. The fill must have energy. */
    static int computeFloor(Schedule schedule, int fill) {
        return -schedule.getPrices().getLowestCost(fill);
    }

    private void addFloor(int slot, int floor, int sign) {
        if (countsBySlot == null) {
            floors[slot] = Math.max(floors[slot], floor);
            return;
        }
        Int2IntAVLTreeMap counts = countsBySlot.computeIfAbsent(slot, unused -> new Int2IntAVLTreeMap());
        if (counts.addTo(floor, sign) == -sign) {
            counts.remove(floor);
        }
        floors[slot] = counts.isEmpty() ? NO_FLOOR : counts.lastIntKey();
    }

    int getFloor(int slot) {
        return floors[slot];
    }
}
