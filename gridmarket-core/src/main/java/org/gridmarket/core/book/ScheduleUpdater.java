package org.gridmarket.core.book;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.ReliefCall;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.supply.EnergyPricer;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/**
 * Executes changes to one order's schedule, and is the only writer of positions and money. A transaction is {@link
 * #begin}, any number of {@link #increase} and {@link #reduce}, {@link #commit}, and usually {@link #emit}.
 */
final class ScheduleUpdater {
    private static final int NO_EXCLUDED_ENERGY = -1;

    private final Book book;
    private final OrderTable orders;
    private final Horizon horizon;
    private final Schedule schedule;
    private final EventBuffer event;

    // The order's demand at the start of the open transaction.
    private int oldQueuedWh;
    private int oldFirstSlot;
    private int oldEndSlot;
    private int oldMaxCost;
    private int oldUsableWatts;
    private int oldMinWatts;
    private int oldLevel;
    private boolean oldReleasePending;

    /** The {@linkplain OrderTable#getExcludedWh excluded energy} that the schedule holds, or {@link #NO_EXCLUDED_ENERGY}. */
    private int excludedWh;

    ScheduleUpdater(Book book) {
        this.book = book;
        orders = book.orders;
        horizon = book.horizon;
        schedule = book.scratch.schedule;
        event = book.scratch.event;
    }

    /** Loads the order's undelivered fills. A fill that has ended inside the current slot returns its headroom. */
    void begin(int order) {
        book.excludeFromCache(order);
        oldQueuedWh = getQueuedWh(order);
        oldFirstSlot = oldQueuedWh == 0 ? 0 : book.getFirstSlot(order);
        oldEndSlot = oldQueuedWh == 0 ? 0 : book.getEndSlot(order);
        oldMaxCost = orders.getMaxCost(order);
        oldUsableWatts = orders.getUsableWatts(order);
        oldMinWatts = orders.getMinWatts(order);
        oldLevel = orders.getLevel(order);
        oldReleasePending = orders.isReleasePending(order);
        orders.loadSchedule(order, schedule);
        book.waitRecorder.accrueWait(order);
        long nowSecond = horizon.getTradingSecond();
        if (schedule.size() > 0 && schedule.getStart(0) < nowSecond) {
            int slot = horizon.getSlot(nowSecond);
            int oldWatts = getPartSlotWatts(slot);
            recordDeliveredPriceBounds(order, slot, nowSecond);
            recordTrimmedFills(order, nowSecond);
            schedule.dropBefore(nowSecond);
            int watts = oldWatts == 0 ? 0 : getPartSlotWatts(slot) - oldWatts;
            if (watts < 0) {
                movePosition(order, slot, watts, false);
                wakeSiblings(order, slot);
            }
        }
        int undeliveredWh = orders.computeUndeliveredExcludedWh(order, schedule);
        excludedWh = undeliveredWh == 0 ? NO_EXCLUDED_ENERGY : undeliveredWh;
    }

    /** Must follow a change of the order's window in the open transaction. */
    void excludeEnergyOutsideWindow(int order) {
        int outsideWh = orders.sumEnergyOutsideWindowWh(order, schedule);
        if (outsideWh > 0 || excludedWh > 0) {
            orders.excludeEnergy(order, outsideWh - Math.max(0, excludedWh));
            excludedWh = outsideWh;
        }
    }

    private void updateExcludedEnergy(int order) {
        if (excludedWh != NO_EXCLUDED_ENERGY) {
            excludeEnergyOutsideWindow(order);
        }
    }

    private void recordDeliveredPriceBounds(int order, int slot, long nowSecond) {
        for (int fill = 0; fill < schedule.size() && schedule.getStart(fill) < nowSecond; fill++) {
            if (schedule.getStart(fill) >= horizon.getStartSecond(slot) && schedule.getEnergyWh(fill) > 0) {
                book.deliveredPriceBounds.addFloor(
                        horizon.toEpochSlot(slot),
                        orders.getHome(order),
                        orders.getDirection(order),
                        CostFloors.computeFloor(schedule, fill));
            }
        }
    }

    private void recordTrimmedFills(int order, long nowSecond) {
        for (int fill = 0; fill < schedule.size() && schedule.getStart(fill) < nowSecond; fill++) {
            long endSecond = Math.min(nowSecond, schedule.getEnd(fill));
            long energyWh = Units.computeEnergyWh(schedule.getWatts(fill), endSecond - schedule.getStart(fill));
            book.trimmedFills.addFill(
                    orders.getDevice(order),
                    schedule.getStart(fill) * 1000,
                    endSecond * 1000,
                    orders.getDirection(order).getSign() * schedule.getWatts(fill),
                    schedule.prorateAmount(fill, energyWh),
                    horizon.getClock().getMarketMillis());
        }
    }

    /** Returns the headroom that the order's part-slot fills take in {@code slot}. They never overlap, so they share it. */
    int getPartSlotWatts(int slot) {
        return schedule.getPartSlotPeakWatts(horizon.getStartSecond(slot), horizon.getEndSecond(slot));
    }

    /** Moves the order's sold power to {@code level}, before an amendment changes the order's level. */
    void moveToLevel(int order, int level) {
        for (int fill = 0; level != orders.getLevel(order) && fill < schedule.size(); ) {
            int slot = horizon.getSlot(schedule.getStart(fill));
            int row = Horizon.toRow(slot, orders.getDirection(order));
            int watts = schedule.getPeakWatts(horizon.getStartSecond(slot), horizon.getEndSecond(slot));
            int partSlotWatts = getPartSlotWatts(slot);
            book.positions.add(row, orders.getLevel(order), -partSlotWatts, false);
            book.positions.add(row, level, partSlotWatts, false);
            book.positions.add(row, orders.getLevel(order), partSlotWatts - watts, true);
            book.positions.add(row, level, watts - partSlotWatts, true);
            book.markRowChanged(row);
            fill = schedule.findFirstEndingAfter(horizon.getEndSecond(slot));
        }
    }

    /** Raises the order's power in one segment to {@code watts}. The order's {@link HomeBookings} must be loaded. */
    void increase(int order, int slot, long startSecond, int seconds, int watts, boolean crossed) {
        boolean givesRelief = horizon.coversRestOfSlot(slot, startSecond, seconds);
        change(order, slot, schedule.findOrInsert(startSecond, seconds, givesRelief), watts, FillKind.FILL, crossed);
        orders.extendUnsettledUntil(order, horizon.getEndSecond(slot));
        if (!crossed) {
            checkPosition(Horizon.toRow(slot, orders.getDirection(order)));
        }
    }

    /** Adds {@code watts} that the open transaction has curtailed to a part-slot fill, at the price of {@code paidAmount} for {@code paidWh}. */
    void refill(int order, int slot, long startSecond, int seconds, int watts, long paidAmount, int paidWh) {
        if (schedule.isFull() || Units.computeEnergyWh(watts, seconds) > orders.getUnfilledWh(order)) {
            return;
        }
        int fill = schedule.findOrInsert(startSecond, seconds, false);
        int newWatts = schedule.getWatts(fill) + watts;
        int energyWh = computeChangeWh(fill, newWatts);
        if (energyWh > orders.getUnfilledWh(order)) {
            // Rounding has added 1 Wh to an existing fill.
            return;
        }
        long amount = IntegerMath.scale(paidAmount, energyWh, paidWh);
        long value = postTrade(order, slot, fill, energyWh, amount, amount, false, 0);
        book.forcedReleases.recordMargin(order, slot, FillKind.CURTAILMENT, amount - value);
        recordUniformCost(fill, energyWh, amount);
        updateFill(order, slot, fill, newWatts, FillKind.FILL, amount, amount - value, amount);
    }

    /**
     * Lowers a fill by up to {@code watts}, and returns by how much. This is a reverse trade: it stops where the flow
     * that relies on the fill's relief would exceed the headroom.
     *
     * <p>A fill that would fall below the order's minimum power is removed whole. If the headroom does not allow that, a release stops at the minimum. A curtailment does not, because the limit comes first.
     */
    int reduce(int order, int fill, long watts, FillKind kind) {
        int slot = horizon.getSlot(schedule.getStart(fill));
        int heldWatts = schedule.getWatts(fill);
        long reducibleWatts = Math.min(heldWatts, getReducibleWatts(order, fill, kind));
        long reducedWatts = Math.min(watts, reducibleWatts);
        if (reducedWatts > 0 && orders.isBelowMinimum(order, heldWatts - reducedWatts)) {
            if (reducibleWatts == heldWatts) {
                reducedWatts = heldWatts;
            } else if (kind == FillKind.RELEASE && heldWatts >= orders.getMinWatts(order)) {
                reducedWatts = (long) heldWatts - orders.getMinWatts(order);
                book.availability.setReleaseAtMinimum(
                        Horizon.toRow(slot, orders.getDirection(order).getOpposite()), true);
            }
        }
        if (reducedWatts <= 0) {
            return 0;
        }
        change(order, slot, fill, schedule.getWatts(fill) - (int) reducedWatts, kind, false);
        return (int) reducedWatts;
    }

    /**
     * Releases all of a fill but {@code watts} in a shorter interval, as one trade. Returns whether the headroom and the fills on top
     * allowed that.
     */
    boolean shorten(int order, int fill, long startSecond, int seconds, int watts) {
        int oldWatts = schedule.getWatts(fill);
        if (getReducibleWatts(order, fill, FillKind.RELEASE) < oldWatts || !ReleasePlan.canShorten(schedule, fill)) {
            return false;
        }
        long oldStart = schedule.getStart(fill);
        long oldEnd = schedule.getEnd(fill);
        long endSecond = startSecond + seconds;
        int slot = horizon.getSlot(oldStart);
        int sign = orders.getDirection(order).getSign();
        int oldWh = schedule.getEnergyWh(fill);
        int loweredWh = -computeChangeWh(fill, watts);
        int loweredAndLeadingWh = oldWh - (int) Units.computeEnergyWh(watts, oldEnd - startSecond);
        int releasedWh = oldWh - (int) Units.computeEnergyWh(watts, seconds);
        long paidAmount = schedule.getPrices().removeDearestEnergy(fill, releasedWh);
        long maxAmount = book.forcedReleases.isForcedByOperator(order, fill) ? -paidAmount : Long.MAX_VALUE;
        long value = postTrade(order, slot, fill, -releasedWh, -paidAmount, maxAmount, false, 0);
        Release release = new Release(sign, releasedWh, IntegerMath.clamp(value, -paidAmount, maxAmount), value);
        addReleasePart(release, oldStart, oldEnd, oldWatts - watts, 0, loweredWh);
        addReleasePart(release, oldStart, startSecond, watts, loweredWh, loweredAndLeadingWh);
        addReleasePart(release, endSecond, oldEnd, watts, loweredAndLeadingWh, releasedWh);
        orders.addFilledWh(order, -releasedWh);
        if (schedule.givesRelief(fill)) {
            movePosition(order, slot, -oldWatts, true);
        } else {
            book.partSlotFlow.addChange(order, slot, oldStart, oldEnd, -oldWatts);
        }
        book.partSlotFlow.addChange(order, slot, startSecond, endSecond, watts);
        int oldPartSlotWatts = getPartSlotWatts(slot);
        schedule.shorten(fill, startSecond, seconds);
        schedule.update(fill, watts, schedule.getAmount(fill) - paidAmount);
        updateExcludedEnergy(order);
        movePosition(order, slot, getPartSlotWatts(slot) - oldPartSlotWatts, false);
        wakeSiblings(order, slot);
        return true;
    }

    /** One trade that an event shows as several changes, among which its amount and value are divided by energy. */
    private record Release(int sign, int energyWh, long amount, long value) {
        long prorate(long total, int fromWh, int toWh) {
            return fromWh == toWh
                    ? 0
                    : IntegerMath.scale(total, toWh, energyWh) - IntegerMath.scale(total, fromWh, energyWh);
        }
    }

    private void addReleasePart(Release release, long startSecond, long endSecond, int watts, int fromWh, int toWh) {
        if (startSecond < endSecond && watts > 0) {
            event.addChange(
                    FillKind.RELEASE,
                    startSecond,
                    endSecond,
                    -release.sign * watts,
                    -release.sign * (toWh - fromWh),
                    release.prorate(release.amount, fromWh, toWh),
                    release.prorate(release.amount - release.value, fromWh, toWh));
        }
    }

    /**
     * Releases {@code watts} of a fill against an equal change of other orders, so that it needs no headroom, and
     * {@code surplusWatts} more, for which the caller has checked the headroom.
     */
    void releaseCrossed(int order, int fill, int watts, int surplusWatts) {
        int slot = horizon.getSlot(schedule.getStart(fill));
        int newWatts = schedule.getWatts(fill) - watts - surplusWatts;
        int surplusWh = computeChangeWh(fill, newWatts) - computeChangeWh(fill, newWatts + surplusWatts);
        change(order, slot, fill, newWatts, FillKind.RELEASE, true, surplusWh);
        if (surplusWatts > 0) {
            checkPosition(Horizon.toRow(slot, orders.getDirection(order).getOpposite()));
        }
    }

    /** Curtails {@code watts} of a fill against an equal curtailment of opposite fills, so that it needs no headroom. */
    void curtailCrossed(int order, int fill, int watts) {
        change(
                order,
                horizon.getSlot(schedule.getStart(fill)),
                fill,
                schedule.getWatts(fill) - watts,
                FillKind.CURTAILMENT,
                false);
    }

    long getReducibleWatts(int order, int fill, FillKind kind) {
        if (!schedule.givesRelief(fill)) {
            return Long.MAX_VALUE;
        }
        int row = Horizon.toRow(
                horizon.getSlot(schedule.getStart(fill)),
                orders.getDirection(order).getOpposite());
        if (kind == FillKind.RELEASE && book.forcedReleases.awaitsCharge(order, row)) {
            return 0;
        }
        long limit = kind == FillKind.CURTAILMENT ? book.getUnwindLimit(row) : book.allowanceState.getTradingLimit(row);
        long partSlotWatts = kind == FillKind.CURTAILMENT
                ? book.partSlotLimits.getUnwindWatts(row)
                : book.partSlotLimits.getCapacityWatts(row) - book.positions.getWatts(row);
        long watts = Math.max(0, Math.min(limit - book.positions.getWatts(row), partSlotWatts));
        return kind == FillKind.CURTAILMENT
                        || book.positions.getWatts(row) + schedule.getWatts(fill) <= 0
                        || book.hasForcedRelease(order)
                ? watts
                : Math.min(watts, book.availability.getReleasableWatts(row));
    }

    /** Returns whether a sibling or an opposite order of the same home may be queued. It reads none of them. */
    private boolean mayHaveQueuedSibling(int order) {
        Direction direction = orders.getDirection(order);
        Direction opposite = direction.getOpposite();
        return (orders.hasSiblings(order) && orders.getQueuedCount(direction) > (orders.isQueued(order) ? 1 : 0))
                || (orders.getQueuedCount(opposite) > 0
                        && orders.getIndex().getOrderCount(orders.getHome(order), opposite) > 0);
    }

    /** The fills that a device cannot follow are released, even where they must make way as in a curtailment. */
    private void change(int order, int slot, int fill, int newWatts, FillKind kind, boolean crossed) {
        boolean isRelease = kind == FillKind.CURTAILMENT && book.ratingChanges.isForcedRelease(order, fill);
        change(order, slot, fill, newWatts, isRelease ? FillKind.RELEASE : kind, crossed, 0);
    }

    /** @param surplusWh the part of a crossed change's energy that has no opposite */
    private void change(int order, int slot, int fill, int newWatts, FillKind kind, boolean crossed, int surplusWh) {
        int energyWh = computeChangeWh(fill, newWatts);
        long minAmount = kind == FillKind.FILL
                ? (long) book.scratch.homeBookings.getCostFloor(slot) * energyWh
                : -removePaidEnergy(fill, -energyWh, kind);
        if (kind == FillKind.FILL && !crossed) {
            recordMarginalCosts(order, slot, fill, energyWh);
        }
        boolean refundsPaidAmount = kind == FillKind.CURTAILMENT
                || (kind == FillKind.RELEASE && book.forcedReleases.isForcedByOperator(order, fill));
        long maxAmount = refundsPaidAmount ? minAmount : Long.MAX_VALUE;
        long value = postTrade(order, slot, fill, energyWh, minAmount, maxAmount, crossed, surplusWh);
        long amount = IntegerMath.clamp(value, minAmount, maxAmount);
        if (kind == FillKind.FILL && crossed) {
            recordUniformCost(fill, energyWh, amount);
        } else if (kind != FillKind.FILL) {
            book.forcedReleases.recordMargin(order, slot, kind, amount - value);
        }
        updateFill(
                order, slot, fill, newWatts, kind, amount, amount - value, kind == FillKind.FILL ? amount : minAmount);
    }

    /** Takes {@code energyWh} out of the fill's prices, and returns what the device paid for it. */
    private long removePaidEnergy(int fill, int energyWh, FillKind kind) {
        if (kind == FillKind.RELEASE) {
            return schedule.getPrices().removeDearestEnergy(fill, energyWh);
        }
        schedule.getPrices().beginTrade(fill, 0);
        return schedule.prorateAmount(fill, energyWh);
    }

    /** Records the costs at which {@code energyWh} is about to trade. A new fill at one cost needs no parts. */
    private void recordMarginalCosts(int order, int slot, int fill, int energyWh) {
        schedule.getPrices().beginTrade(fill, 0);
        int row = Horizon.toRow(slot, orders.getDirection(order));
        for (long startWh = 0; startWh < energyWh; ) {
            int cost = Math.max(book.maker.computeCost(row, startWh), book.scratch.homeBookings.getCostFloor(slot));
            long flatWh = book.maker.limitByCost(row, energyWh, cost);
            long endWh = flatWh > startWh ? flatWh : energyWh;
            if (endWh - startWh < energyWh || schedule.getEnergyWh(fill) > 0) {
                schedule.getPrices().addEnergy(fill, cost, endWh - startWh);
            }
            startWh = endWh;
        }
    }

    private void recordUniformCost(int fill, int energyWh, long amount) {
        schedule.getPrices().beginTrade(fill, 0);
        schedule.getPrices().addEnergy(fill, (int) (amount / Math.max(1, energyWh)), energyWh);
    }

    /** Trades {@code energyWh} more for the order, and returns its value with any repaid premium. The device pays that, clamped to the two amounts. */
    private long postTrade(
            int order,
            int slot,
            int fill,
            int energyWh,
            long minAmount,
            long maxAmount,
            boolean crossed,
            int surplusWh) {
        Direction direction = orders.getDirection(order);
        int importWh = direction.getSign() * energyWh;
        long[] oldAccounts = book.beginPosting(slot);
        int surplusImportWh = direction.getSign() * surplusWh;
        EnergyPricer.Excess excess = crossed ? null : book.energy.findExcess(slot, importWh);
        long value = book.maker.trade(slot, importWh - surplusImportWh, crossed);
        if (surplusWh != 0) {
            value += book.maker.trade(slot, surplusImportWh, false);
        }
        long amount = IntegerMath.clamp(value, minAmount, maxAmount);
        book.rebates.recordTrade(order, fill, energyWh, excess, amount, minAmount);
        if (amount > value && book.unconfirmedSales.hasRemovedSeller()) {
            value += book.unconfirmedSales.repayPremium(order, slot, -energyWh, amount - value);
        }
        book.ledger.postDevice(slot, direction, amount);
        book.ledger.postReleaseMargin(slot, amount - value);
        book.emitPosting(slot, oldAccounts, importWh, false);
        return value;
    }

    /**
     * Adds {@code watts} over the rest of the slot of {@code congestedRow} at the price of {@code lot}.
     * The caller checks the headroom. The rent account at the depth of {@code request} pays the sellers and charges the buyers.
     */
    void tradeRelief(int order, int congestedRow, int watts, ReliefLot lot, ReliefCall request) {
        int slot = Horizon.toSlot(congestedRow);
        long startSecond = Math.max(horizon.getStartSecond(slot), horizon.getTradingSecond());
        int fill = schedule.findOrInsert(startSecond, (int) (horizon.getEndSecond(slot) - startSecond), true);
        int newWatts = schedule.getWatts(fill) + watts;
        int energyWh = computeChangeWh(fill, newWatts);
        int importWh = orders.getDirection(order).getSign() * energyWh;
        long value = (long) importWh * Horizon.toDirection(congestedRow).getSign() * lot.cost();
        long amount = Math.max(value, (long) book.scratch.homeBookings.getCostFloor(slot) * energyWh);
        long[] oldAccounts = book.beginPosting(slot);
        book.ledger.postDevice(slot, orders.getDirection(order), amount);
        long energyAmount = book.energy.tradeRelief(slot, importWh, lot.energyPrice(), request.movesLoad());
        book.ledger.postPremium(slot, request.depth(), value - energyAmount);
        book.rebates.recordTrade(order, fill, energyWh, null, amount, amount);
        if (orders.getDirection(order) != Horizon.toDirection(congestedRow)) {
            book.unconfirmedSales.addSale(order, congestedRow, energyWh, lot, request.depth());
        }
        book.ledger.postReleaseMargin(slot, amount - value);
        book.emitPosting(slot, oldAccounts, importWh, true);
        recordUniformCost(fill, energyWh, amount);
        updateFill(order, slot, fill, newWatts, FillKind.FILL, amount, amount - value, amount);
        orders.extendUnsettledUntil(order, horizon.getEndSecond(slot));
    }

    /**
     * Charges the order for {@code energyWh} of relief that has been sold in {@code congestedRow} and has no buyer: the premium, and any
     * loss from reversing the purchase on the supply curve, up to {@code maxAmount}. The event has it as a release of no power.
     */
    void chargePremium(int order, int congestedRow, long energyWh, ReliefLot lot, ReliefCall request, long maxAmount) {
        int slot = Horizon.toSlot(congestedRow);
        long amount = postUnboughtRelief(congestedRow, energyWh, lot, request, maxAmount);
        if (amount > 0) {
            addCharge(order, slot, amount, 0);
        }
    }

    /** Charges the order {@code amount} for the release margin of {@code slot}, as a release of no power. */
    void chargeReleaseMargin(int order, int slot, long amount) {
        long[] oldAccounts = book.beginPosting(slot);
        book.ledger.postDevice(slot, Direction.IMPORT, amount);
        book.ledger.postReleaseMargin(slot, amount);
        book.emitPosting(slot, oldAccounts, 0, false);
        addCharge(order, slot, amount, amount);
    }

    /** Returns {@code amount} of what the order has paid the supplier in {@code slot}, as a release of no power. */
    void payRebate(int order, int slot, long amount) {
        long[] oldAccounts = book.beginPosting(slot);
        book.ledger.postDevice(slot, Direction.IMPORT, -amount);
        book.ledger.postSupply(slot, -amount);
        book.emitPosting(slot, oldAccounts, 0, false);
        addCharge(order, slot, -amount, 0);
    }

    private void addCharge(int order, int slot, long amount, long releaseMargin) {
        long endSecond = horizon.getEndSecond(slot);
        event.addChange(
                FillKind.RELEASE,
                endSecond - horizon.getRemainingSeconds(slot),
                endSecond,
                0,
                0,
                amount,
                releaseMargin);
        orders.extendUnsettledUntil(order, endSecond);
    }

    /**
     * Reverses on the supply curve the purchase of {@code energyWh} of sold relief. The rent account of the round keeps the cost beyond
     * the {@code maxAmount} that a device pays.
     *
     * @return the device's amount
     */
    long postUnboughtRelief(int congestedRow, long energyWh, ReliefLot lot, ReliefCall request, long maxAmount) {
        int slot = Horizon.toSlot(congestedRow);
        long[] oldAccounts = book.beginPosting(slot);
        long loss = book.energy.unwindRelief(
                slot,
                Horizon.toDirection(congestedRow).getSign() * (int) energyWh,
                lot.energyPrice(),
                request.movesLoad());
        long amount = Math.min(maxAmount, lot.computePremium(congestedRow) * energyWh + Math.max(0, loss));
        book.ledger.postDevice(slot, Direction.IMPORT, amount);
        book.ledger.postPremium(slot, request.depth(), amount - loss);
        book.emitPosting(slot, oldAccounts, 0, false);
        book.availability.refresh(slot);
        return amount;
    }

    private int computeChangeWh(int fill, int newWatts) {
        return (int) Units.computeEnergyWh(newWatts, schedule.getSeconds(fill)) - schedule.getEnergyWh(fill);
    }

    /** Records a posted trade of {@code amount} in the event and the position, and adds {@code paidAmount} to the fill's. */
    private void updateFill(
            int order,
            int slot,
            int fill,
            int newWatts,
            FillKind kind,
            long amount,
            long releaseMargin,
            long paidAmount) {
        int sign = orders.getDirection(order).getSign();
        int watts = newWatts - schedule.getWatts(fill);
        int energyWh = computeChangeWh(fill, newWatts);
        event.addChange(
                kind,
                schedule.getStart(fill),
                schedule.getEnd(fill),
                sign * watts,
                sign * energyWh,
                amount,
                releaseMargin);
        orders.addFilledWh(order, energyWh);
        boolean givesRelief = schedule.givesRelief(fill);
        int oldPartSlotWatts = givesRelief ? 0 : getPartSlotWatts(slot);
        if (!givesRelief) {
            book.partSlotFlow.addChange(order, slot, schedule.getStart(fill), schedule.getEnd(fill), watts);
        }
        schedule.update(fill, newWatts, schedule.getAmount(fill) + paidAmount);
        updateExcludedEnergy(order);
        movePosition(order, slot, givesRelief ? watts : getPartSlotWatts(slot) - oldPartSlotWatts, givesRelief);
        if (watts < 0) {
            wakeSiblings(order, slot);
        }
    }

    private void movePosition(int order, int slot, int watts, boolean givesRelief) {
        int row = Horizon.toRow(slot, orders.getDirection(order));
        int oppositeRow = Horizon.toOppositeRow(row);
        book.positions.add(row, orders.getLevel(order), watts, givesRelief);
        book.scratch.hasChangedRunningSlot |= slot == 0;
        book.availability.refresh(slot);
        book.markRowChanged(row);
        book.markRowChanged(oppositeRow);
        if (watts <= 0
                && orders.getQueuedCount(orders.getDirection(order)) > 0
                && !book.partSlotLimits.getLimits(row).isEmpty()) {
            // The headroom of a limit's period can rise although the position does not fall.
            book.availability.markImproved(slot, slot + 1, ScanPriority.PROMPT);
        }
        if (watts < 0 && !book.hasReportedQueue(row)) {
            // Only another feeder can use this headroom.
            book.urgentRows.set(row);
        }
    }

    /** A lower fill frees the device's rating, and lifts the cost floor of the home's opposite orders. */
    private void wakeSiblings(int order, int slot) {
        if (mayHaveQueuedSibling(order)) {
            book.availability.markImproved(slot, slot + 1, ScanPriority.ROUTINE);
            for (QueueChanges changes : book.queueChanges) {
                changes.record(slot, slot + 1, 0);
            }
        }
    }

    private void checkPosition(int row) {
        if (book.positions.getWatts(row) > book.allowanceState.getSafeLimit(row)) {
            throw new IllegalStateException("feeder '" + book.feederId + "' sold " + book.positions.getWatts(row)
                    + " W in row " + row + ", above the safe limit of " + book.allowanceState.getSafeLimit(row) + " W");
        }
    }

    /** Stores the schedule, and puts the order in the queue or takes it out. */
    void commit(int order) {
        book.excludeFromCache(order);
        book.partSlotLimits.commitSchedule(order);
        book.fillCloser.trackFills(schedule);
        if (schedule.size() > 0) {
            book.maxMinimumWatts = Math.max(book.maxMinimumWatts, orders.getMinWatts(order));
        }
        boolean queued = orders.getUnfilledWh(order) > 0
                && !orders.isCancelled(order)
                && !book.devices.isSuspended(orders.getDevice(order));
        if (queued && !orders.isQueued(order)) {
            orders.recordDenial(order, 0, horizon.getTradingSecond());
        }
        orders.setQueued(order, queued);
        if (queued) {
            book.waitRecorder.restartWait(order);
        }
        recordQueueChange(order);
    }

    /** Returns the energy that the order had queued when the open transaction began. */
    int getOldQueuedWh() {
        return oldQueuedWh;
    }

    private int getQueuedWh(int order) {
        return orders.isQueued(order) ? orders.getUnfilledWh(order) : 0;
    }

    private void recordQueueChange(int order) {
        Direction direction = orders.getDirection(order);
        QueueChanges changes = book.queueChanges[direction.getIndex()];
        int queuedWh = getQueuedWh(order);
        int firstSlot = queuedWh == 0 ? 0 : book.getFirstSlot(order);
        int endSlot = queuedWh == 0 ? 0 : book.getEndSlot(order);
        if (queuedWh != oldQueuedWh
                || firstSlot != oldFirstSlot
                || endSlot != oldEndSlot
                || orders.getMaxCost(order) != oldMaxCost
                || orders.getUsableWatts(order) != oldUsableWatts
                || orders.getMinWatts(order) != oldMinWatts
                || orders.getLevel(order) != oldLevel) {
            changes.record(oldFirstSlot, oldEndSlot, -oldQueuedWh);
            changes.record(firstSlot, endSlot, queuedWh);
            boolean reachesNewSlots = queuedWh > 0
                    && (firstSlot < oldFirstSlot || endSlot > oldEndSlot || orders.getMaxCost(order) > oldMaxCost)
                    && !changes.hasQueue(firstSlot, endSlot);
            book.curveTimer.request(
                    reachesNewSlots || changes.isSignificant() ? ScanPriority.PROMPT : ScanPriority.ROUTINE);
        }
        if (orders.isReleasePending(order) || oldReleasePending) {
            book.curveTimer.request(ScanPriority.ROUTINE);
            // A release is demand in one direction, and lowers the step of the releases in the other.
            for (QueueChanges releaseChanges : book.queueChanges) {
                releaseChanges.record(0, horizon.countSlotsBefore(orders.getUnsettledUntil(order)), 0);
            }
        }
    }

    /** Commits, and emits an event of {@code type} if the schedule changed. */
    void commitAndEmitChanges(int order, EventType type) {
        commit(order);
        if (event.getChangeCount() > 0) {
            emit(order, type, null);
        }
    }

    /** Emits the committed transaction as one event. */
    void emit(int order, EventType type, @Nullable Command command) {
        ReleasePlan plan = book.scratch.releasePlan;
        boolean pending = orders.isReleasePending(order) && plan.compute(orders, order, schedule);
        event.setOrder(
                command == null ? orders.getId(order) : command.orderId(),
                type == EventType.EXPIRED ? OrderStatus.EXPIRED : book.getStatus(order),
                orders.getTotalFilledWh(order),
                orders.isQueued(order) && type != EventType.EXPIRED ? orders.getUnfilledWh(order) : 0,
                pending ? Math.max(1, plan.sumReleasedWh(schedule)) : 0);
        if (command != null) {
            event.setMaxLaterCharge(book.reliefReservations.sumMaxCharges(order));
        }
        event.emit(book, orders.getDevice(order), type, command);
    }
}
