package org.gridmarket.core.audit;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.market.MeasuredReduction;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.jspecify.annotations.Nullable;

/**
 * The flexible flow that a node's limits, its margin and its subtree's base load permit. While a change is pending, the market
 * promises only the loosest of the old and new values.
 */
final class NodeCapacity implements FlowLimits {
    private static final long PENDING = Long.MAX_VALUE;
    /** The audit checks this much of each gap between forecasts. */
    private static final long CHECKED_GAP_MILLIS = 48 * BaseLoad.PERIOD_MILLIS;
    /** The market covers a gap with at least the forecasts from this long before it. */
    private static final long GAP_LOOKBACK_MILLIS = 6 * CHECKED_GAP_MILLIS;

    private final List<LimitChange> limitChanges = new ArrayList<>();
    private final List<MarginChange> marginChanges = new ArrayList<>();
    private final Long2ObjectMap<Load> loadsByPeriod = new Long2ObjectOpenHashMap<>();
    private final Set<Long> pendingPeriods = new HashSet<>();
    private final LongList gapPeriods = new LongArrayList();

    /** The children whose subtrees have had a limit of 0 W, and so may have an outage. */
    private final Set<NodeCapacity> restrictedChildren = new HashSet<>();

    private @Nullable NodeCapacity parent;

    /** The time at which this node or a descendant last changed its parent. */
    private long switchedMillis;

    /** The ratings of a node whose creation a forced recovery has lost are unknown. */
    private long importLimitWatts = InputBounds.MAX_NODE_WATTS;

    private long exportLimitWatts = InputBounds.MAX_NODE_WATTS;

    /** The part of the node's measured reduction that it has claimed to fit. */
    private MeasuredReduction reduction = new MeasuredReduction("", 0, 0, 0, 0, true);

    private long reductionStartMillis;

    private record LimitChange(Operation limit, long effectiveMillis) {}

    private record MarginChange(long watts, long effectiveMillis) {}

    /** The base load of one half hour, as the range of the effective and pending forecasts. */
    private static final class Load {
        boolean published;
        long latestWatts;
        long lowestWatts;
        long highestWatts;
        long subtreeLowestWatts;
        long subtreeHighestWatts;

        long getLowestSubtreeWatts(Direction direction) {
            return direction == Direction.IMPORT ? subtreeLowestWatts : -subtreeHighestWatts;
        }

        void addToSubtree(long addedLowestWatts, long addedHighestWatts, boolean onlyWidens) {
            subtreeLowestWatts += onlyWidens ? Math.min(0, addedLowestWatts) : addedLowestWatts;
            subtreeHighestWatts += onlyWidens ? Math.max(0, addedHighestWatts) : addedHighestWatts;
        }
    }

    NodeCapacity(@Nullable NodeCapacity parent) {
        this.parent = parent;
    }

    void setRatings(NetworkNode node) {
        importLimitWatts = node.importLimitWatts();
        exportLimitWatts = node.exportLimitWatts();
    }

    /** Receives a change of the limits or of the rating. */
    void requestLimit(Operation limit) {
        limitChanges.add(new LimitChange(limit, PENDING));
        if (Direction.BOTH.stream()
                .anyMatch(direction -> (limit instanceof Operation.NewLimit added && added.getWatts(direction) == 0)
                        || (limit instanceof Operation.SetRating rating && rating.getWatts(direction) == 0))) {
            markRestricted();
        }
    }

    private void markRestricted() {
        if (parent != null && parent.restrictedChildren.add(this)) {
            parent.markRestricted();
        }
    }

    void requestMargin(long watts) {
        marginChanges.add(new MarginChange(watts, PENDING));
    }

    void requestBaseLoad(BaseLoad baseLoad) {
        gapPeriods.forEach((long periodMillis) -> setLoadRange(periodMillis, 0, 0));
        gapPeriods.clear();
        Load load = getLoad(baseLoad.startMillis());
        load.published = true;
        long watts = baseLoad.watts();
        load.latestWatts = watts;
        setLoadRange(baseLoad.startMillis(), Math.min(load.lowestWatts, watts), Math.max(load.highestWatts, watts));
        pendingPeriods.add(baseLoad.startMillis());
    }

    void requestZeroBaseLoad() {
        for (long periodMillis : loadsByPeriod.keySet().toLongArray()) {
            if (getLoad(periodMillis).published) {
                requestBaseLoad(new BaseLoad(periodMillis, 0));
            }
        }
    }

    /** Makes all requested changes binding. A half hour that began before {@code fromMillis} keeps its load range. */
    void markEffective(long fromMillis) {
        limitChanges.replaceAll(
                change -> change.effectiveMillis() == PENDING ? new LimitChange(change.limit(), fromMillis) : change);
        marginChanges.replaceAll(
                change -> change.effectiveMillis() == PENDING ? new MarginChange(change.watts(), fromMillis) : change);
        for (long periodMillis : pendingPeriods) {
            if (periodMillis >= fromMillis) {
                long watts = getLoad(periodMillis).latestWatts;
                setLoadRange(periodMillis, watts, watts);
            }
        }
        if (!pendingPeriods.isEmpty()) {
            reserveGaps(fromMillis);
        }
        pendingPeriods.clear();
    }

    /** Gives each half hour without a forecast the worst forecast of each direction, as an inverted range. */
    private void reserveGaps(long fromMillis) {
        long[] periods = loadsByPeriod
                .keySet()
                .longStream()
                .filter(millis -> loadsByPeriod.get(millis).published)
                .sorted()
                .toArray();
        long highestWatts = 0;
        long lowestWatts = 0;
        int firstCountedIndex = periods.length;
        long nextPeriodMillis = Long.MAX_VALUE;
        for (int index = periods.length - 1; index >= 0; nextPeriodMillis = periods[index--]) {
            long gapMillis = Math.min(nextPeriodMillis - BaseLoad.PERIOD_MILLIS, periods[index] + CHECKED_GAP_MILLIS);
            for (; gapMillis > periods[index] && gapMillis >= fromMillis; gapMillis -= BaseLoad.PERIOD_MILLIS) {
                while (firstCountedIndex > 0 && periods[firstCountedIndex - 1] >= gapMillis - GAP_LOOKBACK_MILLIS) {
                    long watts = getLoad(periods[--firstCountedIndex]).latestWatts;
                    highestWatts = Math.max(highestWatts, watts);
                    lowestWatts = Math.min(lowestWatts, watts);
                }
                setLoadRange(gapMillis, /* lowestWatts= */ highestWatts, /* highestWatts= */ lowestWatts);
                gapPeriods.add(gapMillis);
            }
        }
    }

    @Override
    public Bounds computeBounds(long instantMillis) {
        long importWatts = computeLimitWatts(instantMillis, instantMillis, Direction.IMPORT);
        long exportWatts = computeLimitWatts(instantMillis, instantMillis, Direction.EXPORT);
        long marginWatts = computeMarginWatts(instantMillis);
        return new Bounds(
                marginWatts - exportWatts + computeLowestBaseWatts(instantMillis, Direction.EXPORT),
                importWatts - marginWatts - computeLowestBaseWatts(instantMillis, Direction.IMPORT));
    }

    /** Returns the subtree's base flow in {@code direction}. That of a descendant in an outage offsets nothing from the next half hour on. */
    private long computeLowestBaseWatts(long instantMillis, Direction direction) {
        long periodMillis = instantMillis - instantMillis % BaseLoad.PERIOD_MILLIS;
        long watts = getLoad(periodMillis).getLowestSubtreeWatts(direction);
        for (NodeCapacity child : restrictedChildren) {
            if (child.switchedMillis <= periodMillis) {
                long childWatts = child.computeLowestBaseWatts(instantMillis, direction);
                watts += (child.hasOutage(instantMillis, periodMillis) ? Math.max(0, childWatts) : childWatts)
                        - child.getLoad(periodMillis).getLowestSubtreeWatts(direction);
            }
        }
        return watts;
    }

    /** A fall of the measured reduction applies at once, and a rise from {@code fromMillis} if it is effective. */
    void setReduction(MeasuredReduction reported, long fromMillis) {
        MeasuredReduction bound = reported.isEffective() ? reported : reduction;
        long nextMillis = bound.endMillis() - 1;
        reductionStartMillis =
                Math.max(reported.isEffective() ? reported.startMillis() : reductionStartMillis, fromMillis);
        reduction = new MeasuredReduction(
                reported.marketId(),
                bound.startMillis(),
                bound.endMillis(),
                Math.min(bound.importWatts(), reported.getImportWatts(bound.startMillis())),
                Math.min(bound.exportWatts(), reported.getExportWatts(bound.startMillis())),
                Math.min(bound.nextImportWatts(), reported.getImportWatts(nextMillis)),
                Math.min(bound.nextExportWatts(), reported.getExportWatts(nextMillis)),
                true);
    }

    /** As {@link #computeBounds}, less the present measured reduction. */
    Bounds computeReducedBounds(long instantMillis) {
        Bounds bounds = computeBounds(instantMillis);
        return instantMillis >= reductionStartMillis && instantMillis < reduction.endMillis()
                ? new Bounds(
                        bounds.minimumWatts() + reduction.getExportWatts(instantMillis),
                        bounds.maximumWatts() - reduction.getImportWatts(instantMillis))
                : bounds;
    }

    /** Returns whether both limits are 0 at {@code instantMillis}, with and without the pending changes. */
    @Override
    public boolean hasOutage(long instantMillis) {
        return hasOutage(instantMillis, instantMillis);
    }

    private boolean hasOutage(long instantMillis, long effectiveMillis) {
        return computeLimitWatts(instantMillis, effectiveMillis, Direction.IMPORT) == 0
                && computeLimitWatts(instantMillis, effectiveMillis, Direction.EXPORT) == 0;
    }

    private long computeMarginWatts(long instantMillis) {
        long watts = 0;
        for (MarginChange change : marginChanges) {
            watts = change.effectiveMillis() <= instantMillis ? change.watts() : Math.min(watts, change.watts());
        }
        return watts;
    }

    /** Returns the limit at {@code instantMillis}. The changes that were not effective by {@code effectiveMillis} count as pending. */
    private long computeLimitWatts(long instantMillis, long effectiveMillis, Direction direction) {
        long ratingWatts = direction == Direction.IMPORT ? importLimitWatts : exportLimitWatts;
        InstantLimits limits = new InstantLimits(instantMillis, direction, ratingWatts);
        long watts = ratingWatts;
        for (LimitChange change : limitChanges) {
            limits.applyChange(change.limit());
            watts = Math.max(change.effectiveMillis() <= effectiveMillis ? 0 : watts, limits.computeWatts());
        }
        return watts;
    }

    /** Passes on each instant at which a limit, the margin or a descendant's outage may change. */
    void forEachLimitEdge(LongConsumer consumer) {
        restrictedChildren.forEach(child -> child.forEachLimitEdge(consumer));
        marginChanges.forEach(change -> consumer.accept(change.effectiveMillis()));
        for (LimitChange change : limitChanges) {
            if (change.limit() instanceof Operation.NewLimit limit) {
                consumer.accept(limit.startMillis());
                consumer.accept(limit.endMillis());
            }
            consumer.accept(change.effectiveMillis());
        }
    }

    /** Moves a feeder's base load to a path of the same length. In the half hour of {@code fromMillis}, either path may have it or not. */
    void switchParent(NodeCapacity newParent, long fromMillis) {
        NodeCapacity oldNode = parent;
        for (NodeCapacity newNode = newParent;
                oldNode != null && newNode != null && !newNode.equals(oldNode);
                oldNode = oldNode.parent, newNode = newNode.parent) {
            oldNode.switchedMillis = fromMillis;
            newNode.switchedMillis = fromMillis;
            for (long periodMillis : loadsByPeriod.keySet().toLongArray()) {
                if (periodMillis + BaseLoad.PERIOD_MILLIS > fromMillis) {
                    Load own = getLoad(periodMillis);
                    boolean isShared = periodMillis < fromMillis;
                    oldNode.getLoad(periodMillis).addToSubtree(-own.lowestWatts, -own.highestWatts, isShared);
                    newNode.getLoad(periodMillis).addToSubtree(own.lowestWatts, own.highestWatts, isShared);
                }
            }
        }
        boolean isRestricted = parent != null && parent.restrictedChildren.remove(this);
        parent = newParent;
        switchedMillis = fromMillis;
        if (isRestricted) {
            markRestricted();
        }
    }

    private void setLoadRange(long periodMillis, long lowestWatts, long highestWatts) {
        Load own = getLoad(periodMillis);
        for (NodeCapacity node = this; node != null; node = node.parent) {
            Load load = node.getLoad(periodMillis);
            load.subtreeLowestWatts += lowestWatts - own.lowestWatts;
            load.subtreeHighestWatts += highestWatts - own.highestWatts;
        }
        own.lowestWatts = lowestWatts;
        own.highestWatts = highestWatts;
    }

    private Load getLoad(long periodMillis) {
        return loadsByPeriod.computeIfAbsent(periodMillis, key -> new Load());
    }
}
