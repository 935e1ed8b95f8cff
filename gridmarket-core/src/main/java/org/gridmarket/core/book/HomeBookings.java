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
    private boolean hasDeviceFills;
    private boolean hasCostFloors;
    private int usableWatts;
    private int ratingWatts;
    private int waitingOrderCount;

    /** Loads the slots of the order's window. */
    void load(Book book, int order) {
        load(book, order, book.getEndSlot(order));
    }

    void load(Book book, int order, int endSlot) {
        OrderTable orders = book.orders;
        usableWatts = orders.getUsableWatts(order);
        hasDeviceFills = false;
        hasCostFloors = false;
        waitingOrderCount = 1;
        for (int other = orders.getFirstOfHome(orders.getHome(order));
                other != OrderTable.NONE;
                other = orders.getNextOfHome(other)) {
            if (orders.getDirection(other) != orders.getDirection(order)) {
                orders.loadSchedule(other, schedule);
                addOppositeFills(book.horizon, endSlot);
            } else if (other != order && orders.getDevice(other) == orders.getDevice(order)) {
                orders.loadSchedule(other, schedule);
                addDeviceFills(book, order, endSlot);
                waitingOrderCount +=
                        orders.isQueued(other) && orders.getEarliestStart(other) <= book.horizon.getStartSecond(0)
                                ? 1
                                : 0;
            }
        }
    }

    private void addDeviceFills(Book book, int order, int endSlot) {
        Horizon horizon = book.horizon;
        long endSecond = Math.min(book.orders.getDeadline(order), horizon.getStartSecond(endSlot));
        for (int fill = 0; fill < schedule.size() && schedule.getStart(fill) < endSecond; fill++) {
            int slot = horizon.getSlot(schedule.getStart(fill));
            long firstSecond = slot == 0
                    ? Math.min(book.getWindowStart(order), horizon.getEndSecond(0) - 1)
                    : book.getWindowStart(order);
            if (schedule.getEnd(fill) > firstSecond) {
                if (!hasDeviceFills) {
                    hasDeviceFills = true;
                    ratingWatts =
                            book.devices.getRatingWatts(book.orders.getDevice(order), book.orders.getDirection(order));
                    Arrays.fill(otherWatts, 0, endSlot, 0);
                }
                otherWatts[slot] = Math.min(ratingWatts, otherWatts[slot] + schedule.getWatts(fill));
            }
        }
    }

    private void addOppositeFills(Horizon horizon, int endSlot) {
        for (int fill = 0;
                fill < schedule.size() && schedule.getStart(fill) < horizon.getStartSecond(endSlot);
                fill++) {
            int slot = horizon.getSlot(schedule.getStart(fill));
            if (slot >= 0 && schedule.getEnergyWh(fill) > 0) {
                if (!hasCostFloors) {
                    hasCostFloors = true;
                    Arrays.fill(costFloors, 0, endSlot, Integer.MIN_VALUE);
                }
                int unitCost = (int) Math.floorDiv(schedule.getAmount(fill), schedule.getEnergyWh(fill));
                costFloors[slot] = Math.max(costFloors[slot], -unitCost);
            }
        }
    }

    /** Returns the most power that the order may hold in {@code slot}, given its device's other orders. */
    int getMaxWatts(int slot) {
        return hasDeviceFills ? Math.min(usableWatts, ratingWatts - otherWatts[slot]) : usableWatts;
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
