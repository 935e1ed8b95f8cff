package org.gridmarket.simulation.statistics;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.settlement.SettlementRow;

/** Follows the orders of one shard, on that shard's thread. It holds about one day of orders at a time. */
public final class ShardStatistics {
    final EventTotals totals;
    final Map<String, FeederRecord> feedersById = new TreeMap<>();
    final Map<String, Long> rentByNodeId = new HashMap<>();
    private final Map<String, DeviceRecord> devicesById = new Object2ObjectOpenHashMap<>();
    private final Map<String, Map<String, Integer>> homeIndexesByFeederId = new HashMap<>();
    private final SlotGrid grid;
    private final NetworkLoading loading;
    private final ServiceStatistics service;
    private long countedUntilMillis;

    ShardStatistics(SlotGrid grid, NetworkLoading loading, ServiceStatistics service) {
        this.loading = loading;
        this.grid = grid;
        this.service = service;
        this.totals = new EventTotals(grid);
    }

    /** Receives an operation that the shard accepted. A feeder's devices must be enrolled before it opens. */
    public void addOperation(Operation operation, long marketMillis) {
        loading.addOperation(operation, marketMillis);
        if (operation instanceof Operation.EnrolDevices enrolment) {
            FeederRecord feeder = feedersById.computeIfAbsent(enrolment.marketId(), loading::createFeeder);
            Map<String, Integer> homeIndexes =
                    homeIndexesByFeederId.computeIfAbsent(feeder.id, id -> new Object2IntOpenHashMap<>());
            for (Device device : enrolment.devices()) {
                int homeIndex = homeIndexes.computeIfAbsent(device.homeId(), id -> homeIndexes.size());
                devicesById.put(device.id(), new DeviceRecord(feeder, device, homeIndex));
            }
            feeder.deviceCount += enrolment.devices().size();
        } else if (operation instanceof Operation.OpenMarket opening) {
            homeIndexesByFeederId.remove(opening.marketId());
        }
    }

    public DeviceRecord getDevice(String deviceId) {
        return requireNonNull(devicesById.get(deviceId), deviceId);
    }

    public void addEvent(DeviceEvent event) {
        totals.add(event);
        EventType type = event.getType();
        if (type == EventType.REFUSED) {
            return;
        }
        DeviceRecord device = getDevice(event.getDeviceId());
        if (type == EventType.ACCEPTED) {
            device.feeder.addOrder(new OrderRecord(device, event.getOrderId(), event.getTimeMillis(), getTerms(event)));
        }
        OrderRecord order = device.findOrder(event.getOrderId());
        if (order == null) {
            return; // The window ended at midnight, so the order was counted just before it expired.
        }
        if (type == EventType.AMENDED) {
            order.revise(event.getTimeMillis(), getTerms(event));
        } else if (type == EventType.CANCELLED) {
            order.cancelledMillis = Math.min(order.cancelledMillis, event.getTimeMillis());
        }
        for (int index = 0; index < event.getChangeCount(); index++) {
            order.importWh += event.getChangeEnergyWh(index);
            order.amount += event.getChangeAmount(index);
            long startMillis = event.getChangeStartMillis(index);
            long seconds = (event.getChangeEndMillis(index) - startMillis) / 1000;
            device.feeder.importJoules.addEnergy(
                    startMillis, event.getChangeEndMillis(index), event.getChangePowerWatts(index) * seconds);
            device.feeder.bookedImportWatts.add(startMillis, event.getChangePowerWatts(index));
        }
    }

    private static OrderTerms getTerms(DeviceEvent decision) {
        return requireNonNull(requireNonNull(decision.getCommand()).terms());
    }

    public void addSettlement(SettlementRow row) {
        totals.add(row);
        rentByNodeId.merge(row.nodeId(), row.money().computeNetworkRent().longValueExact(), Math::addExact);
    }

    /** Counts and discards the orders of the days that ended by {@code timeMillis}. */
    public void advanceTo(long timeMillis) {
        long dayStartMillis = timeMillis - timeMillis % OrderRecord.DAY_MILLIS;
        if (dayStartMillis > countedUntilMillis) {
            countOrders(dayStartMillis, timeMillis);
        }
    }

    /** Counts the orders with a deadline up to {@code deadlineMillis}, as they stand at {@code timeMillis}. */
    void countOrders(long deadlineMillis, long timeMillis) {
        countedUntilMillis = deadlineMillis;
        for (FeederRecord feeder : feedersById.values()) {
            List<OrderRecord> orders = feeder.removeEndedOrders(deadlineMillis);
            Map<OrderRecord.DeviceSlot, Long> usedWh = new HashMap<>();
            orders.forEach(order -> order.addUnmanagedImport(feeder.unmanagedImportJoules, grid, timeMillis, usedWh));
            service.addOrders(feeder, orders);
        }
    }
}
