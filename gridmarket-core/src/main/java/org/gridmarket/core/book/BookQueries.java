package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.policy.AllocationPolicy;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.Explanation;
import org.gridmarket.core.view.QueuedPower;
import org.jspecify.annotations.Nullable;

/** Describes a feeder's devices and orders, and changes nothing. */
public final class BookQueries {
    private final Book book;
    private final OrderTable orders;
    private final DeviceChanges deviceChanges;

    private final List<String> pathIds;

    BookQueries(Book book, DeviceChanges deviceChanges, List<String> pathIds) {
        this.deviceChanges = deviceChanges;
        this.book = book;

        this.pathIds = pathIds;
        orders = book.orders;
    }

    public DeviceDetail describeDevice(int device) {
        List<DeviceDetail.Order> liveOrders = IntStream.of(deviceChanges.listOrders(device))
                .boxed()
                .sorted((left, right) -> Integer.signum(orders.getArrivalStamp(left) - orders.getArrivalStamp(right)))
                .map(this::describeOrder)
                .toList();
        return describeDevice(device, liveOrders);
    }

    public DeviceDetail describeDeviceWithoutOrders(int device) {
        return describeDevice(device, List.of());
    }

    private DeviceDetail describeDevice(int device, List<DeviceDetail.Order> liveOrders) {
        DeviceTable devices = book.devices;
        return new DeviceDetail(
                devices.getAttributes(device, book.feederId),
                devices.isRemoved(device),
                devices.getNextCommandSequence(device),
                devices.getLastEventSequence(device),
                devices.getLastPosition(device),
                liveOrders,
                book.trimmedFills.listFills(device, book.horizon.getClock().getMarketMillis()),
                deviceChanges.listTransfers(device),
                deviceChanges.findPendingOwner(device),
                deviceChanges.getHistories().getHistory(device));
    }

    private DeviceDetail.Order describeOrder(int order) {
        Schedule schedule = book.scratch.schedule;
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
                orders.getId(order),
                orders.getTerms(order),
                book.getStatus(order),
                orders.getTotalFilledWh(order),
                fills);
    }

    public @Nullable Explanation findExplanation(int device, String orderId) {
        int order = orders.find(device, orderId);
        if (order == OrderTable.NONE) {
            return null;
        }
        AllocationPolicy.Ranker ranker = book.policy.createRanker();
        int rank = ranker.computeRank(order);
        long queuedAheadCount = IntStream.range(0, orders.getRowCount())
                .filter(other -> orders.isQueued(other)
                        && orders.getSide(other) == orders.getSide(order)
                        && ranker.computeRank(other) > rank)
                .count();
        long advanceLimitWh = book.policy.computeAdvanceLimitWh(order);
        boolean deferred = orders.isQueued(order) && orders.getFilledWh(order) >= advanceLimitWh;
        SlotEvaluator evaluator = new SlotEvaluator(book);
        book.readSchedule(order);
        evaluator.loadOrder(order, Command.NO_QUOTE, false);
        List<Explanation.Slot> slots = IntStream.range(book.getFirstSlot(order), book.getEndSlot(order))
                .mapToObj(slot -> explainSlot(order, slot, findConstraint(evaluator, order, slot, deferred)))
                .toList();
        return new Explanation(
                book.feederId,
                describeOrder(order),
                rank,
                (int) queuedAheadCount,
                book.policy.computeHomeShortfallPpm(order),
                book.policy.getLevelShortfallPpm(order),
                advanceLimitWh,
                book.policy.computeCountedWh(order),
                slots);
    }

    /** The holdback also keeps an order from the room for a minimum power, and from slots that are dearer than held-back ones. */
    private Explanation.Constraint findConstraint(SlotEvaluator evaluator, int order, int slot, boolean deferred) {
        Explanation.Constraint constraint = evaluator.explainSlot(slot, deferred);
        if (constraint != Explanation.Constraint.NONE || !orders.isQueued(order) || !book.policy.hasHoldback()) {
            return constraint;
        }
        HoldbackWait wait = new HoldbackWait(book, new MinimumPowerRoom(book));
        long unfilledWh = orders.getUnfilledWh(order);
        return (!book.horizon.hasReachedGate(slot)
                                && wait.computeBookableWatts(order, Horizon.toRow(slot, orders.getDirection(order)))
                                        == 0)
                        || wait.computeWaitingWh(order, evaluator.getCost(), unfilledWh) >= unfilledWh
                ? Explanation.Constraint.HOLDBACK
                : constraint;
    }

    private Explanation.Slot explainSlot(int order, int slot, Explanation.Constraint constraint) {
        int row = Horizon.toRow(slot, orders.getDirection(order));
        int bookedWatts = book.readSchedule(order)
                .getPeakWatts(book.horizon.getStartSecond(slot), book.horizon.getEndSecond(slot));
        boolean binding = book.allowanceState.isOpen(row)
                && (book.maker.getQuotedRent(row) > 0
                        || constraint == Explanation.Constraint.NO_HEADROOM
                        || constraint == Explanation.Constraint.HOLDBACK);
        int maxWatts = book.scratch.homeBookings.getMaxWatts(slot);
        boolean atMaxPower =
                book.allowanceState.isOpen(row) && (bookedWatts >= maxWatts || orders.isBelowMinimum(order, maxWatts));
        return new Explanation.Slot(
                book.horizon.getStartMillis(slot),
                bookedWatts,
                book.quotes.findLatestPrice(slot),
                atMaxPower ? Explanation.Constraint.MAX_POWER : constraint,
                binding ? pathIds.get(book.maker.getBindingDepth(row)) : null);
    }

    public long sumQueuedWh() {
        long queuedWh = 0;
        boolean hasQueue = orders.getQueuedCount(Direction.IMPORT) + orders.getQueuedCount(Direction.EXPORT) > 0;
        for (int order = 0; hasQueue && order < orders.getRowCount(); order++) {
            queuedWh += orders.isQueued(order) ? orders.getUnfilledWh(order) : 0;
        }
        return queuedWh;
    }

    public QueuedPower computeQueuedPower() {
        long[] wattsByRow = new long[book.horizon.getRowCount()];
        for (int order = 0; order < orders.getRowCount(); order++) {
            if (orders.isFirstSibling(order)) {
                book.scratch
                        .deviceRequests
                        .startDevice(book, order)
                        .forEach((int part) -> addQueuedPower(part, wattsByRow));
            }
        }
        QueuedPower power = QueuedPower.createEmpty();
        for (int row = 0; row < wattsByRow.length; row++) {
            power.addWatts(Horizon.toDirection(row), book.horizon.getStartMillis(Horizon.toSlot(row)), wattsByRow[row]);
        }
        return power;
    }

    private void addQueuedPower(int order, long[] wattsByRow) {
        DeviceRequests requests = book.scratch.deviceRequests;
        requests.loadOrder(book, order);
        for (int slot = book.horizon.getSlot(book.getWindowStart(order)); slot < book.getEndSlot(order); slot++) {
            int row = Horizon.toRow(slot, orders.getDirection(order));
            long start = Math.max(book.getWindowStart(order), book.horizon.getStartSecond(slot));
            long end = Math.min(orders.getDeadline(order), book.horizon.getEndSecond(slot));
            if (start < end
                    && book.allowanceState.isOpen(row)
                    && book.maker.computeCostAtLevel(row, 0) <= orders.getMaxCost(order)) {
                long watts = Math.min(
                        requests.getUnusedWatts(book, order, slot),
                        Units.computePowerWatts(orders.getUnfilledWh(order), end - start));
                wattsByRow[row] += requests.addRequest(book, order, slot, slot + 1, watts, false);
            }
        }
    }

    public void forEachSettlementRow(long fromMillis, long toMillis, Consumer<SettlementRow> consumer) {
        book.ledger.forEachRow(fromMillis, toMillis, consumer);
    }

    public Ledger.SlotCursor copySettlement(long fromMillis, long toMillis) {
        return book.ledger.copySlots(fromMillis, toMillis);
    }

    public long estimateFutureFillCount() {
        return orders.estimateFutureFillCount(book.horizon);
    }

    /** Passes each device's owner with the number of its live orders, and of the fills that those have or will receive. */
    public void visitOrderCounts(@Nullable UnaryOperator<String> ownerFinder, OrderCountVisitor visitor) {
        for (int device : book.devices.streamRows().toArray()) {
            int orderCount = 0;
            long fillCount = 0;
            for (int order = orders.getFirstOfDevice(device);
                    order != OrderTable.NONE;
                    order = orders.getNextOfDevice(order)) {
                orderCount++;
                fillCount += orders.estimateFillCount(order, orders.getEnergyWh(order), book.horizon);
            }
            String owner = book.devices.getAggregatorId(device);
            visitor.visit(
                    owner.isEmpty() && ownerFinder != null ? ownerFinder.apply(book.devices.getId(device)) : owner,
                    orderCount,
                    fillCount);
        }
    }

    /** See {@link #visitOrderCounts}. */
    public interface OrderCountVisitor {
        void visit(String owner, int orderCount, long fillCount);
    }

    /** Returns the memory of the orders and the closed slots. */
    public long estimateBookBytes() {
        return orders.getAllocatedBytes()
                + book.unsettledIds.estimateMemoryBytes()
                + book.ledger.computeClosedSlotBytes();
    }
}
