package org.gridmarket.core.book;

import java.util.function.IntPredicate;
import org.gridmarket.core.Units;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;

/** How much of each fill still fits an order's terms. It is scratch space. */
final class ReleasePlan {
    /** The part of each fill that fits the window and the power range. */
    private final long[] keptStarts = new long[Schedule.MAX_SIZE];

    private final int[] fittingWatts = new int[Schedule.MAX_SIZE];
    private final int[] fittingSeconds = new int[Schedule.MAX_SIZE];

    /** The part of that which also fits the limit price and the energy. */
    private final int[] keptWatts = new int[Schedule.MAX_SIZE];

    private final int[] keptSeconds = new int[Schedule.MAX_SIZE];

    /** Plans for the order's undelivered {@code schedule}, and returns whether anything is to be released. */
    boolean compute(OrderTable orders, int order, Schedule schedule) {
        long excessWh = (long) orders.getFilledWh(order)
                + orders.computeUndeliveredExcludedWh(order, schedule)
                - orders.getEnergyWh(order);
        boolean releasing = false;
        if (keepFittingPower(orders, order, schedule) || orders.hasLimitPrice(order)) {
            // A fill can be shortened only once the fills on top of it are planned.
            for (int fill = schedule.size() - 1; fill >= 0; fill--) {
                if (isShortened(schedule, fill) && keepsFillOnTop(schedule, fill)) {
                    keptWatts[fill] = 0;
                }
                if (orders.hasLimitPrice(order)) {
                    keepAcceptableEnergy(schedule, fill, orders.getMaxCost(order), orders.getMinWatts(order));
                }
                if (getReleasedWatts(schedule, fill) > 0) {
                    releasing = true;
                    excessWh -= getReleasedWh(schedule, fill);
                }
            }
        }
        return releaseDearestEnergy(schedule, excessWh, orders.getMinWatts(order), fill -> true) || releasing;
    }

    /** Adds the dearest {@code energyWh} of the fills that match {@code filter} to the plan, and returns whether it added any. */
    boolean releaseDearestEnergy(Schedule schedule, long energyWh, int minWatts, IntPredicate filter) {
        long excessWh = energyWh;
        boolean releasing = false;
        while (excessWh > 0) {
            int fill = findCostliestKeptFill(schedule, minWatts, filter);
            if (fill < 0) {
                break;
            }
            long keptWh = getKeptWh(fill);
            long cheaperWh = schedule.getPrices().computeCheaperWh(fill, keptWh);
            keepEnergy(schedule, fill, Math.max(cheaperWh, keptWh - excessWh), minWatts);
            excessWh -= keptWh - getKeptWh(fill);
            releasing = true;
        }
        return releasing;
    }

    /** Keeps the power that fits the order's window and power range, and returns whether any fill has more. */
    private boolean keepFittingPower(OrderTable orders, int order, Schedule schedule) {
        long earliestStart = orders.isCancelled(order) ? Long.MAX_VALUE : orders.getEarliestStart(order);
        long deadline = orders.getDeadline(order);
        int usableWatts = orders.getUsableWatts(order);
        int minWatts = orders.getMinWatts(order);
        long reliefEnd = 0;
        int reliefWatts = 0;
        boolean exceeds = false;
        for (int fill = 0; fill < schedule.size(); fill++) {
            long start = schedule.getStart(fill);
            int seconds = schedule.countSecondsInside(fill, earliestStart, deadline);
            boolean isInside = seconds == schedule.getSeconds(fill);
            int heldWatts = schedule.getWatts(fill);
            int watts = Math.min(heldWatts, start < reliefEnd ? usableWatts - reliefWatts : usableWatts);
            watts = watts >= minWatts && (isInside || Units.computeEnergyWh(watts, seconds) > 0) ? watts : 0;
            if (schedule.givesRelief(fill)) {
                reliefEnd = schedule.getEnd(fill);
                reliefWatts = isInside ? watts : 0;
            }
            exceeds |= watts != heldWatts || !isInside;
            keptStarts[fill] = Math.max(start, earliestStart);
            fittingWatts[fill] = watts;
            fittingSeconds[fill] = seconds;
            keptWatts[fill] = watts;
            keptSeconds[fill] = seconds;
        }
        return exceeds;
    }

    private void keepAcceptableEnergy(Schedule schedule, int fill, int maxCost, int minWatts) {
        long acceptableWh = schedule.getPrices().computeAcceptableWh(fill, maxCost);
        if (acceptableWh < getKeptWh(fill)) {
            keepEnergy(schedule, fill, acceptableWh, minWatts);
            // Under another fill, the minimum power would hold energy beyond the limit price.
            keptWatts[fill] = getKeptWh(fill) > acceptableWh ? 0 : keptWatts[fill];
        }
    }

    static boolean exceedsLimitPrice(OrderTable orders, int order, Schedule schedule, int fill) {
        return schedule.getPrices().computeAcceptableWh(fill, orders.getMaxCost(order)) < schedule.getEnergyWh(fill);
    }

    /** Keeps {@code energyWh} of a fill at a lower power or, below {@code minWatts}, for a shorter time. Under another fill it keeps {@code minWatts}. */
    private void keepEnergy(Schedule schedule, int fill, long energyWh, int minWatts) {
        keptSeconds[fill] = fittingSeconds[fill];
        keptWatts[fill] = (int) Units.computePowerWatts(energyWh, keptSeconds[fill]);
        if (keptWatts[fill] > 0 && keptWatts[fill] < minWatts) {
            ShortFill kept = keepsFillOnTop(schedule, fill)
                    ? new ShortFill(minWatts, keptSeconds[fill])
                    : ShortFill.of(energyWh, minWatts, fittingWatts[fill], keptSeconds[fill]);
            keptWatts[fill] = kept.watts();
            keptSeconds[fill] = kept.seconds();
        }
    }

    private boolean keepsFillOnTop(Schedule schedule, int fill) {
        for (int other = fill + 1;
                other < schedule.size() && schedule.getStart(other) < schedule.getEnd(fill);
                other++) {
            if (keptWatts[other] > 0) {
                return true;
            }
        }
        return false;
    }

    /** Part-slot fills never overlap, so a fill with another on top of it cannot become one. */
    static boolean canShorten(Schedule schedule, int fill) {
        return fill + 1 == schedule.size() || schedule.getStart(fill + 1) >= schedule.getEnd(fill);
    }

    private int findCostliestKeptFill(Schedule schedule, int minWatts, IntPredicate filter) {
        int costliestFill = -1;
        long highestCost = Long.MIN_VALUE;
        for (int fill = 0; fill < schedule.size(); fill++) {
            if (keptWatts[fill] > (keepsFillOnTop(schedule, fill) ? minWatts : 0) && filter.test(fill)) {
                long cost = schedule.getPrices().getMarginalCost(fill, getKeptWh(fill));
                if (cost >= highestCost) {
                    highestCost = cost;
                    costliestFill = fill;
                }
            }
        }
        return costliestFill;
    }

    int getKeptWatts(int fill) {
        return keptWatts[fill];
    }

    long getKeptStart(int fill) {
        return keptStarts[fill];
    }

    int getKeptSeconds(int fill) {
        return keptSeconds[fill];
    }

    boolean isShortened(Schedule schedule, int fill) {
        return keptWatts[fill] > 0 && keptSeconds[fill] < schedule.getSeconds(fill);
    }

    /** Returns the highest power that is released at any instant of the fill. */
    int getReleasedWatts(Schedule schedule, int fill) {
        return schedule.getWatts(fill) - (isShortened(schedule, fill) ? 0 : keptWatts[fill]);
    }

    long sumReleasedWh(Schedule schedule) {
        long energyWh = 0;
        for (int fill = 0; fill < schedule.size(); fill++) {
            energyWh += getReleasedWh(schedule, fill);
        }
        return energyWh;
    }

    long getReleasedWh(Schedule schedule, int fill) {
        return schedule.getEnergyWh(fill) - getKeptWh(fill);
    }

    long getKeptWh(int fill) {
        return Units.computeEnergyWh(keptWatts[fill], keptSeconds[fill]);
    }
}
