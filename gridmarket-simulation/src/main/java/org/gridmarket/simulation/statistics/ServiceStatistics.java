package org.gridmarket.simulation.statistics;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;

/** Totals over the ended orders of a run. All shards add to one instance; the sums commute. */
final class ServiceStatistics {
    /** The orders of one feeder that are comparable by arrival time. A feeder's homes share every constraint. */
    private record Cohort(Side side, ServiceLevel level, DeviceKind kind, long day) {}

    record ArrivalFifths(ServiceTally earliest, ServiceTally latest) {}

    static final class SideTallies {
        final ServiceTally total = new ServiceTally();
        final Map<ServiceLevel, ServiceTally> byLevel = new EnumMap<>(ServiceLevel.class);
        final SortedMap<LocalDate, ServiceTally> byDay = new TreeMap<>();
        private final Map<ServiceLevel, LevelTallies> levels = new EnumMap<>(ServiceLevel.class);

        /** What the cancelled orders paid, net of refunds. */
        long cancelledAmount;

        private void add(OrderRecord order) {
            total.add(order);
            byLevel.computeIfAbsent(order.terms.serviceLevel(), key -> new ServiceTally())
                    .add(order);
            byDay.computeIfAbsent(LocalDate.ofEpochDay(order.getDay()), key -> new ServiceTally())
                    .add(order);
        }
    }

    /** The orders of one side and service level. Like every tally, it omits cancelled orders. */
    static final class LevelTallies {
        final Map<DeviceKind, ArrivalFifths> arrivalsByKind = new EnumMap<>(DeviceKind.class);
        long importWh;
        long paidAmount;
    }

    private final Map<Side, SideTallies> sides = new EnumMap<>(Side.class);

    SideTallies getSide(Side side) {
        return sides.computeIfAbsent(side, key -> new SideTallies());
    }

    LevelTallies getLevel(Side side, ServiceLevel level) {
        return getSide(side).levels.computeIfAbsent(level, key -> new LevelTallies());
    }

    /** Counts {@code orders}, which are in order of arrival and hold whole days of {@code feeder}. */
    synchronized void addOrders(FeederRecord feeder, List<OrderRecord> orders) {
        Map<Cohort, List<OrderRecord>> cohorts = new HashMap<>();
        for (OrderRecord order : orders) {
            ServiceLevel level = order.terms.serviceLevel();
            Side side = order.terms.side();
            if (order.isCancelled()) {
                getSide(side).cancelledAmount += order.amount;
                continue;
            }
            getLevel(side, level).importWh += order.importWh;
            getLevel(side, level).paidAmount += order.amount;
            getSide(order.terms.side()).add(order);
            feeder.countOrder(order);
            cohorts.computeIfAbsent(
                            new Cohort(side, level, order.device.kind, order.getDay()), key -> new ArrayList<>())
                    .add(order);
        }
        cohorts.forEach(this::addCohort);
    }

    private void addCohort(Cohort cohort, List<OrderRecord> orders) {
        for (int index = 0; index < orders.size() / 5; index++) {
            ArrivalFifths fifths = getLevel(cohort.side(), cohort.level())
                    .arrivalsByKind
                    .computeIfAbsent(cohort.kind(), key -> new ArrivalFifths(new ServiceTally(), new ServiceTally()));
            fifths.earliest().add(orders.get(index));
            fifths.latest().add(orders.get(orders.size() - 1 - index));
        }
    }
}
