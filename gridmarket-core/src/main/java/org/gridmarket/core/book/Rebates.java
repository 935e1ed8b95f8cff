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
import org.jspecify.annotations.Nullable;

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

    /**
     * Must accompany each trade of {@code energyWh} of {@code fill} in the scratch schedule, before the fill changes.
     *
     * @param excess the part that can get a rebate, or null
     * @param minAmount the least that the trade may cost
     */
    void recordTrade(
            int order, int fill, int energyWh, EnergyPricer.@Nullable Excess excess, long amount, long minAmount) {
        book.supply.countTrader(orders.getDevice(order));
        if (claims.isEmpty() && excess == null) {
            return;
        }
        Schedule schedule = book.scratch.schedule;
        long epochSlot = book.horizon.toEpochSlot(book.horizon.getSlot(schedule.getStart(fill)));
        Direction direction = orders.getDirection(order);
        boolean isRelease = energyWh < 0;
        long claimedAmount = excess == null ? 0 : IntegerMath.clamp(excess.amount(), 0, amount - minAmount);
        if (isRelease) {
            recordRelease(order, fill, amount - minAmount, claimedAmount > 0, -energyWh == schedule.getEnergyWh(fill));
        } else {
            // A rebate must not take a fill below the price of its home's opposite fills.
            claims.cancelClaims(trade -> trade.epochSlot() == epochSlot
                    && trade.direction() != direction
                    && trade.fillEndSecond() != 0
                    && minAmount < (long) -trade.levelCost() * energyWh
                    && book.devices.getHome(trade.device()) == orders.getHome(order));
        }
        if (excess != null && claimedAmount > 0) {
            RebateClaim.Trade trade = new RebateClaim.Trade(
                    orders.getDevice(order),
                    orders.getId(order),
                    epochSlot,
                    isRelease ? direction.getOpposite() : direction,
                    isRelease ? 0 : schedule.getStart(fill),
                    isRelease ? 0 : schedule.getEnd(fill),
                    computeDeliveredWh(order),
                    isRelease ? excess.levelCost() : Math.max(excess.levelCost(), (int) (minAmount / energyWh)));
            RebateClaim claim = claims.addClaim(trade, excess, claimedAmount);
            if (isRelease) {
                claim.addLostAmount(amount - minAmount);
            }
        }
    }

    /** The release's own claim holds {@code lostAmount}, or else the fill's newest. */
    private void recordRelease(int order, int fill, long lostAmount, boolean hasOwnClaim, boolean endsFill) {
        long unassignedAmount = hasOwnClaim ? 0 : lostAmount;
        for (RebateClaim claim : claims.listClaims()) {
            if (claim.getTrade().fillEndSecond() == book.scratch.schedule.getEnd(fill) && findOrder(claim) == order) {
                claim.addLostAmount(unassignedAmount);
                unassignedAmount = 0;
                if (endsFill && lostAmount + claim.getLostAmount() == 0) {
                    claim.cancel();
                }
            }
        }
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
                .filter(RebateClaim::hasDues)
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

    /** An event has one change for each slot. After a release, the order gets only what lowers its fill or makes up for the release's loss. */
    private void payOrder(int order, ScheduleUpdater scheduleUpdater) {
        long[] amounts = new long[book.horizon.getSlotCount()];
        for (RebateClaim claim : claims.listClaims()) {
            if (claim.hasDues() && findOrder(claim) == order) {
                int slot = (int) (claim.getTrade().epochSlot() - book.horizon.toEpochSlot(0));
                for (RebateClaim.Due due : claim.removeDues()) {
                    long repricedAmount = claim.getTrade().fillEndSecond() == 0 ? 0 : repriceFill(order, claim, due);
                    amounts[slot] += claim.isReduced()
                            ? repricedAmount + restoreLostAmount(claim.getTrade(), due.amount() - repricedAmount)
                            : due.amount();
                }
            }
        }
        for (int slot = 0; slot < amounts.length; slot++) {
            if (amounts[slot] > 0) {
                scheduleUpdater.payRebate(order, slot, amounts[slot]);
            }
        }
    }

    /** Takes the rebate off the fill, so that no refund and no opposite fill of the home pays it again, and returns how much. */
    private long repriceFill(int order, RebateClaim claim, RebateClaim.Due due) {
        RebateClaim.Trade trade = claim.getTrade();
        if (trade.fillStartSecond() < book.horizon.getTradingSecond()) {
            book.deliveredPriceBounds.addFloor(
                    trade.epochSlot(), orders.getHome(order), trade.direction(), -trade.levelCost());
        }
        Schedule schedule = book.scratch.schedule;
        long repricedAmount = 0;
        for (int fill = 0; fill < schedule.size(); fill++) {
            if (schedule.getEnd(fill) == trade.fillEndSecond() && schedule.getEnergyWh(fill) > 0) {
                repricedAmount = computeHeldAmount(order, fill, claim, due.amount());
                schedule.getPrices().lowerDearestCosts(fill, due.cost(), repricedAmount);
                schedule.update(fill, schedule.getWatts(fill), schedule.getAmount(fill) - repricedAmount);
            }
        }
        return repricedAmount;
    }

    /** Takes up to {@code maxAmount} from what the order's releases have lost in the slot of {@code trade}, and returns how much. */
    private long restoreLostAmount(RebateClaim.Trade trade, long maxAmount) {
        long amount = 0;
        for (RebateClaim claim : claims.listClaims()) {
            RebateClaim.Trade other = claim.getTrade();
            if (claim.isReduced()
                    && other.epochSlot() == trade.epochSlot()
                    && other.device() == trade.device()
                    && other.orderId().equals(trade.orderId())) {
                long restoredAmount = Math.min(claim.getLostAmount(), maxAmount - amount);
                claim.addLostAmount(-restoredAmount);
                amount += restoredAmount;
            }
        }
        return amount;
    }

    /** Returns the part of {@code amount} that belongs to what the schedule still holds of the fill. */
    private long computeHeldAmount(int order, int fill, RebateClaim claim, long amount) {
        Schedule schedule = book.scratch.schedule;
        RebateClaim.Trade trade = claim.getTrade();
        long heldWh = schedule.getEnergyWh(fill);
        long tradedWh = heldWh + computeDeliveredWh(order) - trade.deliveredWh();
        // Neither rounding nor a release may take the rest below every price that it has had.
        long maxAmount = schedule.getAmount(fill)
                - heldWh * Math.min(trade.levelCost(), schedule.getPrices().getLowestCost(fill));
        if (claim.isReduced()) {
            return Math.min(amount, maxAmount);
        }
        return schedule.getStart(fill) == trade.fillStartSecond() || heldWh >= tradedWh
                ? amount
                : Math.min(IntegerMath.scale(amount, heldWh, tradedWh), maxAmount);
    }

    /** Must precede the expiry of the orders of the slot that closes. */
    void closeSlot(ScheduleUpdater scheduleUpdater, OrderCloser closer) {
        claims.cancelClaims(trade -> trade.epochSlot() == book.horizon.toEpochSlot(0));
        payDueAmounts(scheduleUpdater, closer);
    }
}
