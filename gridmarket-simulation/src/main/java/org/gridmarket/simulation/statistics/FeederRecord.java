package org.gridmarket.simulation.statistics;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.gridmarket.core.order.ServiceLevel;

/** A feeder's uncounted orders, its flexible import, and the service that its homes' buy orders received. */
final class FeederRecord {
    final String id;

    /** Power times duration, which is exact, whereas each change rounds its energy to whole Wh. */
    final SlotSeries importJoules;

    final SlotSeries unmanagedImportJoules;
    private final Map<ServiceLevel, ServiceTally> talliesByLevel = new EnumMap<>(ServiceLevel.class);
    private final List<OrderRecord> orders = new ArrayList<>();

    /** Indexed by level, then home. */
    private final long[][] homeRequestedWh = new long[ServiceLevel.ALL.size()][0];

    private final long[][] homeServedWh = new long[ServiceLevel.ALL.size()][0];
    int deviceCount;

    FeederRecord(String id, SlotGrid grid) {
        this.id = id;
        this.importJoules = new SlotSeries(grid);
        this.unmanagedImportJoules = new SlotSeries(grid);
    }

    void addDevices(int addedDeviceCount, int totalHomeCount) {
        deviceCount += addedDeviceCount;
        Arrays.setAll(homeRequestedWh, level -> Arrays.copyOf(homeRequestedWh[level], totalHomeCount));
        Arrays.setAll(homeServedWh, level -> Arrays.copyOf(homeServedWh[level], totalHomeCount));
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
        endedOrders.forEach(order -> order.device.removeOrders(hasEnded));
        return endedOrders;
    }

    void countPurchase(OrderRecord order) {
        ServiceLevel level = order.terms.serviceLevel();
        getTally(level).add(order);
        homeRequestedWh[level.ordinal()][order.device.homeIndex] += order.terms.energyWh();
        homeServedWh[level.ordinal()][order.device.homeIndex] += order.getServedWh();
    }

    ServiceTally getTally(ServiceLevel level) {
        return talliesByLevel.computeIfAbsent(level, key -> new ServiceTally());
    }

    void addHomesTo(HomeDistribution distribution, ServiceLevel level) {
        long[] requestedWh = homeRequestedWh[level.ordinal()];
        for (int homeIndex = 0; homeIndex < requestedWh.length; homeIndex++) {
            if (requestedWh[homeIndex] > 0) {
                distribution.add(homeServedWh[level.ordinal()][homeIndex], requestedWh[homeIndex]);
            }
        }
    }
}
