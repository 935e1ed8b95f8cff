package org.gridmarket.gateway.api;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.client.EventPage;
import org.gridmarket.client.Queries;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.view.DeviceDetail;
import org.jspecify.annotations.Nullable;

/** Rebuilds a device's latest orders from its retained events. An id that was placed again names a new order. */
final class OrderHistory {
    private static final int PAGE_SIZE = 1000;
    private static final int MAX_SHORTFALL_COUNT = 100;

    private final Predicate<DeviceEvent> filter;
    private final int maxOrderCount;
    private final Deque<Order> orders = new ArrayDeque<>();
    private final Map<String, Order> latestOrdersById = new HashMap<>();

    /** The sum of one order's events. */
    static final class Order {
        /** The latest curtailments, and the expiry. */
        final Deque<DeviceEvent> shortfalls = new ArrayDeque<>();

        DeviceEvent lastEvent;

        /** Null if the placement and every amendment are no longer retained. */
        @Nullable
        OrderTerms terms;

        long firstEventMillis;
        long amount;

        /** False if the first events have expired, so that {@link #amount} is partial. */
        final boolean hasPlacement;

        private Order(DeviceEvent firstEvent) {
            lastEvent = firstEvent;
            hasPlacement = firstEvent.getType() == EventType.ACCEPTED;
            firstEventMillis = firstEvent.getTimeMillis();
        }

        private void addEvent(DeviceEvent event) {
            lastEvent = event;
            amount += IntStream.range(0, event.getChangeCount())
                    .mapToLong(event::getChangeAmount)
                    .sum();
            Command command = event.getCommand();
            if (command != null && command.terms() != null) {
                terms = command.terms();
            }
            if (event.getType() == EventType.CURTAILED || event.getType() == EventType.EXPIRED) {
                shortfalls.add(event);
            }
            if (shortfalls.size() > MAX_SHORTFALL_COUNT) {
                shortfalls.remove();
            }
        }
    }

    /** Keeps the last {@code maxOrderCount} orders whose first retained event matches {@code filter}. */
    OrderHistory(Predicate<DeviceEvent> filter, int maxOrderCount) {
        this.filter = filter;
        this.maxOrderCount = maxOrderCount;
    }

    boolean isEmpty() {
        return orders.isEmpty();
    }

    /** Returns the kept orders that had ended when {@code device} was read, in the order of their placement. */
    CompletableFuture<List<Order>> readEndedOrders(Queries queries, DeviceDetail device) {
        return readPages(queries, device, new EventCursor(EventPage.OLDEST_RETAINED, 0))
                .thenApply(done -> listEndedOrders(device.orders().stream()
                        .map(DeviceDetail.Order::orderId)
                        .collect(Collectors.toSet())));
    }

    /** Returns the latest order with {@code orderId} that has a retained event. */
    Optional<Order> findLatestOrder(String orderId) {
        return Optional.ofNullable(latestOrdersById.get(orderId));
    }

    List<Order> listEndedOrders(Set<String> liveOrderIds) {
        return orders.stream()
                .filter(order -> !liveOrderIds.contains(order.lastEvent.getOrderId())
                        || latestOrdersById.get(order.lastEvent.getOrderId()) != order)
                .toList();
    }

    private CompletableFuture<Void> readPages(Queries queries, DeviceDetail device, EventCursor cursor) {
        return cursor.readPage(queries, device.device().id(), PAGE_SIZE).thenCompose(page -> {
            page.events().stream()
                    .filter(event ->
                            event.getType() != EventType.REFUSED && event.getSequence() <= device.lastEventSequence())
                    .forEach(this::addEvent);
            EventCursor next = cursor.advancePast(page);
            return next.sequence() < Math.min(page.lastSequence(), device.lastEventSequence())
                    ? readPages(queries, device, next)
                    : CompletableFuture.allOf();
        });
    }

    void addEvent(DeviceEvent event) {
        Order order = latestOrdersById.get(event.getOrderId());
        if (order == null || event.getType() == EventType.ACCEPTED) {
            order = new Order(event);
            latestOrdersById.put(event.getOrderId(), order);
            if (filter.test(event)) {
                orders.add(order);
            }
            if (orders.size() > maxOrderCount) {
                orders.remove();
            }
        }
        order.addEvent(event);
    }
}
