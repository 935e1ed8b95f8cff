package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.gridmarket.core.allowance.Allocator;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.Link;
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

/** The market of a leaf node. It decides commands inside its allowance at once, and serves its queue on ticks. */
public final class Feeder implements Allocator {
    private final Book book;
    private final Horizon horizon;
    private final ScanTimer curveTimer;
    private final ScanTimer queueTimer;
    private final Trader trader;
    private final Matcher matcher;
    private final Releaser releaser;
    private final OrderCloser closer;
    private final CommandHandler commandHandler;
    private final QueueServer queueServer;
    private final Crosser crosser;
    private final ReliefQuoter reliefQuoter;
    private final ReliefTrader reliefTrader;
    private final Curtailer curtailer;

    private final CurveBuilder curveBuilder;
    private final DeviceChanges deviceChanges;
    private final Enrolment enrolment;
    private final BookQueries queries;

    /** The objects that nearly every command reads, for the {@link CommandPrefetcher}. */
    final Object[] hotObjects;

    /** The real time before which stale curves wait, which bounds the rate of summaries. */
    private long nextCurveMillis;

    /** Whether a slot has closed since the last review. */
    private boolean hasClosedSlot;

    /** @param pathIds the markets from the root down to this one */
    public Feeder(
            List<String> pathIds,
            Boundary boundary,
            QuoteHistory quotes,
            Workspace workspace,
            AllocationPolicy.Factory policyFactory) {
        book = new Book(pathIds, boundary, quotes, workspace, policyFactory);
        horizon = boundary.getHorizon();
        curveTimer = book.curveTimer;
        queueTimer = book.queueTimer;
        trader = new Trader(book);
        releaser = new Releaser(book, trader);
        matcher = new Matcher(book, trader);
        closer = new OrderCloser(book, trader);
        commandHandler = new CommandHandler(book, trader, matcher, releaser, closer);
        queueServer = new QueueServer(book, trader, matcher, releaser, closer);
        crosser = new Crosser(book, trader, matcher, releaser);
        curtailer = new Curtailer(book, trader);
        reliefQuoter = new ReliefQuoter(book, matcher);
        reliefTrader = new ReliefTrader(book, this, trader, closer, matcher, reliefQuoter, this::requestCurvesNow);

        curveBuilder = new CurveBuilder(book, matcher, reliefQuoter, releaser);
        deviceChanges = new DeviceChanges(book, trader, commandHandler, closer, curtailer);
        enrolment = new Enrolment(book, deviceChanges, curtailer);
        queries = new BookQueries(book, deviceChanges, pathIds);
        List<Object> objects = new ArrayList<>(List.of(commandHandler, trader, releaser, closer, curtailer));
        matcher.collectHotObjects(objects);
        book.collectHotObjects(objects);
        hotObjects = objects.toArray();
    }

    int prefetchHotObjects() {
        int sum = 0;
        for (Object object : hotObjects) {
            // A type test is the cheapest read of an object's header.
            sum += object instanceof Integer ? 1 : 0;
        }
        return sum;
    }

    Book getBook() {
        return book;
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
     * Decides {@code command}, which must carry the device's next sequence, and emits exactly one event.
     *
     * @return the market time from which a tick has work here
     */
    public long decide(int device, Command command) {
        commandHandler.decide(device, command);
        crosser.recordChange();
        curveTimer.request(ScanPriority.ROUTINE);
        boolean mayUnblock = book.orders.getReleasePendingCount() > 0 || book.offers.findCrossingSlot(0) >= 0;
        return mayUnblock || book.quotes.hasChanges() ? 0 : getIdleUntilMillis();
    }

    @Override
    public void invalidate(int row) {
        book.offers.refresh(Horizon.toSlot(row));
        recordBoundaryChange(row);
    }

    /** Refreshes a slot once if both of its rows changed. */
    @Override
    public void invalidateAll(BitSet rows, Update signal) {

        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            if (Horizon.toDirection(row) == Direction.IMPORT || !rows.get(Horizon.toOppositeRow(row))) {
                book.offers.refresh(Horizon.toSlot(row));
            }
            recordBoundaryChange(row);
        }
    }

    @Override
    public void applySupply(Boundary.PriceListener listener) {
        book.supply.applySignal(listener);
    }

    /** Notes that the energy prices of {@code slot} have moved, and no rent. */
    public void shiftPrices(int slot, int importChange, int exportChange) {
        book.offers.shiftCost(Horizon.toRow(slot, Direction.IMPORT), importChange);
        book.offers.shiftCost(Horizon.toRow(slot, Direction.EXPORT), -exportChange);
        crosser.recordChange();
        if (book.orders.getQueuedCount() > 0) {
            book.changedRows.set(Horizon.toRow(slot, Direction.IMPORT), Horizon.toRow(slot + 1, Direction.IMPORT));
            curveTimer.request(ScanPriority.ROUTINE);
        }
    }

    private void recordBoundaryChange(int row) {
        if (book.offers.isReopening(row)) {
            queueTimer.request(book.boundary.isAncestorBinding(row) ? ScanPriority.ELEVATED : ScanPriority.PROMPT);
        }
        curtailer.checkRow(row);
        int oppositeRow = Horizon.toOppositeRow(row);
        if (!book.positions.isEmpty(row) && !book.positions.isEmpty(oppositeRow)) {
            // The headroom of this row bounds a cut below zero in the opposite one.
            curtailer.checkRow(oppositeRow);
            book.markRowChanged(oppositeRow);
        }
        crosser.recordChange();

        book.markRowChanged(row);
        reliefQuoter.updateCongestion(row);
        if (curveBuilder.hasNewLimit(row)) {
            curveTimer.request(ScanPriority.PROMPT);
        }
    }

    @Override
    public void review() {
        continueSlotClose();
        book.trimmedFills.removeExpired(horizon.getClock().getMarketMillis());
        for (int row = 0; row < horizon.getRowCount(); row++) {
            book.offers.setShortageExpected(row, book.policy.isShortageExpected(row));
            curtailer.checkRow(row);
            book.markRowChanged(row);
        }
        queueServer.reviewAdvanceShares();
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            book.offers.refresh(slot);
        }
        releaser.retryAll();
        curveBuilder.review();

        book.offers.markImproved(0, horizon.getSlotCount(), ScanPriority.IMMEDIATE);
        requestCurvesNow();
    }

    /** All markets close a slot at once, so the reviews before and after it do the parts that read the book. */
    private void continueSlotClose() {
        if (horizon.hasReachedGate(1)) {
            closer.accrueDenialsOfSlot();
        }
        book.policy.review(hasClosedSlot);
        if (hasClosedSlot) {
            hasClosedSlot = false;
            book.unsettledIds.removeSettled(horizon.getStartSecond(0));
        }
    }

    private void requestCurvesNow() {
        crosser.recordChange();
        nextCurveMillis = 0;
        curveTimer.request(ScanPriority.IMMEDIATE);
    }

    @Override
    public void closeSlot() {
        long endSecond = horizon.getEndSecond(0);
        reliefTrader.closeSlot();
        closer.accrueDenialsOfSlot();
        closer.expireOrders(endSecond);
        book.policy.closeSlot();
        hasClosedSlot = true;
        book.supply.closeSlot();
        book.ledger.closeSlot(book.workspace.output::onSettled);

        book.offers.closeSlot();
        book.closeSlot();
        curtailer.closeSlot();
        curveBuilder.closeSlot();
        reliefQuoter.closeSlot();
        releaser.retryAll();
    }

    @Override
    public void report() {

        ShardClock clock = horizon.getClock();
        closer.expireOrders(clock.getMarketMillis() / 1000);
        book.fillCloser.closeFills(trader, clock.getMarketMillis() / 1000);
        for (int row = book.urgentRows.nextSetBit(0); row >= 0; row = book.urgentRows.nextSetBit(row + 1)) {
            book.boundary.releaseUnused(row, book.positions.getFloor(row));
            curveBuilder.publishPosition(row);

            if (book.boundary.isAncestorOverloaded(row)) {
                book.boundary.reportDrained(row, isDrained(row));
            }
        }
        book.urgentRows.clear();
        book.supply.report();
        if (canBuildCurves()) {
            curveTimer.start(book.orders.getQueuedCount());
            nextCurveMillis = clock.getRealMillis()
                    + horizon.getRules().get(Parameter.CURVE_INTERVAL_MILLIS)
                    - ShardClock.TICK_MILLIS / 2;
            curveBuilder.publishCurves();
        }
        if (!curveTimer.isRequested()) {
            reportTotals(book.boundary.getLink());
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
        if (curtailer.curtail()) {
            // A cancelled order ends with its last fill.
            releaser.retryAll();
            requestCurvesNow();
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
        crosser.crossQueues();
    }

    @Override
    public long getIdleUntilMillis() {
        boolean busy = curtailer.isActive()
                || book.supply.isReportDue()
                || releaser.isRetryDue()
                || deviceChanges.isPending()
                || crosser.hasUnfinishedSweep()
                || !book.urgentRows.isEmpty();
        return busy ? 0 : Math.min(closer.getNextExpiryMillis(), book.fillCloser.getNextEndMillis());
    }

    /** Returns the steady time from which {@link #report} or {@link #allocate} reads the queue, if the budget allows. */
    public long getNextScanMillis() {
        return Math.min(curveTimer.getDueMillis(), queueTimer.getDueMillis());
    }

    /** Returns whether a limit or an operator waits for the next visit. */
    public boolean hasUrgentWork() {
        return curtailer.isActive() || deviceChanges.isPending();
    }

    /** Returns whether a scan for which an order or another market waits can start. */
    public boolean canStartPromptScan() {
        return (curveTimer.isPrompt() && canBuildCurves()) || (queueTimer.isPrompt() && canServeQueue());
    }

    /** Returns whether a fill that a curtailment left below its minimum power waits for headroom. */
    public boolean hasCurtailmentRemainder() {
        return curtailer.hasRemainder();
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
        book.offers.markImproved(slot, slot + 1, ScanPriority.PROMPT);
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

    @Override
    public void transfer(Codec codec) {
        book.transfer(codec);
        LegacySlices.skipUpgradeCorrections(codec);
        releaser.transfer(codec);
        LegacySlices.skipDeferredRecalls(codec);
        closer.transfer(codec);
        curtailer.transfer(codec);
        crosser.transfer(codec);
        enrolment.transfer(codec);
        deviceChanges.transfer(codec);
        curveBuilder.transfer(codec);
        nextCurveMillis = codec.transfer(nextCurveMillis);
        hasClosedSlot = codec.transfer(hasClosedSlot);
        if (codec.getVersion() > 1) {
            reliefTrader.transfer(codec);
        }
    }
}
