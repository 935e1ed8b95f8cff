package org.gridmarket.core.view;

import java.util.List;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.EnrolmentHistory;
import org.gridmarket.core.network.Ownership;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTerms;
import org.jspecify.annotations.Nullable;

/**
 * A device with its live orders.
 *
 * @param nextSequence the sequence that the device's next command must carry
 * @param lastPosition the history position of the last event, or {@link DeviceEvent#NO_POSITION}
 * @param trimmedFills the parts of fills that have left the schedules, and are running or ended under 1 s ago. A trade takes
 *     effect at the next whole second, and trims its order's schedule up to it
 * @param pendingAggregatorId the owner that takes over once the cancelled orders have ended, or null
 */
public record DeviceDetail(
        Device device,
        boolean removed,
        long nextSequence,
        long lastEventSequence,
        long lastPosition,
        List<Order> orders,
        List<Fill> trimmedFills,
        List<Ownership.Transfer> transfers,
        @Nullable String pendingAggregatorId,
        EnrolmentHistory enrolmentHistory) {
    public Ownership ownership() {
        return new Ownership(transfers, device.aggregatorId());
    }

    /** A live order. {@code schedule} holds its firm fills in slots that have not closed. */
    public record Order(String orderId, OrderTerms terms, OrderStatus status, long filledWh, List<Fill> schedule) {}

    /** Constant signed import over an interval, and the amount that the device pays for it. */
    public record Fill(long startMillis, long endMillis, int powerWatts, long amount) {}
}
