package org.gridmarket.core.book;

import org.gridmarket.core.migration.LegacyTables;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.HomeRow;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;

/** By home and direction, the {@linkplain CostFloors cost floor} of the energy that has left the schedules in the running slot. */
final class DeliveredPriceBounds {
    /** A cell holds its floor less {@link CostFloors#NO_FLOOR}, so a new home has none. */
    private final Table homes;

    private long epochSlot;

    DeliveredPriceBounds(Table homes) {
        this.homes = homes;
    }

    void addFloor(long deliveryEpochSlot, int home, Direction direction, int floor) {
        if (deliveryEpochSlot != epochSlot) {
            epochSlot = deliveryEpochSlot;
            for (int other = 0; other < homes.getRowCount(); other++) {
                setFloor(other, Direction.IMPORT, CostFloors.NO_FLOOR);
                setFloor(other, Direction.EXPORT, CostFloors.NO_FLOOR);
            }
        }
        setFloor(home, direction, Math.max(floor, getFloor(home, direction)));
    }

    /** Returns the slot to which {@link #getFloor} applies. It may have closed. */
    long getEpochSlot() {
        return epochSlot;
    }

    int getFloor(int home, Direction direction) {
        return homes.get(home, HomeRow.DELIVERED_FLOOR + direction.getIndex()) + CostFloors.NO_FLOOR;
    }

    private void setFloor(int home, Direction direction, int floor) {
        homes.set(home, HomeRow.DELIVERED_FLOOR + direction.getIndex(), floor - CostFloors.NO_FLOOR);
    }

    /** Must follow the reading of the orders, which includes the floors from format version 4 on. */
    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(3)) {
            epochSlot = codec.readOrWriteField(epochSlot);
        }
        LegacyTables.readDeliveredFloors(codec, this::setFloor);
    }
}
