package org.gridmarket.faultcheck.history;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.audit.FlowAudit;
import org.gridmarket.core.audit.FlowLimits;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.protocol.DecodedEvent;

/**
 * Passes the delivered schedule changes and the {@link Capacities} to a {@link FlowAudit}.
 *
 * <p>Shards deliver with different delays, so the sum of what has arrived is not a state that ever existed. But a
 * feeder's committed flow at the start of a sample is one of the values that it shows until the sample ends. The sum of
 * these ranges must therefore overlap the permitted range, whatever the clocks say. Samples cover each slot's last
 * instant. The final schedule is checked at every instant, and there no fill may add to an overload by base load.
 */
final class LimitCheck implements Consumer<Observation> {
    private record NodeSlot(String nodeId, long startMillis) {}

    /** The schedule of the feeders that have had a change, and of their ancestors. */
    private final class Schedule {
        private final Violations violations = new Violations();
        private final FlowAudit audit = new FlowAudit(violations);
        private final Set<String> nodeIds = new HashSet<>();
        private long instantCount;

        void addChange(String feederId, FillKind kind, long startMillis, long endMillis, long watts) {
            if (!nodeIds.contains(feederId)) {
                nodeIds.addAll(capacities.listPath(feederId));
                audit.addNodes(capacities.listPath(feederId));
            }
            audit.addChange(feederId, kind, startMillis, endMillis, watts);
        }

        /** Checks the instants before {@code endMillis}, and returns the highest import in thousandths of its limit. */
        Map<NodeKind, Long> checkFlows(long endMillis, Function<FlowRange, FlowLimits.Bounds> toBounds) {
            Map<NodeKind, Long> peaksPermille = new EnumMap<>(NodeKind.class);
            for (String nodeId : nodeIds) {
                FlowLimits limits = instantMillis -> {
                    instantCount++;
                    return toBounds.apply(getPermittedFlow(nodeId, Slots.getStartMillis(instantMillis)));
                };
                peaksPermille.merge(
                        capacities.getNode(nodeId).kind(),
                        audit.checkSchedule(nodeId, limits, 0, endMillis),
                        Math::max);
            }
            findings.addAudit(Promise.LIMITS, instantCount, violations);
            return peaksPermille;
        }
    }

    private final Findings findings;
    private final Capacities capacities;
    private final Map<NodeSlot, Long> feederWatts = new HashMap<>();
    private final Map<NodeSlot, FlowRange> sampledFeederRanges = new HashMap<>();
    private final Schedule deliveredSchedule = new Schedule();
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
            // No later event can change the instants before the end.
            peakLoadingPermille.putAll(deliveredSchedule.checkFlows(
                    end.marketMillis(),
                    permitted -> new FlowLimits.Bounds(permitted.minimumWatts(), permitted.maximumWatts())));
        }
    }

    private void addChanges(DecodedEvent event) {
        for (int index = 0; index < event.getChangeCount(); index++) {
            long watts = event.getChangePowerWatts(index);
            long endMillis = event.getChangeEndMillis(index);
            deliveredSchedule.addChange(
                    event.getFeederId(),
                    event.getChangeKind(index),
                    event.getChangeStartMillis(index),
                    endMillis,
                    watts);
            if (endMillis == Slots.getStartMillis(endMillis)) {
                NodeSlot slot = new NodeSlot(event.getFeederId(), endMillis - Slots.LENGTH_MILLIS);
                FlowRange range = sampledFeederRanges.getOrDefault(slot, FlowRange.of(0));
                sampledFeederRanges.put(slot, range.extendTo(FlowRange.of(feederWatts.merge(slot, watts, Long::sum))));
            }
        }
    }

    /** The lowest flows must fit the import limits, and the highest the export limits. A sample lacks the gross flows, so 0 W always fits. */
    private void checkSample() {
        buildSampledSchedule(FlowRange::minimumWatts)
                .checkFlows(
                        Long.MAX_VALUE,
                        permitted -> new FlowLimits.Bounds(
                                -InputBounds.MAX_NODE_WATTS, Math.max(0, permitted.maximumWatts())));
        buildSampledSchedule(FlowRange::maximumWatts)
                .checkFlows(
                        Long.MAX_VALUE,
                        permitted -> new FlowLimits.Bounds(
                                Math.min(0, permitted.minimumWatts()), InputBounds.MAX_NODE_WATTS));
    }

    private Schedule buildSampledSchedule(ToLongFunction<FlowRange> getWatts) {
        Schedule schedule = new Schedule();
        sampledFeederRanges.forEach((slot, range) -> schedule.addChange(
                slot.nodeId(),
                FillKind.FILL,
                slot.startMillis(),
                slot.startMillis() + Slots.LENGTH_MILLIS,
                getWatts.applyAsLong(range)));
        return schedule;
    }

    private FlowRange getPermittedFlow(String nodeId, long slotMillis) {
        FlowRange permitted = capacities.getPermittedFlow(nodeId, slotMillis);
        if (permitted.minimumWatts() > 0 || permitted.maximumWatts() < 0) {
            overloadedSlots.add(new NodeSlot(nodeId, slotMillis));
        }
        return permitted;
    }
}
