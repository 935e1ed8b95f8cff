package org.gridmarket.core.book;

import org.gridmarket.core.Units;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;

/** How much of each fill still fits an order's terms. It is scratch space. */
final class ReleasePlan {
    private final int[] keptWatts = new int[Schedule.MAX_SIZE];

    /** Plans for the order's undelivered {@code schedule}, and returns whether anything is to be released. */
    boolean compute(OrderTable orders, int order, Schedule schedule) {
        boolean releasing = false;
        long excessWh = (long) orders.getFilledWh(order) - orders.getEnergyWh(order);
        int reliefFill = -1;
        for (int fill = 0; fill < schedule.size(); fill++) {
            boolean inWindow = !orders.isCancelled(order)
                    && schedule.getStart(fill) >= orders.getEarliestStart(order)
                    && schedule.getEnd(fill) <= orders.getDeadline(order);
            boolean overlaps = reliefFill >= 0 && schedule.getStart(fill) < schedule.getEnd(reliefFill);
            int maxWatts = orders.getUsableWatts(order) - (overlaps ? keptWatts[reliefFill] : 0);
            reliefFill = schedule.givesRelief(fill) ? fill : reliefFill;
            keptWatts[fill] = inWindow ? Math.min(schedule.getWatts(fill), maxWatts) : 0;
            dropIfBelowMinimum(orders, order, fill);
            if (keptWatts[fill] < schedule.getWatts(fill)) {
                releasing = true;
                excessWh -= getReleasedWh(schedule, fill);
            }
        }
        while (excessWh > 0) {
            int fill = findCostliestKeptFill(schedule);
            if (fill < 0) {
                break;
            }
            long keptWh = Units.computeEnergyWh(keptWatts[fill], schedule.getSeconds(fill));
            keptWatts[fill] = (int) Units.computePowerWatts(Math.max(0, keptWh - excessWh), schedule.getSeconds(fill));
            dropIfBelowMinimum(orders, order, fill);
            excessWh -= keptWh;
            releasing = true;
        }
        return releasing;
    }

    /** The matcher then places the remaining energy again, as a shorter fill. */
    private void dropIfBelowMinimum(OrderTable orders, int order, int fill) {
        if (orders.isBelowMinimum(order, keptWatts[fill])) {
            keptWatts[fill] = 0;
        }
    }

    private int findCostliestKeptFill(Schedule schedule) {
        int costliestFill = -1;
        long highestCost = Long.MIN_VALUE;
        for (int fill = 0; fill < schedule.size(); fill++) {
            if (keptWatts[fill] > 0) {
                long cost = schedule.getAmount(fill) / Math.max(1, schedule.getEnergyWh(fill));
                if (cost >= highestCost) {
                    highestCost = cost;
                    costliestFill = fill;
                }
            }
        }
        return costliestFill;
    }

    int getReleasedWatts(Schedule schedule, int fill) {
        return schedule.getWatts(fill) - keptWatts[fill];
    }

    long sumReleasedWh(Schedule schedule) {
        long energyWh = 0;
        for (int fill = 0; fill < schedule.size(); fill++) {
            energyWh += getReleasedWh(schedule, fill);
        }
        return energyWh;
    }

    private long getReleasedWh(Schedule schedule, int fill) {
        return schedule.getEnergyWh(fill) - Units.computeEnergyWh(keptWatts[fill], schedule.getSeconds(fill));
    }
}
