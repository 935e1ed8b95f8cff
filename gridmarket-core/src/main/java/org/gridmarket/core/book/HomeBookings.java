package org.gridmarket.core.book;

import java.util.Arrays;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.time.Horizon;

/** What the other orders of an order's home mean for it, by slot. It is scratch space. */
final class HomeBookings {
    private final Schedule schedule = new Schedule();
    private final int[] otherWatts = new int[Horizon.MAX_SLOT_COUNT];
    private final int[] costFloors = new int[Horizon.MAX_SLOT_COUNT];
    private boolean hasOtherOrders;
    private boolean hasCostFloors;
    private int usableWatts;
    private int ratingWatts;
    private int waitingOrderCount;

    void load(Book book, int order) {
        OrderTable orders = book.orders;
        usableWatts = orders.getUsableWatts(order);
        hasOtherOrders = false;
        hasCostFloors = false;
        waitingOrderCount = 1;
        for (int other = orders.getFirstOfHome(orders.getHome(order));
                other != OrderTable.NONE;
                other = orders.getNextOfHome(other)) {
            if (orders.getDirection(other) != orders.getDirection(order)) {
                loadOther(book, order, other);
                addOppositeFills(book.horizon);
            } else if (other != order && orders.getDevice(other) == orders.getDevice(order)) {
                loadOther(book, order, other);
                addDeviceFills(book.horizon, book.getWindowStart(order), orders.getDeadline(order));
                waitingOrderCount +=
                        orders.isQueued(other) && orders.getEarliestStart(other) <= book.horizon.getStartSecond(0)
                                ? 1
                                : 0;
            }
        }
    }

    private void loadOther(Book book, int order, int other) {
        if (!hasOtherOrders) {
            hasOtherOrders = true;
            ratingWatts = book.devices.getRatingWatts(book.orders.getDevice(order), book.orders.getDirection(order));
            Arrays.fill(otherWatts, 0, book.horizon.getSlotCount(), 0);
        }
        book.orders.loadSchedule(other, schedule);
        schedule.dropBefore(book.horizon.getStartSecond(0));
    }

    private void addDeviceFills(Horizon horizon, long startSecond, long endSecond) {
        for (int fill = schedule.findFirstEndingAfter(Math.min(startSecond, horizon.getEndSecond(0) - 1));
                fill < schedule.size() && schedule.getStart(fill) < endSecond;
                fill++) {
            int slot = horizon.getSlot(schedule.getStart(fill));
            if (slot == 0 || schedule.getEnd(fill) > startSecond) {
                otherWatts[slot] = Math.min(ratingWatts, otherWatts[slot] + schedule.getWatts(fill));
            }
        }
    }

    private void addOppositeFills(Horizon horizon) {
        if (!hasCostFloors) {
            hasCostFloors = true;
            Arrays.fill(costFloors, 0, horizon.getSlotCount(), Integer.MIN_VALUE);
        }
        for (int fill = 0; fill < schedule.size(); fill++) {
            if (schedule.getEnergyWh(fill) > 0) {
                int slot = horizon.getSlot(schedule.getStart(fill));
                int unitCost = (int) Math.floorDiv(schedule.getAmount(fill), schedule.getEnergyWh(fill));
                costFloors[slot] = Math.max(costFloors[slot], -unitCost);
            }
        }
    }

    /** Returns the most power that the order may hold in {@code slot}, given its device's other orders. */
    int getMaxWatts(int slot) {
        return hasOtherOrders ? Math.min(usableWatts, ratingWatts - otherWatts[slot]) : usableWatts;
    }

    /** Returns the least cost per Wh: a fill against the home's opposite fills is priced as their release. */
    int getCostFloor(int slot) {
        return hasCostFloors ? costFloors[slot] : Integer.MIN_VALUE;
    }

    /** Returns how many orders, this one included, wait for the device's rating in the current slot. */
    int getWaitingOrderCount() {
        return waitingOrderCount;
    }
}
