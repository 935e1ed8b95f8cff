package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.allowance.SlotValues;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * The energy that orders leave queued because their limit price stops them at an edge of their shard, while the tree has more supply at that
 * price. The next supply round brings that depth, so they do not book it in a dearer slot.
 */
final class DepthRequests {
    /** The real time that a request may go without a fill. It allows for a round that is already open. */
    private static final int TIMEOUT_MILLIS = 4000;

    /** A request that has timed out has no energy. It stays for another timeout, so that its order does not repeat it. */
    private record Request(int device, String orderId, long rowId, long energyWh, long expiryMillis) {}

    private final Book book;
    private List<Request> requests = List.of();

    DepthRequests(Book book) {
        this.book = book;
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    private int findOrder(Request request) {
        return book.orders.find(request.device, request.orderId);
    }

    private long toRowId(int order, int slot) {
        return book.horizon.toRowId(Horizon.toRow(slot, book.orders.getDirection(order)));
    }

    private boolean matches(Request request, int order, int slot) {
        return request.rowId == toRowId(order, slot) && findOrder(request) == order;
    }

    boolean hasRequest(int order, int slot) {
        return requests.stream().anyMatch(request -> matches(request, order, slot));
    }

    long getEnergyWh(int order, int slot) {
        return requests.stream()
                .filter(request -> matches(request, order, slot))
                .mapToLong(Request::energyWh)
                .sum();
    }

    long sumEnergyWh(int order) {
        return isEmpty()
                ? 0
                : requests.stream()
                        .filter(request -> findOrder(request) == order)
                        .mapToLong(Request::energyWh)
                        .sum();
    }

    /** Replaces the order's request in {@code slot}, and restarts its timeout. */
    void setRequest(int order, int slot, long energyWh) {
        List<Request> newRequests = new ArrayList<>(requests);
        newRequests.removeIf(request -> matches(request, order, slot));
        if (energyWh > 0) {
            newRequests.add(new Request(
                    book.orders.getDevice(order),
                    book.orders.getId(order),
                    toRowId(order, slot),
                    energyWh,
                    book.horizon.getClock().getRealMillis() + TIMEOUT_MILLIS));
        }
        replaceRequests(newRequests);
    }

    /** Must precede each amendment or cancel of {@code order}. */
    void removeRequests(int order) {
        if (!isEmpty()) {
            replaceRequests(requests.stream()
                    .filter(request -> findOrder(request) != order)
                    .toList());
        }
    }

    /** Lets the orders whose requests have timed out, or lie in a closed slot, book their other slots. */
    void expireRequests() {
        if (isEmpty()) {
            return;
        }
        long nowMillis = book.horizon.getClock().getRealMillis();
        List<Request> newRequests = new ArrayList<>();
        for (Request request : requests) {
            int order = findOrder(request);
            if (nowMillis < request.expiryMillis && book.horizon.findTradingRow(request.rowId) >= 0) {
                newRequests.add(request);
            } else if (request.energyWh > 0 && order != OrderTable.NONE) {
                newRequests.add(
                        new Request(request.device, request.orderId, request.rowId, 0, nowMillis + TIMEOUT_MILLIS));
                book.markWindowImproved(order, ScanPriority.PROMPT);
            }
        }
        replaceRequests(newRequests);
    }

    private void replaceRequests(List<Request> newRequests) {
        requests = newRequests;
        long[] importsWh = new long[book.horizon.getSlotCount()];
        for (Request request : requests) {
            int row = book.horizon.findTradingRow(request.rowId);
            if (row >= 0) {
                importsWh[Horizon.toSlot(row)] += Horizon.toDirection(row).getSign() * request.energyWh;
            }
        }
        book.supply.setRequestedImports(SlotValues.copyOf(book.horizon.toEpochSlot(0), importsWh));
    }

    void readOrWriteFields(Codec codec) {
        requests = codec.readOrWriteList(
                requests,
                new Request(0, "", 0, 0, 0),
                request -> new Request(
                        codec.readOrWriteField(request.device),
                        codec.readOrWriteField(request.orderId),
                        codec.readOrWriteField(request.rowId),
                        codec.readOrWriteField(request.energyWh),
                        codec.readOrWriteField(request.expiryMillis)));
    }
}
