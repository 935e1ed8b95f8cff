package org.gridmarket.core.book;

import java.util.function.BooleanSupplier;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.config.MemoryPressure;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.order.Schedule;
import org.jspecify.annotations.Nullable;

/** Decides a device's command, and emits the decision as one event. */
final class CommandHandler {
    private static final long UNFILLABLE = -1;

    private final Book book;
    private final OrderTable orders;
    private final ScheduleUpdater scheduleUpdater;
    private final Matcher matcher;
    private final Releaser releaser;
    private final OrderCloser closer;

    CommandHandler(Book book, ScheduleUpdater scheduleUpdater, Matcher matcher, Releaser releaser, OrderCloser closer) {
        this.book = book;
        this.scheduleUpdater = scheduleUpdater;
        this.matcher = matcher;
        this.releaser = releaser;
        this.closer = closer;
        orders = book.orders;
    }

    void decide(int device, Command command) {
        book.availability.closeReachedRows();
        book.devices.consumeCommandSequence(device);
        int order = orders.find(device, command.orderId());
        RefusalReason refusal = findRefusal(device, order, command);
        if (refusal != null) {
            refuse(device, command, refusal);
            return;
        }
        OrderTerms terms = command.terms();
        if (terms != null && order == OrderTable.NONE) {
            book.excludeFromCache(OrderTable.NONE);
            order = orders.add(
                    device,
                    book.devices.getHome(device),
                    command.orderId(),
                    terms.side(),
                    book.horizon.getClock().getMarketMillis());
        }
        long oldAdvanceLimitWh = command.action() == Action.AMEND && terms != null && !isPromotion(order, terms)
                ? book.policy.computeAdvanceLimitWh(order)
                : 0;
        long quotedAdvanceLimitWh = terms == null || command.quoteVersion() == Command.NO_QUOTE
                ? 0
                : checkQuote(order, terms, command.quoteVersion(), oldAdvanceLimitWh);
        if (quotedAdvanceLimitWh != UNFILLABLE) {
            accept(order, command, oldAdvanceLimitWh, quotedAdvanceLimitWh);
            return;
        }
        if (command.action() == Action.PLACE) {
            orders.remove(order);
        }
        refuse(device, command, RefusalReason.QUOTE_UNFILLABLE);
    }

    private void refuse(int device, Command command, RefusalReason reason) {
        book.scratch.event.setRefusal(command.orderId(), reason);
        book.scratch.event.emit(book, device, EventType.REFUSED, command);
    }

    private @Nullable RefusalReason findRefusal(int device, int order, Command command) {
        if (command.action() != Action.PLACE && (order == OrderTable.NONE || orders.isCancelled(order))) {
            return RefusalReason.UNKNOWN_ORDER;
        }
        OrderTerms terms = command.terms();
        if (terms == null) {
            return null;
        }
        if (book.devices.isSuspended(device)) {
            return RefusalReason.DEVICE_REMOVED;
        }
        if (command.action() == Action.AMEND
                && book.allowanceState.getRecoveryPhase() != RecoveryPhase.NONE
                && orders.getFilledWh(order) > 0) {
            return RefusalReason.FILLS_NOT_FIRM;
        }
        if (command.action() == Action.PLACE && book.horizon.getRules().isDiskFull()) {
            return RefusalReason.DISK_FULL;
        }
        if (command.quoteVersion() != Command.NO_QUOTE
                && !book.horizon.getClock().isQuoteValid(command.quoteVersion())) {
            return RefusalReason.QUOTE_EXPIRED;
        }
        if (terms.deadlineMillis() <= book.horizon.getClock().getMarketMillis()) {
            return RefusalReason.DEADLINE_PASSED;
        }
        MemoryPressure pressure = book.horizon.getRules().getMemoryPressure();
        if (pressure == MemoryPressure.HIGH
                && book.horizon.getRules().isMemoryFull(command.deviceId(), book.devices.getAggregatorId(device))) {
            pressure = MemoryPressure.CRITICAL;
        }
        if (command.action() == Action.AMEND) {
            if (terms.side() != orders.getSide(order)) {
                return RefusalReason.SIDE_CHANGED;
            }
            return pressure == MemoryPressure.CRITICAL && needsMoreMemory(order, terms)
                    ? RefusalReason.MEMORY_FULL
                    : null;
        }
        if (order != OrderTable.NONE
                || book.unsettledIds.isUnsettled(device, command.orderId(), book.horizon.getStartSecond(0))) {
            return RefusalReason.DUPLICATE_ORDER_ID;
        }
        if (book.devices.getRatingWatts(device, terms.side().getDirection()) == 0) {
            return RefusalReason.DIRECTION_UNSUPPORTED;
        }
        int orderCount = orders.countOfDevice(device);
        if (orderCount >= pressure.getMaxOrdersPerDevice()) {
            return RefusalReason.MEMORY_FULL;
        }
        return orderCount < book.horizon.getRules().get(Parameter.MAX_ORDERS_PER_DEVICE)
                ? null
                : RefusalReason.TOO_MANY_ORDERS;
    }

    /** Returns whether {@code terms} add energy or fills, and leaves the order as it was. */
    private boolean needsMoreMemory(int order, OrderTerms terms) {
        long oldFillCount = estimateFillCount(order);
        int[] savedRow = orders.copyRow(order);
        setTerms(order, terms);
        long fillCount = estimateFillCount(order);
        orders.restoreRow(order, savedRow);
        return fillCount > oldFillCount || terms.energyWh() > orders.getEnergyWh(order);
    }

    /**
     * Tries {@code terms} on the order without trading, and leaves the order as it was.
     *
     * @return the advance limit with which the order fills whole, or {@link #UNFILLABLE}. The fill must use that limit, because the
     *     amendment itself may change the policy's.
     */
    private long checkQuote(int order, OrderTerms terms, long quoteVersion, long oldAdvanceLimitWh) {
        book.excludeFromCache(order);
        int[] savedRow = orders.copyRow(order);
        Schedule schedule = book.readSchedule(order);
        int oldExcludedWh = orders.computeUndeliveredExcludedWh(order, schedule);
        countDeliveredEnergy(order, terms, schedule);
        setTerms(order, terms);
        orders.excludeEnergy(order, orders.sumEnergyOutsideWindowWh(order, schedule) - oldExcludedWh);
        long advanceLimitWh = book.policy.computeAdvanceLimitWh(order);
        long keptWh = releaser.previewRelease(order, quoteVersion, oldAdvanceLimitWh);
        boolean fillable = keptWh >= 0 && matcher.planAtQuote(order, keptWh, quoteVersion, advanceLimitWh);
        orders.restoreRow(order, savedRow);
        return fillable ? advanceLimitWh : UNFILLABLE;
    }

    /** Counts the energy that was delivered outside the order's window, if {@code terms} extend the window towards it. Must precede {@link #setTerms}. */
    private void countDeliveredEnergy(int order, OrderTerms terms, Schedule schedule) {
        boolean extendsPastDeadline = orders.getDeadline(order) < book.horizon.getTradingSecond()
                && terms.deadlineMillis() / 1000 > orders.getDeadline(order);
        if (extendsPastDeadline || (terms.earliestStartMillis() + 999) / 1000 < orders.getEarliestStart(order)) {
            orders.excludeEnergy(
                    order, orders.computeUndeliveredExcludedWh(order, schedule) - orders.getExcludedWh(order));
        }
    }

    /** A higher level can have a lower advance share, since each level has its own shortfall. That alone takes no firm energy. */
    private boolean isPromotion(int order, OrderTerms terms) {
        return terms.serviceLevel().ordinal() < orders.getLevel(order) && terms.energyWh() >= orders.getEnergyWh(order);
    }

    private long estimateFillCount(int order) {
        return orders.estimateFillCount(order, orders.getEnergyWh(order), book.horizon);
    }

    private void setTerms(int order, OrderTerms terms) {
        orders.setTerms(order, terms, book.devices, book.horizon.getTradingSecond());
    }

    /** Cancels an order of a removed device. No command is decided, so the event is a release. */
    void cancelForRemoval(int order) {
        book.reliefReservations.markChanged(order);
        applyTerms(order, null, true, 0, () -> true);
        scheduleUpdater.commit(order);
        scheduleUpdater.emit(order, EventType.RELEASED, null);
        closer.closeIfReleased(order);
    }

    /** Begins the order's transaction, and releases what no longer fits its device's rating and minimum power. */
    void reapplyTerms(int order) {
        int oldUsableWatts = orders.getUsableWatts(order);
        int oldMinWatts = orders.getMinWatts(order);
        // Wider powers must not release the remainder of a curtailment, which is refunded.
        applyTerms(
                order,
                orders.getTerms(order),
                true,
                0,
                () -> orders.getUsableWatts(order) < oldUsableWatts || orders.getMinWatts(order) > oldMinWatts);
    }

    /**
     * Begins the order's transaction, and releases what no longer fits. Null {@code terms} cancel the order.
     *
     * @param mayRelease is evaluated with the new terms
     */
    private void applyTerms(
            int order,
            @Nullable OrderTerms terms,
            boolean isRevision,
            long oldAdvanceLimitWh,
            BooleanSupplier mayRelease) {
        book.depthRequests.removeRequests(order);
        scheduleUpdater.begin(order);
        long oldClaimedWh = isRevision ? book.policy.beginRevision(order) : 0;
        long oldFillCount = isRevision ? estimateFillCount(order) : 0;
        if (terms == null) {
            orders.setCancelled(order);
        } else {
            scheduleUpdater.moveToLevel(order, terms.serviceLevel().ordinal());
            if (orders.getExcludedWh(order) > 0) {
                countDeliveredEnergy(order, terms, book.scratch.schedule);
            }
            setTerms(order, terms);
            scheduleUpdater.excludeEnergyOutsideWindow(order);
            orders.setDeferred(order, false);
            orders.getWaits().setVoluntary(order, false);
        }
        book.scratch.admittedFillCount += (terms == null ? 0 : estimateFillCount(order)) - oldFillCount;
        if (mayRelease.getAsBoolean()) {
            releaser.releaseExcess(order, oldAdvanceLimitWh);
        }
        if (isRevision) {
            book.policy.finishRevision(order, oldClaimedWh);
        } else {
            book.policy.recordPlacement(order);
        }
    }

    private void accept(int order, Command command, long oldAdvanceLimitWh, long quotedAdvanceLimitWh) {
        OrderTerms terms = command.terms();
        book.scratch.homeBookings.setInCommand(true);
        book.reliefReservations.markChanged(order);
        applyTerms(order, terms, command.action() != Action.PLACE, oldAdvanceLimitWh, () -> true);
        if (!book.horizon.getClock().isCurrentQuoteValid()) {
            book.markWindowImproved(order, ScanPriority.PROMPT);
        } else if (terms != null && command.quoteVersion() != Command.NO_QUOTE) {
            matcher.fillAtQuote(order, command.quoteVersion(), quotedAdvanceLimitWh);
        } else if (terms != null) {
            matcher.fillAtCommand(order);
        }
        scheduleUpdater.commit(order);
        book.scratch.homeBookings.setInCommand(false);
        scheduleUpdater.emit(order, toEventType(command.action()), command);
        closer.closeIfReleased(order);
    }

    private static EventType toEventType(Action action) {
        return switch (action) {
            case PLACE -> EventType.ACCEPTED;
            case AMEND -> EventType.AMENDED;
            case CANCEL -> EventType.CANCELLED;
        };
    }
}
