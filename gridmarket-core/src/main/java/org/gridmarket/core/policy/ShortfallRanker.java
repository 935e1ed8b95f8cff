package org.gridmarket.core.policy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.RankHistogram;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.config.Rules;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/**
 * Ranks an order by its service level and its home's projected shortfall: the history, plus what is unfilled, minus what the
 * rest of the window should deliver. The rank falls as the order fills and rises toward its deadline, which spreads a night's
 * shortage over all homes.
 *
 * <p>A device's orders with overlapping windows are one {@link Demand}, so splitting an order does not change its rank.
 */
final class ShortfallRanker implements AllocationPolicy.Ranker {
    /** The 0.01 in {@code rank = weight * (0.01 + unserved / served)}. */
    private static final int BASE_PRIORITY_PPM = 10_000;

    /** The projected surplus at which an order has half the base priority. */
    private static final int HALVING_SURPLUS_PPM = 50_000;

    /** Keeps the odds of a home that has had nothing finite, at 50. */
    private static final int MIN_SERVED_PPM = 20_000;

    /** The rest of a window is never expected to deliver more than full power for this share of its length. */
    private static final int MAX_DUTY_PERCENT = 35;

    /** Sums over the orders that are ranked together. */
    private static final class Demand {
        long energyWh;
        long filledWh;
        /** The unfilled energy that was denied or still fits the windows. */
        long feasibleWh;
        /** The energy that the rest of the windows would deliver at an even pace. */
        long pacedWh;
        /** The energy that the rest of the windows could deliver at full power. */
        long remainingWindowWh;

        /** The orders' summed power, up to the device's rating. */
        long watts;

        long startSecond = Long.MAX_VALUE;
        long endSecond;

        void clear() {
            energyWh = filledWh = feasibleWh = pacedWh = remainingWindowWh = watts = endSecond = 0;
            startSecond = Long.MAX_VALUE;
        }
    }

    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final DeviceTable devices;
    private final OrderTable orders;
    private final Shortfalls shortfalls;
    private final DemandCap demandCap;
    private final int lastRankedSlot;

    private final Demand singleDemand = new Demand();
    private final IntArrayList deviceOrders = new IntArrayList();
    /** Empty until an order has siblings. */
    private @Nullable Demand[] demandsByOrder = {};

    ShortfallRanker(
            AllowanceState allowanceState,
            DeviceTable devices,
            OrderTable orders,
            Shortfalls shortfalls,
            DemandCap demandCap) {
        this.allowanceState = allowanceState;
        this.devices = devices;
        this.orders = orders;
        this.shortfalls = shortfalls;
        this.demandCap = demandCap;
        horizon = allowanceState.getHorizon();
        lastRankedSlot = horizon.countRankedSlots() - 1;
    }

    @Override
    public int computeRank(int order) {
        if (!orders.hasSiblings(order)) {
            singleDemand.clear();
            addOrder(singleDemand, order);
            return computeRank(order, singleDemand);
        }
        if (demandsByOrder.length == 0) {
            demandsByOrder = new Demand[orders.getRowCount()];
        }
        if (demandsByOrder[order] == null) {
            groupSiblings(order);
        }
        return computeRank(order, Objects.requireNonNull(demandsByOrder[order]));
    }

    private int computeRank(int order, Demand demand) {

        long ratedWh = Units.computeEnergyWh(demand.watts, Math.max(0, demand.endSecond - demand.startSecond));
        long demandWh = Math.min(
                demandCap.computeCountedWh(order, demand.energyWh),
                Math.min(demand.filledWh + demand.feasibleWh, Math.max(ratedWh, demand.filledWh)));

        long remainingSeconds =
                Math.max(0, demand.endSecond - Math.max(demand.startSecond, horizon.getTradingSecond()));
        long remainingWh = Math.min(demand.remainingWindowWh, Units.computeEnergyWh(demand.watts, remainingSeconds));
        long pacedWh = demandWh == demand.energyWh
                ? demand.pacedWh
                : IntegerMath.scale(demandWh, demand.pacedWh, demand.energyWh);

        long expectedWh = Math.min(pacedWh, remainingWh * MAX_DUTY_PERCENT / 100);
        return toRank(
                horizon.getRules(),
                orders.getLevel(order),
                shortfalls.computeHomeShortfallPpm(order, demandWh, demandWh - demand.filledWh - expectedWh));
    }

    /** Merges the orders of the order's device and side into one demand for each run of overlapping windows. */
    private void groupSiblings(int order) {
        deviceOrders.clear();
        for (int part = orders.getFirstSibling(order); part != OrderTable.NONE; part = orders.getNextSibling(part)) {
            deviceOrders.add(part);
        }
        deviceOrders.unstableSort(
                (int left, int right) -> Long.compare(orders.getEarliestStart(left), orders.getEarliestStart(right)));
        Demand demand = null;
        for (int index = 0; index < deviceOrders.size(); index++) {
            int part = deviceOrders.getInt(index);
            if (demand == null || orders.getEarliestStart(part) >= demand.endSecond) {
                demand = new Demand();
            }
            addOrder(demand, part);
            if (demand.watts > orders.getUsableWatts(part)) {
                demand.watts = Math.min(
                        demand.watts, devices.getRatingWatts(orders.getDevice(part), orders.getDirection(part)));
            }
            demandsByOrder[part] = demand;
        }
    }

    private void addOrder(Demand demand, int order) {
        long unfilledWh = acceptsPrice(order) ? orders.getUnfilledWh(order) : 0;
        long energyWh = orders.getFilledWh(order) + unfilledWh;
        long remainingWh = orders.computeWindowWh(order, horizon.getTradingSecond());
        demand.energyWh += energyWh;
        demand.filledWh += orders.getFilledWh(order);
        demand.feasibleWh += Math.min(
                unfilledWh, orders.getDeniedWh(order) + orders.computeWindowWh(order, orders.getWaitingSince(order)));
        demand.pacedWh += IntegerMath.scale(energyWh, remainingWh, Math.max(1, orders.computeWindowWh(order, 0)));
        demand.remainingWindowWh += remainingWh;
        demand.watts += orders.getUsableWatts(order);
        demand.startSecond = Math.min(demand.startSecond, orders.getEarliestStart(order));
        demand.endSecond = Math.max(demand.endSecond, orders.getDeadline(order));
    }

    /** Returns whether the order accepts the price of the slot of its window that is nearest to the gate. */
    private boolean acceptsPrice(int order) {
        if (!orders.hasLimitPrice(order)) {
            return !orders.isCancelled(order);
        }
        int slot = (int) IntegerMath.clamp(
                Math.max(lastRankedSlot, horizon.getSlot(orders.getEarliestStart(order))),
                0,
                horizon.countSlotsBefore(orders.getDeadline(order)) - 1L);
        return orders.acceptsPrice(
                order, allowanceState.getEnergyPrice(Horizon.toRow(slot, orders.getDirection(order))));
    }

    static int toRank(Rules rules, int level, long shortfallPpm) {
        int priority = (int)
                (shortfallPpm >= 0
                        ? BASE_PRIORITY_PPM
                                + shortfallPpm * IntegerMath.PPM / (IntegerMath.PPM + MIN_SERVED_PPM - shortfallPpm)
                        : (long) BASE_PRIORITY_PPM * HALVING_SURPLUS_PPM / (HALVING_SURPLUS_PPM - shortfallPpm));
        return switch (ServiceLevel.ALL.get(level)) {
            case GOLD -> RankHistogram.PRIORITY_RANK + priority;
            case SILVER -> rules.get(Parameter.SILVER_WEIGHT) * priority;
            case BRONZE -> priority;
        };
    }
}
