package org.gridmarket.core.allowance;

import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.migration.LegacySlices;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;

/**
 * What a market may do, as set from above: its allowance, target and boundary price, combined with its own capacity.
 * All powers are in W, in the direction of the row.
 */
public final class AllowanceState {
    public static final int NO_PRICE = Integer.MIN_VALUE;

    /** Hears of each slot whose energy price has changed. */
    public interface PriceListener {
        PriceListener NONE = (slot, importChange, exportChange) -> {};

        void onPriceChange(int slot, int importChange, int exportChange);
    }

    /** The {@link Summary#DRAINED_VERSION} of a row that may still have fills. */
    private static final int NOT_DRAINED = -1;

    private final Horizon horizon;
    private final Table rows;
    private final Capacity capacity;
    private final Link link;
    private final int depth;
    private long ratingWatts;
    private int unconfirmedEpoch;

    /** A copy of {@link Signal.Header#UNCONFIRMED}, which saves each command a cache miss. */
    private boolean isAncestorUnconfirmed;

    private RecoveryPhase recoveryPhase = RecoveryPhase.NONE;

    /** Whether the trading limits may still lack a rise of the base load that the parent had not acknowledged. */
    private boolean isWithholding;

    /** The children that have not reported their base load yet. It follows from their links, so no snapshot holds it. */
    private int unreportedChildCount;

    public AllowanceState(NetworkNode node, int depth, Horizon horizon) {
        this.horizon = horizon;
        this.depth = depth;
        rows = new Table(horizon.getRowCount(), Row.COLUMN_COUNT);
        capacity = new Capacity(node, horizon, rows);
        link = Link.createToParent(Objects.requireNonNullElse(node.parentId(), ""), horizon);
        ratingWatts = Math.max(node.importLimitWatts(), node.exportLimitWatts());
        if (isRoot()) {
            link.setSupplySignal(SupplySignal.WHOLE);
        }
    }

    public Horizon getHorizon() {
        return horizon;
    }

    /** Returns the table that {@link Row} describes. */
    public Table getRows() {
        return rows;
    }

    public Capacity getCapacity() {
        return capacity;
    }

    /** Returns the link to the parent. A root keeps its own summary in one too, and never sends it. */
    public Link getLink() {
        return link;
    }

    /** Returns the number of ancestors. */
    public int getDepth() {
        return depth;
    }

    /** Returns the higher of the ratings that the node was added with. It sets the share of supply, which a new rating must not move. */
    public long getRatingWatts() {
        return ratingWatts;
    }

    /** Continues the link, with its totals, with another parent of the same depth. */
    public void setParentId(String parentId) {
        capacity.setParentId(parentId);
        link.setPeerId(parentId);
    }

    public boolean isRetired() {
        return link.getOutgoingHeader(Summary.Header.RETIRED) != 0;
    }

    public boolean isRoot() {
        return depth == 0;
    }

    /** Returns whether every link up to the root is fresh, as far as this market knows. */
    public boolean canReachRoot() {
        return isRoot() || (link.isFresh() && !link.getSupplySignal().cutOff());
    }

    public RecoveryPhase getRecoveryPhase() {
        return recoveryPhase;
    }

    public void setRecoveryPhase(RecoveryPhase recoveryPhase) {
        this.recoveryPhase = recoveryPhase;
        copyAllFromLink();
    }

    /** Returns the epoch of a recovery that may have lost a limit of this market, or 0 once an operator has confirmed the limits. */
    public int getUnconfirmedEpoch() {
        return unconfirmedEpoch;
    }

    public void setUnconfirmedEpoch(int epoch) {
        unconfirmedEpoch = epoch;
    }

    /** Makes the market await a confirmation because of another market's recovery, unless {@code epoch} is 0. */
    public void joinHold(int epoch) {
        unconfirmedEpoch = Math.max(unconfirmedEpoch, epoch);
    }

    /** Returns whether this market or an ancestor may have lost an outage or a price that its fills must respect. */
    public boolean isPathUnconfirmed() {
        return unconfirmedEpoch != 0 || isAncestorUnconfirmed;
    }

    public boolean isSubtreeUnconfirmed() {
        return unconfirmedEpoch != 0 || link.getOutgoingHeader(Summary.Header.UNCONFIRMED) != 0;
    }

    public boolean isReleaseRequired(int row) {
        return (rows.get(row, Row.TERMS) & (Signal.RELEASE_REQUIRED | Signal.MANDATORY)) != 0;
    }

    public int getUnreportedChildCount() {
        return unreportedChildCount;
    }

    public void setUnreportedChildCount(int count) {
        unreportedChildCount = count;
    }

    /**
     * Returns whether the market must neither fill nor grant for new fills, because its limits, its base load or its parent are uncertain.
     * Releases and curtailments continue.
     */
    public boolean isHeld() {
        return isPathUnconfirmed()
                || recoveryPhase != RecoveryPhase.NONE
                || unreportedChildCount > 0
                || capacity.isBaseLoadUnknown()
                || capacity.getSwitches().getOwnSwitch() != null;
    }

    public boolean isOpen(int row) {
        return rows.get(row, Row.TERMS) != 0;
    }

    /** Returns the energy price of the next Wh in the direction of {@code row}. */
    public int getEnergyPrice(int row) {
        return rows.get(row, Row.ENERGY_PRICE);
    }

    /** Returns the net energy that a feeder's fills import in {@code slot}. */
    public int getNetImportWh(int slot) {
        return rows.get(Horizon.toRow(slot, Direction.IMPORT), Row.NET_WH);
    }

    public int getRentLevel(int row) {
        return Signal.getRentLevel(rows.get(row, Row.TERMS));
    }

    /** Returns how many service levels are clear of the ancestors' holdback, which ends at the gate even without a signal. */
    public int getOpenLevelCount(int row) {
        return horizon.hasReachedGate(Horizon.toSlot(row))
                ? Summary.SERVICE_LEVEL_COUNT
                : Signal.getOpenLevelCount(rows.get(row, Row.TERMS));
    }

    /** Returns the flags by which ancestors keep the row for higher service levels. */
    public int getClaimFlags(int row) {
        return rows.get(row, Row.TERMS) & (Signal.GOLD_ONLY | Signal.NO_BRONZE | Signal.GOLD_OVERSIZED);
    }

    /** Returns whether ancestors keep {@code row} for a level above {@code level}. A market that is cut off cannot return its allowance, and keeps none. */
    public boolean isClaimedAbove(int row, int level, long floor) {
        int flags = level == 0 ? 0 : getClaimFlags(row);
        return flags != 0
                && ((flags & Signal.GOLD_ONLY) != 0
                        || (level > 1 && (flags & Signal.NO_BRONZE) != 0)
                        || floor <= getGoldFloor(row))
                && canReachRoot();
    }

    /** Returns the {@link Signal#GOLD_FLOOR}, or {@link Integer#MIN_VALUE} if no oversized gold order waits. */
    public int getGoldFloor(int row) {
        return (getClaimFlags(row) & Signal.GOLD_OVERSIZED) == 0
                ? Integer.MIN_VALUE
                : link.getIncoming(row, Signal.GOLD_FLOOR);
    }

    public int getBindingDepth(int row) {
        return Signal.getBindingDepth(rows.get(row, Row.TERMS));
    }

    /** Returns whether the published supply, and not its capacity, limits the root. */
    public boolean isSupplyLimited(int row) {
        return isRoot()
                ? getTarget(row) < capacity.getWatts(row)
                : (rows.get(row, Row.TERMS) & Signal.SUPPLY_LIMITED) != 0;
    }

    /** Returns granted minus released. A root needs no grant. */
    public long getAllowance(int row) {
        return isRoot() ? InputBounds.MAX_FLEXIBLE_WATTS : rows.getLong(row, Row.ALLOWANCE);
    }

    public int getTarget(int row) {
        return rows.get(row, Row.TARGET);
    }

    /** Returns what the market can expect to hold once grants and releases have caught up with its target. */
    public int getBudget(int row) {
        int watts = Math.min(getTarget(row), capacity.getWatts(row));
        long withheldWatts = getWithheldWatts(row);
        return withheldWatts == 0 ? watts : IntegerMath.saturate(Math.min(watts, getAllowance(row) - withheldWatts));
    }

    /** The parent grants its other children the headroom that a new base load takes until it hears of that, so the allowance must cover it. */
    private long getWithheldWatts(int row) {
        return isWithholding ? link.getUnacknowledgedBaseWatts(row) : 0;
    }

    /** Must follow a new outgoing forecast and its acknowledgement. Passes the rows whose trading limit changes to {@code onChange}. */
    public void updateWithholding(IntConsumer onChange) {
        boolean wasWithholding = isWithholding;
        isWithholding = !isRoot() && link.hasSent() && link.hasUnacknowledgedForecast();
        for (int row = 0; (wasWithholding || isWithholding) && row < rows.getRowCount(); row++) {
            int oldWatts = rows.get(row, Row.GRANTED_LIMIT);
            updateGrantedLimit(row);
            if (rows.get(row, Row.GRANTED_LIMIT) != oldWatts) {
                onChange.accept(row);
            }
        }
    }

    /** Returns whether relief does not cover an ancestor's negative capacity in {@code row}. */
    public boolean isAncestorOverloaded(int row) {
        return (rows.get(row, Row.TERMS) & Signal.OVERLOADED) != 0;
    }

    /** Returns whether an overloaded ancestor has ordered the curtailment of every fill in {@code row}. */
    public boolean mustCurtailAll(int row) {
        return (rows.get(row, Row.TERMS) & Signal.CURTAIL_ALL) != 0;
    }

    /** Returns whether base load may overload this market, at {@code exposure}, or an ancestor. Then no fill may rise. */
    public boolean isOverloaded(int row, long exposure) {
        return isAncestorOverloaded(row)
                || !capacity.isKnown(row)
                || capacity.getWatts(row) < Math.min(0, exposure)
                || (capacity.getWatts(row) < 0 && capacity.getWatts(Horizon.toOppositeRow(row)) < 0);
    }

    /** Tells an overloaded ancestor whether {@code row} is {@linkplain Allocator#isDrained drained}. */
    public void reportDrained(int row, boolean drained) {
        link.setOutgoing(
                row, Summary.DRAINED_VERSION, drained ? link.getIncoming(row, Signal.STOP_VERSION) : NOT_DRAINED);
    }

    /** Returns whether sold and queued power exceed the limit of an ancestor. */
    public boolean isAncestorBinding(int row) {
        return getRentLevel(row) == Summary.RENT_LEVEL_COUNT - 1;
    }

    /** Returns whether an ancestor binds even without the {@link Summary#OVERSIZED} demand. */
    public boolean isAncestorRationing(int row) {
        return isAncestorBinding(row) && (rows.get(row, Row.TERMS) & Signal.OVERSIZED_ONLY) == 0;
    }

    /** Returns whether an ancestor binds even without the {@link Summary#UNSTARTED} demand. */
    public boolean isAncestorRationingStarted(int row) {
        return isAncestorBinding(row) && (rows.get(row, Row.TERMS) & Signal.UNSTARTED_ONLY) == 0;
    }

    /** Returns the flow that this market could reach if no other market sold any more. */
    public int getMaxFlow(int row) {
        return Math.min(getOwnLimit(row), Signal.toggleMaxAllowance(link.getIncoming(row, Signal.MAX_ALLOWANCE)));
    }

    /** Returns whether the slot of {@code row} is open, and no recovery or curtailment needs its headroom. */
    public boolean allowsRelief(int row, Allocator allocator) {
        int oppositeRow = Horizon.toOppositeRow(row);
        return isSlotTradable(row)
                && (!capacity.hasExcess()
                        || Math.max(computeExcessWatts(row, allocator), computeExcessWatts(oppositeRow, allocator))
                                <= 0);
    }

    /** The sale is firm, so only the headroom in {@code row} bounds its purchase, which lowers any excess in the opposite row. */
    public boolean allowsReliefStep(ReliefStep step, int row, Allocator allocator) {
        return step == ReliefStep.BUY ? isSlotTradable(row) : allowsRelief(row, allocator);
    }

    private boolean isSlotTradable(int row) {
        int oppositeRow = Horizon.toOppositeRow(row);
        int terms = rows.get(row, Row.TERMS) | rows.get(oppositeRow, Row.TERMS);
        return !isHeld() && isOpen(row) && isOpen(oppositeRow) && (terms & Signal.MANDATORY) == 0;
    }

    /** Returns by how much the promises in {@code row} exceed its capacity. An overload by base load alone is no excess. */
    public long computeExcessWatts(int row, Allocator allocator) {
        long capacityWatts = capacity.getWatts(row);
        long watts = allocator.getExposure(row) - (capacityWatts < 0 && allocator.isDrained(row) ? 0 : capacityWatts);
        long partSlotWatts = allocator.computePartSlotExcessWatts(row);
        return partSlotWatts > 0 ? Math.max(watts, partSlotWatts) : watts;
    }

    /** Returns the exposure up to which the market may sell or grant. */
    public long getTradingLimit(int row) {
        return Math.min(rows.get(row, Row.GRANTED_LIMIT), rows.get(row, Row.CAPACITY));
    }

    /**
     * Returns the exposure up to which gold may take allowance that has been recalled. The parent has met the claim that it knew, so it
     * would grant it again, but a lower level elsewhere may have booked it by then.
     */
    public long getGoldLimit(int row) {
        int closingFlags = Signal.CLAIM_DENIED | Signal.MANDATORY | Signal.OVERLOADED | Signal.RELEASE_REQUIRED;
        return isRoot() || isHeld() || (rows.get(row, Row.TERMS) & closingFlags) != 0
                ? getTradingLimit(row)
                : Math.min(getAllowance(row) - getWithheldWatts(row), capacity.getWatts(row));
    }

    /** Returns the exposure that is safe with fills in {@code row}, whatever the target. */
    public long getSafeLimit(int row) {
        return capByAllowance(row, capacity.getWatts(row));
    }

    /**
     * Returns the exposure up to which a curtailment in the other direction may remove relief. Relief must cover a negative capacity
     * unless the row is {@linkplain Allocator#isDrained drained}.
     */
    public long getUnwindLimit(int row, boolean drained) {
        return capByAllowance(row, drained ? Math.max(0, capacity.getWatts(row)) : capacity.getWatts(row));
    }

    /** Returns the limit that grants for a waiting curtailment can give {@link #getUnwindLimit}. */
    public long getGrantableLimit(int row, boolean drained, boolean expectsGrant) {
        long watts = capacity.getWatts(row);
        if (isTargetMandatory(row)) {
            watts = Math.min(watts, mustCurtailBelowZero(row) ? getTarget(row) : Math.max(0, getTarget(row)));
        }
        watts = drained ? Math.max(0, watts) : watts;
        return expectsGrant ? watts : Math.min(watts, getAllowance(row));
    }

    /** Returns false if a floor above the allowance of {@code row} depends on an unreachable market. */
    public boolean canGetGrant(int row) {
        return isRoot() || (link.isFresh() && isOpen(row) && (rows.get(row, Row.TERMS) & Signal.GRANT_STALLED) == 0);
    }

    private long capByAllowance(int row, long watts) {
        return recoveryPhase == RecoveryPhase.SYNCHRONIZING
                ? -InputBounds.MAX_FLEXIBLE_WATTS
                : Math.min(getAllowance(row), watts);
    }

    /**
     * Returns the flow above which the market must curtail now. A negative one applies until the row has no fill.
     *
     * @param lowestFloor the {@link Summary#LOWEST_FLOOR}, at which a mandatory target below zero stops
     * @param computeKeptFloor gives the flow that remains with only that many service levels, from gold, at which such a target may stop too
     */
    public long getCurtailmentLimit(int row, long lowestFloor, IntToLongFunction computeKeptFloor) {
        if (recoveryPhase == RecoveryPhase.SYNCHRONIZING) {
            return Long.MAX_VALUE;
        }
        long ownLimit = capacity.isCurtailmentDue() ? capacity.getWatts(row) : Long.MAX_VALUE;

        if (!isTargetMandatory(row)) {
            return ownLimit;
        }
        long limit = Math.max(getTarget(row), mustCurtailBelowZero(row) ? lowestFloor : 0);
        int keptLevelCount = Signal.getKeptLevelCount(rows.get(row, Row.TERMS));
        return Math.min(
                ownLimit, keptLevelCount == 0 ? limit : Math.max(limit, computeKeptFloor.applyAsLong(keptLevelCount)));
    }

    public boolean isTargetMandatory(int row) {
        return (rows.get(row, Row.TERMS) & Signal.MANDATORY) != 0;
    }

    public boolean mustCurtailBelowZero(int row) {
        return (rows.get(row, Row.TERMS) & Signal.BELOW_ZERO) != 0;
    }

    /** Returns the demand above which this market, and not an ancestor, is the constraint. */
    public int getOwnLimit(int row) {
        return isRoot() ? getBudget(row) : capacity.getWatts(row);
    }

    /**
     * Returns whether the parent needs to know that a power in the summary is now {@code watts}. Any other change waits
     * for the next review.
     */
    public boolean isWorthReporting(int row, int column, long watts) {
        if (link.getOutgoing(row, Summary.TOP_BAND_RANK) == RankHistogram.RELEASE_RANK) {
            // The parent serves a release before all other demand, and its end may leave every power unchanged.
            return true;
        }
        if (link.getOutgoing(row, Summary.REQUIRED) > 0 || link.getOutgoing(row, Summary.EXCESS) > 0) {
            // The parent counts on a curtailment still to come, and would order it a second time.
            return true;
        }
        long reportedWatts = link.getOutgoing(row, column);
        if (watts == reportedWatts) {
            return false;
        }
        int target = getTarget(row);
        if (isRoot()
                || isAncestorOverloaded(row)
                || (column == Summary.FLOOR && target <= Math.max(watts, reportedWatts))) {
            // The parent is recalling all it can, and may go on to curtail by this figure.
            return true;
        }
        if (column == Summary.FLOOR && (watts > getAllowance(row) || watts <= getGoldFloor(row))) {
            // A curtailment or a gold order waits for a grant, or fills have lost their allowance.
            return true;
        }
        if (watts <= 0
                && reportedWatts <= 0
                && (column != Summary.FLOOR || reportedWatts + link.getOutgoing(row, Summary.MIN_STEP) <= 0)
                && target > 0
                && getRentLevel(row) == 0
                && (column != Summary.POSITION || row >= Capacity.MEASURED_ROW_COUNT)) {
            // Nobody needs this relief, no minimum power needs a grant on top of it, and no view of an ancestor's
            // running slot shows it.
            return false;
        }
        return horizon.isRanked(Horizon.toSlot(row))
                || Math.abs(watts - reportedWatts) * IntegerMath.PERMILLE
                        > Math.abs(reportedWatts) * horizon.getRules().get(Parameter.DEADBAND_PERMILLE)
                || (watts > target && reportedWatts <= target);
    }

    /**
     * Returns the allowance above both the target and {@code exposure} to the parent. An unconfirmed market and its ancestors keep it
     * if they can, because a device may still follow a lost fill.
     */
    public void releaseUnused(int row, long exposure) {
        if (!isSubtreeUnconfirmed() || isReleaseRequired(row)) {
            releaseDownTo(row, Math.max(getTarget(row), exposure));
        }
    }

    /** Returns the allowance above {@code keptWatts}, which must cover the exposure, to the parent. */
    public void releaseDownTo(int row, long keptWatts) {
        // Nobody may rely on the flow of a feeder that can be connected to another parent.
        long releasedWatts =
                getAllowance(row) - (capacity.getSwitches().isTransferred() ? Math.max(0, keptWatts) : keptWatts);
        if (releasedWatts > 0 && !isRoot() && recoveryPhase != RecoveryPhase.SYNCHRONIZING) {
            link.addOutgoingLong(row, Summary.RELEASED, releasedWatts);
            copyFromLink(row);
            // An outdated floor above the allowance would read as flow that the parent must reserve.
            long fallWatts = link.getOutgoing(row, Summary.FLOOR) - keptWatts;
            if (fallWatts > 0) {
                link.setOutgoing(row, Summary.FLOOR, (int) keptWatts);
                link.setOutgoing(row, Summary.EXCESS, (int)
                        Math.max(0, link.getOutgoing(row, Summary.EXCESS) - fallWatts));
            }
        }
    }

    /** Opens a row of a root with the flow that supply covers, and returns whether anything changed. */
    public boolean setSupply(int row, int supplyWatts) {
        boolean changed = link.setIncoming(row, Signal.TARGET, supplyWatts);

        changed |= link.setIncoming(row, Signal.TERMS, Signal.packTerms(0, Summary.SERVICE_LEVEL_COUNT, 0));
        copyFromLink(row);
        return changed;
    }

    /** Receives a signal, and returns the rows that it changes. */
    public BitSet receive(Update signal) {
        BitSet changedRows = new BitSet();
        SupplyCurves oldCurves = link.getCurves();
        link.receive(signal, changedRows::set);
        isAncestorUnconfirmed = link.getIncomingHeader(Signal.Header.UNCONFIRMED) != 0;
        for (int row = 0; link.getCurves() != oldCurves && row < rows.getRowCount(); row++) {
            if (!isOpen(row) && link.getIncoming(row, Signal.TERMS) != 0) {
                changedRows.set(row);
            }
        }
        for (int row = changedRows.nextSetBit(0); row >= 0; row = changedRows.nextSetBit(row + 1)) {
            copyFromLink(row);
        }
        // Recovery changes totals without a row.
        if (recoveryPhase != RecoveryPhase.NONE) {
            copyAllFromLink();
        }
        return changedRows;
    }

    /** Sets the energy prices of the next Wh imported and exported in {@code slot}, and returns whether they changed. */
    public boolean setEnergyPrices(int slot, int importPrice, int exportPrice, PriceListener listener) {
        int importRow = slot * Horizon.ROWS_PER_SLOT;
        int exportRow = Horizon.toOppositeRow(importRow);
        int importChange = importPrice - getEnergyPrice(importRow);
        int exportChange = exportPrice - getEnergyPrice(exportRow);
        boolean changed = importChange != 0 || exportChange != 0;
        if (changed) {
            rows.set(importRow, Row.ENERGY_PRICE, importPrice);
            rows.set(exportRow, Row.ENERGY_PRICE, exportPrice);
            listener.onPriceChange(slot, importChange, exportChange);
        }
        return changed;
    }

    /** A row opens only with a curve. It keeps its last price if the root closes the slot first. */
    private boolean hasPrice(int row) {
        return isRoot() || link.getCurves().countTranches(horizon.toEpochSlot(Horizon.toSlot(row))) > 0;
    }

    private void copyAllFromLink() {
        for (int row = 0; row < rows.getRowCount(); row++) {
            copyFromLink(row);
        }
    }

    private void copyFromLink(int row) {
        rows.setLong(
                row,
                Row.ALLOWANCE,
                link.getIncomingLong(row, Signal.GRANTED) - link.getOutgoingLong(row, Summary.RELEASED));
        rows.set(row, Row.TARGET, link.getIncoming(row, Signal.TARGET));

        rows.set(row, Row.TERMS, isOpen(row) || hasPrice(row) ? link.getIncoming(row, Signal.TERMS) : 0);
        updateGrantedLimit(row);
    }

    private void updateGrantedLimit(int row) {
        boolean suspended = recoveryPhase != RecoveryPhase.NONE || isAncestorOverloaded(row);
        rows.set(
                row,
                Row.GRANTED_LIMIT,
                suspended
                        ? -InputBounds.MAX_FLEXIBLE_WATTS
                        : (int) IntegerMath.clamp(
                                getAllowance(row) - getWithheldWatts(row), Integer.MIN_VALUE, getTarget(row)));
    }

    public void closeSlot() {
        rows.shiftRows(Horizon.ROWS_PER_SLOT);
        capacity.closeSlot();
        link.closeSlot();
    }

    public int prefetchSlot(int slot) {
        int row = slot * Horizon.ROWS_PER_SLOT;
        return rows.prefetchRow(row) + rows.prefetchRow(row + 1);
    }

    public void readOrWriteFields(Codec codec) {
        rows.readOrWriteColumns(codec, Row.COLUMN_COUNT + LegacySlices.countRowColumns(codec));
        capacity.readOrWriteFields(codec);
        link.readOrWriteFields(codec);
        isAncestorUnconfirmed = link.getIncomingHeader(Signal.Header.UNCONFIRMED) != 0;
        recoveryPhase = recoveryPhase.readOrWriteFields(codec);
        if (LegacySlices.skipDeferredRecalls(codec)) {
            copyAllFromLink();
        }
        if (codec.hasFieldsOf(4)) {
            unconfirmedEpoch = codec.readOrWriteField(unconfirmedEpoch);
            ratingWatts = codec.readOrWriteField(ratingWatts);
        }
        isWithholding = codec.hasFieldsOf(5) && codec.readOrWriteField(isWithholding);
    }
}
