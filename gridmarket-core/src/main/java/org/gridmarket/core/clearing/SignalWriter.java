package org.gridmarket.core.clearing;

import java.util.Arrays;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.CurtailmentCauses;
import org.gridmarket.core.allowance.Curve;
import org.gridmarket.core.allowance.Signal;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.policy.Holdback;
import org.gridmarket.core.pricing.QuoteHistory;
import org.gridmarket.core.pricing.RentCurve;
import org.gridmarket.core.time.Horizon;

/** Turns a parent's summed curves into its children's targets, terms and grants. It holds scratch space only. */
final class SignalWriter {
    private final TargetPlanner planner;
    private final CurtailmentPlanner curtailmentPlanner;
    private final Escrow escrow;
    private final PledgeRebuild rebuild;

    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final QuoteHistory quotes;
    private final Child[] children;
    private final CurveSums sums;
    private final Curve scratchCurve = new Curve();

    SignalWriter(
            AllowanceState allowanceState,
            QuoteHistory quotes,
            Child[] children,
            CurveSums sums,
            Escrow escrow,
            PledgeRebuild rebuild) {
        this.allowanceState = allowanceState;
        this.quotes = quotes;
        this.children = children;
        this.sums = sums;
        this.escrow = escrow;
        this.rebuild = rebuild;

        horizon = allowanceState.getHorizon();
        planner = new TargetPlanner(children);
        curtailmentPlanner = new CurtailmentPlanner(children);
    }

    /** Returns whether the summed curve calls for another rent, holdback or curtailment than the children have. */
    boolean hasOutdatedTerms(int row, Curve sum) {
        return exceedsCurtailmentLimit(row)
                || (children.length > 0
                        && computeTerms(row, sum)
                                != (children[0].getLink().getOutgoing(row, Signal.TERMS) & ~Signal.CLAIM_DENIED));
    }

    boolean startsCurtailment(int row) {
        return exceedsCurtailmentLimit(row) && !hasMandatoryTargets(row);
    }

    boolean exceedsCurtailmentLimit(int row) {
        return sums.get(row, Summary.FLOOR) > escrow.getCurtailmentLimit(row);
    }

    /**
     * Sets the children's targets and terms.
     *
     * @param hasReleases whether allowance has returned since the last grants
     */
    void clearRow(int row, boolean hasReleases) {
        if (!allowanceState.isOpen(row)) {
            return;
        }
        Curve sum = scratchCurve;
        sums.copyTo(sum, row);
        quotes.setRent(row, RentCurve.computeRent(allowanceState, row, findRentLevel(row, sum)));
        int terms = computeTerms(row, sum);
        long curtailmentLimit = escrow.getCurtailmentLimit(row);
        boolean curtailing = sum.get(Summary.FLOOR) > curtailmentLimit
                || isCurtailmentUnfinished(row, curtailmentLimit)
                || rebuild.isUnwinding(row);
        if (!curtailing && hasReleases && sum.get(Summary.RENT_POINTS) <= allowanceState.getBudget(row)) {
            // Releases go to the targets that recalled them. Shared with each new request, they would complete none.
            grantRow(row);
        }

        // Unsold allowance goes to a waiting curtailment now. Counting on a later grant would let a sibling sell it
        // first.
        long budget = escrow.sumAllowances(row) > allowanceState.getAllowance(row)
                        || Arrays.stream(children).anyMatch(child -> child.hasWaitingCurtailment(row))
                ? Math.min(escrow.getBudget(row), allowanceState.getAllowance(row))
                : escrow.getBudget(row);
        boolean ranked = horizon.isRanked(Horizon.toSlot(row));
        long[] targets = curtailing
                ? curtailmentPlanner.planTargets(row, horizon.toRowId(row), curtailmentLimit)
                : planner.planTargets(row, sum, budget, ranked);
        if (!curtailing && !ranked) {
            planner.applyDeadband(row, sum, budget, horizon.getRules().get(Parameter.DEADBAND_PERMILLE));
        }

        if (!curtailing && mayKeepExcess(row)) {
            recallUnsoldWatts(row, targets);
        }

        long unsoldWatts = allowanceState.getMaxFlow(row) - sum.get(Summary.FLOOR);
        long missingWatts = computeMissingGoldWatts(row, sum, unsoldWatts);
        if (curtailing || (terms & Signal.CURTAIL_ALL) != 0) {
            signalCause(row, sum);
        }
        for (int index = 0; index < children.length; index++) {
            children[index].getLink().setOutgoing(row, Signal.TARGET, (int) targets[index]);
            children[index].setMaxAllowance(row, unsoldWatts);
            if ((terms & Signal.GOLD_OVERSIZED) != 0) {
                children[index].setGoldFloor(row, missingWatts);
            }
            children[index].setTerms(row, curtailing ? terms | children[index].computeCurtailmentFlags(row) : terms);
        }
    }

    /**
     * Returns whether the allowances exceed the capacity, and a recall may not arrive. A share of the budget would then let the other children
     * sell what a cut-off market can sell too.
     */
    private boolean mayKeepExcess(int row) {
        return allowanceState.getCapacity().hasExcess()
                && escrow.sumAllowances(row) > allowanceState.getCapacity().getWatts(row)
                && Arrays.stream(children)
                        .anyMatch(child -> child.getAllowance(row) > child.getSummary(row, Summary.FLOOR)
                                && child.dependsOnUnreachableMarket(row));
    }

    /** Lowers the reachable children's targets to their floors. They get grants again once the allowances fit. */
    private void recallUnsoldWatts(int row, long[] targets) {
        for (int index = 0; index < children.length; index++) {
            if (children[index].getLink().isFresh()) {
                targets[index] = Math.min(targets[index], children[index].getSummary(row, Summary.FLOOR));
            }
        }
    }

    /** Must precede the new terms. A curtailment keeps its cause while the first children's cuts make the flow fit. */
    private void signalCause(int row, Curve sum) {
        long flowWatts = sum.get(Summary.FLOOR) - sum.get(Summary.REQUIRED);
        int cause = rebuild.isUnwinding(row) || Arrays.stream(children).anyMatch(child -> child.hasUnreservedFlow(row))
                ? CurtailmentCauses.pack(CauseKind.UNRESERVED_FLOW, allowanceState.getDepth())
                : allowanceState
                        .getCapacity()
                        .getCauses()
                        .findCause(
                                allowanceState,
                                row,
                                flowWatts > allowanceState.getCapacity().getWatts(row));
        if (cause == CurtailmentCauses.NONE && !hasMandatoryTargets(row)) {
            cause = CurtailmentCauses.pack(CauseKind.LOST_OFFSET, allowanceState.getDepth());
        }
        for (int index = 0; cause != CurtailmentCauses.NONE && index < children.length; index++) {
            children[index].getLink().setOutgoing(row, Signal.CAUSE, cause);
        }
    }

    /** Returns the least headroom that the children must free for an oversized gold order, below this market or an ancestor. */
    private long computeMissingGoldWatts(int row, Curve sum, long unsoldWatts) {
        int goldFloor = allowanceState.getGoldFloor(row);
        long watts = goldFloor == Integer.MIN_VALUE ? Integer.MAX_VALUE : sum.get(Summary.FLOOR) - goldFloor;
        long stepWatts = sum.get(Summary.GOLD_STEP) == 0 ? 0 : SummaryWriter.mergeGoldSteps(children, row, unsoldWatts);
        return stepWatts == 0 ? watts : Math.min(watts, stepWatts - unsoldWatts);
    }

    /**
     * Floors lag, so a cut is done only once its allowance has been released, and has reached the curtailment that waits for it. A target
     * lifted sooner can start an endless cycle of refills. So can one that is lifted before this market's own, since the children then forget a denied grant.
     */
    private boolean isCurtailmentUnfinished(int row, long limit) {
        return hasMandatoryTargets(row)
                && (escrow.sumAllowances(row) > limit
                        || allowanceState.isTargetMandatory(row)
                        || Arrays.stream(children)
                                .anyMatch(child ->
                                        child.getLink().isFresh() && child.getSummary(row, Summary.REQUIRED) > 0));
    }

    private boolean hasMandatoryTargets(int row) {
        for (Child child : children) {
            if (child.isTargetMandatory(row)) {
                return true;
            }
        }
        return false;
    }

    void grantRow(int row) {
        if (allowanceState.isOpen(row)) {
            escrow.grant(row);
        }
    }

    private int findRentLevel(int row, Curve sum) {
        return Math.max(sum.findRentLevel(allowanceState.getOwnLimit(row)), allowanceState.getRentLevel(row));
    }

    /** Returns the terms for the children that follow from the summed curve. */
    private int computeTerms(int row, Curve sum) {
        int slot = Horizon.toSlot(row);
        long ownLimit = allowanceState.getOwnLimit(row);
        int rentLevel = findRentLevel(row, sum);
        int openLevelCount = allowanceState.getOpenLevelCount(row);
        while (openLevelCount > 0 && isHeldBack(sum, ownLimit, slot, openLevelCount - 1)) {
            openLevelCount--;
        }
        boolean binding = rentLevel > 0
                ? rentLevel > allowanceState.getRentLevel(row)
                : openLevelCount < allowanceState.getOpenLevelCount(row);
        int terms = Signal.packTerms(
                rentLevel, openLevelCount, binding ? allowanceState.getDepth() : allowanceState.getBindingDepth(row));
        long unclaimedWatts = Math.max(0, ownLimit - sum.get(Summary.FLOOR)) - sum.get(Summary.GOLD_CLAIM);
        // A release precedes gold, and may stop at its minimum power with part of its grant unused.
        boolean isGoldUnmet = sum.get(Summary.GOLD_CLAIM) > 0 && unclaimedWatts < sums.getReleaseWatts(row);
        terms |= allowanceState.getClaimFlags(row)
                | (sum.get(Summary.GOLD_STEP) > 0 ? Signal.GOLD_OVERSIZED : 0)
                | (allowanceState.isSupplyLimited(row) ? Signal.SUPPLY_LIMITED : 0)
                | (isGoldUnmet ? Signal.GOLD_ONLY : 0)
                | (unclaimedWatts < sum.get(Summary.SILVER_CLAIM) ? Signal.NO_BRONZE : 0);
        if (rentLevel == RentCurve.TOP_LEVEL) {
            if (!allowanceState.isAncestorRationing(row) && fitsWithoutDemand(row, sum, Summary.OVERSIZED)) {
                terms |= Signal.OVERSIZED_ONLY;
            }
            if (!allowanceState.isAncestorRationingStarted(row) && fitsWithoutDemand(row, sum, Summary.UNSTARTED)) {
                terms |= Signal.UNSTARTED_ONLY;
            }
        }
        if (allowanceState.isSubtreeUnconfirmed() && escrow.needsReleases(row)) {
            terms |= Signal.RELEASE_REQUIRED;
        }
        if (escrow.isOverloaded(row)) {
            terms |= mustCurtailAll(row) ? Signal.OVERLOADED | Signal.CURTAIL_ALL : Signal.OVERLOADED;
        }
        return terms;
    }

    /** Returns whether the congested {@code row} fits this market's own limit without the demand in {@code column}. */
    private boolean fitsWithoutDemand(int row, Curve sum, int column) {
        return (allowanceState.isAncestorBinding(row) || sum.get(column) > 0)
                && sum.get(Summary.BAND_POINTS) - sum.get(column) <= allowanceState.getOwnLimit(row);
    }

    /** Returns whether the overloaded {@code row} may have fills, and no mandatory targets can make the flow fit a negative capacity. */
    private boolean mustCurtailAll(int row) {
        long capacityWatts = allowanceState.getCapacity().getWatts(row);
        return allowanceState.mustCurtailAll(row)
                || (capacityWatts < 0
                        && escrow.getCurtailmentLimit(row) <= capacityWatts
                        && (-allowanceState.getCapacity().getWatts(Horizon.toOppositeRow(row)) > capacityWatts
                                || (curtailmentPlanner.sumLowestFloors(row) > capacityWatts
                                        && !curtailmentPlanner.mayFitByNetting(
                                                row, capacityWatts, Summary.SERVICE_LEVEL_COUNT))));
    }

    /** Feeders hold back part of their own allowances, but rebalancing would hand that part to siblings to sell. */
    private boolean isHeldBack(Curve sum, long ownLimit, int slot, int level) {
        long openWatts = Holdback.computeOpenWatts(horizon, ownLimit, slot, level);
        return openWatts < ownLimit && sum.get(Summary.POSITION) >= openWatts;
    }
}
