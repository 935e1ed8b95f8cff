package org.gridmarket.simulation.statistics;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;

/** A feeder's uncounted orders, its flexible import, and the service that its homes' orders received. */
final class FeederRecord {
    private record OrderClass(Side side, ServiceLevel level) {}

    /** The energy of one class of orders, by home index. */
    private record HomeEnergy(LongArrayList requestedWh, LongArrayList servedWh) {
        void addOrder(OrderRecord order) {
            int homeIndex = order.device.homeIndex;
            while (requestedWh.size() <= homeIndex) {
                requestedWh.add(0);
                servedWh.add(0);
            }
            requestedWh.set(homeIndex, requestedWh.getLong(homeIndex) + order.terms.energyWh());
            servedWh.set(homeIndex, servedWh.getLong(homeIndex) + order.getServedWh());
        }
    }

    final String id;

    final EnergySeries importJoules;
    final SlotSeries bookedImportWatts;
    final EnergySeries unmanagedImportJoules;
    private final Map<OrderClass, ServiceTally> talliesByClass = new HashMap<>();
    private final List<OrderRecord> orders = new ArrayList<>();

    private final Map<OrderClass, HomeEnergy> homeEnergyByClass = new HashMap<>();
    final List<Shortfall> shortfalls = new ArrayList<>();
    int deviceCount;

    FeederRecord(String id, SlotGrid grid) {
        this.id = id;
        this.importJoules = new EnergySeries(grid);
        this.bookedImportWatts = new SlotSeries(grid);
        this.unmanagedImportJoules = new EnergySeries(grid);
    }

    void addOrder(OrderRecord order) {
        orders.add(order);
        order.device.addOrder(order);
    }

    /** Removes and returns the orders whose deadline is not after {@code timeMillis}, in order of arrival. */
    List<OrderRecord> removeEndedOrders(long timeMillis) {
        Predicate<OrderRecord> hasEnded = order -> order.terms.deadlineMillis() <= timeMillis;
        List<OrderRecord> endedOrders = orders.stream().filter(hasEnded).toList();
        orders.removeIf(hasEnded);
        endedOrders.forEach(OrderRecord::shareRating);
        endedOrders.forEach(order -> order.device.removeOrders(hasEnded));
        return endedOrders;
    }

    /** Counts an order that ended without being cancelled. */
    void countOrder(OrderRecord order) {
        getTally(order.terms.side(), order.terms.serviceLevel()).add(order);
        getHomeEnergy(order.terms.side(), order.terms.serviceLevel()).addOrder(order);
        Shortfall shortfall = order.findShortfall();
        if (shortfall != null) {
            shortfalls.add(shortfall);
        }
    }

    ServiceTally getTally(Side side, ServiceLevel level) {
        return talliesByClass.computeIfAbsent(new OrderClass(side, level), key -> new ServiceTally());
    }

    void addHomesTo(HomeDistribution distribution, Side side, ServiceLevel level) {
        HomeEnergy energy = getHomeEnergy(side, level);
        for (int homeIndex = 0; homeIndex < energy.requestedWh().size(); homeIndex++) {
            if (energy.requestedWh().getLong(homeIndex) > 0) {
                distribution.add(
                        energy.servedWh().getLong(homeIndex),
                        energy.requestedWh().getLong(homeIndex));
            }
        }
    }

    private HomeEnergy getHomeEnergy(Side side, ServiceLevel level) {
        return homeEnergyByClass.computeIfAbsent(
                new OrderClass(side, level), key -> new HomeEnergy(new LongArrayList(), new LongArrayList()));
    }
}
