package org.gridmarket.core.book;

import java.util.stream.IntStream;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.supply.EnergyPricer;
import org.gridmarket.core.supply.RebateClaim;
import org.gridmarket.core.supply.RebateClaims;

/** Connects the feeder's {@link RebateClaims} with its orders. An order stays live while it has a claim. */
final class Rebates {
    private final Book book;
    private final OrderTable orders;
    private final RebateClaims claims;

    Rebates(Book book) {
        this.book = book;
        orders = book.orders;
        claims = book.supply.getClaims();
    }

    /** Must accompany each trade. The home's opposite trades have bounded its price with what they paid, so they lose their claims. */
    void recordTrade(int order, int slot, int importWh) {
        book.supply.countTrader(orders.getDevice(order));
        if (!claims.isEmpty()) {
            claims.cancelClaims(trade -> trade.epochSlot() == book.horizon.toEpochSlot(slot)
                    && trade.direction().getSign() * importWh <= 0
                    && book.devices.getHome(trade.device()) == orders.getHome(order));
        }
    }

    /**
     * Claims the excess of a trade of {@code fill} in the scratch schedule, up to {@code maxAmount}.
     *
     * @param isRelease whether the trade lowers the fill
     */
    void addClaim(int order, int fill, boolean isRelease, EnergyPricer.Excess excess, long maxAmount) {
        if (Math.min(maxAmount, excess.amount()) <= 0) {
            return;
        }
        Schedule schedule = book.scratch.schedule;
        Direction direction = orders.getDirection(order);
        RebateClaim.Trade trade = new RebateClaim.Trade(
                orders.getDevice(order),
                orders.getId(order),
                book.horizon.toEpochSlot(book.horizon.getSlot(schedule.getStart(fill))),
                isRelease ? direction.getOpposite() : direction,
                isRelease ? 0 : schedule.getStart(fill),
                isRelease ? 0 : schedule.getEnd(fill),
                computeDeliveredWh(order),
                excess.levelCost());
        claims.addClaim(trade, excess.energyWh(), Math.min(maxAmount, excess.amount()));
    }

    private long computeDeliveredWh(int order) {
        Schedule schedule = book.scratch.schedule;
        return orders.getTotalFilledWh(order)
                - IntStream.range(0, schedule.size())
                        .mapToLong(schedule::getEnergyWh)
                        .sum();
    }

    boolean hasClaim(int order) {
        return !claims.isEmpty() && claims.listClaims().stream().anyMatch(claim -> findOrder(claim) == order);
    }

    private int findOrder(RebateClaim claim) {
        return orders.find(claim.getTrade().device(), claim.getTrade().orderId());
    }

    /** Pays what the rounds have made due, and ends the orders that were live only for a claim. */
    void payDueAmounts(ScheduleUpdater scheduleUpdater, OrderCloser closer) {
        if (claims.isEmpty()) {
            return;
        }
        // A change needs an interval that has not begun.
        claims.cancelClaims(trade ->
                trade.epochSlot() < book.horizon.toEpochSlot(book.horizon.getSlot(book.horizon.getTradingSecond())));
        int[] dueOrders = claims.listClaims().stream()
                .filter(claim -> claim.getDueAmount() > 0)
                .mapToInt(this::findOrder)
                .distinct()
                .toArray();
        for (int order : dueOrders) {
            scheduleUpdater.begin(order);
            payOrder(order, scheduleUpdater);
            scheduleUpdater.commitAndEmitChanges(order, EventType.RELEASED);
        }
        for (RebateClaim claim : claims.removeEndedClaims()) {
            int order = findOrder(claim);
            if (order != OrderTable.NONE) {
                closer.closeIfReleased(order);
            }
        }
    }

    /** An event has one change for each slot. */
    private void payOrder(int order, ScheduleUpdater scheduleUpdater) {
        long[] amounts = new long[book.horizon.getSlotCount()];
        for (RebateClaim claim : claims.listClaims()) {
            if (claim.getDueAmount() > 0 && findOrder(claim) == order) {
                amounts[(int) (claim.getTrade().epochSlot() - book.horizon.toEpochSlot(0))] += claim.getDueAmount();
                repriceFill(order, claim);
                claim.clearDueAmount();
            }
        }
        for (int slot = 0; slot < amounts.length; slot++) {
            if (amounts[slot] > 0) {
                scheduleUpdater.payRebate(order, slot, amounts[slot]);
            }
        }
    }

    /** Takes the rebate off the fill, so that no refund and no opposite fill of the home pays it again. */
    private void repriceFill(int order, RebateClaim claim) {
        RebateClaim.Trade trade = claim.getTrade();
        if (trade.fillEndSecond() == 0) {
            return;
        }
        if (trade.fillStartSecond() < book.horizon.getTradingSecond()) {
            book.deliveredPriceBounds.addFloor(
                    trade.epochSlot(), orders.getHome(order), trade.direction(), -trade.levelCost());
        }
        Schedule schedule = book.scratch.schedule;
        for (int fill = 0; fill < schedule.size(); fill++) {
            if (schedule.getEnd(fill) == trade.fillEndSecond() && schedule.getEnergyWh(fill) > 0) {
                long amount = computeUndeliveredAmount(order, fill, claim);
                schedule.getPrices().lowerDearestCosts(fill, claim.getDueCost(), amount);
                schedule.update(fill, schedule.getWatts(fill), schedule.getAmount(fill) - amount);
            }
        }
    }

    /** Returns the part of the due amount that belongs to what the schedule still holds of the fill. */
    private long computeUndeliveredAmount(int order, int fill, RebateClaim claim) {
        Schedule schedule = book.scratch.schedule;
        RebateClaim.Trade trade = claim.getTrade();
        long heldWh = schedule.getEnergyWh(fill);
        long tradedWh = heldWh + computeDeliveredWh(order) - trade.deliveredWh();
        if (schedule.getStart(fill) == trade.fillStartSecond() || heldWh >= tradedWh) {
            return claim.getDueAmount();
        }
        // Rounding must not take the rest below every price that it has had.
        long lowestAmount =
                heldWh * Math.min(trade.levelCost(), schedule.getPrices().getLowestCost(fill));
        return Math.min(
                IntegerMath.scale(claim.getDueAmount(), heldWh, tradedWh), schedule.getAmount(fill) - lowestAmount);
    }

    /** Must precede the expiry of the orders of the slot that closes. */
    void closeSlot(ScheduleUpdater scheduleUpdater, OrderCloser closer) {
        claims.cancelClaims(trade -> trade.epochSlot() == book.horizon.toEpochSlot(0));
        payDueAmounts(scheduleUpdater, closer);
    }
}
