package org.gridmarket.core.clearing;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.gridmarket.core.allowance.Allocator;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.Curve;
import org.gridmarket.core.allowance.Forecast;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.OffsetMargins;
import org.gridmarket.core.allowance.PeriodReport;
import org.gridmarket.core.allowance.PresentFlows;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.allowance.ReliefQuote;
import org.gridmarket.core.allowance.Signal;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.allowance.Update;
import org.gridmarket.core.migration.DiscardedTurns;
import org.gridmarket.core.migration.LegacyTables;
import org.gridmarket.core.migration.VersionOneState;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.policy.ColdStart;
import org.gridmarket.core.pricing.QuoteHistory;
import org.gridmarket.core.relief.ReliefExecutor;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.supply.SupplyBalancer;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.TickPace;
import org.gridmarket.core.time.WorkBudget;
import org.jspecify.annotations.Nullable;

/**
 * The market of a node with children. It sums their curves into its own summary, finds where that sum meets its budget,
 * and signals each child a price and a target. Its work depends on the number of children, never on orders.
 */
public final class Clearing implements Allocator {
    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final QuoteHistory quotes;
    private final BiConsumer<String, Update> network;
    private final TickPace pace;
    private final WorkBudget promptBudget;
    private final CurveSums sums;
    private final PledgeRebuild rebuild;
    private final ReliefRouter relief;
    private final SupplyBalancer balancer;

    private final Curve sum = new Curve();
    private final Map<String, Child> childrenById = new LinkedHashMap<>();

    /** The last summary's header of each retired child that has no link any more. Its money stays in this market's totals. */
    private final NavigableMap<String, long[]> headersByDetachedChildId = new TreeMap<>();

    // These are sized for the children, and are replaced when one is added.
    private Child[] children;
    private Escrow escrow;
    private Pledges pledges;
    private SummaryWriter summaries;
    private SignalWriter signals;

    private final BitSet grossRows = new BitSet();
    private final BitSet rowsToReport = new BitSet();

    /** The rows whose next report ignores the deadband. */
    private final BitSet reviewedRows = new BitSet();

    private final RowSchedule schedule;
    private boolean headerChanged = true;
    private boolean forecastChanged;

    /** Summing unchanged reports has no effect, so no snapshot holds this. */
    private boolean periodReportsChanged;

    /** @param network takes a signal to a child on another shard */
    public Clearing(
            AllowanceState allowanceState, QuoteHistory quotes, TickPace pace, BiConsumer<String, Update> network) {
        this.quotes = quotes;
        this.pace = pace;
        promptBudget = pace.getPromptBudget();
        this.allowanceState = allowanceState;
        this.network = network;
        horizon = allowanceState.getHorizon();
        sums = new CurveSums(horizon.getRowCount());
        rebuild = new PledgeRebuild(allowanceState, this);
        schedule = new RowSchedule(horizon.getRowCount());
        balancer = new SupplyBalancer(allowanceState, pace);

        relief = new ReliefRouter(allowanceState, this, sums, network);
        linkChildren(List.of());
    }

    public void addChildren(List<String> childIds) {
        linkChildren(childIds);
        for (Child child : children) {
            child.getLink().scaleHeartbeat(children.length);
        }
        requestAllRows();
    }

    /** A new child needs the terms of every row, also of those in which it reports nothing. */
    private void requestAllRows() {
        for (int row = 0; row < horizon.getRowCount(); row++) {
            schedule.requestClearing(row);
        }
    }

    /** Returns the operations that move a child of this market to another parent. */
    public ChildTransfer getChildTransfer() {
        return new ChildTransfer(this, allowanceState, relief, rebuild);
    }

    /** Removes a child, and returns it with its link. */
    Child removeChild(String childId) {
        Child child = Objects.requireNonNull(childrenById.remove(childId));
        addChildren(List.of());
        return child;
    }

    public void detachChild(String childId, Update summary) {
        if (childrenById.containsKey(childId)) {
            getChildTransfer().dropChild(childId);
        }
        long[] header = new long[Summary.Header.HAS_UNREPORTED_FLOW];
        Arrays.setAll(header, field -> Summary.Header.isMoney(field) ? summary.getHeader(field) : 0);
        headersByDetachedChildId.put(childId, header);
        headerChanged = true;
    }

    public boolean isDetachedChild(String childId) {
        return headersByDetachedChildId.containsKey(childId);
    }

    public List<String> listDetachedChildIds() {
        return List.copyOf(headersByDetachedChildId.keySet());
    }

    /** Puts the children's present forecasts and supply weights into the capacity and the summary. */
    public void refreshTotals() {
        updateForecasts();
        balancer.refreshReport();
    }

    /** Must follow a change of the children or their links that no summary has caused. */
    void rebuildSums() {
        countUnreportedChildren();
        for (int row = 0; row < horizon.getRowCount(); row++) {
            sums.rebuildRow(children, row);
        }
        recomputeAllSlots();
    }

    private void linkChildren(List<String> childIds) {
        childIds.forEach(childId -> childrenById.computeIfAbsent(childId, id -> new Child(id, horizon, grossRows)));
        childIds.forEach(headersByDetachedChildId::remove);
        children = childrenById.values().toArray(Child[]::new);
        balancer.setChildren(Arrays.stream(children).map(Child::getLink).toArray(Link[]::new));
        for (Child child : children) {
            child.getLink().setPromptRows(schedule.getPromptRows());
        }
        periodReportsChanged = true;
        countUnreportedChildren();
        escrow = new Escrow(allowanceState, children, sums, relief, rebuild);
        pledges = new Pledges(children, sums, grossRows, this::requestRow);
        summaries = new SummaryWriter(allowanceState, children, sums, escrow);
        signals = new SignalWriter(allowanceState, quotes, children, sums, escrow, rebuild);
    }

    private void countUnreportedChildren() {
        allowanceState.setUnreportedChildCount((int) Arrays.stream(children)
                .filter(child -> !child.getLink().hasReceived())
                .count());
    }

    Child[] getChildren() {
        return children;
    }

    Child getChild(String childId) {
        return Objects.requireNonNull(childrenById.get(childId));
    }

    Escrow getEscrow() {
        return escrow;
    }

    Pledges getPledges() {
        return pledges;
    }

    /** Returns the slots that have pledges in both rows, until their {@link PledgeRebuild} has finished. */
    public List<Integer> listTwoSidedSlots() {
        return rebuild.listTwoSidedSlots();
    }

    /** See {@link PledgeRebuild#lacksHeadroomForTurns}. */
    public boolean lacksHeadroomForTurns(int slot) {
        return rebuild.lacksHeadroomForTurns(slot * Horizon.ROWS_PER_SLOT);
    }

    /** Returns the children that hold, have pledged or use any headroom in {@code slot}. The others can have no net flow. */
    public List<String> listChildIdsWithAllowance(int slot) {
        return Arrays.stream(children)
                .filter(child -> Direction.BOTH.stream()
                        .map(direction -> Horizon.toRow(slot, direction))
                        .anyMatch(row -> child.getAllowance(row) != 0 || child.hasUnreservedFlow(row)))
                .map(child -> child.getLink().getPeerId())
                .toList();
    }

    /** Makes the allowance of a child on this shard 0, whatever messages are under way. It must have no flow in {@code row}. */
    public void cancelAllowance(String childId, AllowanceState childState, int row) {
        Link link = getChild(childId).getLink();
        long watts =
                link.getOutgoingLong(row, Signal.GRANTED) - childState.getLink().getOutgoingLong(row, Summary.RELEASED);
        if (watts < 0) {
            link.addOutgoingLong(row, Signal.GRANTED, -watts);
        } else {
            childState.releaseDownTo(row, childState.getAllowance(row) - watts);
        }
        invalidate(row);
    }

    boolean isLockedByRelief(int row) {
        return relief.isLocked(row);
    }

    public SupplyBalancer getBalancer() {
        return balancer;
    }

    public ReliefExecutor getReliefExecutor() {
        return relief;
    }

    public List<String> listChildIds() {
        return List.copyOf(childrenById.keySet());
    }

    public List<String> listUnreachableChildIds() {
        return Arrays.stream(children)
                .map(Child::getLink)
                .filter(link -> !link.isFresh())
                .map(Link::getPeerId)
                .toList();
    }

    public @Nullable Link findLink(String childId) {
        Child child = childrenById.get(childId);
        return child == null ? null : child.getLink();
    }

    /** Returns whether every child has reported its base load. Until then the capacity is unknown. */
    public boolean hasAllForecasts() {
        return allowanceState.getUnreportedChildCount() == 0 && !forecastChanged;
    }

    /** Returns whether any descendant has promised more than its capacity. */
    public boolean hasExcessBelow() {
        return Arrays.stream(children)
                .anyMatch(child -> child.getLink().getIncomingHeader(Summary.Header.HAS_EXCESS) != 0);
    }

    public boolean hasUnconfirmedBelow() {
        for (Child child : children) {
            if (child.getLink().getIncomingHeader(Summary.Header.UNCONFIRMED) != 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a known recovery of this market or a descendant may have left committed flow that no summary has reported. */
    public boolean hasUnreportedFlow() {
        for (Child child : children) {
            Link link = child.getLink();
            if (!link.isSynchronized() || link.getIncomingHeader(Summary.Header.HAS_UNREPORTED_FLOW) != 0) {
                return true;
            }
        }
        return allowanceState.getRecoveryPhase() == RecoveryPhase.SYNCHRONIZING;
    }

    public void receiveSummary(Link link, Update update) {
        Child child = getChild(link.getPeerId());
        List<ReliefQuote> oldReliefQuotes = link.getIncomingRelief().quotes();
        RowChange change = new RowChange(child);
        boolean wasUnreported = !link.hasReceived();
        for (OffsetMargins.Entry margin : link.listNewMargins(update)) {
            // A child that awaits the freed headroom gets it from this market, before the binding one could answer.
            if (margin.depth() < allowanceState.getDepth()
                    && pledges.sumRequiredWatts(horizon.findTradingRow(margin.rowId())) == 0) {
                allowanceState.getLink().sendMargin(margin);
            } else {
                assignMargin(margin);
            }
        }
        link.receive(update, change::removeOldRow, change::addNewRow);
        if (wasUnreported && link.hasReceived()) {
            allowanceState.setUnreportedChildCount(allowanceState.getUnreportedChildCount() - 1);
            requestAllRows();
        }
        if (!oldReliefQuotes.equals(link.getIncomingRelief().quotes())) {
            relief.getQuotes().updateChild(child);
        }

        headerChanged = true;
        forecastChanged |= update.hasForecast();
        periodReportsChanged |= update.hasPeriodReport();
        if (update.hasSupplyReport()) {
            balancer.recordChildReport();
        }
    }

    @Override
    public void assignMargin(OffsetMargins.Entry margin) {
        pledges.divideMargin(horizon.findTradingRow(margin.rowId()), margin);
    }

    /** Replaces a row of one child in the sums, and schedules the work that the difference needs. */
    private final class RowChange {
        private final Child child;
        private long oldAllowance;
        private boolean wasRationed;
        private boolean wasDrained;

        RowChange(Child child) {
            this.child = child;
        }

        void removeOldRow(int row) {
            oldAllowance = child.getAllowance(row);
            wasRationed = isRationed(row);
            wasDrained = child.isStopped(row) && child.isDrained(row);
            sums.subtractCurve(child, row);
        }

        void addNewRow(int row) {
            sums.addCurve(child, row);
            rowsToReport.set(row);
            boolean hasIdleHeadroom = wasRationed ? !isRationed(row) : child.hasUnmetDemand(row);
            boolean isCurtailing = child.isCurtailing(row) || (child.isStopped(row) && !staysDrained(row));
            if (isCurtailing
                    || child.getLink().isPeerRecovering()
                    || (hasIdleHeadroom && !pace.isSaturated() && child.hasLargeUnmetDemand(row))) {
                markPrompt(row);
            }
            if (hasIdleHeadroom
                    || isCurtailing
                    || child.hasReachedGoldFloor(row)
                    || horizon.isRanked(Horizon.toSlot(row))) {
                schedule.requestClearing(row);
            } else {
                schedule.markDrifted(row);
            }
            if (child.getAllowance(row) != oldAllowance || child.getLink().isRecovering()) {
                pledges.receiveRelease(child, row, rebuild.isRebuilding(row));
                schedule.requestGrants(row);
                long repaidWatts = allowanceState
                        .getCapacity()
                        .getSwitches()
                        .repayBorrowedWatts(row, oldAllowance - child.getAllowance(row));
                if (repaidWatts > 0) {
                    allowanceState.releaseDownTo(row, allowanceState.getAllowance(row) - repaidWatts);
                }
            }
            if (child.hasUnreservedFlow(row)) {
                allowanceState.getCapacity().requestCheck();
            }
        }

        /** Only the queue of such a child changes, which no limit waits for. An outage can last for hours. */
        private boolean staysDrained(int row) {
            return wasDrained && child.isDrained(row) && child.getAllowance(row) == oldAllowance;
        }

        private boolean isRationed(int row) {
            return sums.get(row, Summary.BAND_POINTS) > allowanceState.getBudget(row);
        }
    }

    /** Passes the children's forecasts to the capacity if any has changed, and returns whether it did. */
    public boolean collectForecasts() {
        if (!forecastChanged) {
            return false;
        }
        updateForecasts();
        return true;
    }

    /** Passes the capacity's reservations to the children, and the sum of their forecasts to the capacity. */
    public void updateForecasts() {
        Forecast total = Forecast.EMPTY;
        for (Child child : children) {
            child.trackForecast(allowanceState.getCapacity());
            total = total.plus(child.getForecast());
        }
        allowanceState.getCapacity().setChildrenForecast(total);
        forecastChanged = false;
    }

    @Override
    public void invalidate(int row) {
        requestRow(row);
        markPrompt(row);
        // This row's capacity bounds the lowest floor of the opposite one.
        rowsToReport.set(Horizon.toOppositeRow(row));
    }

    @Override
    public void invalidateAll(BitSet rows, Update signal) {
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            requestRow(row);
            if (signal.isPrompt(row, horizon)) {
                markPrompt(row);
            }
        }
    }

    /** Like {@link #invalidate}, but a busy shard can defer the work. */
    void requestRow(int row) {
        rowsToReport.set(row);
        schedule.requestClearing(row);
    }

    private void markPrompt(int row) {
        schedule.markPrompt(row, horizon.getClock().getQuoteVersion());
    }

    /** On the paths of a switch, the reservations follow the feeder's fills in each tick. */
    private boolean mayDefer() {
        return allowanceState.getRecoveryPhase() == RecoveryPhase.NONE
                && !allowanceState.getCapacity().getSwitches().hasReservations();
    }

    private boolean isDeferring() {
        return pace.isDeferring() && mayDefer();
    }

    /** Returns whether the slot or the child with {@code index} needs no prompt budget. */
    private boolean hasTurn(int index) {
        return TickPace.isTurn(index, horizon.getClock().getQuoteVersion()) || !mayDefer();
    }

    private boolean isDue(int row) {
        return hasTurn(Horizon.toSlot(row))
                || ((!pace.isDeferring() || schedule.isPrompt(row))
                        && (!promptBudget.isExhausted()
                                || (!promptBudget.isOverdrawn() && signals.startsCurtailment(row))));
    }

    @Override
    public void applySupply(AllowanceState.PriceListener listener) {
        balancer.applySignal(listener);
    }

    @Override
    public void recomputeAllSlots() {
        if (allowanceState.getRecoveryPhase() == RecoveryPhase.SYNCHRONIZING) {
            rebuild.beginRebuild();
        }
        for (int row = 0; row < horizon.getRowCount(); row++) {
            requestRow(row);
        }
        headerChanged = true;
        reviewedRows.set(0, horizon.getRowCount());
    }

    @Override
    public void closeSlot() {
        sums.closeSlot();
        schedule.closeSlot();
        Bits.shiftDown(grossRows, Horizon.ROWS_PER_SLOT);
        Bits.shiftDown(rowsToReport, Horizon.ROWS_PER_SLOT);
        Bits.shiftDown(reviewedRows, Horizon.ROWS_PER_SLOT);
        for (Child child : children) {
            child.getLink().closeSlot();
        }
    }

    @Override
    public void report() {
        balancer.report();

        long tick = horizon.getClock().getQuoteVersion();
        schedule.expirePromptRows(tick);
        for (int row = rowsToReport.nextSetBit(0); row >= 0; row = rowsToReport.nextSetBit(row + 1)) {
            if (!isDue(row)) {
                continue;
            }
            reportRow(row);
            // No row's input shows when a curtailment becomes due, or when a child that its targets depend on is cut
            // off.
            if (allowanceState.isOpen(row) && (signals.exceedsCurtailmentLimit(row) || awaitsCurtailment(row))) {
                markPrompt(row);
            } else {
                rowsToReport.clear(row);
            }
        }
        if (!isDeferring() || tick % TickPace.INTERVAL_TICKS == 0) {
            schedule.promoteDriftedRows();
        }
        if (headerChanged) {
            headerChanged = false;
            summaries.writeHeader(headersByDetachedChildId.values());
        }
        reportPresentFlow();
        if (periodReportsChanged) {
            periodReportsChanged = false;
            List<PeriodReport> reports = Arrays.stream(children)
                    .map(child -> child.getLink().getPeriodReport())
                    .toList();
            allowanceState.getLink().setPeriodReport(PeriodReport.sumReports(reports));
        }
    }

    @Override
    public void reportPresentFlow() {
        summaries.writePresentFlow();
    }

    private boolean awaitsCurtailment(int row) {
        Capacity capacity = allowanceState.getCapacity();
        return !capacity.isCurtailmentDue() && sums.get(row, Summary.FLOOR) > capacity.getWatts(row);
    }

    private void reportRow(int row) {
        sums.copyTo(sum, row);
        if (allowanceState.isOpen(row) && signals.hasOutdatedTerms(row, sum)) {
            schedule.requestClearing(row);
        }
        summaries.writeRow(row, sum, reviewedRows.get(row));
        reviewedRows.clear(row);
        releaseRecalled(row, sum.get(Summary.FLOOR));
    }

    /** Releases the recalled allowance that no child holds or waits for. */
    private void releaseRecalled(int row, long floor) {
        if (!allowanceState.isRoot()
                && allowanceState.getAllowance(row) > allowanceState.getTarget(row)
                && !relief.isLocked(row)) {
            allowanceState.releaseUnused(
                    row, Math.max(Math.max(escrow.sumKeptWatts(row), floor), rebuild.getRetainedWatts(row)));
        }
    }

    /** Moves the allowance that a curtailment elsewhere may wait for. The next relief round can lock {@code row} before a tick does that. */
    void serveCurtailments(int row) {
        if (allowanceState.isOpen(row) && !forecastChanged) {
            escrow.grantFloors(row);
            releaseRecalled(row, allowanceState.getLink().getOutgoing(row, Summary.FLOOR));
        }
    }

    /** Returns whether {@code row} is closed, and so costs nothing, or a recovery or a curtailment may wait for it. */
    private boolean isUrgent(int row) {
        return !allowanceState.allowsRelief(row, this)
                || escrow.isOverloaded(row)
                || allowanceState.getLink().getOutgoingHeader(Summary.Header.HAS_EXCESS) != 0;
    }

    /** An unknown base load opens no row. A row that is open already may have fills to curtail. */
    private boolean canClear(int row) {
        return isDue(row)
                && (allowanceState.getUnreportedChildCount() == 0
                        || Arrays.stream(children).anyMatch(child -> child.isOpen(row)));
    }

    private void clearRow(int row) {
        if (!hasTurn(Horizon.toSlot(row)) && allowanceState.isOpen(row)) {
            promptBudget.consume(children.length);
        }
        signals.clearRow(row, schedule.needsGrants(row) && !relief.blocksGrants(row));
    }

    private void grantRow(int row) {

        if (!relief.blocksGrants(row)) {
            signals.grantRow(row);
        }
        if (relief.hasOpenRound(row)) {
            pledges.selectRow(row);
        } else if (!relief.hasOpenRound(Horizon.toOppositeRow(row))
                && !schedule.needsClearing(row)
                && !mayAwaitRepayment(row)) {
            pledges.updateSelection(row, allowanceState.getBudget(Horizon.toOppositeRow(row)));
        }
        // No row's input shows when a market that a grant depends on is cut off.
        if (!schedule.needsClearing(row) && escrow.signalStalledGrants(row)) {
            invalidate(row);
        }
    }

    /** A transferred feeder's allowance can hide a child's pledge, which its repayment restores. A gross row would return that at once. */
    private boolean mayAwaitRepayment(int row) {
        Capacity capacity = allowanceState.getCapacity();
        return capacity.getSwitches().hasReservations()
                && pledges.canNet(row)
                && capacity.getSwitches().mayAwaitRepayment(row, escrow.sumAllowances(row) > capacity.getWatts(row));
    }

    @Override
    public void allocate() {
        rebuild.continueRebuild();
        for (Child child : children) {
            if (child.pollDeferredGrants()) {
                schedule.requestAllGrants();
            }
        }
        if (!forecastChanged) {
            schedule.renewBudget(horizon.getClock().getQuoteVersion(), children.length);
            schedule.runRequests(
                    this::canClear,
                    this::isUrgent,
                    horizon.countRankedSlots() * Horizon.ROWS_PER_SLOT,
                    this::clearRow,
                    this::grantRow);
        }
        int importPressure = ColdStart.computePressurePermille(allowanceState, Direction.IMPORT);
        int exportPressure = ColdStart.computePressurePermille(allowanceState, Direction.EXPORT);
        for (int index = 0; index < children.length; index++) {
            Child child = children[index];
            child.getLink().setOutgoingHeader(Signal.Header.PRESSURE_PERMILLE, importPressure);
            child.getLink().setOutgoingHeader(Signal.Header.PRESSURE_PERMILLE + 1, exportPressure);
            child.getLink().setOutgoingHeader(Signal.Header.UNCONFIRMED, allowanceState.isPathUnconfirmed() ? 1 : 0);
            child.getLink().setCurves(allowanceState.getLink().getCurves());
            child.getLink().setPeriods(allowanceState.getLink().getPeriods());
            child.trackForecast(allowanceState.getCapacity());
            if (child.isSwitching || !isDeferring() || !child.getLink().canDeferUpdate()) {
                sendSignal(child, index);
            }
        }
    }

    private void sendSignal(Child child, int childIndex) {
        Link link = child.getLink();
        if (child.isSwitching || hasTurn(childIndex) || link.isUpdateOverdue()) {
            link.flush(network);
        } else if (!promptBudget.isExhausted()
                || (!promptBudget.isOverdrawn() && child.mustCurtail(schedule.getPromptRows()))) {
            promptBudget.consume(link.estimateUpdateUnits());
            link.flush(network);
        }
    }

    @Override
    public long getIdleUntilMillis() {
        for (Child child : children) {
            if (!child.getLink().isIdle()) {
                return 0;
            }
        }
        return rowsToReport.isEmpty() && schedule.isEmpty() && !headerChanged && !balancer.isReportDue()
                ? Long.MAX_VALUE
                : 0;
    }

    @Override
    public long getExposure(int row) {
        return Math.max(escrow.sumReservedWatts(row), rebuild.getRetainedWatts(row));
    }

    @Override
    public boolean isDrained(int row) {
        return escrow.isDrained(row);
    }

    @Override
    public int getPosition(int row) {
        return allowanceState.getLink().getOutgoing(row, Summary.POSITION);
    }

    @Override
    public long getPresentWatts(int row) {
        if (!allowanceState.getLink().getOutgoingForecast().hasOutage()) {
            return PresentFlows.readOutgoing(allowanceState.getLink(), horizon, row);
        }
        // The summary may include this market's own outage, which its meter does not presume.
        long watts = 0;
        for (Child child : children) {
            watts += PresentFlows.readIncoming(child.getLink(), horizon, row);
        }
        return watts;
    }

    @Override
    public void readOrWriteFields(Codec codec) {
        List<String> childIds = codec.readOrWriteList(listChildIds(), "", codec::readOrWriteField);
        if (codec.isReading()) {
            linkChildren(childIds);
        }
        if (codec.hasFieldsOf(5)) {
            for (String childId : codec.readOrWriteList(listDetachedChildIds(), "", codec::readOrWriteField)) {
                headersByDetachedChildId.put(
                        childId, codec.readOrWriteField(headersByDetachedChildId.getOrDefault(childId, new long[0])));
            }
        }
        if (codec.hasFieldsOf(4)) {
            codec.readOrWriteBits(grossRows);
        }
        for (Child child : children) {
            child.readOrWriteFields(codec);
            for (int row = 0; codec.isReading() && row < horizon.getRowCount(); row++) {
                sums.addCurve(child, row);
            }
        }
        if (codec.isReading()) {
            countUnreportedChildren();
        }
        VersionOneState.skipBindingTimes(codec);

        balancer.readOrWriteFields(codec);
        codec.readOrWriteBits(rowsToReport);
        schedule.readOrWriteFields(codec);
        headerChanged = codec.readOrWriteField(headerChanged);
        if (codec.hasFieldsOf(4)) {
            codec.readOrWriteBits(reviewedRows);
        } else {
            LegacyTables.readReviewedRows(codec, reviewedRows, horizon.getRowCount());
        }
        forecastChanged = codec.readOrWriteField(forecastChanged);
        if (codec.hasFieldsOf(2)) {
            relief.readOrWriteFields(codec);
        }
        DiscardedTurns.skipDeadlockTimers(codec);
        DiscardedTurns.skipUnreservedFlowTime(codec);
        rebuild.readOrWriteFields(codec);
    }
}
