package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.gridmarket.core.allowance.Allocator;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.OffsetMargins;
import org.gridmarket.core.allowance.PresentFlows;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.allowance.Update;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.migration.LegacySlices;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.policy.AllocationPolicy;
import org.gridmarket.core.pricing.QuoteHistory;
import org.gridmarket.core.relief.ReliefExecutor;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.supply.FeederSupply;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.ShardClock;
import org.gridmarket.core.time.TickPace;

/** The market of a leaf node. It decides commands inside its allowance at once, and serves its queue on ticks. */
public final class Feeder implements Allocator {
    /** About what the scans of both directions take from the budget. */
    private static final int SCAN_UNITS_PER_ORDER = 4;

    /** The real time for which a long queue's drift waits in unranked slots. A fast simulation would otherwise report it in every tick. */
    private static final int UNRANKED_DRIFT_MILLIS = 1375;

    private final Book book;
    private final Horizon horizon;
    private final TickPace pace;
    private final ScanTimer curveTimer;
    private final ScanTimer queueTimer;
    private final ScheduleUpdater scheduleUpdater;
    private final Matcher matcher;
    private final Releaser releaser;
    private final OrderCloser closer;
    private final CommandHandler commandHandler;
    private final QueueServer queueServer;
    private final OppositeOrderMatcher oppositeOrderMatcher;
    private final ReliefQuoter reliefQuoter;
    private final ReliefTrader reliefTrader;
    private final Curtailer curtailer;

    private final CurveBuilder curveBuilder;
    private final DeviceChanges deviceChanges;
    private final Enrolment enrolment;
    private final DeviceArchive archive;
    private final BookQueries queries;
    private final IntToLongFunction getPresentWatts = this::getPresentWatts;

    /** The real time before which stale curves wait, which bounds the rate of summaries. */
    private long nextCurveMillis;

    private long nextUnrankedCurveMillis;

    private boolean hasUnreportedCurtailment;

    /** Whether a slot has closed since the last review. */
    private boolean hasClosedSlot;

    /** @param pathIds the markets from the root down to this one */
    public Feeder(
            List<String> pathIds,
            AllowanceState allowanceState,
            QuoteHistory quotes,
            ScratchBuffers scratch,
            TickPace pace,
            AllocationPolicy.Factory policyFactory) {
        book = new Book(pathIds, allowanceState, quotes, scratch, policyFactory);
        this.pace = pace;
        horizon = allowanceState.getHorizon();
        curveTimer = book.curveTimer;
        queueTimer = book.queueTimer;
        scheduleUpdater = new ScheduleUpdater(book);
        releaser = new Releaser(book, scheduleUpdater);
        matcher = new Matcher(book, scheduleUpdater);
        closer = new OrderCloser(book, scheduleUpdater);
        commandHandler = new CommandHandler(book, scheduleUpdater, matcher, releaser, closer);
        queueServer = new QueueServer(book, scheduleUpdater, matcher, releaser, closer);
        oppositeOrderMatcher = new OppositeOrderMatcher(book, scheduleUpdater, matcher, releaser);
        curtailer = new Curtailer(book, scheduleUpdater);
        reliefQuoter = new ReliefQuoter(book, matcher);
        reliefTrader =
                new ReliefTrader(book, this, scheduleUpdater, closer, matcher, reliefQuoter, this::requestCurvesNow);

        curveBuilder = new CurveBuilder(book, matcher, reliefQuoter, releaser);
        deviceChanges = new DeviceChanges(book, scheduleUpdater, commandHandler, closer, curtailer);
        queries = new BookQueries(book, deviceChanges, pathIds);
        archive = new DeviceArchive(book, deviceChanges, queries);
        enrolment = new Enrolment(book, deviceChanges, curtailer, archive);
    }

    /** Returns the objects that nearly every command reads, with {@code market} among them, for the {@link CommandPrefetcher}. */
    public Object[] collectHotObjects(Object market) {
        List<Object> objects = new ArrayList<>();
        book.collectHotObjects(objects);
        Collections.addAll(
                objects, market, this, commandHandler, scheduleUpdater, releaser, closer, oppositeOrderMatcher);
        matcher.collectHotObjects(objects);
        return objects.toArray();
    }

    public DeviceTable getDevices() {
        return book.devices;
    }

    public Ledger getLedger() {
        return book.ledger;
    }

    public FeederSupply getSupply() {
        return book.supply;
    }

    public Enrolment getEnrolment() {
        return enrolment;
    }

    /** Takes the settlement and the archived devices of a retired feeder that has no other state left. */
    public void copyHistory(Feeder source) {
        book.ledger.copyClosedSlots(source.book.ledger);
        Codec.copyState(
                source.deviceChanges.getHistories()::readOrWriteFields,
                deviceChanges.getHistories()::readOrWriteFields);
        Codec.copyState(source.archive::readOrWriteFields, archive::readOrWriteFields);
    }

    public DeviceArchive getArchive() {
        return archive;
    }

    public DeviceChanges getDeviceChanges() {
        return deviceChanges;
    }

    public ReliefExecutor getReliefExecutor() {
        return reliefTrader;
    }

    public BookQueries getQueries() {
        return queries;
    }

    /**
     * Decides {@code command}, which must carry the device's next sequence, and emits exactly one event. Returns whether it
     * has changed a fill in the running slot.
     */
    public boolean decide(int device, Command command) {
        book.scratch.hasChangedRunningSlot = false;
        commandHandler.decide(device, command);
        oppositeOrderMatcher.recordChange();
        curveTimer.request(ScanPriority.ROUTINE);
        return book.scratch.hasChangedRunningSlot;
    }

    /** Returns the market time from which a tick has work here, after a command. */
    public long getWakeMillis() {
        boolean mayUnblock = book.orders.getReleasePendingCount() > 0 || book.availability.findCrossingSlot(0) >= 0;
        return mayUnblock || book.quotes.hasChanges() ? 0 : getIdleUntilMillis();
    }

    @Override
    public void invalidate(int row) {
        book.availability.refresh(Horizon.toSlot(row));
        recordBoundaryChange(row);
    }

    /** Refreshes a slot once if both of its rows changed. */
    @Override
    public void invalidateAll(BitSet rows, Update signal) {

        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            if (Horizon.toDirection(row) == Direction.IMPORT || !rows.get(Horizon.toOppositeRow(row))) {
                book.availability.refresh(Horizon.toSlot(row));
            }
            recordBoundaryChange(row);
        }
    }

    @Override
    public void assignMargin(OffsetMargins.Entry margin) {
        book.forcedReleases.receiveMargin(horizon.findTradingRow(margin.rowId()), margin.amount());
    }

    @Override
    public void applySupply(AllowanceState.PriceListener listener) {
        book.supply.applySignal(listener);
    }

    /** Notes that the energy prices of {@code slot} have moved, and no rent. */
    public void shiftPrices(int slot, int importChange, int exportChange) {
        book.availability.shiftCost(Horizon.toRow(slot, Direction.IMPORT), importChange);
        book.availability.shiftCost(Horizon.toRow(slot, Direction.EXPORT), -exportChange);
        oppositeOrderMatcher.recordChange();
        if (book.orders.getQueuedCount() > 0) {
            book.changedRows.set(Horizon.toRow(slot, Direction.IMPORT), Horizon.toRow(slot + 1, Direction.IMPORT));
            curveTimer.request(ScanPriority.ROUTINE);
        }
    }

    private void recordBoundaryChange(int row) {
        if (book.availability.isReopening(row)) {
            queueTimer.request(
                    book.allowanceState.isAncestorBinding(row) ? ScanPriority.ELEVATED : ScanPriority.PROMPT);
        }
        book.lowestFloors.recordDenials(row);
        curtailer.checkRow(row);
        int oppositeRow = Horizon.toOppositeRow(row);
        if (!book.positions.isEmpty(row) && !book.positions.isEmpty(oppositeRow)) {
            // The headroom of this row bounds a cut below zero in the opposite one.
            curtailer.checkRow(oppositeRow);
            book.markRowChanged(oppositeRow);
        }
        oppositeOrderMatcher.recordChange();

        book.markRowChanged(row);
        reliefQuoter.updateCongestion(row);
        if (curveBuilder.hasNewLimit(row)) {
            curveTimer.request(ScanPriority.PROMPT);
        }
    }

    @Override
    public void recomputeAllSlots() {
        book.prefetchOrders();
        book.scratch.prefetchedSum += book.devices.prefetchAll();
        continueSlotClose();
        book.trimmedFills.removeExpired(horizon.getClock().getMarketMillis());
        for (int row = 0; row < horizon.getRowCount(); row++) {
            book.availability.setShortageExpected(row, book.policy.isShortageExpected(row));
            curtailer.checkRow(row);
            book.markRowChanged(row);
        }
        queueServer.reviewAdvanceShares();
        book.reviewMinimumPowers();
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            book.availability.refresh(slot);
        }
        book.waitRecorder.reviewWaits();
        releaser.retryAll();
        curveBuilder.review();

        book.availability.markImproved(0, horizon.getSlotCount(), ScanPriority.IMMEDIATE);
        requestCurvesNow();
    }

    /** All markets close a slot at once, so the reviews before and after it do the parts that read the book. */
    private void continueSlotClose() {
        book.policy.review(hasClosedSlot);
        if (hasClosedSlot) {
            hasClosedSlot = false;
            book.unsettledIds.removeSettled(horizon.getStartSecond(0));
        }
    }

    private void requestCurvesNow() {
        oppositeOrderMatcher.recordChange();
        nextCurveMillis = 0;
        curveTimer.request(ScanPriority.IMMEDIATE);
    }

    @Override
    public void closeSlot() {
        long endSecond = horizon.getEndSecond(0);
        reliefTrader.closeSlot();
        book.rebates.closeSlot(scheduleUpdater, closer);
        book.waitRecorder.closeSlot();
        closer.expireOrders(endSecond);
        book.policy.closeSlot();
        hasClosedSlot = true;
        book.supply.closeSlot();
        book.ledger.closeSlot(book.scratch.output::onSettled);

        book.availability.closeSlot();
        book.closeSlot();
        curtailer.closeSlot();
        curveBuilder.closeSlot();
        reliefQuoter.closeSlot();
        releaser.retryAll();
    }

    @Override
    public void report() {

        ShardClock clock = horizon.getClock();
        book.rebates.payDueAmounts(scheduleUpdater, closer);
        closer.expireOrders(clock.getMarketMillis() / 1000);
        book.fillCloser.closeFills(scheduleUpdater, clock.getMarketMillis() / 1000);
        reportPresentFlow();
        if (hasUnreportedCurtailment) {
            hasUnreportedCurtailment = false;
            curveBuilder.publishChangedPositions();
        }
        for (int row = book.urgentRows.nextSetBit(0); row >= 0; row = book.urgentRows.nextSetBit(row + 1)) {
            releaseRecalledWatts(row);
            curveBuilder.publishPosition(row);

            if (book.allowanceState.isAncestorOverloaded(row)) {
                book.allowanceState.reportDrained(row, isDrained(row));
            }
        }
        book.urgentRows.clear();
        book.depthRequests.expireRequests();
        matcher.getHoldbackWait().expireGrantWait();
        book.supply.report();
        book.allowanceState.getLink().setOutgoingHeader(Summary.Header.MAX_MINIMUM_WATTS, book.maxMinimumWatts);
        if (canBuildCurves()) {
            buildCurves();
        }
        if (!curveTimer.isRequested()) {
            reportTotals(book.allowanceState.getLink());
        }
    }

    private void releaseRecalledWatts(int row) {
        book.allowanceState.releaseUnused(row, book.positions.getFloor(row));
    }

    private void buildCurves() {
        long nowMillis = horizon.getClock().getRealMillis();
        boolean isRankedOnly = curveTimer.isRoutineOnLongQueue() && nowMillis < nextUnrankedCurveMillis;
        curveTimer.start(book.orders.getQueuedCount());
        nextCurveMillis =
                nowMillis + horizon.getRules().get(Parameter.CURVE_INTERVAL_MILLIS) - ShardClock.TICK_MILLIS / 2;
        curveBuilder.publishCurves(isRankedOnly ? horizon.countRankedSlots() : horizon.getSlotCount());
        if (!isRankedOnly) {
            nextUnrankedCurveMillis = nowMillis + UNRANKED_DRIFT_MILLIS;
        }
    }

    private void reportTotals(Link link) {

        link.setOutgoingHeader(Summary.Header.FINAL_SECOND, horizon.getStartSecond(0));
        link.setOutgoingHeader(Summary.Header.LIVE_ORDER_COUNT, book.orders.getLiveCount());
        link.setOutgoingHeader(Summary.Header.QUEUED_ORDER_COUNT, book.orders.getQueuedCount());
        book.ledger.report(link);
        enrolment.report(link);
        book.policy.report();
    }

    @Override
    public void allocate() {
        book.policy.refreshForecast();
        enrolment.cancelOrdersOfRemovedDevices();
        long oldCurtailedUnits = curtailer.getCurtailedUnits();
        if (curtailer.curtail()) {
            // While a mass curtailment waits for its own budget, clearing its rows in every tick gains nothing.
            pace.getPromptBudget().consumeWithoutDebt(curtailer.getCurtailedUnits() - oldCurtailedUnits);
            // A target that an outdated summary raises before the next report must not let the queue undo the cut.
            book.urgentRows.stream().forEach(this::releaseRecalledWatts);
            // A cancelled order ends with its last fill.
            releaser.retryAll();
            reportCurtailment();
        }
        queueServer.servePendingReleases();
        deviceChanges.continueChanges();
        if (canServeQueue()) {
            queueTimer.start(book.orders.getQueuedCount());
            queueServer.serveOrders();
            if (curveBuilder.hasIdleHeadroom()) {
                curveTimer.request(ScanPriority.PROMPT);
            }
        }
        oppositeOrderMatcher.crossQueues();
        reportPresentFlow();
    }

    @Override
    public void reportPresentFlow() {
        PresentFlows.writeHeader(book.allowanceState, getPresentWatts, book.partSlotFlow.getNextStepSecond());
    }

    /** The parent needs the new position at once. A falling capacity curtails hundreds of feeders, so their queues may have to wait. */
    private void reportCurtailment() {
        if (!pace.isDeferring()
                && book.scratch.curveBudget.tryConsumePrompt(SCAN_UNITS_PER_ORDER * book.orders.getRowCount())) {
            requestCurvesNow();
        } else {
            hasUnreportedCurtailment = true;
            oppositeOrderMatcher.recordChange();
            curveTimer.request(ScanPriority.PROMPT);
        }
    }

    /** Returns whether no position overflows during {@link #curtailSlot}, in whichever order the fills go. */
    public boolean canCurtailSlot(int slot) {
        return Direction.BOTH.stream()
                .allMatch(
                        direction -> book.positions.sumSoldWatts(Horizon.toRow(slot, direction)) <= Integer.MAX_VALUE);
    }

    /** Curtails every fill in {@code slot}, whatever the headroom. The same input must curtail the flow that relies on them. */
    public void curtailSlot(int slot) {
        curtailer.curtailSlot(slot);
    }

    @Override
    public long getIdleUntilMillis() {
        boolean busy = hasUrgentWork()
                || book.supply.isReportDue()
                || !book.depthRequests.isEmpty()
                || matcher.getHoldbackWait().isAwaitingGrant()
                || releaser.isRetryDue()
                || oppositeOrderMatcher.hasUnfinishedSweep()
                || !book.urgentRows.isEmpty();
        return busy ? 0 : Math.min(closer.getNextExpiryMillis(), book.fillCloser.getNextEndMillis());
    }

    /** Returns the steady time from which {@link #report} or {@link #allocate} reads the queue, if the budget allows. */
    public long getNextScanMillis() {
        return Math.min(curveTimer.getDueMillis(), queueTimer.getDueMillis());
    }

    public boolean isCurtailmentDue() {
        return curtailer.isDue();
    }

    /** Returns whether a limit or an operator waits for the next visit. */
    public boolean hasUrgentWork() {
        return curtailer.isActive()
                || hasUnreportedCurtailment
                || deviceChanges.isPending()
                || enrolment.hasUncancelledOrders();
    }

    /** Returns the orders that the next visit reads outside the scan budgets. */
    public int countImmediateScanUnits() {
        return curveTimer.isImmediate() || queueTimer.isImmediate() ? book.orders.getRowCount() : 0;
    }

    /** Returns whether a scan for which an order or another market waits can start. */
    public boolean canStartPromptScan() {
        return (curveTimer.isPrompt() && canBuildCurves()) || (queueTimer.isPrompt() && canServeQueue());
    }

    /** Returns whether a fill that a curtailment left below its minimum power waits for headroom. */
    public boolean hasCurtailmentRemainder() {
        return curtailer.hasRemainder();
    }

    public boolean hasCurtailmentRemainder(int row) {
        return curtailer.hasRemainder(row);
    }

    public boolean canBuildCurves() {
        return curveTimer.canStart() && horizon.getClock().getRealMillis() >= nextCurveMillis;
    }

    public boolean canServeQueue() {
        return queueTimer.canStart();
    }

    @Override
    public long getExposure(int row) {
        return getPosition(row);
    }

    @Override
    public boolean isDrained(int row) {
        return book.positions.isEmpty(row);
    }

    @Override
    public void applyPartSlotLimits(int row) {
        int slot = Horizon.toSlot(row);
        releaser.retryAll();
        book.availability.markImproved(slot, slot + 1, ScanPriority.PROMPT);
        book.queueChanges[Horizon.toDirection(row).getIndex()].record(slot, slot + 1, 0);
        requestCurvesNow();
    }

    @Override
    public long computePartSlotExcessWatts(int row) {
        return book.partSlotLimits.measureExcessWatts(row);
    }

    @Override
    public int getPosition(int row) {
        return book.positions.getWatts(row);
    }

    /** Returns the headroom that the fills of one service level take in {@code row}, without netting. */
    public long getSoldWatts(int row, int level) {
        return book.positions.getSoldWatts(row, level);
    }

    @Override
    public long getPresentWatts(int row) {
        return PresentFlows.isOutdated(book.partSlotFlow.getNextStepSecond(), horizon)
                ? getPosition(row)
                : book.positions.getReliefWatts(row)
                        - book.positions.getReliefWatts(Horizon.toOppositeRow(row))
                        + book.partSlotFlow.getWatts(row);
    }

    @Override
    public void readOrWriteFields(Codec codec) {
        book.readOrWriteFields(codec);
        book.partSlotFlow.readOrWriteFields(codec);
        LegacySlices.skipUpgradeCorrections(codec);
        releaser.readOrWriteFields(codec);
        LegacySlices.skipDeferredRecalls(codec);
        closer.readOrWriteFields(codec);
        matcher.getHoldbackWait().readOrWriteFields(codec);
        curtailer.readOrWriteFields(codec);
        oppositeOrderMatcher.readOrWriteFields(codec);
        enrolment.readOrWriteFields(codec);
        deviceChanges.readOrWriteFields(codec);
        archive.readOrWriteFields(codec);
        curveBuilder.readOrWriteFields(codec);
        nextCurveMillis = codec.readOrWriteField(nextCurveMillis);
        hasClosedSlot = codec.readOrWriteField(hasClosedSlot);
        nextUnrankedCurveMillis = codec.hasFieldsOf(4) ? codec.readOrWriteField(nextUnrankedCurveMillis) : 0;
        hasUnreportedCurtailment = codec.hasFieldsOf(4) && codec.readOrWriteField(hasUnreportedCurtailment);
        if (codec.hasFieldsOf(2)) {
            reliefTrader.readOrWriteFields(codec);
        }
    }
}
