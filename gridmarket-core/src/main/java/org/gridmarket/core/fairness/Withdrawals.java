package org.gridmarket.core.fairness;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.time.Horizon;

/**
 * Penalizes a home that inflates its orders and withdraws the excess once its need is filled.
 *
 * <p>An order's <i>claim</i> is its energy, less the part that a cancel, its window, its power or its limit price rules out.
 * Rationing serves shares of claims, so the withdrawn share of the filled energy is unearned. Occasional cancels fit
 * in the home's bucket. A home that routinely inflates and withdraws overflows it, and loses shortfall.
 */
public final class Withdrawals {
    /** Inflation by a factor up to this one loses more than it gains. The demand cap allows a factor of about three. */
    private static final int WITHDRAWAL_PENALTY_FACTOR = 4;

    /** An order claims up to this multiple of what it can still take, so that a cancel near the deadline counts too. */
    private static final int CLAIMED_WINDOW_MULTIPLE = 4;

    /** The weight of a withdrawal at the deadline. Slight inflation leaves little unearned energy, but is withdrawn late. */
    private static final int LATE_WITHDRAWAL_WEIGHT = 3;

    private final Horizon horizon;
    private final OrderTable orders;
    private final ShortfallHistory history;
    private final DemandCap demandCap;

    public Withdrawals(Horizon horizon, OrderTable orders, ShortfallHistory history, DemandCap demandCap) {
        this.horizon = horizon;
        this.orders = orders;
        this.history = history;
        this.demandCap = demandCap;
    }

    /** Notes the order's state before a command changes it, and returns its claim at {@code cost}, that of the current slot. */
    public long beginCommand(int order, int cost) {
        orders.updateElapsedPercent(order, horizon.getTradingSecond());
        return computeClaimedWh(order, cost);
    }

    /** Records the change of the claim since {@link #beginCommand} returned {@code oldClaimedWh}. A rise reverses a fall. */
    public void finishCommand(int order, int cost, long oldClaimedWh) {
        long withdrawnWh = oldClaimedWh - computeClaimedWh(order, cost);
        long filledWh = 0;
        long claimedWh = 0;
        for (int part = order; withdrawnWh != 0 && part != OrderTable.NONE; part = orders.findNextPart(order, part)) {
            filledWh += orders.getFilledWh(part);
            claimedWh += part == order ? oldClaimedWh - withdrawnWh : computeClaimedWh(part, cost);
        }
        if (filledWh > 0) {
            // As a difference of one function of the claim, this sums to zero over amendments that restore the claim.
            addUnearnedWh(
                    order,
                    IntegerMath.scale(filledWh, filledWh, claimedWh)
                            - IntegerMath.scale(filledWh, filledWh, Math.max(filledWh, claimedWh + withdrawnWh)));
        }
    }

    private long computeClaimedWh(int order, int cost) {
        long windowWh = orders.acceptsCost(order, cost) ? orders.computeWindowWh(order, horizon.getTradingSecond()) : 0;
        return orders.getFilledWh(order) + Math.min(orders.getUnfilledWh(order), CLAIMED_WINDOW_MULTIPLE * windowWh);
    }

    private void addUnearnedWh(int order, long unearnedWh) {
        orders.updateElapsedPercent(order, horizon.getTradingSecond());
        int weightPercent = Math.max(100, LATE_WITHDRAWAL_WEIGHT * orders.getElapsedPercent(order));
        int home = orders.getHome(order);
        long overflowWh = demandCap.addUnearnedWh(home, unearnedWh * weightPercent / 100);
        if (overflowWh > 0) {
            history.applyPenalty(home, orders.getDirection(order), WITHDRAWAL_PENALTY_FACTOR * overflowWh);
        }
    }
}
