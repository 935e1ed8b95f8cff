package org.gridmarket.core.market;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.allowance.Allocator;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.Forecast;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.allowance.Signal;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.allowance.SwitchState;
import org.gridmarket.core.allowance.Update;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.policy.FairSharePolicy;
import org.gridmarket.core.pricing.QuoteHistory;
import org.gridmarket.core.pricing.RentCurve;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Supply;
import org.gridmarket.core.relief.ReliefCoordinator;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.supply.ClosingCorrections;
import org.gridmarket.core.supply.FeederSupply;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.TickPace;
import org.gridmarket.core.time.WorkBudget;
import org.gridmarket.core.view.Quote;
import org.jspecify.annotations.Nullable;

/**
 * One node of the network as a market. Its {@link AllowanceState} says what it may do, from the parent's signals or, at a
 * root, from supply. Its {@link Allocator} hands that on, to orders or to children.
 */
final class Market {
    static final int DETACHED_SLOT_COUNT = Capacity.MEASURED_ROW_COUNT / Horizon.ROWS_PER_SLOT;

    private static final int TURN_UNITS = 20;

    /**
     * Empty unless this is a feeder. It is the first reference, because a collector copies objects in the order in which it finds them, and
     * so packs these into adjacent cache lines.
     */
    final Object[] hotObjects;

    private List<String> ancestorIds;
    private final ShardContext context;
    private final Horizon horizon;
    private final AllowanceState allowanceState;
    private final Supply supply;
    private final OperatorState operatorState;
    private final ClosingCorrections corrections;
    private final QuoteHistory quotes;
    private final Allocator allocator;
    private final @Nullable FeederSupply feederSupply;
    private final ReliefCoordinator relief;
    private final BiConsumer<String, Update> network;
    private final AllowanceState.PriceListener priceListener = this::applyPriceChange;

    private boolean open;

    /** The market time from which ticks visit this market again. Waking early is harmless. */
    private long wakeMillis;

    /** A copy of {@link Feeder#getNextScanMillis} while the market sleeps, so that polling it costs one cache line. */
    private long nextScanMillis = Long.MAX_VALUE;

    /** A lower bound on {@link Link#getNextSendMillis} while the market sleeps. No snapshot holds it. */
    private long nextHeartbeatMillis;

    /** Whether this feeder has a turn in each tick interval while the shard {@linkplain TickPace defers} work. */
    private boolean urgent;

    /** A parent on this shard, and its end of the link. Both follow from placement. */
    private @Nullable Market localParent;

    private @Nullable Link localParentLink;

    /** Saves a cache miss in {@link #answerSupplyRound}. Being true has no effect, so no snapshot holds it. */
    private boolean mayHaveSupplyRequest = true;

    private long nextReviewMillis;

    /** Whether the running snapshot still needs this market's state. */
    boolean snapshotPending;

    /** Whether lost entries may have added children that this market does not know. */
    boolean mayLackChildren;

    /** The market time of the retirement, or {@link Long#MAX_VALUE}. */
    long retirementMillis = Long.MAX_VALUE;

    /** Whether this is what remains of a retired feeder. No tick visits it, and it has only the slots that queries read. */
    private final boolean detached;

    Market(NetworkNode node, List<String> ancestorIds, ShardContext context) {
        this(node, ancestorIds, context, /* detached= */ false);
    }

    private Market(NetworkNode node, List<String> ancestorIds, ShardContext context, boolean detached) {
        this.detached = detached;
        this.ancestorIds = ancestorIds;
        this.context = context;
        horizon = new Horizon(context.rules, context.clock, detached ? DETACHED_SLOT_COUNT : Horizon.MAX_SLOT_COUNT);
        nextReviewMillis = horizon.getNextReviewMillis();
        allowanceState = new AllowanceState(node, ancestorIds.size(), horizon);
        supply = new Supply(allowanceState);
        operatorState = new OperatorState(horizon);
        corrections = new ClosingCorrections(node.id(), allowanceState, this::emitPosting, context.output::onSettled);
        quotes = new QuoteHistory(allowanceState);
        network = (recipientId, update) -> context.send(node.id(), recipientId, update);
        List<String> pathIds = new ArrayList<>(ancestorIds);
        pathIds.add(node.id());
        allocator = node.kind() == NodeKind.FEEDER
                ? new Feeder(pathIds, allowanceState, quotes, context.scratch, context.pace, FairSharePolicy::new)
                : new Clearing(allowanceState, quotes, context.pace, network);
        feederSupply = allocator instanceof Feeder feeder ? feeder.getSupply() : null;
        hotObjects = allocator instanceof Feeder feeder ? feeder.collectHotObjects(this) : new Object[0];
        relief = new ReliefCoordinator(
                allowanceState,
                allocator,
                allocator instanceof Feeder feeder
                        ? feeder.getReliefExecutor()
                        : ((Clearing) allocator).getReliefExecutor(),
                context.pace);
    }

    /** Returns the replacement of a settled feeder whose parent has dropped it. */
    Market createDetachedCopy() {
        Market copy = new Market(getNode(), ancestorIds, context, /* detached= */ true);
        ((Feeder) copy.allocator).copyHistory((Feeder) allocator);
        Codec.copyState(operatorState::readOrWriteFields, copy.operatorState::readOrWriteFields);
        copy.allowanceState.getLink().copyFinalSummary(allowanceState.getLink());
        copy.allowanceState
                .getCapacity()
                .raiseVersion(allowanceState.getCapacity().getRequestedVersion());
        copy.retirementMillis = retirementMillis;
        copy.open = true;
        return copy;
    }

    boolean isDetached() {
        return detached;
    }

    Update createRetirementNotice(boolean hasTotals) {
        return allowanceState.getLink().createRetirementNotice(hasTotals);
    }

    NetworkNode getNode() {
        return allowanceState.getCapacity().getNode();
    }

    /** Returns the node with the parent that the operator has last confirmed. */
    NetworkNode getConnectedNode() {
        FeederSwitch open = getSwitches().getOwnSwitch();
        return open == null ? getNode() : getNode().withParentId(open.getOldParentId());
    }

    List<String> getAncestorIds() {
        return ancestorIds;
    }

    /** Places a feeder below other ancestors of the same root and number. */
    void setAncestorIds(List<String> newAncestorIds) {
        for (int depth = 0; depth < ancestorIds.size(); depth++) {
            if (!ancestorIds.get(depth).equals(newAncestorIds.get(depth))) {
                ((Feeder) allocator).getLedger().replaceAncestor(depth, newAncestorIds.get(depth));
            }
        }
        ancestorIds = newAncestorIds;
        allowanceState.setParentId(ancestorIds.get(ancestorIds.size() - 1));
    }

    SwitchState getSwitches() {
        return allowanceState.getCapacity().getSwitches();
    }

    boolean isInReliefRound() {
        return relief.isInRound()
                || (allocator instanceof Clearing clearing
                        && clearing.getChildTransfer().hasReliefParticipants());
    }

    void pauseRelief() {
        prepareForChange();
        relief.pauseRounds();
    }

    /** Sends the changes of {@code link}, which is one of this market's, without waiting for a tick. */
    void flushLink(Link link) {
        link.flush(network);
    }

    /** Connects this market's {@code link} to {@code peerLink} in memory, or disconnects it if {@code peer} is null. */
    void setLocalPeer(Link link, @Nullable Market peer, Link peerLink) {
        link.setLocalPeer(
                peer == null ? null : update -> peer.receive(peerLink, update), peer != null && peer.isFeeder());
        if (link == allowanceState.getLink()) {
            localParent = peer;
            localParentLink = peerLink;
        }
    }

    /** Receives the signal that a parent on this shard has deferred. */
    void fetchSignal() {
        if (localParent != null
                && localParentLink != null
                && !localParentLink.isIdle()
                && localParentLink.canSendBetweenTicks()) {
            localParent.saveForSnapshot();
            localParent.flushLink(localParentLink);
        }
    }

    AllowanceState getAllowanceState() {
        return allowanceState;
    }

    OperatorState getOperatorState() {
        return operatorState;
    }

    QuoteHistory getQuotes() {
        return quotes;
    }

    ClosingCorrections getCorrections() {
        return corrections;
    }

    Allocator getAllocator() {
        return allocator;
    }

    boolean isOpen() {
        return open;
    }

    boolean isRecovering() {
        return allowanceState.getRecoveryPhase() != RecoveryPhase.NONE;
    }

    long getIdleUntilMillis() {
        if (detached) {
            return Long.MAX_VALUE;
        }
        if (open && !allowanceState.isRoot() && allowanceState.getLink().isRemote()) {
            return 0;
        }
        return open ? Math.min(wakeMillis, context.clock.toMarketMillis(nextScanMillis)) : Long.MAX_VALUE;
    }

    boolean isAwake() {
        return open && !detached && wakeMillis <= context.clock.getMarketMillis();
    }

    boolean isUrgent() {
        return urgent && isAwake();
    }

    /** Charges a feeder's turn to the prompt budget if that allows it. Its other scans and its curtailments have budgets of their own. */
    boolean tryChargePromptTurn() {
        WorkBudget budget = context.pace.getPromptBudget();
        Feeder feeder = (Feeder) allocator;
        if (feeder.isCurtailmentDue() ? budget.isOverdrawn() : budget.isExhausted()) {
            return false;
        }
        budget.consume(TURN_UNITS + (hasPendingChange() ? countAllRowUnits() : 0) + feeder.countImmediateScanUnits());
        return true;
    }

    boolean hasPendingChange() {
        Capacity capacity = allowanceState.getCapacity();
        return capacity.getEffectiveVersion() < capacity.getRequestedVersion();
    }

    /** Returns the cost, in the prompt budget, of recomputing and reporting every row. */
    private int countAllRowUnits() {
        return Link.ROW_UNITS * horizon.getRowCount();
    }

    /** Many such changes at once make a quiet shard defer its feeders' visits, which would otherwise all be in the next tick. */
    void chargeChangeOfAllRows() {
        context.pace.getPromptBudget().consumeWithoutDebt(countAllRowUnits());
    }

    boolean canScan(Predicate<Feeder> canStart) {
        return open
                && !detached
                && (isAwake() || nextScanMillis <= context.clock.getSteadyMillis())
                && allocator instanceof Feeder feeder
                && canStart.test(feeder);
    }

    boolean isFeeder() {
        return allocator instanceof Feeder;
    }

    /** Must precede every change: saves the market for a running snapshot, and makes the next tick visit it. */
    void prepareForChange() {
        prepareForDeferrableChange();
        urgent = true;
    }

    /** Like {@link #prepareForChange}, but a busy shard visits a feeder only in its turn. */
    private void prepareForDeferrableChange() {
        saveForSnapshot();
        refreshPrices();
        wake();
    }

    void wake() {
        wakeMillis = 0;
    }

    void saveForSnapshot() {
        if (snapshotPending) {
            context.writeToSnapshot(this);
        }
    }

    /** Decides a command at a feeder. Unlike other changes, most commands leave nothing for the next tick to do. */
    CommandOutcome decide(int device, Command command) {
        saveForSnapshot();
        // A command reads the shard's prices. Their copies in the rows cap a rent, and show when a price that an order
        // has refused falls again.
        OrderTerms terms = command.terms();
        if (context.rules.chargesCurveRent() || (terms != null && terms.hasLimitPrice())) {
            refreshPrices();
        } else if (feederSupply != null && feederSupply.adoptCurves()) {
            wake();
        }
        context.pace.countCommand();
        Feeder feeder = (Feeder) allocator;
        if (feeder.decide(device, command)) {
            // The next command may undo this flow before a tick, which also reports it to the ancestors' meters.
            recordExpectedFlow();
            wake();
        }
        // Under load the market is nearly always awake already, and the answer costs several cache misses.
        if (wakeMillis > 0) {
            wakeMillis = Math.min(wakeMillis, feeder.getWakeMillis());
        }
        nextScanMillis = feeder.getNextScanMillis();
        return CommandOutcome.DECIDED;
    }

    long getNextReviewMillis() {
        return nextReviewMillis;
    }

    /** Closes the slots that have ended. The slots that enter the horizon have no capacity until the next review. */
    void closeEndedSlots() {
        saveForSnapshot();
        nextHeartbeatMillis = 0;
        for (int count = 0; count < horizon.getSlotCount() && horizon.hasCurrentSlotEnded(); count++) {
            Quote.SlotPrice price = allowanceState.isRoot() ? quotes.findLatestPrice(0) : null;
            if (price != null) {
                context.output.onFinalPrice(getNode().id(), price.startMillis(), price.energyPrice());
            }
            allocator.closeSlot();
            corrections.closeSlot();
            allowanceState.closeSlot();
            quotes.closeSlot();
            horizon.closeSlot();
        }
        // A review would also move the reduction to the next slot, but without naming it as the cause.
        if (allowanceState.getCapacity().hasReduction()) {
            applyMeasuredExcess();
        }
        if (!horizon.hasReachedGate(0) || horizon.hasCurrentSlotEnded()) {
            review();
        }
        // A shard that was down has not carried the ended slot's flow until now.
        recordExpectedFlow(Math.min(horizon.getStartMillis(0), context.clock.getMarketMillis()));
    }

    /** Applies the present lead times and rules. */
    void review() {
        prepareForChange();
        horizon.review();
        nextReviewMillis = horizon.getNextReviewMillis();
        allowanceState.getCapacity().recompute(row -> {}, row -> {});
        allocator.recomputeAllSlots();
    }

    void open() {
        open = true;
        applyForecastChange(CauseKind.BASE_LOAD);
        allocator.recomputeAllSlots();
    }

    void setBaseLoad(List<BaseLoad> loads) {
        boolean wasHeld = allowanceState.isHeld();
        allowanceState.getCapacity().setBaseLoad(loads);
        applyForecastChange(CauseKind.BASE_LOAD);
        allowanceState.updateWithholding(allocator::invalidate);
        if (wasHeld && !allowanceState.isHeld()) {
            allocator.recomputeAllSlots();
        }
    }

    /** A measurement that changes no capacity leaves the market asleep. */
    void acceptMeasurement(long timeMillis, long watts, boolean onlyRaises) {
        long nowMillis = context.clock.getMarketMillis();
        Operation.Publication.checkNotFuture("measurement time", timeMillis, nowMillis);
        saveForSnapshot();
        recordExpectedFlow();
        if (!allowanceState.isRetired()
                && allowanceState
                        .getCapacity()
                        .getMeter()
                        .acceptMeasurement(
                                timeMillis,
                                watts,
                                onlyRaises,
                                nowMillis,
                                context.rules.get(Parameter.DEADBAND_PERMILLE))) {
            applyMeasuredExcess();
        }
    }

    void applyMeasuredExcess() {
        prepareForChange();
        Capacity capacity = allowanceState.getCapacity();
        capacity.getCauses()
                .recordChange(
                        CauseKind.MEASUREMENT,
                        Capacity.MEASURED_ROW_COUNT,
                        capacity,
                        allocator,
                        () -> capacity.recomputeMeasuredRows(allocator::invalidate, allocator::applyPartSlotLimits));
    }

    /** Samples the flow of the running slot. */
    void recordExpectedFlow() {
        recordExpectedFlow(context.clock.getMarketMillis());
    }

    private void recordExpectedFlow(long sinceMillis) {
        for (int row = 0; row < Horizon.ROWS_PER_SLOT; row++) {
            allowanceState.getCapacity().recordExpectedFlow(row, allocator, sinceMillis);
        }
    }

    Supply getSupply() {
        return supply;
    }

    void publishSupply(List<SlotSupply> slots) {
        if (!allowanceState.isRoot()) {
            throw new InvalidInputException(
                    "node '" + getNode().id() + "' has a parent; supply is published at roots only");
        }
        supply.publish(slots);
        updateSupply();
    }

    private void updateSupply() {
        boolean curvesChanged = supply.updateBoundary(allocator, priceListener);
        if (allowanceState.isRoot() && !isFeeder()) {
            corrections.updatePeriods(curvesChanged);
        }
    }

    /** Adopts the prices that other feeders of the shard have moved. It must precede anything that quotes or scans. */
    void refreshPrices() {
        if (feederSupply != null && feederSupply.isOutdated()) {
            saveForSnapshot();
            if (feederSupply.refresh(priceListener)) {
                wake();
            }
        }
    }

    String getRootId() {
        return ancestorIds.isEmpty() ? getNode().id() : ancestorIds.get(0);
    }

    void applyForecastChange(CauseKind kind) {
        allowanceState
                .getLink()
                .setOutgoingForecast(allowanceState.getCapacity().getSubtreeForecast());
        // In an outage the present flow cancels the forecast, so both must leave in one summary.
        allocator.reportPresentFlow();
        applyCapacityChange(kind);
    }

    /** An outage takes the offset of the base load from the ancestors, so the change is pending until they have made room. */
    void applyLimitChange() {
        reportOutages();
        applyCapacityChange(CauseKind.LIMIT);
    }

    /** Sends the forecast again if the outages now remove another part of it. */
    void reportOutages() {
        Capacity capacity = allowanceState.getCapacity();
        Forecast forecast = capacity.getSubtreeForecast();
        boolean isWider = !allowanceState.getLink().getOutgoingForecast().covers(forecast);
        capacity.requestOutageReservation(isWider);
        if (isWider) {
            allowanceState.getLink().setOutgoingForecast(forecast);
        } else {
            reportEndedOutages();
        }
    }

    private void reportEndedOutages() {
        Forecast forecast = allowanceState.getCapacity().getSubtreeForecast();
        if (!forecast.covers(allowanceState.getLink().getOutgoingForecast())) {
            allowanceState.getLink().setOutgoingForecast(forecast);
            allocator.reportPresentFlow();
        }
    }

    void applyCapacityChange(CauseKind kind) {
        Capacity capacity = allowanceState.getCapacity();
        capacity.getCauses()
                .recordChange(
                        kind,
                        horizon.getRowCount(),
                        capacity,
                        allocator,
                        () -> capacity.recompute(allocator::invalidate, allocator::applyPartSlotLimits));
    }

    /** Returns this market's end of the link to {@code peerId}, which is its parent or a child. */
    @Nullable
    Link findLink(String peerId) {
        if (peerId.equals(getNode().parentId())) {
            return allowanceState.getLink();
        }
        return allocator instanceof Clearing clearing ? clearing.findLink(peerId) : null;
    }

    List<Link> listLinks() {
        return Stream.concat(Stream.ofNullable(getNode().parentId()), listChildIds().stream())
                .map(peerId -> Objects.requireNonNull(findLink(peerId)))
                .toList();
    }

    /** Includes the retired children that have no link any more. */
    List<String> listAllChildIds() {
        return allocator instanceof Clearing clearing
                ? Stream.concat(clearing.listChildIds().stream(), clearing.listDetachedChildIds().stream())
                        .toList()
                : List.of();
    }

    List<String> listChildIds() {
        return allocator instanceof Clearing clearing ? clearing.listChildIds() : List.of();
    }

    /** Receives {@code update} on one of this market's links. A signal passes on to the children at once. */
    void receive(Link link, Update update) {
        prepareForDeferrableChange();
        if (open && update.hasRelief()) {
            context.scheduleRelief(this);
        }
        if (link != allowanceState.getLink()) {
            ((Clearing) allocator).receiveSummary(link, update);
            return;
        }
        boolean wasUnconfirmed = allowanceState.isPathUnconfirmed();
        link.listNewMargins(update).forEach(allocator::assignMargin);
        BitSet changedRows = allowanceState.receive(update);
        if (allowanceState.isPathUnconfirmed() != wasUnconfirmed) {
            allocator.recomputeAllSlots();
            urgent = true;
        }
        allocator.applySupply(priceListener);
        allocator.invalidateAll(changedRows, update);
        mayHaveSupplyRequest |= update.hasSupplySignal();
        if (link.isRemote()
                || link.isPeerRecovering()
                || link.hasReliefRequest()
                || update.hasPromptRow(changedRows, horizon)) {
            urgent = true;
        }
        if (open && allocator instanceof Clearing) {
            allocator.allocate();
        }
        if (open && relief.hasOutdatedQuotes()) {
            context.scheduleRelief(this);
        }
    }

    /** Unless the operator's caps cut a rent, each row's cost moves with its energy price and nothing else changes. */
    private void applyPriceChange(int slot, int importChange, int exportChange) {
        int importRow = Horizon.toRow(slot, Direction.IMPORT);
        int exportRow = Horizon.toRow(slot, Direction.EXPORT);
        if (wasOrIsCapped(importRow, importChange) || wasOrIsCapped(exportRow, exportChange)) {
            allocator.invalidate(importRow);
            allocator.invalidate(exportRow);
        } else {
            quotes.shiftPrice(slot, importChange);
            if (allocator instanceof Feeder feeder) {
                feeder.shiftPrices(slot, importChange, exportChange);
            }
        }
    }

    private boolean wasOrIsCapped(int row, int priceChange) {
        int price = allowanceState.getEnergyPrice(row);
        return RentCurve.isCapped(context.rules, price) || RentCurve.isCapped(context.rules, price - priceChange);
    }

    /** The upward half of a tick. Children on the same shard have already reported. */
    void report() {
        prepareForDeferrableChange();
        if (allocator instanceof Clearing clearing) {
            collectForecasts(clearing);
        }
        if (allowanceState.getLink().getOutgoingForecast().hasOutage()) {
            reportEndedOutages();
        }
        allocator.report();
        corrections.settleEndedPeriods();
        updateSupply();
        Link link = allowanceState.getLink();
        boolean forecastComplete = !(allocator instanceof Clearing clearing) || clearing.hasAllForecasts();
        confirmChanges();
        MarketRecovery.reportUnconfirmed(this);
        if (isRecovering()) {
            MarketRecovery.continueRecovery(this);
        }
        // A first summary with part of the base load would let the parent grant the rest to a sibling.
        if (!allowanceState.isRoot() && (forecastComplete || link.hasSent())) {
            link.flush(network);
        }
        allowanceState.updateWithholding(allocator::invalidate);
    }

    private void collectForecasts(Clearing clearing) {
        Forecast oldForecast = allowanceState.getCapacity().getChildrenForecast();
        if (clearing.collectForecasts()) {
            // Without a new forecast, a descendant's outage has removed base load.
            boolean isRevised =
                    !allowanceState.getCapacity().getChildrenForecast().hasPublishedValuesOf(oldForecast, horizon);
            applyForecastChange(isRevised ? CauseKind.BASE_LOAD_BELOW : CauseKind.LOST_OFFSET);
        }
    }

    private void emitPosting(Posting posting) {
        if (context.output.acceptsPostings()) {
            context.output.onPosting(posting);
        }
    }

    long computeExcessWatts(int row) {
        return allowanceState.computeExcessWatts(row, allocator);
    }

    private void confirmChanges() {
        Capacity capacity = allowanceState.getCapacity();
        Link link = allowanceState.getLink();
        link.setOutgoingHeader(Summary.Header.FORECAST_VERSION, capacity.getForecastVersion());
        long reservedVersion = allowanceState.isRoot()
                ? capacity.getForecastVersion()
                : link.getIncomingHeader(Signal.Header.RESERVED_FORECAST_VERSION);
        boolean hadExcess = capacity.hasExcess();
        boolean hasExcessBelow = allocator instanceof Clearing clearing && clearing.hasExcessBelow();
        boolean hasUnreportedFlow = allocator instanceof Clearing clearing && clearing.hasUnreportedFlow();
        link.setOutgoingHeader(Summary.Header.HAS_UNREPORTED_FLOW, hasUnreportedFlow ? 1 : 0);
        if (capacity.confirmChanges(this::computeExcessWatts, hasUnreportedFlow, reservedVersion)) {
            if (allocator instanceof Clearing clearing) {
                clearing.updateForecasts();
            }
            applyForecastChange(CauseKind.BASE_LOAD);
            // This tick sells the headroom that a lower forecast frees, so it needs that forecast's curve.
            updateSupply();
        }
        boolean hasRemainder = allocator instanceof Feeder feeder && feeder.hasCurtailmentRemainder();
        link.setOutgoingHeader(
                Summary.Header.HAS_EXCESS,
                hasExcessBelow || hasRemainder || capacity.hasExcess() || isRecovering() ? 1 : 0);
        // No row's input shows when a curtailment is due.
        for (int row = 0; hadExcess && row < horizon.getRowCount(); row++) {
            allocator.invalidate(row);
        }
    }

    /** The downward half of a tick. A parent on the same shard has already signalled. */
    void allocate() {
        runAllocator();
        quotes.record();
        finishVisit();
    }

    /** Does both halves of a tick for a feeder at once, apart from recording its quote. It reports the effects of its signal. */
    void takeTurn() {
        runAllocator();
        report();
        if (((Feeder) allocator).isCurtailmentDue()) {
            // The report has found that the recall period of a new limit is over.
            runAllocator();
            report();
        }
        finishVisit();
    }

    /** Does the part of {@link #report} that a feeder never defers. */
    void answerSupplyRound() {
        if (mayHaveSupplyRequest && isAwake() && feederSupply != null) {
            Link link = allowanceState.getLink();
            if (link.hasSupplyRequest()) {
                prepareForDeferrableChange();
                feederSupply.report();
                link.flush(network);
            }
            mayHaveSupplyRequest = link.hasSupplyRequest();
        }
    }

    /** Does the part of {@link #allocate} that a feeder never defers. */
    void recordQuote() {
        if (isAwake()) {
            saveForSnapshot();
            quotes.record();
        }
    }

    private void runAllocator() {
        saveForSnapshot();
        refreshPrices();
        // A curtailment must not hide the flow that preceded it.
        recordExpectedFlow();
        allocator.allocate();
        recordExpectedFlow();
    }

    /** Starts the relief that is due, and sets the time and the urgency of the next visit. */
    private void finishVisit() {
        context.feederVisitCount += isFeeder() ? 1 : 0;
        if (relief.startTick()) {
            context.scheduleRelief(this);
        }
        Capacity capacity = allowanceState.getCapacity();
        boolean isChangePending = capacity.hasExcess()
                || isRecovering()
                || capacity.getReservedForecastVersion() < capacity.getForecastVersion();
        boolean busy = isChangePending
                || quotes.hasChanges()
                || (!allowanceState.isRoot() && allowanceState.getLink().hasUnsentChanges());
        nextHeartbeatMillis = 0;
        long stepMillis = allowanceState.getLink().getOutgoingHeader(Summary.Header.PRESENT_STEP_SECOND) * 1000;
        wakeMillis = busy ? 0 : Math.min(allocator.getIdleUntilMillis(), stepMillis);
        nextScanMillis = allocator instanceof Feeder feeder ? feeder.getNextScanMillis() : Long.MAX_VALUE;
        urgent = isChangePending
                || relief.isInRound()
                || getSwitches().getOwnSwitch() != null
                || (allocator instanceof Feeder feeder && feeder.hasUrgentWork());
    }

    /** Keeps the link to a parent on another shard alive while the market sleeps. */
    void sendHeartbeat() {
        long nowMillis = context.clock.getRealMillis();
        // A deferred change can have brought the heartbeat forward.
        if ((nextHeartbeatMillis <= nowMillis || (isAwake() && localParent == null))
                && open
                && !detached
                && !allowanceState.isRoot()) {
            Link link = allowanceState.getLink();
            if (link.hasSent() && link.getNextSendMillis() <= nowMillis) {
                if (isFeeder() || link.isFresh()) {
                    saveForSnapshot();
                    link.flush(network);
                } else {
                    // No input shows that the parent is unreachable, and the children keep headroom for a grant until
                    // they know.
                    report();
                }
            }
            nextHeartbeatMillis = link.getNextSendMillis();
        }
    }

    void advanceRelief() {
        nextHeartbeatMillis = 0;
        saveForSnapshot();
        refreshPrices();
        if (relief.advanceRounds()) {
            wake();
        }
        if (!allowanceState.isRoot()) {
            allowanceState.getLink().flushRelief(network);
        }
    }

    /** Does a feeder's own work of a tick early. The next tick sends the summary and records the quote. */
    void runScans() {
        prepareForDeferrableChange();
        allocator.report();
        refreshPrices();
        recordExpectedFlow();
        allocator.allocate();
    }

    void write(Codec writer) {
        writer.readOrWriteField(getNode().id());
        writer.readOrWriteField(getNode().kind().name());
        DeviceBound bound = getNode().deviceBound();
        long[] limits = {
            getNode().importLimitWatts(), getNode().exportLimitWatts(), bound.importWatts(), bound.exportWatts()
        };
        writer.readOrWriteField(bound.equals(DeviceBound.NONE) ? Arrays.copyOf(limits, 2) : limits);
        writer.readOrWriteList(ancestorIds, "", writer::readOrWriteField);
        writer.readOrWriteField(detached);
        readOrWriteState(writer);
    }

    static Market read(Codec reader, ShardContext context) {
        String id = reader.readOrWriteField("");
        NodeKind kind = NodeKind.valueOf(reader.readOrWriteField(""));
        long[] limits = reader.readOrWriteField(new long[0]);
        List<String> ancestorIds = reader.readOrWriteList(List.of(), "", reader::readOrWriteField);
        String parentId = ancestorIds.isEmpty() ? null : ancestorIds.get(ancestorIds.size() - 1);
        DeviceBound bound = limits.length == 2 ? DeviceBound.NONE : new DeviceBound(limits[2], limits[3]);
        Market market = new Market(
                new NetworkNode(id, parentId, kind, limits[0], limits[1], bound),
                ancestorIds,
                context,
                reader.hasFieldsOf(5) && reader.readOrWriteField(false));
        market.readOrWriteState(reader);
        if (!reader.hasFieldsOf(4)) {
            market.completeUpgrade(reader, context.clock.getMarketMillis());
        }
        if (!reader.hasFieldsOf(5)) {
            market.retirementMillis =
                    market.allowanceState.isRetired() ? context.clock.getMarketMillis() : Long.MAX_VALUE;
            market.reportOutages();
            if (market.getSwitches().getOwnSwitch() != null
                    && !market.getSwitches().isTransferred()) {
                market.getSwitches().setOwnFlow(FeederTransfer.measureFlow(market));
                market.nextReviewMillis = Math.min(market.nextReviewMillis, context.clock.getMarketMillis());
            }
            market.operatorState.restoreEndedIssueTimes(market.allowanceState.getCapacity());
            market.wake();
        }
        return market;
    }

    private void completeUpgrade(Codec reader, long nowMillis) {
        if (allowanceState.getCapacity().assumeMissingLoads(reader)) {
            applyForecastChange(CauseKind.BASE_LOAD);
        }
        // Earlier rules allowed fills in an outage, and grants above a pending capacity.
        allowanceState.getCapacity().requestCheck();
        // A review reports the minimum powers that earlier summaries lack, and retries the trades that waited for
        // supply.
        nextReviewMillis = Math.min(nextReviewMillis, nowMillis);
        wake();
    }

    private void readOrWriteState(Codec codec) {
        horizon.readOrWriteFields(codec);
        allowanceState.readOrWriteFields(codec);
        supply.readOrWriteFields(codec);
        if (codec.hasFieldsOf(4)) {
            operatorState.readOrWriteFields(codec);
        } else {
            operatorState.completeUpgrade(allowanceState.getCapacity(), supply);
        }
        corrections.readOrWriteFields(codec);
        quotes.readOrWriteFields(codec);
        allocator.readOrWriteFields(codec);
        open = codec.readOrWriteField(open);
        wakeMillis = codec.readOrWriteField(wakeMillis);
        nextScanMillis = codec.readOrWriteField(nextScanMillis);
        nextReviewMillis = codec.readOrWriteField(nextReviewMillis);
        if (codec.hasFieldsOf(2)) {
            relief.readOrWriteFields(codec);
            mayLackChildren = codec.readOrWriteField(mayLackChildren);
        }
        urgent = !codec.hasFieldsOf(4) || codec.readOrWriteField(urgent);
        if (codec.hasFieldsOf(5) && allowanceState.isRetired()) {
            retirementMillis = codec.readOrWriteField(retirementMillis);
        }
    }
}
