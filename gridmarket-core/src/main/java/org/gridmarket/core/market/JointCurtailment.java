package org.gridmarket.core.market;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.time.Horizon;

/**
 * Empties a slot of a subtree that has pledges in both rows, which an upgrade or a recovery can leave. Each feeder's cut then waits for
 * another's. If a limit needs cuts and the headroom allows no turns, one input makes them all, after which no flow is left to exceed a
 * limit. The markets must be on one shard for that, so the cluster moves {@linkplain #listMissingMarketIds those that are not}.
 */
final class JointCurtailment {
    private final MarketRegistry markets;
    private final Market parent;
    private final Clearing clearing;
    private final int slot;
    private final List<Integer> rows;

    /** The descendants that take part, parents first. */
    private final List<Market> descendants = new ArrayList<>();

    private final List<String> remoteIds = new ArrayList<>();

    private JointCurtailment(MarketRegistry markets, Market parent, int slot) {
        this.markets = markets;
        this.parent = parent;
        this.slot = slot;
        clearing = (Clearing) parent.getAllocator();
        rows = List.of(slot * Horizon.ROWS_PER_SLOT, slot * Horizon.ROWS_PER_SLOT + 1);
        collectChildren(clearing);
    }

    static void curtailSlots(MarketRegistry markets) {
        forEachTwoSidedSlot(markets, JointCurtailment::curtailIfDue);
    }

    /** Returns the markets on other shards that a joint curtailment waits for. */
    static List<String> listMissingMarketIds(MarketRegistry markets) {
        return listRemoteIds(markets, JointCurtailment::needsRemoteMarkets);
    }

    /** Also returns those that it would wait for after a derating. */
    static List<String> listInterdependentMarketIds(MarketRegistry markets) {
        return listRemoteIds(markets, curtailment -> curtailment.clearing.lacksHeadroomForTurns(curtailment.slot));
    }

    private static List<String> listRemoteIds(MarketRegistry markets, Predicate<JointCurtailment> filter) {
        List<String> marketIds = new ArrayList<>();
        forEachTwoSidedSlot(markets, curtailment -> {
            if (filter.test(curtailment)) {
                marketIds.addAll(curtailment.remoteIds);
            }
        });
        return marketIds.stream().distinct().toList();
    }

    private static void forEachTwoSidedSlot(MarketRegistry markets, Consumer<JointCurtailment> action) {
        Market[] parentsFirst = markets.listParentsFirst();
        for (int index = 0; index < markets.getParentCount(); index++) {
            if (parentsFirst[index].getAllocator() instanceof Clearing clearing) {
                List<Integer> slots = clearing.listTwoSidedSlots();
                // An iterator would allocate in every tick.
                for (int slotIndex = 0; slotIndex < slots.size(); slotIndex++) {
                    action.accept(new JointCurtailment(markets, parentsFirst[index], slots.get(slotIndex)));
                }
            }
        }
    }

    private void collectChildren(Clearing allocator) {
        for (String childId : allocator.listChildIdsWithAllowance(slot)) {
            Market child = markets.find(childId);
            if (child == null) {
                remoteIds.add(childId);
            } else {
                descendants.add(child);
                if (child.getAllocator() instanceof Clearing childClearing) {
                    collectChildren(childClearing);
                }
            }
        }
    }

    /** A summary does not say in which slot a remote market has its excess. */
    private boolean needsRemoteMarkets() {
        return clearing.lacksHeadroomForTurns(slot)
                && (hasExcess()
                        || parent.getAllowanceState().getLink().getOutgoingHeader(Summary.Header.HAS_EXCESS) != 0);
    }

    private void curtailIfDue() {
        boolean isOutage = rows.stream()
                .allMatch(row -> streamFeeders()
                        .allMatch(feeder -> feeder.getAllowanceState().mustCurtailAll(row)));
        if (remoteIds.isEmpty() && (isOutage || (clearing.lacksHeadroomForTurns(slot) && hasExcess())) && isSafe()) {
            descendants.forEach(this::emptySlot);
        }
    }

    private boolean hasExcess() {
        return rows.stream()
                .anyMatch(row -> parent.getAllowanceState().isTargetMandatory(row)
                        || parent.getAllowanceState().mustCurtailAll(row)
                        || streamMarkets().anyMatch(market -> hasExcess(market, row)));
    }

    private static boolean hasExcess(Market market, int row) {
        AllowanceState allowanceState = market.getAllowanceState();
        return (allowanceState.getCapacity().isCurtailmentDue()
                        && allowanceState.computeExcessWatts(row, market.getAllocator()) > 0)
                || (market.getAllocator() instanceof Feeder feeder && feeder.hasCurtailmentRemainder(row));
    }

    /** Nothing outside the subtree may rely on its flow, and in the running slot all fills must end in the same second. */
    private boolean isSafe() {
        long tradingSecond = parent.getAllowanceState().getHorizon().getTradingSecond();
        return rows.stream().allMatch(row -> parent.getAllowanceState().getAllowance(row) >= 0)
                && streamMarkets()
                        .noneMatch(market -> market.isRecovering()
                                || market.getSwitches().hasReservations()
                                || market.getSwitches().getOwnSwitch() != null)
                && streamFeeders()
                        .allMatch(market -> ((Feeder) market.getAllocator()).canCurtailSlot(slot)
                                && market.getAllowanceState().getHorizon().getTradingSecond() == tradingSecond);
    }

    /** The allowances go with the fills, or the curtailed orders would fill again against pledges that have no flow. */
    private void emptySlot(Market market) {
        Market owner = markets.get(market.getAllowanceState().getLink().getPeerId());
        owner.prepareForChange();
        market.prepareForChange();
        if (market.getAllocator() instanceof Feeder feeder) {
            feeder.curtailSlot(slot);
        }
        for (int row : rows) {
            ((Clearing) owner.getAllocator()).cancelAllowance(market.getNode().id(), market.getAllowanceState(), row);
            market.getAllocator().invalidate(row);
        }
    }

    private Stream<Market> streamMarkets() {
        return Stream.concat(Stream.of(parent), descendants.stream());
    }

    private Stream<Market> streamFeeders() {
        return descendants.stream().filter(Market::isFeeder);
    }
}
