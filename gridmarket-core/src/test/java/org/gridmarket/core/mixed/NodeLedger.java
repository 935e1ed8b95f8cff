package org.gridmarket.core.mixed;

import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.PowerProfile;
import org.gridmarket.core.market.MeasuredReduction;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.MeasuredFlow;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.time.Horizon;

/** One node: the flow summed from events, and each version of its settings that may still be the effective one. */
final class NodeLedger {
    /** A limit that replaces earlier ones inside its period. */
    record Limit(long startMillis, long endMillis, long importWatts, long exportWatts) {
        long getWatts(Direction direction) {
            return direction == Direction.IMPORT ? importWatts : exportWatts;
        }
    }

    /** {@code baseWatts} is the node's own base load by slot. The first of {@code limits} is the rating. */
    record Settings(List<Limit> limits, long marginWatts, List<Long> baseWatts) {
        long getLimitWatts(long millis, Direction direction) {
            int index = limits.size() - 1;
            while (millis < limits.get(index).startMillis || millis >= limits.get(index).endMillis) {
                index--;
            }
            return limits.get(index).getWatts(direction);
        }

        boolean isOutage(long millis) {
            return getLimitWatts(millis, Direction.IMPORT) == 0 && getLimitWatts(millis, Direction.EXPORT) == 0;
        }
    }

    /**
     * The range of the base import that a measurement has shown in {@code slot}.
     *
     * @param ignoredFallWatts the fall that a reduction may ignore: the deadband, and the flow of recently switched feeders
     * @param switchedWattsByOldParent the flow of those feeders, which a measurement of their old parent may explain
     */
    record MeasuredLoad(
            int slot,
            long lowestWatts,
            long highestWatts,
            long ignoredFallWatts,
            List<Long> outageWatts,
            Map<NodeLedger, Long> switchedWattsByOldParent) {
        long sumExplainedWatts() {
            return switchedWattsByOldParent.entrySet().stream()
                    .filter(entry -> entry.getKey().isMetered)
                    .mapToLong(Map.Entry::getValue)
                    .sum();
        }
    }

    /** A switch of {@code feeder}, which is open until {@code endMillis}. */
    static final class Switch {
        final NodeLedger feeder;
        final NodeLedger oldParent;
        final List<NodeLedger> oldPath;

        /** The feeder's base load by slot when the switch began. A later forecast or a retirement moves no power. */
        final List<Long> baseWatts;

        long endMillis = Long.MAX_VALUE;

        Switch(NodeLedger feeder) {
            this.feeder = feeder;
            oldParent = feeder.path.get(1);
            oldPath = List.copyOf(feeder.path);
            baseWatts = feeder.getSettings().baseWatts();
        }
    }

    private record Version(long number, Settings settings) {}

    final String id;
    final List<NodeLedger> children = new ArrayList<>();

    /** This node and its ancestors, the root last. */
    final List<NodeLedger> path = new ArrayList<>(List.of(this));

    final PowerProfile netImport = new PowerProfile();

    /** The times at which the capacity may change. */
    final NavigableSet<Long> stepsMillis = new TreeSet<>();

    final Set<CauseKind> changeKinds = EnumSet.noneOf(CauseKind.class);

    boolean isMetered;

    /** The latest measurement, or null. */
    MeasuredFlow measurement;

    /** The reductions of the two slots that run and follow on the node's shard, or null. */
    MeasuredReduction reduction;

    /** If the present input has confirmed a change of this metered node, the reductions before it, and otherwise null. */
    long[] unconfirmedReductionsWatts;

    /** What the last fresh measurement has shown, or null. */
    MeasuredLoad measuredLoad;

    boolean isRetired;

    /** Whether the node is on either path of an open switch, or is its feeder. */
    boolean isInSwitch;

    boolean wasInSwitch;

    /** The latest switch of this feeder, or null. */
    Switch lastSwitch;

    /** The switches that have had the node on only one of their paths. */
    final List<Switch> switches = new ArrayList<>();

    /** The effective version first, and the latest last. */
    private final List<Version> versions = new ArrayList<>();

    private final BitSet outageSlots = new BitSet();
    private final BitSet revisedSlots = new BitSet();

    /** By row, the highest {@link #computeOutageWatts} from before a feeder left the subtree or moved inside it. */
    private final long[] formerOutageWatts = new long[Slots.COUNT * Horizon.ROWS_PER_SLOT];

    NodeLedger(String id, NodeLedger parent) {
        this.id = id;
        if (parent != null) {
            parent.children.add(this);
            path.addAll(parent.path);
        }
        IntStream.range(0, Slots.COUNT).forEach(slot -> addStep(toSlotMillis(slot)));
    }

    /** Moves this feeder, and its fills from {@code fromMillis} on. */
    void switchParent(NodeLedger parent, long fromMillis) {
        path.forEach(
                node -> node.recordOutageWatts(Slots.toSlot(fromMillis + MeasurementInjector.SLOT_OVERLAP_MILLIS)));
        addToAncestors(-1, fromMillis);
        path.get(1).children.remove(this);
        path.subList(1, path.size()).clear();
        path.addAll(parent.path);
        parent.children.add(this);
        addToAncestors(1, fromMillis);
    }

    private void addToAncestors(int sign, long fromMillis) {
        for (NodeLedger ancestor : path.subList(1, path.size())) {
            ancestor.netImport.addProfile(netImport, sign, fromMillis);
        }
    }

    private void addStep(long millis) {
        stepsMillis.add(millis);
        netImport.addStep(millis);
    }

    boolean isFeeder() {
        return id.startsWith("f");
    }

    /** Returns the ids from the root to this node. */
    List<String> listPathIds() {
        return IntStream.range(0, path.size())
                .mapToObj(index -> path.get(path.size() - 1 - index).id)
                .toList();
    }

    Settings getSettings() {
        return versions.get(versions.size() - 1).settings;
    }

    long getRatingWatts(Direction direction) {
        return getSettings().limits.get(0).getWatts(direction);
    }

    /** Adds settings whose version number is not known yet. */
    void requestSettings(Settings settings) {
        versions.add(new Version(Long.MAX_VALUE, settings));
        Limit limit = settings.limits.get(settings.limits.size() - 1);
        addStep(limit.startMillis);
        addStep(limit.endMillis);
        IntStream.range(0, Slots.COUNT).filter(this::hasOutageIn).forEach(outageSlots::set);
    }

    /** Takes the market's reported versions, and returns whether later settings have become effective. */
    boolean updateVersions(long requestedVersion, long effectiveVersion) {
        versions.replaceAll(version ->
                version.number == Long.MAX_VALUE ? new Version(requestedVersion, version.settings) : version);
        int oldCount = versions.size();
        while (versions.size() > 1 && versions.get(1).number <= effectiveVersion) {
            versions.remove(0);
        }
        return versions.size() < oldCount;
    }

    boolean isPending() {
        return versions.size() > 1;
    }

    /** Returns whether the subtree has a pending forecast, so that the capacity still allows for the earlier one. */
    boolean hasPendingForecast() {
        return versions.stream().anyMatch(version -> !version.settings.baseWatts.equals(getSettings().baseWatts))
                || children.stream().anyMatch(NodeLedger::hasPendingForecast);
    }

    /** Returns the capacity under the latest settings. */
    long computeCapacityWatts(long millis, Direction direction) {
        return computeCapacityWatts(
                millis, direction, child -> child.getSettings().isOutage(millis));
    }

    private long computeCapacityWatts(long millis, Direction direction, Predicate<NodeLedger> hasOutage) {
        return getSettings().getLimitWatts(millis, direction)
                - getSettings().marginWatts
                - getReductionWatts(millis, direction)
                - sumHighestBaseWatts(Slots.toSlot(millis), direction, hasOutage);
    }

    /** Returns the subtree's base flow in {@code direction}, without the offset of a descendant's base load in an outage. */
    private long sumHighestBaseWatts(int slot, Direction direction, Predicate<NodeLedger> hasOutage) {
        long watts = direction.getSign() * getSettings().baseWatts.get(slot);
        for (NodeLedger child : children) {
            long childWatts = child.sumHighestBaseWatts(slot, direction, hasOutage);
            watts += hasOutage.test(child) ? Math.max(0, childWatts) : childWatts;
        }
        return watts;
    }

    /** Returns whether any version of the settings has had an outage in {@code slot}. */
    boolean hadOutageIn(int slot) {
        return outageSlots.get(slot);
    }

    private boolean hasOutageIn(int slot) {
        return listStepsMillis(slot).stream().anyMatch(getSettings()::isOutage);
    }

    /** A lower forecast raises a reduction when it is confirmed, which can follow the trades of the same input. */
    long computeTradingCapacityWatts(long millis, Direction direction) {
        long risenWatts = unconfirmedReductionsWatts == null
                ? 0
                : getReductionWatts(millis, direction)
                        - unconfirmedReductionsWatts[Horizon.toRow(Slots.toSlot(millis), direction)];
        return computeCapacityWatts(millis, direction) + Math.max(0, risenWatts);
    }

    long getReductionWatts(long millis, Direction direction) {
        if (reduction == null || millis >= reduction.endMillis()) {
            return 0;
        }
        if (Slots.toSlot(millis) > Slots.toSlot(reduction.startMillis())) {
            return direction == Direction.IMPORT ? reduction.nextImportWatts() : reduction.nextExportWatts();
        }
        return direction == Direction.IMPORT ? reduction.importWatts() : reduction.exportWatts();
    }

    /** Returns the reductions by row, from slot 0. */
    long[] listReductionsWatts() {
        return IntStream.range(0, Slots.COUNT * Horizon.ROWS_PER_SLOT)
                .mapToLong(row -> getReductionWatts(toSlotMillis(Horizon.toSlot(row)), Horizon.toDirection(row)))
                .toArray();
    }

    /** Returns whether the reduction is the part of {@link #measuredLoad} that the latest forecast lacks. */
    boolean hasPlausibleReduction(Direction direction) {
        boolean isImport = direction == Direction.IMPORT;
        long lowestWatts = (isImport ? measuredLoad.lowestWatts : -measuredLoad.highestWatts)
                - computeHighestMeteredWatts(direction);
        long highestWatts = (isImport ? measuredLoad.highestWatts : -measuredLoad.lowestWatts)
                + computeHighestMeteredWatts(direction.getOpposite());
        long watts = getReductionWatts(toSlotMillis(measuredLoad.slot), direction);
        return (watts >= lowestWatts - measuredLoad.sumExplainedWatts()
                        && watts <= Math.max(0, highestWatts) + measuredLoad.ignoredFallWatts)
                || children.stream().anyMatch(child -> child.hasRevisedOutage(measuredLoad.slot, false));
    }

    void markRevised(int slot) {
        revisedSlots.set(slot);
    }

    /** Returns whether base load in an outage has changed in the subtree. A meter cannot tell whether it had measured that load. */
    private boolean hasRevisedOutage(int slot, boolean isBelowOutage) {
        boolean isRemoved = isBelowOutage || hadOutageIn(slot);
        return (isRemoved && revisedSlots.get(slot))
                || children.stream().anyMatch(child -> child.hasRevisedOutage(slot, isRemoved));
    }

    /** Returns the highest base flow that the meter may have expected. A switch can change the base load that an outage removes. */
    private long computeHighestMeteredWatts(Direction direction) {
        return sumHighestBaseWatts(measuredLoad.slot, direction, child -> false)
                + Math.max(
                        measuredLoad.outageWatts.get(direction.getIndex()),
                        computeOutageWatts(measuredLoad.slot, measuredLoad.slot, direction));
    }

    /** Returns by how much the outages of {@code slot} and {@code lastSlot} may raise its base flow, or may have before a switch. */
    long computeOutageWatts(int slot, int lastSlot, Direction direction) {
        return Math.max(
                formerOutageWatts[Horizon.toRow(slot, direction)],
                sumHighestBaseWatts(slot, direction, child -> child.hadOutageIn(slot) || child.hadOutageIn(lastSlot))
                        - sumHighestBaseWatts(slot, direction, child -> false)
                        + children.stream()
                                .mapToLong(child -> child.sumSwitchedOutageWatts(slot, direction, false))
                                .sum());
    }

    /** Returns the base flow of the feeders below an outage that a switch may have connected to another parent. */
    private long sumSwitchedOutageWatts(int slot, Direction direction, boolean isBelowOutage) {
        return lastSwitch != null
                        && isBelowOutage
                        && toSlotMillis(slot) - MeasurementInjector.SLOT_OVERLAP_MILLIS < lastSwitch.endMillis
                ? Math.max(0, direction.getSign() * sumBaseWatts(slot))
                : children.stream()
                        .mapToLong(child ->
                                child.sumSwitchedOutageWatts(slot, direction, isBelowOutage || hadOutageIn(slot)))
                        .sum();
    }

    /** A meter's window in a slot after {@code lastSlot} has no instant from before the switch. */
    private void recordOutageWatts(int lastSlot) {
        Arrays.setAll(
                formerOutageWatts,
                row -> Horizon.toSlot(row) > lastSlot
                        ? 0
                        : computeOutageWatts(Horizon.toSlot(row), Horizon.toSlot(row), Horizon.toDirection(row)));
    }

    long computeLowestCapacityWatts(int slot, Direction direction) {
        return listStepsMillis(slot).stream()
                .mapToLong(millis -> computeCapacityWatts(millis, direction, child -> child.hasOutageIn(slot)))
                .min()
                .orElseThrow();
    }

    NavigableSet<Long> listStepsMillis(int slot) {
        return stepsMillis.subSet(toSlotMillis(slot), true, toSlotMillis(slot + 1), false);
    }

    /** Returns the latest forecast of the subtree's base import. */
    long sumBaseWatts(int slot) {
        long watts = getSettings().baseWatts.get(slot);
        for (NodeLedger child : children) {
            watts += child.sumBaseWatts(slot);
        }
        return watts;
    }

    @Override
    public String toString() {
        return id;
    }
}
