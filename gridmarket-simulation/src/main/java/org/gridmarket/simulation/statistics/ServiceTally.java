package org.gridmarket.simulation.statistics;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The requested and served energy of a group of orders. */
public final class ServiceTally {
    private long orderCount;
    private long requestedWh;
    private long servedWh;

    void add(OrderRecord order) {
        orderCount++;
        requestedWh += order.terms.energyWh();
        servedWh += order.getServedWh();
    }

    void addAll(ServiceTally other) {
        orderCount += other.orderCount;
        requestedWh += other.requestedWh;
        servedWh += other.servedWh;
    }

    public long getOrderCount() {
        return orderCount;
    }

    public long getRequestedWh() {
        return requestedWh;
    }

    public long getServedWh() {
        return servedWh;
    }

    public @Nullable BigDecimal getServedPercent() {
        return Ratios.toPercent(servedWh, requestedWh);
    }
}
