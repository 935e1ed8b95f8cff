package org.gridmarket.faultcheck.history;

import java.time.Instant;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.protocol.DecodedEvent;

/**
 * Sums the delivered schedule changes up the network, and compares them with the {@link Capacities}.
 *
 * <p>Shards deliver with different delays, so the sum of what has arrived is not a state that ever existed. But a
 * feeder's committed flow at the start of a sample is one of the values that it shows until the sample ends. The sum of
 * these ranges must therefore overlap the permitted range, whatever the clocks say. Samples cover each slot's last
 * instant. The final schedule is checked at every instant, and there no fill may add to an overload by base load.
 */
final class LimitCheck implements Consumer<Observation> {
    private record NodeSlot(String nodeId, long startMillis) {}

    /** The power of the buys and of the sells, each without netting. */
    private record GrossFlow(long boughtWatts, long soldWatts) {
        static final GrossFlow ZERO = new GrossFlow(0, 0);

        static GrossFlow of(boolean isBuy, long importWatts) {
            return isBuy ? new GrossFlow(importWatts, 0) : new GrossFlow(0, -importWatts);
        }

        GrossFlow plus(GrossFlow other) {
            return new GrossFlow(boughtWatts + other.boughtWatts, soldWatts + other.soldWatts);
        }
    }

    private final Findings findings;
    private final Capacities capacities;
    private final Map<NodeSlot, Long> feederWatts = new HashMap<>();
    private final Map<NodeSlot, FlowRange> sampledFeederRanges = new HashMap<>();
    private final Map<String, Map<Long, GrossFlow>> powerStepsByFeederId = new HashMap<>();
    private final Set<NodeSlot> overloadedSlots = new HashSet<>();
    private final Map<NodeKind, Long> peakLoadingPermille = new EnumMap<>(NodeKind.class);

    LimitCheck(Findings findings, Capacities capacities) {
        this.findings = findings;
        this.capacities = capacities;
    }

    /** Returns the highest final import as a share of the capacity, which shows whether the limits were binding. */
    Map<NodeKind, Long> getPeakLoadingPermille() {
        return peakLoadingPermille;
    }

    int getOverloadedSlotCount() {
        return overloadedSlots.size();
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.EventDelivered delivered) {
            addChanges(delivered.event());
        } else if (observation instanceof Observation.FlowSampleStarted) {
            feederWatts.forEach((slot, watts) -> sampledFeederRanges.put(slot, FlowRange.of(watts)));
        } else if (observation instanceof Observation.FlowSampleEnded) {
            checkSample();
        } else if (observation instanceof Observation.RunEnded end) {
            checkFinalSchedule(end.marketMillis());
        }
    }

    private void addChanges(DecodedEvent event) {
        Map<Long, GrossFlow> steps = powerStepsByFeederId.computeIfAbsent(event.getFeederId(), id -> new HashMap<>());
        for (int index = 0; index < event.getChangeCount(); index++) {
            long watts = event.getChangePowerWatts(index);
            long endMillis = event.getChangeEndMillis(index);
            boolean isBuy = (event.getChangeKind(index) == FillKind.FILL) == (watts > 0);
            steps.merge(event.getChangeStartMillis(index), GrossFlow.of(isBuy, watts), GrossFlow::plus);
            steps.merge(endMillis, GrossFlow.of(isBuy, -watts), GrossFlow::plus);
            if (endMillis == Slots.getStartMillis(endMillis)) {
                NodeSlot slot = new NodeSlot(event.getFeederId(), endMillis - Slots.LENGTH_MILLIS);
                FlowRange range = sampledFeederRanges.getOrDefault(slot, FlowRange.of(0));
                sampledFeederRanges.put(slot, range.extendTo(FlowRange.of(feederWatts.merge(slot, watts, Long::sum))));
            }
        }
    }

    private void checkSample() {
        Map<NodeSlot, FlowRange> sums = new HashMap<>();
        sampledFeederRanges.forEach((slot, range) -> capacities
                .listPath(slot.nodeId())
                .forEach(nodeId -> sums.merge(new NodeSlot(nodeId, slot.startMillis()), range, FlowRange::plus)));
        sums.forEach((slot, range) ->
                checkFlow(slot.nodeId(), slot.startMillis() + Slots.LENGTH_MILLIS - 1, range, GrossFlow.ZERO));
    }

    /** Checks the instants before {@code endMillis}, which no later event can change. */
    private void checkFinalSchedule(long endMillis) {
        Map<String, NavigableMap<Long, GrossFlow>> stepsByNodeId = new HashMap<>();
        powerStepsByFeederId.forEach((feederId, steps) -> {
            for (String nodeId : capacities.listPath(feederId)) {
                Map<Long, GrossFlow> sums = stepsByNodeId.computeIfAbsent(nodeId, id -> new TreeMap<>());
                steps.forEach((instantMillis, step) -> sums.merge(instantMillis, step, GrossFlow::plus));
            }
        });
        stepsByNodeId.forEach((nodeId, steps) -> {
            GrossFlow flow = GrossFlow.ZERO;
            for (Map.Entry<Long, GrossFlow> step : steps.headMap(endMillis).entrySet()) {
                flow = flow.plus(step.getValue());
                long watts = flow.boughtWatts() - flow.soldWatts();
                FlowRange limits = checkFlow(nodeId, step.getKey(), FlowRange.of(watts), flow);
                peakLoadingPermille.merge(
                        capacities.getNode(nodeId).kind(),
                        1000 * watts / Math.max(1, limits.maximumWatts()),
                        Math::max);
            }
        });
    }

    /** Returns the limits that applied. A direction without {@code knownFills} may be overloaded by base load alone. */
    private FlowRange checkFlow(String nodeId, long instantMillis, FlowRange flow, GrossFlow knownFills) {
        FlowRange permitted = capacities.getPermittedFlow(nodeId, Slots.getStartMillis(instantMillis));
        if (permitted.minimumWatts() > 0 || permitted.maximumWatts() < 0) {
            overloadedSlots.add(new NodeSlot(nodeId, Slots.getStartMillis(instantMillis)));
        }
        FlowRange limits = new FlowRange(
                knownFills.soldWatts() > 0 ? permitted.minimumWatts() : Math.min(0, permitted.minimumWatts()),
                knownFills.boughtWatts() > 0 ? permitted.maximumWatts() : Math.max(0, permitted.maximumWatts()));
        findings.checkThat(
                Promise.LIMITS,
                flow.overlaps(limits),
                () -> "node '" + nodeId + "' at " + Instant.ofEpochMilli(instantMillis) + " has " + flow + ", outside "
                        + limits);
        return limits;
    }
}
