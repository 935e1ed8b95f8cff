package org.gridmarket.core.clearing;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.Forecast;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.RankHistogram;
import org.gridmarket.core.allowance.Signal;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.policy.Holdback;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.RowStore;
import org.gridmarket.core.time.Horizon;

/** A parent's view of one child: its last summary, and the signal for it. */
final class Child {
    private final Link link;
    private final RowStore summaries;
    private final Horizon horizon;
    private final BitSet grossRows;

    /** The child's latest forecast version, and the parent's own version that covers it. */
    private long forecastVersion;

    private long coveringVersion;

    private boolean grantsDeferred;

    /** Whether the child is a feeder with an open switch, on whose opposite flow nobody may rely. */
    boolean isSwitching;

    /** By row id, the allowance that must leave the child with a feeder. In a gross row it can pledge nothing for that, so it needs a grant. */
    final NavigableMap<Long, Long> switchedWattsByRowId = new TreeMap<>();

    /** @param grossRows the rows in which the parent accepts no {@linkplain Pledges pledge} */
    Child(String id, Horizon horizon, BitSet grossRows) {
        this.horizon = horizon;
        this.grossRows = grossRows;
        link = Link.createToChild(id, horizon);
        summaries = link.getIncomingRows();
    }

    Link getLink() {
        return link;
    }

    private boolean isGross(int row) {
        return isSwitching || grossRows.get(row);
    }

    /** In a gross row, the headroom that opposite fills free is the child's alone, so its curve starts at 0 or above. */
    long getSummary(int row, int column) {
        return isGross(row) ? getGrossSummary(row, column) : summaries.get(row, column);
    }

    /** Adds the row's first {@code sums.length} columns, times {@code sign}, to {@code sums}. */
    void addSummaryTo(long[] sums, int row, int sign) {
        boolean isGross = isGross(row);
        for (int column = 0; column < sums.length; column++) {
            sums[column] += sign * (isGross ? getGrossSummary(row, column) : summaries.get(row, column));
        }
    }

    private long getGrossSummary(int row, int column) {
        long value = summaries.get(row, column);
        return switch (column) {
            case Summary.MIN_STEP, Summary.GOLD_CLAIM, Summary.GOLD_STEP, Summary.BOOKABLE ->
                Math.max(0, value + Math.min(0, link.getIncoming(row, Summary.FLOOR)));
            case Summary.SILVER_CLAIM ->
                Math.max(
                        0,
                        value
                                + Math.min(
                                        0,
                                        link.getIncoming(row, Summary.FLOOR)
                                                + link.getIncoming(row, Summary.GOLD_CLAIM)));
            case Summary.OVERSIZED, Summary.UNSTARTED -> Math.min(value, getSummary(row, Summary.BAND_POINTS));
            case Summary.LOWEST_FLOOR -> Math.max(0, value);
            default -> column <= Summary.FLOOR ? Math.max(getSwitchedWatts(row), value) : value;
        };
    }

    private long getSwitchedWatts(int row) {
        return switchedWattsByRowId.isEmpty() ? 0 : switchedWattsByRowId.getOrDefault(horizon.toRowId(row), 0L);
    }

    /** Returns the allowance with which a feeder can leave once that grant has been denied, and otherwise {@link Long#MAX_VALUE}. */
    long getTransferableWatts(int row) {
        return isTargetMandatory(row) && getSummary(row, Summary.FLOOR) > Math.max(0, summaries.get(row, Summary.FLOOR))
                ? Math.max(0, getTarget(row))
                : Long.MAX_VALUE;
    }

    /** Returns granted minus the releases that have arrived, which is never below what the child believes it holds. */
    long getAllowance(int row) {
        return link.getOutgoingLong(row, Signal.GRANTED) - link.getIncomingLong(row, Summary.RELEASED);
    }

    /** Returns the headroom that the child's fills take. */
    long getCommittedWatts(int row) {
        return getSummary(row, Summary.FLOOR) - getSummary(row, Summary.REQUIRED);
    }

    /** Returns what those fills take without all that can be cut below the first {@code keptLevelCount} service levels. */
    long computeKeptFloor(int row, int keptLevelCount) {
        return getCommittedWatts(row)
                - Summary.sumSoldWatts(keptLevelCount, level -> getSummary(row, Summary.SOLD + level));
    }

    /** Returns the flow to which the child will curtail for its mandatory target. It stops at the levels that the target was meant to keep. */
    long computeOrderedFloor(int row) {
        int keptLevelCount = Signal.getKeptLevelCount(link.getOutgoing(row, Signal.TERMS));
        return keptLevelCount == 0 ? getTarget(row) : Math.max(getTarget(row), computeKeptFloor(row, keptLevelCount));
    }

    /** Returns the flags that make the target mandatory. A negative one that only repeats the floor orders no cut, even if the position rises meanwhile. */
    int computeCurtailmentFlags(int row) {
        int keptLevelCount = Summary.SERVICE_LEVEL_COUNT - 1;
        while (keptLevelCount > 0 && computeKeptFloor(row, keptLevelCount) > getTarget(row)) {
            keptLevelCount--;
        }
        boolean isBelowZero = getTarget(row) < Math.min(0, getSummary(row, Summary.FLOOR));
        return Signal.MANDATORY | Signal.packKeptLevelCount(keptLevelCount) | (isBelowZero ? Signal.BELOW_ZERO : 0);
    }

    /** Returns whether those fills lack an allowance, which happens only after lost entries. */
    boolean hasUnreservedFlow(int row) {
        return getCommittedWatts(row) > getAllowance(row);
    }

    /** Records that a grant was withheld because the summary is stale. */
    void deferGrants() {
        grantsDeferred = true;
    }

    /** Returns whether withheld grants can now be made. A handoff can make the link fresh without a summary. */
    boolean pollDeferredGrants() {
        boolean due = grantsDeferred && link.isFresh();
        grantsDeferred &= !due;
        return due;
    }

    int getTarget(int row) {
        return link.getOutgoing(row, Signal.TARGET);
    }

    boolean isTargetMandatory(int row) {
        return (link.getOutgoing(row, Signal.TERMS) & Signal.MANDATORY) != 0;
    }

    /** Sets the terms. Those that stop the child's sales get a new version, so that no earlier report answers them. */
    void setTerms(int row, int terms) {
        if (!link.hasReceived()) {
            // Without terms it can make no fill, so no curtailment waits for it.
            return;
        }
        if (maySell(row) && (terms & Signal.OVERLOADED) != 0) {
            link.stampOutgoing(row, Signal.STOP_VERSION);
        }
        boolean isClaimDenied =
                link.getIncoming(row, Summary.GOLD_CLAIM) > 0 && getTarget(row) < getClaimedAllowance(row, 1);
        int ownTerms = isClaimDenied ? terms | Signal.CLAIM_DENIED : terms;
        // In a gross row, no claim elsewhere can use what the child's opposite fills free.
        boolean hasOnlyOwnHeadroom = isGross(row) && getTarget(row) <= 0 && link.getIncoming(row, Summary.FLOOR) < 0;
        link.setOutgoing(
                row, Signal.TERMS, hasOnlyOwnHeadroom ? ownTerms & ~(Signal.GOLD_ONLY | Signal.NO_BRONZE) : ownTerms);
    }

    /** Signals the floor plus {@code unsoldWatts}. A value that separates no orders is left out, which saves its messages. */
    void setMaxAllowance(int row, long unsoldWatts) {
        long watts = getSummary(row, Summary.FLOOR) + unsoldWatts;
        // In a gross row, here or below, a feeder also has what its own opposite fills free.
        long flowWatts = Math.min(link.getIncoming(row, Summary.FLOOR), link.getIncoming(row, Summary.POSITION));
        boolean separates = watts > flowWatts && watts < getSummary(row, Summary.CAPACITY);
        link.setOutgoing(
                row, Signal.MAX_ALLOWANCE, Signal.toggleMaxAllowance(separates ? (int) watts : Integer.MAX_VALUE));
    }

    /** Signals the floor at which the child has freed {@code missingWatts}. In a gross row, a floor below 0 frees nothing. */
    void setGoldFloor(int row, long missingWatts) {
        long floor = getSummary(row, Summary.FLOOR) - missingWatts;
        boolean isUnreachable = missingWatts >= Integer.MAX_VALUE || (floor < 0 && isGross(row));
        link.setOutgoing(row, Signal.GOLD_FLOOR, isUnreachable ? Integer.MIN_VALUE : IntegerMath.saturate(floor));
    }

    /** Returns whether the child keeps the row for a gold order that was oversized when the row was last cleared. */
    boolean hasReachedGoldFloor(int row) {
        return (link.getOutgoing(row, Signal.TERMS) & Signal.GOLD_OVERSIZED) != 0
                && link.getIncoming(row, Summary.FLOOR) <= link.getOutgoing(row, Signal.GOLD_FLOOR);
    }

    boolean isStopped(int row) {
        return (link.getOutgoing(row, Signal.TERMS) & Signal.OVERLOADED) != 0;
    }

    boolean isOpen(int row) {
        return link.getOutgoing(row, Signal.TERMS) != 0;
    }

    private boolean maySell(int row) {
        return isOpen(row) && !isStopped(row);
    }

    /** Returns whether the child's subtree has no fill in {@code row}, and can make none under the present terms. */
    boolean isDrained(int row) {
        return !maySell(row) && getSummary(row, Summary.DRAINED_VERSION) == link.getOutgoing(row, Signal.STOP_VERSION);
    }

    boolean hasQueue(int row) {
        return getSummary(row, Summary.BAND_POINTS) > getSummary(row, Summary.FLOOR);
    }

    boolean hasPendingRelease(int row) {
        return getSummary(row, Summary.TOP_BAND_RANK) == RankHistogram.RELEASE_RANK;
    }

    /** Returns whether the target is below the demand at the highest rent or the claims, or too low for the queue to start. */
    boolean hasUnmetDemand(int row) {
        return computeUnmetWatts(row) > 0;
    }

    private long computeUnmetWatts(int row) {
        long queueWatts = Math.max(getSummary(row, Summary.BAND_POINTS), getStartingAllowance(row));
        return Math.max(queueWatts, getClaimedAllowance(row, 2)) - getTarget(row);
    }

    /** Returns whether the demand above the target exceeds both the unsold part of that target and a tenth of it. */
    boolean hasLargeUnmetDemand(int row) {
        return computeUnmetWatts(row) > Math.max(getTarget(row) - getSummary(row, Summary.FLOOR), getTarget(row) / 10);
    }

    /** Returns the floor plus the step, or the floor if that may exceed the capacity, which is reported as at least 0. */
    long getStartingAllowance(int row) {
        long floor = getSummary(row, Summary.FLOOR);
        long watts = floor + getSummary(row, Summary.MIN_STEP);
        return getSummary(row, Summary.CAPACITY) >= Math.max(1, watts) ? watts : floor;
    }

    /** Returns the floor plus the pending releases and the claims of the first {@code levelCount} service levels. */
    long getClaimedAllowance(int row, int levelCount) {
        long watts = getSummary(row, hasPendingRelease(row) ? Summary.FLOOR - 1 : Summary.FLOOR)
                + (levelCount > 0 ? getSummary(row, Summary.GOLD_CLAIM) : 0)
                + (levelCount > 1 ? getSummary(row, Summary.SILVER_CLAIM) : 0);
        return Math.min(watts, getSummary(row, Summary.RENT_POINTS));
    }

    /** Returns the part of the target that meets gold's claim, or the allowance if there is no claim. */
    long getGoldTarget(int row) {
        return getSummary(row, Summary.GOLD_CLAIM) > 0
                ? Math.min(getTarget(row), getClaimedAllowance(row, 1))
                : getAllowance(row);
    }

    /** Returns the highest service level that has a claim, or bronze. */
    int findClaimingLevel(int row) {
        return getSummary(row, Summary.GOLD_CLAIM) > 0 ? 0 : getSummary(row, Summary.SILVER_CLAIM) > 0 ? 1 : 2;
    }

    /** Returns whether the child has been ordered to curtail, or has a curtailment that waits for a grant. */
    boolean isCurtailing(int row) {
        return isTargetMandatory(row) || hasWaitingCurtailment(row);
    }

    /** Returns whether a mandatory target is below the child's floor in one of {@code rows}. */
    boolean mustCurtail(BitSet rows) {
        int row = rows.nextSetBit(0);
        while (row >= 0 && !(isTargetMandatory(row) && getTarget(row) < getSummary(row, Summary.FLOOR))) {
            row = rows.nextSetBit(row + 1);
        }
        return row >= 0;
    }

    /** Returns the floor, without the part above zero that a mandatory target has denied. A pledge is always returned. */
    long getGrantableFloor(int row) {
        long floor = getSummary(row, Summary.FLOOR);
        return isTargetMandatory(row) ? Math.min(floor, Math.max(0, getTarget(row))) : floor;
    }

    /** Returns whether a curtailment in the opposite direction waits for a grant in {@code row}. */
    boolean hasWaitingCurtailment(int row) {
        return getSummary(row, Summary.FLOOR) > getAllowance(row);
    }

    long getMaxMinimumWatts() {
        return link.getIncomingHeader(Summary.Header.MAX_MINIMUM_WATTS);
    }

    /** Returns whether a reachable child's floor lacks a grant that no mandatory target has denied. */
    boolean awaitsGrant(int row) {
        return link.isFresh() && getGrantableFloor(row) > getAllowance(row);
    }

    /** Returns whether a release in {@code row} may have to wait for an unreachable market, or for one whose recovery has not yet exchanged its totals. */
    boolean dependsOnUnreachableMarket(int row) {
        return !link.isFresh()
                || link.getSupplyReport().cutOffShare() > 0
                || link.getIncomingHeader(Summary.Header.HAS_UNREPORTED_FLOW) != 0
                || (link.getOutgoing(Horizon.toOppositeRow(row), Signal.TERMS) & Signal.GRANT_STALLED) != 0;
    }

    /** The next {@link #setTerms} clears it. */
    void signalStalledGrant(int row) {
        if (isOpen(row)) {
            link.setOutgoing(row, Signal.TERMS, link.getOutgoing(row, Signal.TERMS) | Signal.GRANT_STALLED);
        }
    }

    void addQueueTo(RankHistogram histogram, int row) {
        if (hasQueue(row)) {
            for (int band = 0; band < Summary.BAND_COUNT; band++) {
                long watts =
                        getSummary(row, Summary.BAND_POINTS + band) - getSummary(row, Summary.BAND_POINTS + band + 1);
                histogram.add(link.getIncoming(row, Summary.BAND_RANKS + band), watts);
            }
        }
    }

    /** Returns the floor plus the queued demand of at least {@code rank}. */
    long getDemandAtRank(int row, long rank) {
        int band = 0;
        while (band < Summary.BAND_COUNT && getSummary(row, Summary.BAND_RANKS + band) < rank) {
            band++;
        }
        return getSummary(row, Summary.BAND_POINTS + band);
    }

    long getBookableAllowance(int row) {
        return getSummary(row, Summary.FLOOR) + getSummary(row, Summary.BOOKABLE);
    }

    /** Returns the allowance with which the child can book its whole queue, and needs no pledge. */
    long computeClearingAllowance(int row) {
        long watts = getSummary(row, Summary.RENT_POINTS + Summary.RENT_LEVEL_COUNT - 1);
        return hasQueue(row) ? addHoldback(row, Math.max(watts, getStartingAllowance(row))) : watts;
    }

    /** Returns the allowance of which the child's highest claiming level may book {@code openWatts}. */
    long addHoldback(int row, long openWatts) {
        return Holdback.computeAllowance(horizon, openWatts, Horizon.toSlot(row), findClaimingLevel(row));
    }

    Forecast getForecast() {
        return link.getIncomingForecast();
    }

    /** Tracks a new forecast version of the child, and confirms it once {@code capacity} has reserved it. */
    void trackForecast(Capacity capacity) {
        long reportedVersion = link.getIncomingHeader(Summary.Header.FORECAST_VERSION);
        if (reportedVersion > forecastVersion) {
            forecastVersion = reportedVersion;
            coveringVersion = capacity.issueForecastVersion();
        } else if (capacity.getReservedForecastVersion() >= coveringVersion) {
            link.setOutgoingHeader(Signal.Header.RESERVED_FORECAST_VERSION, forecastVersion);
        }
    }

    void readOrWriteFields(Codec codec) {
        link.readOrWriteFields(codec);
        forecastVersion = codec.readOrWriteField(forecastVersion);
        coveringVersion = codec.readOrWriteField(coveringVersion);
        grantsDeferred = codec.readOrWriteField(grantsDeferred);
        isSwitching = codec.hasFieldsOf(4) && codec.readOrWriteField(isSwitching);
        if (codec.hasFieldsOf(5)) {
            codec.readOrWriteMap(switchedWattsByRowId, 0L, watts -> codec.readOrWriteField((long) watts));
        }
    }
}
