package org.gridmarket.faultcheck.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.faultcheck.history.Setting.Kind;

/**
 * Derives each node's permitted flexible flow from the limits, margins and forecasts that the operator has sent.
 *
 * <p>While a change is pending or its outcome is unknown, the loosest of the possible values applies. In a gap between
 * forecasts, a node gets no more headroom than with no base load, nor than with the most favourable of its forecasts.
 */
final class Capacities implements Consumer<Observation> {
    /** The possible values of one limit, margin or base load, by market time. */
    private static final class Timeline {
        final RangeMap<Long, FlowRange> binding = TreeRangeMap.create();

        /** It binds from the next sample, because the present one may have begun before a change was effective. */
        final RangeMap<Long, FlowRange> reported = TreeRangeMap.create();

        /** A change cannot affect the slots before this one. */
        long currentSlotMillis;

        void setValues(Range<Long> period, FlowRange values) {
            binding.put(period, values);
            reported.put(period, values);
        }

        void addValue(Range<Long> period, long value) {
            for (RangeMap<Long, FlowRange> values : List.of(binding, reported)) {
                Map.copyOf(values.subRangeMap(period).asMapOfRanges())
                        .forEach((part, range) -> values.put(part, range.extendTo(FlowRange.of(value))));
            }
        }
    }

    private final ChangeCheck changes;
    private final Map<Setting, Timeline> timelines = new HashMap<>();
    private final ListMultimap<String, String> pathsByNodeId = ArrayListMultimap.create();
    private final ListMultimap<String, String> subtreesByNodeId = ArrayListMultimap.create();
    private final Map<String, NetworkNode> nodesById = new HashMap<>();

    Capacities(Network network, ChangeCheck changes) {
        this.changes = changes;
        network.getNodes().forEach(node -> addNode(node, network.getAncestorIds(node.id())));
    }

    NetworkNode getNode(String nodeId) {
        return Objects.requireNonNull(nodesById.get(nodeId), nodeId);
    }

    /** Returns the ids from the root to {@code nodeId}. */
    List<String> listPath(String nodeId) {
        return List.copyOf(pathsByNodeId.get(nodeId));
    }

    /** The result excludes zero where base load alone exceeds a limit. */
    FlowRange getPermittedFlow(String nodeId, long slotMillis) {
        FlowRange baseLoad = subtreesByNodeId.get(nodeId).stream()
                .map(id -> getValues(Kind.BASE_LOAD, id, slotMillis))
                .reduce(FlowRange.of(0), FlowRange::plus);
        long marginWatts = getValues(Kind.MARGIN, nodeId, slotMillis).minimumWatts();
        long importWatts = getValues(Kind.IMPORT_LIMIT, nodeId, slotMillis).maximumWatts();
        long exportWatts = getValues(Kind.EXPORT_LIMIT, nodeId, slotMillis).maximumWatts();
        return FlowRange.ofLimits(
                importWatts - baseLoad.minimumWatts() - marginWatts,
                exportWatts + baseLoad.maximumWatts() - marginWatts);
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.SettingsLoaded loaded) {
            loadSettings(loaded.values());
        } else if (observation instanceof Observation.FeederRequested request) {
            addNode(
                    request.node(),
                    listPath(Objects.requireNonNull(request.node().parentId())));
        } else if (observation instanceof Observation.ChangeSent call) {
            call.values().forEach(this::addValue);
        } else if (observation instanceof Observation.ChangesEffective report) {
            report.read().values().keySet().forEach(setting -> markEffective(setting, report));
        } else if (observation instanceof Observation.FlowSampleStarted) {
            timelines.values().forEach(timeline -> timeline.binding.putAll(timeline.reported));
        }
    }

    private void addNode(NetworkNode node, List<String> ancestorIds) {
        nodesById.put(node.id(), node);
        pathsByNodeId.putAll(node.id(), ancestorIds);
        pathsByNodeId.put(node.id(), node.id());
        listPath(node.id()).forEach(id -> subtreesByNodeId.put(id, node.id()));
        addTimeline(new Setting(Kind.IMPORT_LIMIT, node.id()), node.importLimitWatts());
        addTimeline(new Setting(Kind.EXPORT_LIMIT, node.id()), node.exportLimitWatts());
        addTimeline(new Setting(Kind.MARGIN, node.id()), 0);
        addTimeline(new Setting(Kind.BASE_LOAD, node.id()), 0);
    }

    private void addTimeline(Setting setting, long value) {
        timelines.computeIfAbsent(setting, key -> new Timeline()).setValues(Range.all(), FlowRange.of(value));
    }

    private void loadSettings(Map<Setting, Long> values) {
        Map<Timeline, FlowRange> ranges = new HashMap<>();
        values.forEach((setting, value) ->
                ranges.merge(getTimeline(setting.kind(), setting.name()), FlowRange.of(value), FlowRange::extendTo));
        // The minimum bounds import and the maximum bounds export, so a gap's range is inverted.
        ranges.forEach((timeline, range) -> timeline.setValues(
                Range.all(), new FlowRange(Math.max(0, range.minimumWatts()), Math.min(0, range.maximumWatts()))));
        values.forEach((setting, value) ->
                getTimeline(setting.kind(), setting.name()).setValues(getPeriod(setting, 0), FlowRange.of(value)));
    }

    private void addValue(Setting setting, long value) {
        Timeline timeline = timelines.get(new Setting(setting.kind(), setting.name()));
        if (timeline != null) {
            timeline.addValue(getPeriod(setting, timeline.currentSlotMillis), value);
        }
    }

    private void markEffective(Setting setting, Observation.ChangesEffective report) {
        Timeline timeline = timelines.get(new Setting(setting.kind(), setting.name()));
        FlowRange values = changes.findPossibleValues(setting, report.read().startNanos());
        long firstSlotMillis = Slots.getStartMillis(report.latestMillis()) + Slots.LENGTH_MILLIS;
        Range<Long> period = getPeriod(setting, firstSlotMillis);
        if (timeline != null && values != null && period.lowerEndpoint() >= firstSlotMillis) {
            timeline.currentSlotMillis = report.currentSlotMillis();
            timeline.reported.put(period, values);
        }
    }

    /** Returns the slot of {@code setting}, or the time from {@code fromMillis} if it applies to all slots. */
    private static Range<Long> getPeriod(Setting setting, long fromMillis) {
        return setting.slotMillis() == Setting.ALL_SLOTS
                ? Range.atLeast(fromMillis)
                : Range.closedOpen(setting.slotMillis(), setting.slotMillis() + Slots.LENGTH_MILLIS);
    }

    private FlowRange getValues(Kind kind, String nodeId, long slotMillis) {
        return Objects.requireNonNull(getTimeline(kind, nodeId).binding.get(slotMillis));
    }

    private Timeline getTimeline(Kind kind, String nodeId) {
        return Objects.requireNonNull(timelines.get(new Setting(kind, nodeId)), nodeId);
    }
}
