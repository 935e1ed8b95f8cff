package org.gridmarket.simulation.statistics;

import java.util.function.Predicate;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.jspecify.annotations.Nullable;

/** A simulated device: its command counter and the orders that have not been counted yet. */
public final class DeviceRecord {
    final FeederRecord feeder;
    final DeviceKind kind;
    final int homeIndex;
    final int maxImportWatts;
    final int maxExportWatts;
    final int minPowerWatts;
    private long lastSequence;
    private @Nullable OrderRecord newestOrder;

    DeviceRecord(FeederRecord feeder, Device device, int homeIndex) {
        this.feeder = feeder;
        this.kind = device.kind();
        this.homeIndex = homeIndex;
        this.maxImportWatts = (int) device.maxImportWatts();
        this.maxExportWatts = (int) device.maxExportWatts();
        this.minPowerWatts = (int) device.minPowerWatts();
    }

    public long takeSequence() {
        return ++lastSequence;
    }

    void addOrder(OrderRecord order) {
        order.previous = newestOrder;
        newestOrder = order;
    }

    /** Returns the newest order with {@code orderId}, since a device may reuse the id of a settled order. */
    @Nullable
    OrderRecord findOrder(String orderId) {
        OrderRecord order = newestOrder;
        while (order != null && !order.orderId.equals(orderId)) {
            order = order.previous;
        }
        return order;
    }

    void removeOrders(Predicate<OrderRecord> condition) {
        OrderRecord lastKept = null;
        for (OrderRecord order = newestOrder; order != null; order = order.previous) {
            if (!condition.test(order)) {
                lastKept = order;
            } else if (lastKept == null) {
                newestOrder = order.previous;
            } else {
                lastKept.previous = order.previous;
            }
        }
    }
}
