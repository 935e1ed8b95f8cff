package org.gridmarket.core.mixed;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.EventType;

/** What the operator sent and the devices received. */
final class GridLedger {
    /** The root first. */
    final List<NodeLedger> nodes = new ArrayList<>();

    final Map<String, Device> devicesById = new LinkedHashMap<>();
    final Set<String> removedDeviceIds = new HashSet<>();
    final Map<String, OrderLedger> ordersById = new LinkedHashMap<>();
    final List<SlotAccounts> slots = new ArrayList<>();
    boolean hasRecovery;

    /** Whether a grant may depend on a market that is cut off or in a recovery. */
    boolean mayStallGrants;

    long realMillis;

    NodeLedger getRoot() {
        return nodes.get(0);
    }

    NodeLedger getNode(String nodeId) {
        return nodes.stream().filter(node -> node.id.equals(nodeId)).findFirst().orElseThrow();
    }

    /** Applies an event that is no refusal, and returns its order. The workload never reuses an order id. */
    OrderLedger applyEvent(RecordedEvent event, long feederMillis) {
        if (event.type() == EventType.ACCEPTED) {
            ordersById.put(
                    event.orderId(),
                    new OrderLedger(devicesById.get(event.deviceId()), event.orderId(), getNode(event.feederId())));
        }
        OrderLedger order = ordersById.get(event.orderId());
        order.applyEvent(event, feederMillis);
        return order;
    }

    /** Returns whether {@code order} may still get fills. */
    boolean isLive(OrderLedger order) {
        return !order.cancelled && !order.expired && !removedDeviceIds.contains(order.device.id());
    }

    /** Returns whether the home of {@code order} has ever had a fill on the other side of {@code slot}. */
    boolean hasOppositeHomeFill(OrderLedger order, int slot) {
        return ordersById.values().stream()
                .anyMatch(other -> other.hasFilled[slot]
                        && other.getDirection() != order.getDirection()
                        && other.device.homeId().equals(order.device.homeId()));
    }
}
