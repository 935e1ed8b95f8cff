package org.gridmarket.core.market;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.book.WaitingReductions;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.market.ReductionPlan.Part;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.time.Horizon;

/**
 * Releases or curtails opposite fills on several feeders in one input, where each waits for the headroom that the others would free.
 * Only markets of one shard commit together. Any other child keeps its allowance, which counts as its flow.
 *
 * <p>An instance is one market's part in one slot, and outlives no input.
 */
final class JointReduction {
    private final Market market;
    private final Boundary boundary;
    private final int slot;
    private final boolean curtailing;
    private final List<JointReduction> children = new ArrayList<>();

    /** By direction, the feeders' positions plus the allowances of the descendants that take no part. */
    private final long[] committedWatts = new long[2];

    private final ReductionPlan plan;

    /** Must follow the downward half of a tick, which gives each release and curtailment the headroom that there is. */
    static void resolveDeadlocks(Market parent, MarketRegistry markets) {
        Clearing clearing = (Clearing) parent.getAllocator();
        Boundary boundary = parent.getBoundary();
        Horizon horizon = boundary.getHorizon();
        for (int slot = Horizon.toSlot(horizon.getFirstTradingRow()); slot < horizon.getSlotCount(); slot++) {
            boolean curtailing = clearing.hasOppositeCurtailments(slot);
            if ((curtailing || clearing.hasOppositeReleases(slot)) && canJoin(parent, slot, curtailing)) {
                JointReduction reduction = new JointReduction(parent, markets, slot, curtailing, true);
                if (reduction.plan.selectParts(true) || (!curtailing && reduction.plan.selectParts(false))) {
                    reduction.executePlan();
                    clearing.allocate();
                }
            }
        }
    }

    private static boolean canJoin(Market market, int slot, boolean curtailing) {
        int row = Horizon.toRow(slot, Direction.IMPORT);
        if (!market.isOpen()
                || market.isRecovering()
                || !(curtailing || market.getBoundary().allowsRelief(row, market.getAllocator()))) {
            return false;
        }
        return market.getAllocator() instanceof Feeder feeder
                ? !feeder.getReliefExecutor().hasLocks()
                        && (curtailing || feeder.getReductions().canRelease(slot))
                : ((Clearing) market.getAllocator()).canMoveAllowances(slot);
    }

    /** @param isTop whether the market's own allowance stays as it is */
    private JointReduction(Market market, MarketRegistry markets, int slot, boolean curtailing, boolean isTop) {
        this.market = market;
        this.slot = slot;
        this.curtailing = curtailing;
        boundary = market.getBoundary();
        for (String childId : market.listChildIds()) {
            Market child = markets.find(childId);
            if (child != null && isSynchronizedWith(child) && canJoin(child, slot, curtailing)) {
                children.add(new JointReduction(child, markets, slot, curtailing, false));
            }
        }
        long[] headroomWatts = new long[2];
        for (Direction direction : Direction.BOTH) {
            int row = Horizon.toRow(slot, direction);
            int index = direction.getIndex();
            committedWatts[index] = market.getAllocator().getExposure(row);
            for (JointReduction child : children) {
                committedWatts[index] += child.committedWatts[index] - child.boundary.getAllowance(row);
            }
            headroomWatts[index] = Math.max(
                    0, (isTop ? boundary.getTradingLimit(row) : getCapacityWatts(row)) - committedWatts[index]);
        }
        plan = new ReductionPlan(
                listOwnParts(), children.stream().map(child -> child.plan).toList(), headroomWatts);
    }

    /** Returns whether both ends of the link have the same allowance, and would change their fills from the same second. */
    private boolean isSynchronizedWith(Market child) {
        Link link = market.findLink(child.getNode().id());
        return link != null
                && link.isIdle()
                && link.hasReceived()
                && Direction.BOTH.stream()
                        .map(direction -> Horizon.toRow(slot, direction))
                        .allMatch(row -> link.getIncomingLong(row, Summary.RELEASED)
                                == child.getBoundary().getLink().getOutgoingLong(row, Summary.RELEASED))
                && child.getBoundary().getHorizon().getTradingSecond()
                        == boundary.getHorizon().getTradingSecond();
    }

    private long getCapacityWatts(int row) {
        return curtailing
                ? boundary.getCapacity().getTurnWatts(row, market.getAllocator().isDrained(row))
                : boundary.getCapacity().getWatts(row);
    }

    private List<Part> listOwnParts() {
        if (!market.isFeeder()) {
            return List.of();
        }
        WaitingReductions reductions = getReductions(market);
        return (curtailing ? reductions.listCurtailments(slot) : reductions.listReleases(slot))
                .stream().map(reduction -> new Part(market, reduction)).toList();
    }

    private static WaitingReductions getReductions(Market feeder) {
        return ((Feeder) feeder.getAllocator()).getReductions();
    }

    private void executePlan() {
        prepareMarkets();
        if (curtailing) {
            plan.listSelectedParts()
                    .forEach(part -> getReductions(part.feeder).executeCurtailment(slot, part.reduction, part.watts));
        } else {
            executeReleases();
        }
        recallAllowances();
        grantAllowances();
    }

    /** The two sides have one price, so that their amounts cancel. Only their difference trades on a slice. */
    private void executeReleases() {
        List<Part> parts = plan.listSelectedParts();
        int price = getReductions(parts.get(0).feeder).getCrossingPrice(slot);
        for (Direction direction : Direction.BOTH) {
            long differenceWatts = Math.max(0, plan.computeRiseWatts(direction.getOpposite()));
            for (Part part : parts) {
                if (part.reduction.direction() == direction) {
                    int surplusWatts = (int) Math.min(part.watts, differenceWatts);
                    differenceWatts -= surplusWatts;
                    getReductions(part.feeder)
                            .executeRelease(slot, part.reduction, part.watts - surplusWatts, surplusWatts, price);
                }
            }
        }
    }

    private void prepareMarkets() {
        market.prepareForChange();
        children.forEach(JointReduction::prepareMarkets);
    }

    private long computeNewCommittedWatts(Direction direction) {
        return committedWatts[direction.getIndex()] + plan.computeRiseWatts(direction);
    }

    private void recallAllowances() {
        for (JointReduction child : children) {
            child.recallAllowances();
            for (Direction direction : Direction.BOTH) {
                child.market.returnAllowance(Horizon.toRow(slot, direction), child.computeNewCommittedWatts(direction));
            }
        }
    }

    /** A market passes a grant on by its old targets at once, so its children must have theirs first. */
    private void grantAllowances() {
        children.forEach(JointReduction::grantAllowances);
        for (Direction direction : Direction.BOTH) {
            int row = Horizon.toRow(slot, direction);
            Map<String, Long> wattsByChildId = new LinkedHashMap<>();
            for (JointReduction child : children) {
                long watts = child.computeNewCommittedWatts(direction) - child.boundary.getAllowance(row);
                if (watts > 0) {
                    wattsByChildId.put(child.market.getNode().id(), watts);
                }
            }
            if (!wattsByChildId.isEmpty()) {
                ((Clearing) market.getAllocator()).grantWatts(row, wattsByChildId, computeNewCommittedWatts(direction));
            }
        }
    }
}
