package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gridmarket.core.fairness.Rationing;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.Explanation;
import org.jspecify.annotations.Nullable;

/** Describes a feeder's devices and orders, and changes nothing. */
public final class BookQueries {
    private final Book book;
    private final OrderTable orders;

    private final List<String> pathIds;

    BookQueries(Book book, List<String> pathIds) {
        this.book = book;

        this.pathIds = pathIds;
        orders = book.orders;
    }

    public DeviceDetail describeDevice(int device) {
        DeviceTable devices = book.devices;
        List<DeviceDetail.Order> liveOrders = new ArrayList<>();
        for (int order = orders.getFirstOfHome(devices.getHome(device));
                order != OrderTable.NONE;
                order = orders.getNextOfHome(order)) {
            if (orders.getDevice(order) == device) {
                liveOrders.add(describeOrder(order));
            }
        }
        Collections.reverse(liveOrders);
        return new DeviceDetail(
                devices.getAttributes(device, book.feederId),
                devices.isRemoved(device),
                devices.getNextCommandSequence(device),
                devices.getLastEventSequence(device),
                devices.getLastPosition(device),
                liveOrders);
    }

    private DeviceDetail.Order describeOrder(int order) {
        Schedule schedule = book.workspace.schedule;
        orders.loadSchedule(order, schedule);
        List<DeviceDetail.Fill> fills = new ArrayList<>();
        for (int fill = schedule.findFirstEndingAfter(book.horizon.getStartSecond(0)); fill < schedule.size(); fill++) {
            int importWatts = orders.getDirection(order).getSign() * schedule.getWatts(fill);
            fills.add(new DeviceDetail.Fill(
                    schedule.getStart(fill) * 1000,
                    schedule.getEnd(fill) * 1000,
                    importWatts,
                    schedule.getAmount(fill)));
        }
        return new DeviceDetail.Order(
                orders.getId(order), orders.getTerms(order), book.getStatus(order), orders.getFilledWh(order), fills);
    }

    public @Nullable Explanation findExplanation(int device, String orderId) {
        int order = orders.find(device, book.devices.getHome(device), orderId);
        if (order == OrderTable.NONE) {
            return null;
        }
        Rationing rationing = book.rationing;
        int rank = rationing.computeRank(order);
        long queuedAheadCount = IntStream.range(0, orders.getRowCount())
                .filter(other -> orders.isQueued(other)
                        && orders.getSide(other) == orders.getSide(order)
                        && rationing.computeRank(other) > rank)
                .count();
        List<Explanation.Slot> slots = IntStream.range(book.getFirstSlot(order), book.getEndSlot(order))
                .mapToObj(slot -> explainSlot(order, slot))
                .toList();
        return new Explanation(
                book.feederId,
                describeOrder(order),
                rank,
                (int) queuedAheadCount,
                rationing.computeHomeShortfallPpm(order),
                rationing.getLevelShortfallPpm(order),
                book.rationing.computeAdvanceLimitWh(order),
                book.demandCap.computeCountedWh(order),
                slots);
    }

    private Explanation.Slot explainSlot(int order, int slot) {
        int row = Horizon.toRow(slot, orders.getDirection(order));
        int bookedWatts = book.readSchedule(order)
                .getPeakWatts(book.horizon.getStartSecond(slot), book.horizon.getEndSecond(slot));
        boolean binding = book.boundary.isOpen(row)
                && (book.maker.getQuotedRent(row) > 0 || !book.offers.isOpenTo(row, orders.getLevel(order)));
        return new Explanation.Slot(
                book.horizon.getStartMillis(slot),
                bookedWatts,
                book.quotes.findLatestPrice(slot),
                findConstraint(order, row, bookedWatts),
                binding ? pathIds.get(book.maker.getBindingDepth(row)) : null);
    }

    private Explanation.Constraint findConstraint(int order, int row, int bookedWatts) {
        int slot = Horizon.toSlot(row);
        HomeBookings homeBookings = book.workspace.homeBookings;
        homeBookings.load(book, order);
        if (!book.boundary.isOpen(row)) {
            return Explanation.Constraint.NOT_OPEN;
        }
        if (bookedWatts >= homeBookings.getMaxWatts(slot)) {
            return Explanation.Constraint.MAX_POWER;
        }
        if (book.positions.getWatts(row) >= book.boundary.getTradingLimit(row)) {
            return Explanation.Constraint.NO_HEADROOM;
        }
        if (!book.offers.isOpenTo(row, orders.getLevel(order))) {
            return Explanation.Constraint.HOLDBACK;
        }
        if (Math.max(book.offers.getCost(row), homeBookings.getCostFloor(slot)) > orders.getMaxCost(order)) {
            return Explanation.Constraint.LIMIT_PRICE;
        }
        boolean deferred = orders.isQueued(order)
                && book.offers.isLimitedByAdvanceShare(row)
                && orders.getFilledWh(order) >= book.rationing.computeAdvanceLimitWh(order);
        return deferred ? Explanation.Constraint.ADVANCE_SHARE : Explanation.Constraint.NONE;
    }

    public void forEachSettlementRow(long fromMillis, long toMillis, Consumer<SettlementRow> consumer) {
        book.ledger.forEachRow(fromMillis, toMillis, consumer);
    }
}
