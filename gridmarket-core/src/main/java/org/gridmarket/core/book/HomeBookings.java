package org.gridmarket.core.book;

import java.util.Objects;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderIndex;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/** What the other orders of an order's device and home mean for it, by slot. It is scratch space. */
final class HomeBookings {
    /** Totals over more orders and devices than this are kept in the {@link BookingCache}. Smaller ones are summed on each load. */
    private static final int MAX_UNCACHED_COUNT = 8;

    private final DeviceLoad scratchLoad = new DeviceLoad(Horizon.MAX_SLOT_COUNT);
    private final CostFloors scratchFloors = new CostFloors(Horizon.MAX_SLOT_COUNT, false);

    private @Nullable DeviceLoad siblingLoad;
    private @Nullable CostFloors costFloors;
    private int usableWatts;
    private long deliveredSlot;
    private int deliveredFloor;
    private int home;
    private Direction opposite = Direction.EXPORT;

    /** Whether only one order can change, and whether its totals have been summed since. */
    private boolean isInCommand;

    private boolean hasCommandTotals;

    // Valid only with a sibling load.
    private int ratingWatts;
    private long startSecond;
    private long endSecond;

    /** From a call with true to the next, every {@link #load} must be for one order, and no other order may change. */
    void setInCommand(boolean inCommand) {
        isInCommand = inCommand;
        hasCommandTotals = false;
    }

    void load(Book book, int order) {
        OrderTable orders = book.orders;
        if (!hasCommandTotals) {
            hasCommandTotals = isInCommand;
            home = orders.getHome(order);
            opposite = orders.getDirection(order).getOpposite();
            siblingLoad = orders.hasSiblings(order) ? loadSiblings(book, order) : null;
            costFloors = orders.getIndex().getOrderCount(home, opposite) > 0 ? loadCostFloors(book, order) : null;
        }
        deliveredFloor = book.deliveredPriceBounds.getFloor(home, opposite);
        usableWatts = orders.getUsableWatts(order);
        if (siblingLoad != null) {
            loadWindow(book, order);
        }
        deliveredSlot = book.deliveredPriceBounds.getEpochSlot() - book.horizon.toEpochSlot(0);
    }

    private DeviceLoad loadSiblings(Book book, int order) {
        OrderTable orders = book.orders;
        int count = 0;
        for (int other = orders.getFirstSibling(order);
                other != OrderTable.NONE;
                other = orders.getNextSibling(other)) {
            if (++count > MAX_UNCACHED_COUNT) {
                return book.getOrCreateCache(order)
                        .deviceLoads
                        .computeIfAbsent(
                                BookingCache.toKey(orders.getDevice(order), orders.getDirection(order)),
                                unused -> sumSiblings(book, order, new DeviceLoad(book.horizon.getSlotCount())));
            }
        }
        return sumSiblings(book, order, scratchLoad);
    }

    private static DeviceLoad sumSiblings(Book book, int order, DeviceLoad load) {
        OrderTable orders = book.orders;
        load.clear(book.horizon.getSlotCount());
        for (int other = orders.getFirstSibling(order);
                other != OrderTable.NONE;
                other = orders.getNextSibling(other)) {
            if (other != order) {
                orders.loadSchedule(other, book.scratch.otherSchedule);
                load.addOrder(book, other, book.scratch.otherSchedule, 1);
            }
        }
        return load;
    }

    private void loadWindow(Book book, int order) {
        OrderTable orders = book.orders;
        Horizon horizon = book.horizon;
        ratingWatts = book.devices.getRatingWatts(orders.getDevice(order), orders.getDirection(order));
        // The denials of a slot may be accrued just after its end.
        startSecond = Math.max(
                orders.getEarliestStart(order), Math.min(horizon.getTradingSecond(), horizon.getEndSecond(0) - 1));
        endSecond = orders.getDeadline(order);
    }

    private CostFloors loadCostFloors(Book book, int order) {
        OrderIndex index = book.orders.getIndex();
        if (index.getDeviceCount(home) + index.getOrderCount(home, opposite) <= MAX_UNCACHED_COUNT) {
            return collectCostFloors(book, home, opposite, scratchFloors);
        }
        return book.getOrCreateCache(order)
                .homeCostFloors
                .computeIfAbsent(
                        BookingCache.toKey(home, opposite),
                        unused -> collectCostFloors(
                                book, home, opposite, new CostFloors(book.horizon.getSlotCount(), true)));
    }

    private static CostFloors collectCostFloors(Book book, int home, Direction direction, CostFloors floors) {
        OrderTable orders = book.orders;
        OrderIndex index = orders.getIndex();
        floors.clear(book.horizon.getSlotCount());
        for (int device = index.getFirstDevice(home); device != OrderTable.NONE; device = index.getNextDevice(device)) {
            for (int order = index.getFirstOrder(device, direction);
                    order != OrderTable.NONE;
                    order = orders.getNextSibling(order)) {
                orders.loadSchedule(order, book.scratch.otherSchedule);
                floors.addFills(book.horizon, book.scratch.otherSchedule, 1);
            }
        }
        return floors;
    }

    /** Counts {@code watts} of the siblings' power as released, in every slot, until the next {@link #load}. */
    void assumeSiblingRelease(int watts) {
        ratingWatts += watts;
    }

    /** Returns the most power that the order may hold in {@code slot}, given its device's other orders. */
    int getMaxWatts(int slot) {
        return siblingLoad == null ? usableWatts : (int) IntegerMath.clamp(getFreeRatingWatts(slot), 0, usableWatts);
    }

    /** Returns the device's rating less its other orders' power in {@code slot}. The order must have siblings. */
    long getFreeRatingWatts(int slot) {
        return ratingWatts - Objects.requireNonNull(siblingLoad).computePeakWatts(slot, startSecond, endSecond);
    }

    /** Returns the least cost per Wh: a fill against the home's opposite fills is priced as their release. */
    int getCostFloor(int slot) {
        int floor = costFloors == null ? CostFloors.NO_FLOOR : costFloors.getFloor(slot);
        return slot == deliveredSlot ? Math.max(floor, deliveredFloor) : floor;
    }

    /** Returns whether a slot after the running one may have a cost floor. */
    boolean hasLaterCostFloors() {
        return costFloors != null || deliveredSlot > 0;
    }

    /** Scales {@code energyWh} down by the factor by which the device's queued orders exceed its rating in the current slot. */
    long scaleToRating(Book book, int order, long energyWh) {
        if (siblingLoad == null) {
            return energyWh;
        }
        long ratedWattSeconds = (long) ratingWatts * book.horizon.getSlotSeconds();
        long queuedWattSeconds = siblingLoad.getQueuedWattSeconds() + DeviceLoad.computeQueuedWattSeconds(book, order);
        return queuedWattSeconds <= ratedWattSeconds
                ? energyWh
                : IntegerMath.scale(energyWh, ratedWattSeconds, queuedWattSeconds);
    }
}
