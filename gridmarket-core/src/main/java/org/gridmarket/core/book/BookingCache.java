package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;

/**
 * The {@link DeviceLoad} and {@link CostFloors} of a feeder's devices and homes that have many orders. They are updated as orders
 * change, so a scan of a depot takes linear time. The cache is no state: it lasts one slot, and a rebuilt entry is equal.
 *
 * <p>Every entry covers all live orders of its device or home except the <i>excluded</i> one, which alone may change.
 */
final class BookingCache {
    final long slotStartSecond;

    // By toKey.
    final Int2ObjectMap<DeviceLoad> deviceLoads = new Int2ObjectOpenHashMap<>();
    final Int2ObjectMap<CostFloors> homeCostFloors = new Int2ObjectOpenHashMap<>();

    private int excludedOrder = OrderTable.NONE;

    BookingCache(long slotStartSecond) {
        this.slotStartSecond = slotStartSecond;
    }

    static int toKey(int deviceOrHome, Direction direction) {
        return deviceOrHome * 2 + direction.getIndex();
    }

    /** Makes {@code order}, which may be {@link OrderTable#NONE}, the excluded one. */
    void excludeOrder(Book book, int order) {
        if (order != excludedOrder) {
            addOrder(book, excludedOrder, 1);
            addOrder(book, order, -1);
            excludedOrder = order;
        }
    }

    private void addOrder(Book book, int order, int sign) {
        OrderTable orders = book.orders;
        if (order == OrderTable.NONE || !orders.isLive(order)) {
            return;
        }
        Schedule schedule = book.scratch.otherSchedule;
        orders.loadSchedule(order, schedule);
        DeviceLoad load = deviceLoads.get(toKey(orders.getDevice(order), orders.getDirection(order)));
        if (load != null) {
            load.addOrder(book, order, schedule, sign);
        }
        CostFloors floors = homeCostFloors.get(toKey(orders.getHome(order), orders.getDirection(order)));
        if (floors != null) {
            floors.addFills(book.horizon, schedule, sign);
        }
    }
}
