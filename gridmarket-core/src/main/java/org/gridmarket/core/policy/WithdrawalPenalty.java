package org.gridmarket.core.policy;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.time.Horizon;

/**
 * Penalizes a home that inflates its orders and withdraws the excess once its need is filled.
 *
 * <p>An order's <i>claim</i> is its energy, less the part that a cancel, its window, its power or its limit price rules out.
 * Rationing serves shares of claims, so the withdrawn share of the filled energy is unearned. Each home has a leaky bucket of
 * unearned energy, in which ordinary cancels fit. A home that routinely inflates and withdraws overflows it, and loses shortfall.
 */
final class WithdrawalPenalty {
    /** Inflation by a factor up to this one loses more than it gains. The demand cap allows a factor of about three. */
    private static final int PENALTY_FACTOR = 4;

    /** Below this shortfall of the level, inflation gains less, and the penalty falls in proportion. */
    private static final int FULL_PENALTY_SHORTFALL_PPM = 200_000;

    /** An order claims up to this multiple of what it can still take, so that a cancel near the deadline counts too. */
    private static final int CLAIMED_WINDOW_MULTIPLE = 4;

    /** The weight of a withdrawal at the deadline. Slight inflation leaves little unearned energy, but is withdrawn late. */
    private static final int LATE_WITHDRAWAL_WEIGHT = 3;

    /** The capacity of the bucket, as a share of the home's typical day. */
    private static final int BUCKET_PERMILLE = 1000;

    /** A finished order drains this share of its demand from the bucket. */
    private static final int DRAINED_PERCENT = 10;

    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final OrderTable orders;
    private final HomeAccounts accounts;
    private final CancelledOrders cancelledOrders;

    WithdrawalPenalty(
            AllowanceState allowanceState, OrderTable orders, HomeAccounts accounts, CancelledOrders cancelledOrders) {
        this.allowanceState = allowanceState;
        horizon = allowanceState.getHorizon();
        this.orders = orders;
        this.accounts = accounts;
        this.cancelledOrders = cancelledOrders;
    }

    /** Notes the order's state before a command changes it, and returns its claim. */
    long beginRevision(int order) {
        orders.updateElapsedPercent(order, horizon.getTradingSecond());
        return computeClaimedWh(order);
    }

    /** Records the change of the claim since {@link #beginRevision} returned {@code oldClaimedWh}. A rise reverses a fall. */
    void finishRevision(int order, long oldClaimedWh, int levelShortfallPpm) {
        CancelledOrders.Totals cancelled = cancelledOrders.findTotals(order);
        if (cancelled != null) {
            cancelled.addWindow(orders, order, horizon.getTradingSecond());
        }
        long withdrawnWh = oldClaimedWh - computeClaimedWh(order);
        if (withdrawnWh == 0) {
            return;
        }
        long filledWh = cancelled == null ? 0 : cancelled.filledWh;
        long claimedWh = filledWh;
        for (int part = orders.getFirstSibling(order); part != OrderTable.NONE; part = orders.getNextSibling(part)) {
            if (part == order || haveOverlappingWindows(order, part)) {
                filledWh += orders.getFilledWh(part);
                claimedWh += computeClaimedWh(part);
            }
        }
        if (filledWh > 0) {
            // As a difference of one function of the claim, this sums to zero over amendments that restore the claim.
            addUnearnedWh(
                    order,
                    IntegerMath.scale(filledWh, filledWh, claimedWh)
                            - IntegerMath.scale(filledWh, filledWh, Math.max(filledWh, claimedWh + withdrawnWh)),
                    cancelled == null ? 0 : cancelled.elapsedPercent,
                    levelShortfallPpm);
        }
    }

    private boolean haveOverlappingWindows(int order, int other) {
        return orders.getEarliestStart(other) < orders.getDeadline(order)
                && orders.getEarliestStart(order) < orders.getDeadline(other);
    }

    private long computeClaimedWh(int order) {
        long windowWh =
                orders.acceptsPrice(order, allowanceState.getEnergyPrice(Horizon.toRow(0, orders.getDirection(order))))
                        ? orders.computeWindowWh(order, horizon.getTradingSecond())
                        : 0;
        return orders.getFilledWh(order) + Math.min(orders.getUnfilledWh(order), CLAIMED_WINDOW_MULTIPLE * windowWh);
    }

    private void addUnearnedWh(int order, long unearnedWh, int minElapsedPercent, int levelShortfallPpm) {
        orders.updateElapsedPercent(order, horizon.getTradingSecond());
        int weightPercent =
                Math.max(100, LATE_WITHDRAWAL_WEIGHT * Math.max(minElapsedPercent, orders.getElapsedPercent(order)));
        int home = orders.getHome(order);
        long totalWh = accounts.getUnearnedWh(home) + unearnedWh * weightPercent / 100;
        long capacityWh = accounts.getTypicalDailyKwh(home) * BUCKET_PERMILLE;
        accounts.setUnearnedWh(home, IntegerMath.clamp(totalWh, -capacityWh, capacityWh));
        if (totalWh > capacityWh) {
            long penaltyWh = IntegerMath.scale(
                    PENALTY_FACTOR * (totalWh - capacityWh),
                    Math.min(levelShortfallPpm, FULL_PENALTY_SHORTFALL_PPM),
                    FULL_PENALTY_SHORTFALL_PPM);
            accounts.applyPenalty(home, orders.getDirection(order), penaltyWh);
        }
    }

    void recordFinishedOrder(int order, long demandWh) {
        int home = orders.getHome(order);
        accounts.setUnearnedWh(home, Math.max(0, accounts.getUnearnedWh(home) - demandWh * DRAINED_PERCENT / 100));
    }
}
