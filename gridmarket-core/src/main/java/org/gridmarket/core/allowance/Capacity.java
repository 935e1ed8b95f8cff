package org.gridmarket.core.allowance;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.migration.DiscardedTurns;
import org.gridmarket.core.migration.ForecastWithZeros;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.LimitEdit;
import org.gridmarket.core.network.MeasuredFlow;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/**
 * The flexible flow that a node can carry, {@code limit - base load - margin - measured excess}, and the progress of changes to it.
 *
 * <p>A change restricts new sales at once. It is effective when the committed flow fits and, for a forecast, when every
 * ancestor has reserved it. Each new forecast in the subtree takes the next <i>forecast version</i>, which travels up
 * in summaries and comes back in a signal once it is reserved.
 */
public final class Capacity {

    /** The highest capacity in an outage. No fill fits a capacity that is negative in both directions. */
    private static final int OUTAGE_WATTS = -1;

    /** A measurement applies to the running and the next slot. */
    public static final int MEASURED_ROW_COUNT = 2 * Horizon.ROWS_PER_SLOT;

    private static final long NO_EXCESS = Long.MAX_VALUE;
    private static final int SOLAR_DAY_HOURS = 8;

    private NetworkNode node;
    private final Horizon horizon;
    private final LimitSchedule limits;
    private final SwitchState switches;
    private final Table rows;
    private final CurtailmentCauses causes;

    /** By row id, the periods in which a feeder's capacity is below that of the row, which is the highest of its slot. */
    private final NavigableMap<Long, List<PartSlotLimit>> partSlotLimitsByRowId = new TreeMap<>();

    /** The rows from this one on have no capacity yet. */
    private int knownRowCount;

    private long[] dailyWh = new long[2];
    private long marginWatts;
    private FlowMeter meter = new FlowMeter();

    private PublishedLoads publishedLoads = PublishedLoads.NONE;

    /** The node's own latest forecast. During a retirement or after an upgrade, it also spans the previous values until the change is effective. */
    private Forecast ownForecast = Forecast.EMPTY;

    private Forecast childrenForecast = Forecast.EMPTY;

    /** The sum of the subtree's revisions during this node's outages, which change no flow that an ancestor measures. */
    private LoadRange unmeteredRevisions = LoadRange.EMPTY;

    private long requestedVersion;
    private long effectiveVersion;
    private long forecastVersion;
    private long ownForecastVersion;
    private long reservedForecastVersion;

    private long excessSinceMillis = NO_EXCESS;

    /** Whether a capacity has fallen since everything last fitted. */
    private boolean checkDue;

    public Capacity(NetworkNode node, Horizon horizon, Table rows) {
        this.node = node;
        this.rows = rows;
        this.horizon = horizon;
        causes = new CurtailmentCauses(horizon.getRowCount());
        limits = new LimitSchedule(node);
        switches = new SwitchState(horizon);
    }

    /** Returns the node with its present ratings. */
    public NetworkNode getNode() {
        return node;
    }

    void setParentId(String parentId) {
        node = node.withParentId(parentId);
    }

    /** A caller that changes it must {@link #recompute}. */
    public SwitchState getSwitches() {
        return switches;
    }

    /** Returns the capacity of {@code row}, which is negative where base load alone exceeds the limit. */
    public int getWatts(int row) {
        return rows.get(row, Row.CAPACITY);
    }

    /** Returns whether {@code row} has a capacity. A slot that enters the horizon has none until the next review. */
    boolean isKnown(int row) {
        return row < knownRowCount;
    }

    /** The lower bound is one that no relief reaches, so a clamped capacity never counts as covered. */
    private static int clampCapacity(long watts) {
        return (int) IntegerMath.clamp(watts, -InputBounds.MAX_FLEXIBLE_WATTS - 1L, InputBounds.MAX_FLEXIBLE_WATTS);
    }

    /** Returns the lowest capacity in the slot of {@code row}, for views. It is at most 0 in an outage. */
    public int getReportedWatts(int row) {
        return getWatts(row) == OUTAGE_WATTS || !getPartSlotLimits(row).isEmpty()
                ? computeWatts(row, 0)
                : getWatts(row);
    }

    /** Returns the limit that the capacity of {@code row} has: the highest of its slot at a feeder, and otherwise the lowest. */
    public long getRowLimitWatts(int row) {
        return getPartSlotLimits(row).isEmpty() ? getLimitWatts(row) : getWatts(row) + getUnavailableWatts(row);
    }

    /** Returns the periods of the row's slot that have less capacity than the row, in the order of time. Only a feeder has any. */
    public List<PartSlotLimit> getPartSlotLimits(int row) {
        return partSlotLimitsByRowId.isEmpty()
                ? List.of()
                : partSlotLimitsByRowId.getOrDefault(horizon.toRowId(row), List.of());
    }

    public void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, switches, partSlotLimitsByRowId);
    }

    /** Returns the capacity of each remaining period of the row's slot, or nothing if one limit covers them. */
    private List<PartSlotLimit> listPeriods(int row) {
        long endMillis = horizon.getStartMillis(Horizon.toSlot(row) + 1);
        long millis = getRemainingStartMillis(row);
        if (node.kind() != NodeKind.FEEDER
                || publishedLoads.isUnknown()
                || limits.findNextStepMillis(millis) >= endMillis) {
            return List.of();
        }
        List<PartSlotLimit> periods = new ArrayList<>();
        long startSecond = horizon.getStartSecond(Horizon.toSlot(row));
        while (millis < endMillis) {
            long nextMillis = Math.min(endMillis, limits.findNextStepMillis(millis));
            long limitWatts = limits.getMinimumWatts(millis, nextMillis, Horizon.toDirection(row));
            int watts = subtractLoads(row, limitWatts);
            // Fills have whole seconds, so a period covers each second that it touches.
            periods.add(new PartSlotLimit(
                    startSecond,
                    (nextMillis + 999) / 1000,
                    limits.hasOutage(millis, nextMillis) ? Math.min(watts, OUTAGE_WATTS) : watts));
            millis = nextMillis;
            startSecond = millis / 1000;
        }
        return periods;
    }

    /** Returns whether {@code partSlotLimits} differ from those that {@code row} had. */
    private boolean setPartSlotLimits(int row, List<PartSlotLimit> partSlotLimits) {
        if (partSlotLimits.equals(getPartSlotLimits(row))) {
            return false;
        }
        partSlotLimitsByRowId.compute(
                horizon.toRowId(row), (id, old) -> partSlotLimits.isEmpty() ? null : partSlotLimits);
        return true;
    }

    private int subtractLoads(int row, long limitWatts) {
        return clampCapacity(switches.restrictCapacity(row, limitWatts - getUnavailableWatts(row)));
    }

    /** Returns the part of a limit that the subtree's fills cannot use. Capacities and overloads both follow from it. */
    private long getUnavailableWatts(int row) {
        return marginWatts + getReservedWatts(row) + getReductionWatts(row);
    }

    /** Returns by how much {@code flexibleWatts} and the unavailable flow exceed the row's lowest limit. An outage needs no margin. */
    public long computeOverloadWatts(int row, long flexibleWatts) {
        return flexibleWatts + getUnavailableWatts(row) - (isOutage(row) ? marginWatts : 0) - getLimitWatts(row);
    }

    private int computeWatts(int row, int maxOutageWatts) {
        int watts = subtractLoads(row, getLimitWatts(row));
        watts = publishedLoads.isUnknown() ? Math.min(0, watts) : watts;
        return isOutage(row) ? Math.min(watts, maxOutageWatts) : watts;
    }

    /** Returns whether both limits are 0 at some remaining instant of the slot of {@code row}, so that no fill at or below this node is firm. */
    public boolean isOutage(int row) {
        return limits.hasOutage(getRemainingStartMillis(row), horizon.getStartMillis(Horizon.toSlot(row) + 1));
    }

    /** Returns the lowest limit over what remains of the row's slot. */
    public long getLimitWatts(int row) {
        return limits.getMinimumWatts(
                getRemainingStartMillis(row),
                horizon.getStartMillis(Horizon.toSlot(row) + 1),
                Horizon.toDirection(row));
    }

    private long getRemainingStartMillis(int row) {
        int slot = Horizon.toSlot(row);
        return IntegerMath.clamp(
                horizon.getClock().getMarketMillis(),
                horizon.getStartMillis(slot),
                horizon.getStartMillis(slot + 1) - 1);
    }

    /** Returns the subtree's base flow in the row's direction, as published. */
    public long getBaseWatts(int row) {
        long millis = horizon.getStartMillis(Horizon.toSlot(row));
        Direction direction = Horizon.toDirection(row);
        return ownForecast.getPublishedWatts(millis, direction) + childrenForecast.getPublishedWatts(millis, direction);
    }

    /** Returns the highest base flow in the row's direction that the descendants' outages leave possible. */
    private long getHighestBaseWatts(int row) {
        long millis = horizon.getStartMillis(Horizon.toSlot(row));
        Direction direction = Horizon.toDirection(row);
        return ownForecast.getFlowWatts(millis, direction) + childrenForecast.getFlowWatts(millis, direction);
    }

    /** Returns the highest flow in {@code row} without the subtree's fills, wherever the feeders in open switches are connected. */
    public long getReservedWatts(int row) {
        return getHighestBaseWatts(row) + switches.sumReservedWatts(row);
    }

    /** Returns the measured excess that applies to {@code row}. */
    public long getReductionWatts(int row) {
        return row < MEASURED_ROW_COUNT
                ? meter.getReductionWatts(Horizon.toDirection(row), horizon.getStartMillis(Horizon.toSlot(row)))
                : 0;
    }

    /** See {@link org.gridmarket.core.market.Operation.EndMetering}. The caller must {@link #recomputeMeasuredRows}. */
    public void endMetering() {
        MeasuredFlow measurement = describeMeasurement();
        if (measurement != null && !measurement.stale()) {
            throw new InvalidInputException("market '" + node.id() + "' has a measurement from "
                    + Instant.ofEpochMilli(measurement.timeMillis())
                    + "; stop reporting, and end its metering once that is a minute old");
        }
        meter.discardMeasurement();
    }

    public boolean hasReduction() {
        for (int row = 0; row < MEASURED_ROW_COUNT; row++) {
            if (getReductionWatts(row) > 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns the latest measurement, with the higher reduction of the running and the next slot. */
    public @Nullable MeasuredFlow describeMeasurement() {
        return meter.describeMeasurement(
                horizon.getClock().getMarketMillis(),
                direction -> Math.max(
                        getReductionWatts(Horizon.toRow(0, direction)),
                        getReductionWatts(Horizon.toRow(1, direction))));
    }

    /** Returns the flow to add to that of the subtree, so that each feeder in an open switch counts below its confirmed parent. */
    public long getSwitchedWatts(int row) {
        long rowId = horizon.toRowId(row);
        return switches.sumOverMeteredFeeders(feeder -> feeder.getWatts(rowId));
    }

    public CurtailmentCauses getCauses() {
        return causes;
    }

    public FlowMeter getMeter() {
        return meter;
    }

    /** Samples the expected flow of {@code row}, which is in the running slot. */
    public void recordExpectedFlow(int row, Allocator allocator, long sinceMillis) {
        long watts = getBaseWatts(row) + allocator.getPresentWatts(row);
        long spreadWatts = allocator.getPresentWatts(row) + allocator.getPresentWatts(Horizon.toOppositeRow(row));
        long switchedWatts = 0;
        long explainedWatts = 0;
        if (switches.hasReservations()) {
            long rowId = horizon.toRowId(row);
            watts += getSwitchedWatts(row);
            switchedWatts = switches.sumOverMeteredFeeders(feeder -> Math.max(0, feeder.getWatts(rowId)));
            explainedWatts = sumExplainedWatts(row);
        }
        meter.recordExpectedFlow(
                Horizon.toDirection(row), watts, spreadWatts, switchedWatts, explainedWatts, sinceMillis);
    }

    /** Returns whether a reduction has changed. */
    public boolean setMeteredFeeder(String feederId, MeteredFeeder meteredFeeder) {
        switches.setMeteredFeeder(feederId, meteredFeeder);
        boolean changed = false;
        for (int row = 0; row < Horizon.ROWS_PER_SLOT; row++) {
            changed |= meter.explainLastMeasurement(
                    Horizon.toDirection(row),
                    sumExplainedWatts(row),
                    horizon.getClock().getMarketMillis());
        }
        return changed;
    }

    /** Returns the rise of the flow in {@code row} that feeders explain whose departure from the old parent has been measured. */
    private long sumExplainedWatts(int row) {
        long rowId = horizon.toRowId(row);
        return switches.sumOverMeteredFeeders(
                feeder -> IntegerMath.clamp(-feeder.getWatts(rowId), 0, feeder.departedWatts()));
    }

    /** Removes the reservation for a feeder whose switch is confirmed or has had no transfer. Returns whether a reduction has changed. */
    public boolean endReservation(String feederId) {
        if (!switches.listReservedFeederIds().contains(feederId)) {
            return false;
        }
        boolean changed = false;
        for (int row = 0; row < Horizon.ROWS_PER_SLOT; row++) {
            changed |= meter.removeSwitchedFlow(
                    Horizon.toDirection(row),
                    Math.max(0, switches.getMeteredFeeder(feederId).getWatts(horizon.toRowId(row))),
                    getPeriodMillis());
        }
        switches.removeReservation(feederId);
        return changed;
    }

    /** Returns the start of the running half hour. */
    private long getPeriodMillis() {
        return horizon.getStartMillis(0) - horizon.getStartMillis(0) % BaseLoad.PERIOD_MILLIS;
    }

    public long getMarginWatts() {
        return marginWatts;
    }

    /** Returns the forecast for the parent, which spans this node's outages too. */
    public Forecast getSubtreeForecast() {
        long nowMillis = horizon.getClock().getMarketMillis();
        return ownForecast
                .plus(childrenForecast)
                .widenToOutages(limits, nowMillis, switches.computeOutageRange())
                .withUnmeteredRevisions(unmeteredRevisions.sliceAround(nowMillis));
    }

    /**
     * If this node has an outage, keeps its changes pending until every ancestor has reserved the present {@linkplain #getSubtreeForecast
     * forecast}.
     *
     * @param isWider whether that forecast exceeds the one of the latest forecast version
     */
    public void requestOutageReservation(boolean isWider) {
        if (limits.hasOutage(horizon.getClock().getMarketMillis(), InputBounds.MAX_TIME_MILLIS)) {
            ownForecastVersion = isWider ? ++forecastVersion : forecastVersion;
        }
    }

    public long getRequestedVersion() {
        return requestedVersion;
    }

    public long getEffectiveVersion() {
        return effectiveVersion;
    }

    public long getForecastVersion() {
        return forecastVersion;
    }

    /** Returns the latest forecast version that this market and all its ancestors have reserved. */
    public long getReservedForecastVersion() {
        return reservedForecastVersion;
    }

    public List<ScheduledLimit> listScheduledLimits() {
        return limits.listEntries(horizon.getClock().getMarketMillis(), limit -> true);
    }

    public LimitSchedule getLimits() {
        return limits;
    }

    public void editLimits(LimitEdit edit) {
        limits.applyEdit(edit, horizon.getClock().getMarketMillis());
        requestedVersion++;
    }

    public void setRating(Direction direction, long watts) {
        node = node.withRating(direction, watts);
        limits.setRating(direction, watts);
        requestedVersion++;
    }

    public void setDeviceBound(DeviceBound bound) {
        node = node.withDeviceBound(bound);
        requestedVersion++;
    }

    /** Raises the version to at least {@code version}, for a change that leaves the capacity as it is. */
    public void raiseVersion(long version) {
        boolean isEffective = effectiveVersion == requestedVersion;
        requestedVersion = Math.max(requestedVersion, version);
        effectiveVersion = isEffective ? requestedVersion : effectiveVersion;
    }

    /** Starts a version that is effective once every row fits. */
    public long requestVersion() {
        requestCheck();
        return ++requestedVersion;
    }

    public void setMargin(long newMarginWatts) {
        marginWatts = newMarginWatts;

        requestedVersion++;
    }

    /** Requests a forecast. It replaces the old one at once, so that a fall offsets a sibling's rise, and is pending until the fills fit. */
    public void setBaseLoad(List<BaseLoad> loads) {
        long nowMillis = horizon.getClock().getMarketMillis();
        PublishedLoads newLoads = publishedLoads.withLoads(loads, nowMillis);
        requestLoads(newLoads, new Forecast(newLoads.toRange(nowMillis)));
    }

    /** Requests a base load of 0 W for all time, which needs no forecast. The old one counts too until that is effective, since it may still be connected. */
    public void clearBaseLoad() {
        meter = new FlowMeter();
        requestLoads(PublishedLoads.NONE, ownForecast.widenTo(LoadRange.EMPTY));
    }

    private void requestLoads(PublishedLoads loads, Forecast forecast) {
        publishedLoads = loads;
        setOwnForecast(forecast);
        ownForecastVersion = ++forecastVersion;
        requestedVersion++;
    }

    public @Nullable BaseLoad findPublishedLoad(long startMillis) {
        return publishedLoads.findLoad(startMillis);
    }

    /** Returns the start of the first half hour whose published load is retained, or 0. */
    public long getFirstBaseLoadMillis() {
        return publishedLoads.getFirstMillis();
    }

    public List<Long> listBaseLoadStartsMillis() {
        return publishedLoads.listStartsMillis();
    }

    public LimitProjection createLimitProjection() {
        return limits.createProjection(horizon.getClock().getMarketMillis());
    }

    public int getScheduledLimitCount() {
        return limits.getEntryCount();
    }

    private LoadRange computeRequestedRange() {
        return publishedLoads.toRange(horizon.getClock().getMarketMillis());
    }

    /** Adds the load of the missing half hours that the earlier format of {@code reader} counts as 0 W. Returns whether there may be any. */
    public boolean assumeMissingLoads(Codec reader) {
        boolean hasAny =
                ForecastWithZeros.mayCountMissingAsZero(reader, publishedLoads.isEmpty(), publishedLoads.hasGap());
        if (hasAny) {
            setOwnForecast(ownForecast.widenTo(computeRequestedRange()));
        }
        return hasAny;
    }

    /** Leaves a node that has had no forecast without headroom until its first one. */
    public void requireForecast() {
        if (publishedLoads.isEmpty()) {
            publishedLoads = PublishedLoads.UNKNOWN;
        }
    }

    boolean isBaseLoadUnknown() {
        return publishedLoads.isUnknown();
    }

    /** Returns whether any descendant has had a forecast. */
    public boolean hasForecastBelow() {
        return childrenForecast.getEndMillis() > 0;
    }

    /** Returns whether this node has had a forecast or needs one, but has none for {@code slot}. */
    public boolean isForecastMissing(int slot) {
        return publishedLoads.isMissing(horizon.getStartMillis(slot));
    }

    private void setOwnForecast(Forecast forecast) {
        reviseMeter(ownForecast, forecast);
        ownForecast = forecast;
    }

    public Forecast getChildrenForecast() {
        return childrenForecast;
    }

    public void setChildrenForecast(Forecast forecast) {
        reviseMeter(childrenForecast, forecast);
        childrenForecast = forecast;
    }

    /**
     * Tells the meter that the children's forecast has changed by a real load, and not by a revision.
     *
     * @param sign 1 if the feeder with {@code feederForecast} has joined the subtree, and -1 if it has left
     */
    public void exemptSwitchedLoad(Forecast feederForecast, int sign) {
        reviseMeter(sign > 0 ? feederForecast : Forecast.EMPTY, sign > 0 ? Forecast.EMPTY : feederForecast);
    }

    private void reviseMeter(Forecast oldForecast, Forecast newForecast) {
        LoadRange revision = newForecast.getMeteredRange().minus(oldForecast.getMeteredRange());
        for (Direction direction : Direction.BOTH) {
            meter.reviseForecast(direction, revision, getPeriodMillis());
        }
        long nowMillis = horizon.getClock().getMarketMillis();
        if (limits.hasOutage(nowMillis, nowMillis + 1)) {
            unmeteredRevisions = unmeteredRevisions.sliceAround(nowMillis).plus(revision.sliceAround(nowMillis));
        }
    }

    /** Returns the forecast version that covers a child's new forecast. */
    public long issueForecastVersion() {
        return ++forecastVersion;
    }

    /** Skips the forecast versions that lost log entries may have issued. */
    public void skipForecastVersions() {
        forecastVersion = horizon.getClock().computeRecoveryVersion(forecastVersion);
    }

    /** Recomputes every row, and passes the changed ones to {@code onChange}, and also those with other part-slot limits to {@code onNewPeriods}. */
    public void recompute(IntConsumer onChange, IntConsumer onNewPeriods) {
        limits.discardBefore(horizon.getClock().getMarketMillis());
        recomputeRows(horizon.getRowCount(), onChange, onNewPeriods);
        knownRowCount = horizon.getRowCount();
        computeDailyWh();
    }

    /** As {@link #recompute}, for only the rows that a measurement applies to. */
    public void recomputeMeasuredRows(IntConsumer onChange, IntConsumer onNewPeriods) {
        recomputeRows(Math.min(knownRowCount, MEASURED_ROW_COUNT), onChange, onNewPeriods);
    }

    private void recomputeRows(int rowCount, IntConsumer onChange, IntConsumer onNewPeriods) {
        for (int row = 0; row < rowCount; row++) {
            List<PartSlotLimit> periods = listPeriods(row);
            int newWatts = periods.isEmpty()
                    ? computeWatts(row, OUTAGE_WATTS)
                    : periods.stream()
                            .mapToInt(PartSlotLimit::capacityWatts)
                            .max()
                            .orElseThrow();
            boolean hasNewPeriods = setPartSlotLimits(
                    row,
                    periods.isEmpty()
                            ? periods
                            : periods.stream()
                                    .filter(period -> period.capacityWatts() < newWatts)
                                    .toList());
            if (newWatts != getWatts(row) || hasNewPeriods) {
                checkDue |= newWatts < getWatts(row) || hasNewPeriods;
                rows.set(row, Row.CAPACITY, newWatts);
                onChange.accept(row);
            }
            if (hasNewPeriods) {
                onNewPeriods.accept(row);
            }
        }
    }

    private void computeDailyWh() {
        int forecastSlotCount =
                horizon.countSlotsBefore(Math.max(ownForecast.getEndMillis(), childrenForecast.getEndMillis()) / 1000);
        int slotCount = forecastSlotCount == 0 ? horizon.getSlotCount() : forecastSlotCount;
        long totalImportWatts = 0;
        long minExportWatts = InputBounds.MAX_FLEXIBLE_WATTS;
        for (int slot = 0; slot < slotCount; slot++) {
            totalImportWatts += Math.max(0, getWatts(Horizon.toRow(slot, Direction.IMPORT)));
            minExportWatts = IntegerMath.clamp(getWatts(Horizon.toRow(slot, Direction.EXPORT)), 0, minExportWatts);
        }
        dailyWh[Direction.IMPORT.getIndex()] = totalImportWatts / slotCount * 24;
        dailyWh[Direction.EXPORT.getIndex()] = minExportWatts * SOLAR_DAY_HOURS;
    }

    /** Estimates a day's headroom. Buys spread over the whole day, but sells crowd into the hours of solar export. */
    public long getDailyWh(Direction direction) {
        return dailyWh[direction.getIndex()];
    }

    /** Makes the next tick compare every row with its capacity, as after a fall. */
    public void requestCheck() {
        checkDue = true;
    }

    /** Returns the highest {@code rowExcess} of the rows that can still change, or 0. */
    public long computeExcessWatts(IntToLongFunction rowExcess) {
        long excessWatts = 0;
        for (int row = horizon.getFirstTradingRow(); checkDue && row < horizon.getRowCount(); row++) {
            excessWatts = Math.max(excessWatts, rowExcess.applyAsLong(row));
        }
        return excessWatts;
    }

    /**
     * Confirms pending changes where it can, and returns whether the capacity or the subtree's forecast needs an update.
     *
     * @param hasUnreportedFlow whether {@code rowExcess} may be too low. The known excess is still curtailed
     * @param ancestorsReservedVersion the latest forecast version that all ancestors have reserved
     */
    public boolean confirmChanges(
            IntToLongFunction rowExcess, boolean hasUnreportedFlow, long ancestorsReservedVersion) {
        boolean exceeded = computeExcessWatts(rowExcess) > 0;
        checkDue &= exceeded;
        long nowMillis = horizon.getClock().getRealMillis();
        excessSinceMillis = exceeded ? Math.min(excessSinceMillis, nowMillis) : NO_EXCESS;
        if (exceeded || hasUnreportedFlow) {
            return false;
        }
        boolean hasNewReservation = ancestorsReservedVersion != reservedForecastVersion;
        reservedForecastVersion = ancestorsReservedVersion;
        if (effectiveVersion == requestedVersion || ancestorsReservedVersion < ownForecastVersion) {
            return hasNewReservation;
        }
        effectiveVersion = requestedVersion;
        setOwnForecast(new Forecast(computeRequestedRange()));
        return true;
    }

    public boolean hasExcess() {
        return excessSinceMillis != NO_EXCESS;
    }

    /** Returns false only for the time that recalls and relief get to remove an excess after a capacity has fallen. */
    public boolean isCurtailmentDue() {
        return !checkDue
                || horizon.getClock().getRealMillis() - horizon.getRules().get(Parameter.CURTAILMENT_DELAY_MILLIS)
                        >= excessSinceMillis;
    }

    /** Makes the curtailment of the next fall in capacity due at once. */
    public void skipCurtailmentDelay() {
        excessSinceMillis = Math.min(
                excessSinceMillis,
                horizon.getClock().getRealMillis() - horizon.getRules().get(Parameter.CURTAILMENT_DELAY_MILLIS));
    }

    void closeSlot() {
        causes.closeSlot();
        limits.removeEndedEntries(horizon.getStartMillis(0));

        partSlotLimitsByRowId.headMap(horizon.toRowId(Horizon.ROWS_PER_SLOT)).clear();
        knownRowCount = Math.max(0, knownRowCount - Horizon.ROWS_PER_SLOT);
    }

    public void readOrWriteFields(Codec codec) {
        limits.readOrWriteFields(codec);
        DiscardedTurns.skipConfirmedLimits(codec, horizon, () -> new LimitSchedule(node).readOrWriteFields(codec));
        knownRowCount = codec.readOrWriteField(knownRowCount);
        DiscardedTurns.skipNumbers(codec, 1);
        dailyWh = codec.readOrWriteField(dailyWh);
        marginWatts = codec.readOrWriteField(marginWatts);
        DiscardedTurns.skipNumbers(codec, 1);
        publishedLoads = publishedLoads.readOrWriteFields(codec);
        ownForecast = ownForecast.readOrWriteFields(codec);
        childrenForecast = childrenForecast.readOrWriteFields(codec);
        DiscardedTurns.skipNumbers(codec, 2);
        requestedVersion = codec.readOrWriteField(requestedVersion);
        effectiveVersion = codec.readOrWriteField(effectiveVersion);
        forecastVersion = codec.readOrWriteField(forecastVersion);
        ownForecastVersion = codec.readOrWriteField(ownForecastVersion);
        reservedForecastVersion = codec.readOrWriteField(reservedForecastVersion);
        excessSinceMillis = codec.readOrWriteField(excessSinceMillis);
        checkDue = codec.readOrWriteField(checkDue);
        if (codec.hasFieldsOf(4)) {
            switches.readOrWriteFields(codec);
            meter.readOrWriteFields(codec);
            causes.readOrWriteFields(codec);
            codec.readOrWriteMap(
                    partSlotLimitsByRowId,
                    List.of(),
                    periods -> codec.readOrWriteList(
                            periods, PartSlotLimit.BLANK, period -> period.readOrWriteFields(codec)));
        }
        if (codec.hasFieldsOf(5)) {
            unmeteredRevisions = unmeteredRevisions.readOrWriteFields(codec);
        }
    }
}
