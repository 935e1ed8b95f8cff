package org.gridmarket.simulation.statistics;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.gridmarket.core.market.Operation.SetLimit;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;

/** A node's net import and limits by slot. Every power is the mean over its slot and covers the subtree. */
public final class NodeLoading {
    /** A full node's mean flow is slightly below its limit, because windows begin and end inside slots. */
    private static final double AT_LIMIT_SHARE = 0.98;

    /** The time after a limit's arrival in which the markets curtail. A flow beyond the limit is no overload by flexible load yet. */
    private static final long CURTAILMENT_MILLIS = 5000;

    /** The limit in one slot and direction. */
    public record SlotLimit(long meanWatts, long lowestWatts) {}

    /** A slot, or a part of it, with a constant limit. */
    record Period(long startMillis, long endMillis, long limitWatts, boolean isCurtailing) {}

    /** The times inside slots at which a period ends. */
    final NavigableSet<Long> edgesMillis = new TreeSet<>();

    private final NavigableSet<Long> limitArrivalsMillis = new TreeSet<>();
    final List<SetLimit> limitChanges = new ArrayList<>();
    final SlotSeries baseWatts;
    final EnergySeries importJoules;
    final EnergySeries unmanagedImportJoules;

    /** The net import of the fills as the markets book them: for the whole slot, however short they are. */
    final SlotSeries bookedImportWatts;

    /** By direction, the load that the markets assumed for the subtree's gaps in base load. */
    final List<SlotSeries> assumedWatts;

    /** The slots for which the node has a base load of its own, and the extremes of that load. */
    final BitSet forecastSlots = new BitSet();

    final LongSummaryStatistics forecastWatts = new LongSummaryStatistics();

    /** Empty unless the node is a root. */
    final SupplyPrices supplyPrices;

    boolean hasForecastGap;
    long deviceCount;
    long rent;
    long marginWatts;
    private final NetworkNode node;
    private final SlotGrid grid;

    NodeLoading(NetworkNode node, SlotGrid grid) {
        this.node = node;
        this.grid = grid;
        this.baseWatts = new SlotSeries(grid);
        this.importJoules = new EnergySeries(grid);
        this.unmanagedImportJoules = new EnergySeries(grid);
        this.bookedImportWatts = new SlotSeries(grid);
        this.assumedWatts = List.of(new SlotSeries(grid), new SlotSeries(grid));
        this.supplyPrices = new SupplyPrices(grid);
    }

    public NetworkNode getNode() {
        return node;
    }

    /** Returns whether the node's own base load lacks a slot that had supply. */
    public boolean hasForecastGap() {
        return hasForecastGap;
    }

    public long getDeviceCount() {
        return deviceCount;
    }

    /** Returns the rent that this node's market earned, in 10^-8 pounds. */
    public long getRent() {
        return rent;
    }

    public long getBaseWatts(int slotIndex) {
        return baseWatts.get(slotIndex);
    }

    /** Returns base load plus the firm schedules. */
    public long getFlowWatts(int slotIndex) {
        return baseWatts.get(slotIndex) + importJoules.getMeanWatts(slotIndex);
    }

    /** Returns base load plus every order at full power from the start of its window. */
    public long getUnmanagedFlowWatts(int slotIndex) {
        return baseWatts.get(slotIndex) + unmanagedImportJoules.getMeanWatts(slotIndex);
    }

    /** Returns the limit that applies without events. */
    public long getRatingWatts(Direction direction) {
        return direction == Direction.IMPORT ? node.importLimitWatts() : node.exportLimitWatts();
    }

    /** Returns whether {@code flowWatts}, which is positive in the direction of {@code limitWatts}, leaves nothing to sell. */
    boolean isAtLimit(long flowWatts, long limitWatts) {
        return flowWatts >= AT_LIMIT_SHARE * limitWatts - marginWatts;
    }

    /** Returns the flow that the market counted against the limit. It is positive in {@code direction}. */
    long computeCountedWatts(int slotIndex, Direction direction) {
        long bookedWatts = getBaseWatts(slotIndex) + bookedImportWatts.get(slotIndex);
        return Math.max(direction.getSign() * getFlowWatts(slotIndex), direction.getSign() * bookedWatts)
                + assumedWatts.get(direction.getIndex()).get(slotIndex);
    }

    long computeUnsoldWatts(int slotIndex, Direction direction) {
        long flowWatts = computeCountedWatts(slotIndex, direction);
        return Math.max(0, computeLimit(slotIndex, direction).lowestWatts() - marginWatts - flowWatts);
    }

    void expectLimit(SetLimit limit, long arrivalMillis) {
        long startMillis = Math.max(limit.startMillis(), arrivalMillis);
        boolean isImmediate = startMillis < arrivalMillis + CURTAILMENT_MILLIS;
        if (isImmediate) {
            limitArrivalsMillis.add(arrivalMillis);
        }
        List<Long> newEdgesMillis = Stream.of(
                        startMillis, isImmediate ? arrivalMillis + CURTAILMENT_MILLIS : startMillis, limit.endMillis())
                .filter(millis -> millis % grid.slotMillis() != 0)
                .toList();
        edgesMillis.addAll(newEdgesMillis);
        importJoules.addEdges(newEdgesMillis);
        unmanagedImportJoules.addEdges(newEdgesMillis);
    }

    List<Period> listPeriods(int slotIndex, Direction direction) {
        List<Period> periods = new ArrayList<>(1);
        long slotEndMillis = grid.getSlotStartMillis(slotIndex + 1);
        for (long fromMillis = grid.getSlotStartMillis(slotIndex); fromMillis < slotEndMillis; ) {
            long toMillis =
                    Math.min(slotEndMillis, Objects.requireNonNullElse(edgesMillis.higher(fromMillis), slotEndMillis));
            long watts = getRatingWatts(direction);
            for (SetLimit change : limitChanges) {
                if (change.startMillis() <= fromMillis && fromMillis < change.endMillis()) {
                    watts = direction == Direction.IMPORT ? change.importLimitWatts() : change.exportLimitWatts();
                }
            }
            Long arrivalMillis = limitArrivalsMillis.floor(fromMillis);
            periods.add(new Period(
                    fromMillis,
                    toMillis,
                    watts,
                    arrivalMillis != null && toMillis <= arrivalMillis + CURTAILMENT_MILLIS));
            fromMillis = toMillis;
        }
        return periods;
    }

    public SlotLimit computeLimit(int slotIndex, Direction direction) {
        double meanWatts = 0;
        long lowestWatts = Long.MAX_VALUE;
        for (Period period : listPeriods(slotIndex, direction)) {
            meanWatts += (double) (period.endMillis() - period.startMillis()) / grid.slotMillis() * period.limitWatts();
            lowestWatts = Math.min(lowestWatts, period.limitWatts());
        }
        return new SlotLimit(Math.round(meanWatts), lowestWatts);
    }
}
