package org.gridmarket.core.mixed;

import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.gridmarket.core.allowance.PresentFlows;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.MeasuredReduction;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.MeasuredFlow;
import org.gridmarket.core.simulation.RandomChoices;

/** Reports flows near the committed ones, some of them late or stale, and bounds the load that each shows. */
record MeasurementInjector(
        RandomChoices random, TestGrid grid, CheckedGrid checkedGrid, GridLedger ledger, Findings findings) {
    /** For this long, a measurement may show the forecast and the fills of the previous slot. */
    static final long SLOT_OVERLAP_MILLIS = 2 * MeasuredFlow.MAX_AGE_MILLIS + 1000;

    /** @param mayReviseForecast whether a new forecast of the running slot may follow, at or below the metered node */
    void reportMeasurement(boolean mayReviseForecast) {
        NodeLedger node = random.chooseElement(ledger.nodes);
        if (node.isRetired) {
            return;
        }
        long nowMillis = grid.getMarketMillis();
        long ageMillis = random.chooseInt(0, 0, 0, 3000, 20_000, 100_000);
        long timeMillis = nowMillis - ageMillis;
        long watts = node.sumBaseWatts(Slots.toSlot(nowMillis))
                + node.netImport.getWatts(nowMillis + 1000)
                + (long) random.chooseInt(0, 1, 1, -1) * random.drawInt(0, 12_000);
        findings.trace(() -> "MEASUREMENT of %s, %d ms old: %d W".formatted(node, ageMillis, watts));
        MeasuredFlow old = node.measurement == null ? new MeasuredFlow(0, 0, 0, 0, true) : node.measurement;
        node.isMetered = true;
        MeasuredReduction oldReduction = node.reduction;

        grid.apply(new Operation.ReportMeasurement(node.id, timeMillis, watts));

        MeasuredFlow stored = node.measurement;
        long shardMillis = grid.getQueries(node.id).getMarketMillis();
        boolean isOutdated = timeMillis < old.timeMillis();
        boolean isIgnored = isOutdated || MeasuredFlow.isStale(timeMillis, shardMillis);
        // The same input may close a slot, whose revised forecast ends with it.
        boolean isNextSlot =
                oldReduction != null && Slots.toSlot(shardMillis) > Slots.toSlot(oldReduction.startMillis());
        boolean keepsReductions = stored.importReductionWatts()
                        == (isNextSlot ? oldReduction.nextImportWatts() : old.importReductionWatts())
                && stored.exportReductionWatts()
                        == (isNextSlot ? oldReduction.nextExportWatts() : old.exportReductionWatts());
        findings.require(
                Check.MEASUREMENT,
                stored.timeMillis() == Math.max(timeMillis, old.timeMillis())
                        && stored.watts() == (isOutdated ? old.watts() : watts)
                        && (keepsReductions || !isIgnored),
                () -> node + " had " + old + ", and has " + stored);
        node.measuredLoad = isIgnored ? node.measuredLoad : boundLoad(node, watts, shardMillis);
        // No switch is open on an idle network. With constant forecasts, every market knows them now too.
        if (!isIgnored
                && node.isInSwitch
                && node.measuredLoad != null
                && !mayReviseForecast
                && hasConstantNodes()
                && !hasOutageInSwitch(node.measuredLoad.slot())) {
            findings.require(
                    Check.REDUCTION,
                    Direction.BOTH.stream().allMatch(node::hasPlausibleReduction),
                    () -> node + " has " + stored + " for " + node.measuredLoad + " in a switch");
        }
        if (mayReviseForecast && random.drawChance(60)) {
            NodeLedger revised = random.chooseElement(ledger.nodes.stream()
                    .filter(other -> other.path.contains(node))
                    .toList());
            checkedGrid.setBaseLoad(revised, Slots.toSlot(nowMillis), 2L * random.drawInt(-3000, 3000));
        }
    }

    private boolean hasConstantNodes() {
        return ledger.nodes.stream().noneMatch(node -> node.isRetired || node.isPending());
    }

    /** Returns whether an outage on a path of the open switch makes the base load that a meter expects depend on where the feeder is. */
    private boolean hasOutageInSwitch(int slot) {
        return ledger.nodes.stream()
                .anyMatch(
                        node -> node.isInSwitch && !node.isFeeder() && node.path.size() > 1 && node.hadOutageIn(slot));
    }

    /** Returns the base import that a measurement of {@code watts} shows, whichever fills the devices follow, or null if it is unknown. */
    private NodeLedger.MeasuredLoad boundLoad(NodeLedger node, long watts, long shardMillis) {
        int slot = Slots.toSlot(shardMillis);
        if (slot > 0 && shardMillis < toSlotMillis(slot) + SLOT_OVERLAP_MILLIS) {
            return null;
        }
        Map<NodeLedger, Long> switchedWattsByOldParent = node.switches.stream()
                .filter(change -> shardMillis - SLOT_OVERLAP_MILLIS < change.endMillis)
                .collect(Collectors.toMap(
                        change -> change.oldParent,
                        change -> Math.max(
                                        Math.abs(change.feeder.sumBaseWatts(slot)),
                                        Math.abs(change.baseWatts.get(slot)))
                                + sumPeakWatts(change.feeder, slot, Direction.IMPORT)
                                + sumPeakWatts(change.feeder, slot, Direction.EXPORT),
                        Long::sum));
        int lookaheadSlot = Slots.toSlot(shardMillis + PresentFlows.LOOKAHEAD_SECONDS * 1000L);
        return new NodeLedger.MeasuredLoad(
                slot,
                watts - sumPeakWatts(node, slot, Direction.IMPORT),
                watts + sumPeakWatts(node, slot, Direction.EXPORT),
                Math.abs(watts) * MixedWorkload.DEADBAND_PERCENT / 100
                        + switchedWattsByOldParent.values().stream()
                                .mapToLong(Long::longValue)
                                .sum(),
                Direction.BOTH.stream()
                        .map(direction -> node.computeOutageWatts(slot, lookaheadSlot, direction))
                        .toList(),
                switchedWattsByOldParent);
    }

    /** A measurement may still show the fills of a feeder that has just left {@code node}. */
    private long sumPeakWatts(NodeLedger node, int slot, Direction direction) {
        long shardMillis = grid.getQueries(node.id).getMarketMillis();
        List<NodeLedger> formerFeeders = node.switches.stream()
                .filter(change -> change.oldPath.contains(node) && shardMillis - SLOT_OVERLAP_MILLIS < change.endMillis)
                .map(change -> change.feeder)
                .toList();
        // The confirmation removes only the net flow, so the base load that opposite fills offset then stays expected
        // too.
        return sumFillWatts(feeder -> feeder.path.contains(node) || formerFeeders.contains(feeder), slot, direction)
                + formerFeeders.stream()
                        .mapToLong(feeder -> Math.min(
                                Math.max(0, direction.getSign() * feeder.sumBaseWatts(slot)),
                                sumFillWatts(feeder::equals, slot, direction.getOpposite())))
                        .sum();
    }

    private long sumFillWatts(Predicate<NodeLedger> isIncluded, int slot, Direction direction) {
        return ledger.ordersById.values().stream()
                .filter(order -> order.getDirection() == direction && isIncluded.test(order.feeder))
                .mapToLong(order -> order.peakWatts[slot])
                .sum();
    }
}
