package org.gridmarket.core.market;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gridmarket.core.Apportionment;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.allowance.SwitchState.FeederFlow;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.clearing.ChildTransfer;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.time.Horizon;

/**
 * Lets an old ancestor curtail the transferred feeders whose flow it reserves, although they have left its subtree. They take their share of
 * an excess by service level, as its children do. A feeder's bound falls first, and the reservation follows its fills.
 */
final class SwitchReservations {
    /** A bound that applies until the row has no fill. */
    private static final long DRAINING_WATTS = -InputBounds.MAX_FLEXIBLE_WATTS;

    private final Market ancestor;
    private final Capacity capacity;
    private final Horizon horizon;
    private final List<Market> feeders;

    private SwitchReservations(MarketRegistry markets, Market ancestor) {
        this.ancestor = ancestor;
        capacity = ancestor.getAllowanceState().getCapacity();
        horizon = ancestor.getAllowanceState().getHorizon();
        feeders = ancestor.getSwitches().listDetachedFeederIds().stream()
                .map(markets::find)
                .filter(feeder -> feeder != null && feeder.getSwitches().isTransferred())
                .map(Objects::requireNonNull)
                .toList();
    }

    /** Must precede the downward half of each tick, in which the ancestors order the rest of an excess from their children. */
    static void lowerReservations(MarketRegistry markets) {
        for (int index = markets.getParentCount() - 1; index >= 0; index--) {
            Market ancestor = markets.listParentsFirst()[index];
            if (ancestor.getSwitches().hasReservations()) {
                new SwitchReservations(markets, ancestor).curtailFeeders();
                requestAllowance(markets, ancestor);
            }
        }
    }

    /**
     * Asks the parent of {@code ancestor} for the allowance with which each feeder is to leave, and curtails a feeder for what the parent
     * denies. It must also follow a transfer and the end of a reservation.
     */
    static void requestAllowance(MarketRegistry markets, Market ancestor) {
        String id = ancestor.getNode().id();
        String parentId = ancestor.getNode().parentId();
        Market parent = parentId == null ? null : markets.find(parentId);
        if (parent == null || parent.findLink(id) == null) {
            return;
        }
        ChildTransfer transfer = ((Clearing) parent.getAllocator()).getChildTransfer();
        Horizon horizon = ancestor.getAllowanceState().getHorizon();
        Map<Long, Long> wattsByRowId = new TreeMap<>();
        for (String feederId : ancestor.getSwitches().listReservedFeederIds()) {
            Market feeder = markets.find(feederId);
            FeederSwitch open = feeder == null ? null : feeder.getSwitches().getOwnSwitch();
            if (feeder == null
                    || open == null
                    || open.phase() == FeederSwitch.Phase.TRANSFERRED
                    || !feeder.getAncestorIds().contains(id)) {
                continue;
            }
            NavigableMap<Long, Long> bounds =
                    new TreeMap<>(feeder.getSwitches().getOwnFlow().wattsByRowId());
            for (int row = 0; row < horizon.getRowCount(); row++) {
                long watts = feeder.getAllocator().getPosition(row);
                if (watts > 0) {
                    wattsByRowId.merge(horizon.toRowId(row), watts, Math::max);
                    long maxWatts = transfer.getTransferableWatts(id, row);
                    bounds.computeIfPresent(horizon.toRowId(row), (rowId, oldWatts) -> Math.min(oldWatts, maxWatts));
                }
            }
            if (!bounds.equals(feeder.getSwitches().getOwnFlow().wattsByRowId())) {
                feeder.prepareForChange();
                setBounds(feeder, bounds);
            }
        }
        if (!wattsByRowId.equals(transfer.getSwitchedWatts(id))) {
            parent.prepareForChange();
            transfer.setSwitchedWatts(id, wattsByRowId);
        }
    }

    private void curtailFeeders() {
        feeders.forEach(this::followFills);
        if (feeders.isEmpty()
                || !capacity.isCurtailmentDue()
                || ancestor.getAllowanceState().getRecoveryPhase() == RecoveryPhase.SYNCHRONIZING) {
            return;
        }
        List<TreeMap<Long, Long>> bounds = feeders.stream()
                .map(feeder -> new TreeMap<>(feeder.getSwitches().getOwnFlow().wattsByRowId()))
                .toList();
        for (int row = horizon.getFirstTradingRow(); row < horizon.getRowCount(); row++) {
            long rowId = horizon.toRowId(row);
            if (bounds.stream().anyMatch(wattsByRowId -> wattsByRowId.containsKey(rowId))) {
                long[] targets = planTargets(row);
                for (int index = 0; index < feeders.size(); index++) {
                    long watts = targets[index];
                    bounds.get(index).computeIfPresent(rowId, (id, oldWatts) -> Math.min(oldWatts, watts));
                }
            }
        }
        for (int index = 0; index < feeders.size(); index++) {
            Market feeder = feeders.get(index);
            if (!bounds.get(index).equals(feeder.getSwitches().getOwnFlow().wattsByRowId())) {
                feeder.prepareForChange();
                // The ancestor has waited already. The cut needs no grant, because the feeder's opposite flow is
                // bounded too.
                feeder.getAllowanceState().getCapacity().skipCurtailmentDelay();
                setBounds(feeder, bounds.get(index));
                feeder.takeTurn();
                followFills(feeder);
            }
        }
    }

    /** Returns the flow that each feeder may keep in {@code row}. */
    private long[] planTargets(int row) {
        long[] upperBounds = listCurtailedFlows(row, 0);
        // The capacity lacks the reserved flow of the feeders, except in an outage, which caps it.
        long limitWatts = capacity.isOutage(row)
                ? Integer.MIN_VALUE
                : capacity.getWatts(row)
                        + Arrays.stream(upperBounds, 0, feeders.size()).sum();
        long[] targets = upperBounds;
        for (int cutLevelCount = 1;
                cutLevelCount <= Summary.SERVICE_LEVEL_COUNT && Apportionment.sum(targets) > limitWatts;
                cutLevelCount++) {
            upperBounds = targets;
            targets = listCurtailedFlows(row, cutLevelCount);
        }
        boolean cannotFit = capacity.isOutage(row)
                || Apportionment.sum(targets) > limitWatts
                || capacity.getWatts(row) + (long) capacity.getWatts(Horizon.toOppositeRow(row)) < 0;
        if (cannotFit
                && Arrays.equals(listCurtailedFlows(row, 0), 0, feeders.size(), targets, 0, feeders.size())
                && ancestor.getSwitches().hasExcessFills(row, capacity)) {
            Arrays.fill(targets, DRAINING_WATTS);
        } else {
            Apportionment.interpolate(targets, upperBounds, limitWatts);
        }
        return targets;
    }

    /** Returns each feeder's flow without its lowest {@code cutLevelCount} service levels, and last that of the ancestor's children. */
    private long[] listCurtailedFlows(int row, int cutLevelCount) {
        long[] watts = new long[feeders.size() + 1];
        Arrays.setAll(
                watts,
                index -> index < feeders.size()
                        ? computeCurtailedFlow(feeders.get(index), row, cutLevelCount)
                        : sumChildrenFloors(row, cutLevelCount));
        return watts;
    }

    /** The ancestor reserves nothing for flow that the feeder's base load offsets, so a cut ends there. */
    private long computeCurtailedFlow(Market feeder, int row, int cutLevelCount) {
        FeederFlow flow =
                ancestor.getSwitches().getReservedFlow(feeder.getNode().id());
        long watts = flow.wattsByRowId().getOrDefault(horizon.toRowId(row), 0L);
        long baseWatts =
                flow.baseLoad().getFlowWatts(horizon.getStartMillis(Horizon.toSlot(row)), Horizon.toDirection(row));
        long cutWatts = IntStream.range(Summary.SERVICE_LEVEL_COUNT - cutLevelCount, Summary.SERVICE_LEVEL_COUNT)
                .mapToLong(level -> ((Feeder) feeder.getAllocator()).getSoldWatts(row, level))
                .sum();
        return Math.min(watts, Math.max(watts - cutWatts, Math.max(0, -baseWatts)));
    }

    /**
     * Lowers the feeder's bounds and the ancestor's reservation to the feeder's fills, in the rows where an old ancestor needs the difference.
     * Elsewhere it stays reserved, so that the feeder can refill after an abandonment.
     */
    private void followFills(Market feeder) {
        String feederId = feeder.getNode().id();
        FeederFlow reservedFlow = ancestor.getSwitches().getReservedFlow(feederId);
        NavigableMap<Long, Long> oldBounds = feeder.getSwitches().getOwnFlow().wattsByRowId();
        NavigableMap<Long, Long> bounds = new TreeMap<>(oldBounds);
        NavigableMap<Long, Long> flowsByRowId = new TreeMap<>(reservedFlow.wattsByRowId());
        for (int row = horizon.getFirstTradingRow(); row < horizon.getRowCount(); row++) {
            long rowId = horizon.toRowId(row);
            Long reservedWatts = flowsByRowId.get(rowId);
            if (reservedWatts == null || (reservedWatts.equals(bounds.get(rowId)) && !hasExcess(row))) {
                continue;
            }
            if (feeder.getAllocator().isDrained(row)) {
                bounds.remove(rowId);
                flowsByRowId.remove(rowId);
            } else {
                long watts = Math.max(0, feeder.getAllocator().getPosition(row));
                bounds.put(rowId, Math.min(watts, bounds.getOrDefault(rowId, 0L)));
                flowsByRowId.put(rowId, watts);
            }
        }
        if (!bounds.equals(oldBounds)) {
            feeder.prepareForChange();
            setBounds(feeder, bounds);
        }
        if (!flowsByRowId.equals(reservedFlow.wattsByRowId())) {
            ancestor.prepareForChange();
            ancestor.getSwitches().setReservedFlow(feederId, new FeederFlow(reservedFlow.baseLoad(), flowsByRowId));
            ancestor.review();
        }
    }

    private boolean hasExcess(int row) {
        return ancestor.getAllocator().getExposure(row) > capacity.getWatts(row)
                || sumChildrenFloors(row, 0) > capacity.getWatts(row)
                || capacity.isOutage(row);
    }

    private long sumChildrenFloors(int row, int cutLevelCount) {
        return ((Clearing) ancestor.getAllocator()).getChildTransfer().sumCurtailedFloors(row, cutLevelCount);
    }

    private static void setBounds(Market feeder, NavigableMap<Long, Long> wattsByRowId) {
        feeder.getSwitches()
                .setOwnFlow(new FeederFlow(feeder.getSwitches().getOwnFlow().baseLoad(), wattsByRowId));
        feeder.applyCapacityChange(CauseKind.UNRESERVED_FLOW);
    }
}
