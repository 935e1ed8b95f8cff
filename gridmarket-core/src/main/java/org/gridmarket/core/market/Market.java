package org.gridmarket.core.market;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.allowance.Allocator;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.Capacity;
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
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.Command;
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
import org.gridmarket.core.view.Quote;
import org.jspecify.annotations.Nullable;

/**
 * One node of the network as a market. Its {@link Boundary} says what it may do, from the parent's signals or, at a
 * root, from supply. Its {@link Allocator} hands that on, to orders or to children.
 */
final class Market {
    /** A change in the downward half of one tick needs the upward half of the next. */
    private static final int URGENT_TICK_COUNT = 2;

    private List<String> ancestorIds;
    private final ShardContext context;
    private final Horizon horizon;
    private final Boundary boundary;
    private final Supply supply;
    private final OperatorState operatorState;
    private final ClosingCorrections corrections;
    private final QuoteHistory quotes;
    private final Allocator allocator;
    private final @Nullable FeederSupply feederSupply;
    private final ReliefCoordinator relief;
    private final BiConsumer<String, Update> network;
    private final Boundary.PriceListener priceListener = this::applyPriceChange;

    private boolean open;

    /** The market time from which ticks visit this market again. Waking early is harmless. */
    private long wakeMillis;

    /** A copy of {@link Feeder#getNextScanMillis} while the market sleeps, so that polling it costs one cache line. */
    private long nextScanMillis = Long.MAX_VALUE;

    /** A lower bound on {@link Link#getNextSendMillis} while the market sleeps. No snapshot holds it. */
    private long nextHeartbeatMillis;

    /** The number of ticks that visit this feeder even if the shard {@linkplain TickPace defers} work, or until it sleeps. */
    private int urgentTickCount;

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

    Market(NetworkNode node, List<String> ancestorIds, ShardContext context) {
        this.ancestorIds = ancestorIds;
        this.context = context;
        horizon = new Horizon(context.rules, context.clock);
        nextReviewMillis = horizon.getNextReviewMillis();
        boundary = new Boundary(node, ancestorIds.size(), horizon);
        supply = new Supply(boundary);
        operatorState = new OperatorState(horizon);
        corrections = new ClosingCorrections(node.id(), boundary, this::emitPosting, context.output::onSettled);
        quotes = new QuoteHistory(boundary);
        network = (recipientId, update) -> context.send(node.id(), recipientId, update);
        List<String> pathIds = new ArrayList<>(ancestorIds);
        pathIds.add(node.id());
        allocator = node.kind() == NodeKind.FEEDER
                ? new Feeder(pathIds, boundary, quotes, context.workspace, FairSharePolicy::new)
                : new Clearing(boundary, quotes, context.pace, network);
        feederSupply = allocator instanceof Feeder feeder ? feeder.getSupply() : null;
        relief = new ReliefCoordinator(
                boundary,
                allocator,
                allocator instanceof Feeder feeder
                        ? feeder.getReliefExecutor()
                        : ((Clearing) allocator).getReliefExecutor(),
                context.pace);
    }

    NetworkNode getNode() {
        return boundary.getCapacity().getNode();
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
        boundary.setParentId(ancestorIds.get(ancestorIds.size() - 1));
    }

    SwitchState getSwitches() {
        return boundary.getCapacity().getSwitches();
    }

    boolean isInReliefRound() {
        return relief.isInRound();
    }

    /** Sends the changes of {@code link}, which is one of this market's, without waiting for a tick. */
    void flushLink(Link link) {
        link.flush(network);
    }

    /** Connects this market's {@code link} to {@code peerLink} in memory, or disconnects it if {@code peer} is null. */
    void setLocalPeer(Link link, @Nullable Market peer, Link peerLink) {
        link.setLocalPeer(
                peer == null ? null : update -> peer.receive(peerLink, update), peer != null && peer.isFeeder());
        if (link == boundary.getLink()) {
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

    Boundary getBoundary() {
        return boundary;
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
        return boundary.getRecoveryPhase() != RecoveryPhase.NONE;
    }

    long getIdleUntilMillis() {
        if (open && !boundary.isRoot() && boundary.getLink().isRemote()) {
            return 0;
        }
        return open ? Math.min(wakeMillis, context.clock.toMarketMillis(nextScanMillis)) : Long.MAX_VALUE;
    }

    boolean isAwake() {
        return open && wakeMillis <= context.clock.getMarketMillis();
    }

    boolean isUrgent() {
        return urgentTickCount > 0 && isAwake();
    }

    boolean canScan(Predicate<Feeder> canStart) {
        return open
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
        urgentTickCount = URGENT_TICK_COUNT;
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
        refreshPrices();
        context.pace.countCommand();
        Feeder feeder = (Feeder) allocator;
        wakeMillis = Math.min(wakeMillis, feeder.decide(device, command));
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
            Quote.SlotPrice price = boundary.isRoot() ? quotes.findLatestPrice(0) : null;
            if (price != null) {
                context.output.onFinalPrice(getNode().id(), price.startMillis(), price.energyPrice());
            }
            allocator.closeSlot();
            corrections.closeSlot();
            boundary.closeSlot();
            quotes.closeSlot();
            horizon.closeSlot();
        }
        // A review would also move the reduction to the next slot, but without naming it as the cause.
        if (boundary.getCapacity().getMeter().hasReduction()) {
            applyMeasuredExcess();
        }
        if (!horizon.hasReachedGate(0) || horizon.hasCurrentSlotEnded()) {
            review();
        }
        recordExpectedFlow();
    }

    /** Applies the present lead times and rules. */
    void review() {
        prepareForChange();
        horizon.review();
        nextReviewMillis = horizon.getNextReviewMillis();
        boundary.getCapacity().recompute(row -> {}, row -> {});
        allocator.review();
    }

    void open() {
        open = true;
        mayLackChildren = false;
        applyForecastChange(CauseKind.BASE_LOAD);
        allocator.review();
    }

    void setBaseLoad(List<BaseLoad> loads) {
        boundary.getCapacity().setBaseLoad(loads, open);
        applyForecastChange(CauseKind.BASE_LOAD);
    }

    /** A measurement that changes no capacity leaves the market asleep. */
    void acceptMeasurement(long timeMillis, long watts) {
        long nowMillis = context.clock.getMarketMillis();
        Operation.Publication.checkNotFuture("measurement time", timeMillis, nowMillis);
        saveForSnapshot();
        recordExpectedFlow();
        if (!boundary.isRetired()
                && boundary.getCapacity()
                        .getMeter()
                        .acceptMeasurement(
                                timeMillis, watts, nowMillis, context.rules.get(Parameter.DEADBAND_PERMILLE))) {
            applyMeasuredExcess();
        }
    }

    private void applyMeasuredExcess() {
        prepareForChange();
        Capacity capacity = boundary.getCapacity();
        capacity.getCauses()
                .recordChange(
                        CauseKind.MEASUREMENT,
                        Capacity.MEASURED_ROW_COUNT,
                        capacity,
                        allocator,
                        () -> capacity.recomputeMeasuredRows(allocator::invalidate, allocator::applyPartSlotLimits));
    }

    /** Samples the running slot. Commands do not, but each leads to a scan, which does. */
    private void recordExpectedFlow() {
        Capacity capacity = boundary.getCapacity();
        for (int row = 0; row < Horizon.ROWS_PER_SLOT; row++) {
            capacity.getMeter()
                    .recordExpectedFlow(
                            Horizon.toDirection(row),
                            capacity.getBaseWatts(row)
                                    + allocator.getPosition(row)
                                    + getSwitches().sumReservedWatts(row),
                            context.clock.getMarketMillis());
        }
    }

    Supply getSupply() {
        return supply;
    }

    void publishSupply(List<SlotSupply> slots) {
        if (!boundary.isRoot()) {
            throw new InvalidInputException(
                    "node '" + getNode().id() + "' has a parent; supply is published at roots only");
        }
        supply.publish(slots);
        updateSupply();
    }

    private void updateSupply() {
        boolean curvesChanged = supply.updateBoundary(allocator, priceListener);
        if (boundary.isRoot() && !isFeeder()) {
            corrections.updatePeriods(curvesChanged);
        }
    }

    /** Adopts the prices that other feeders of the shard have moved. It must precede anything that trades or quotes. */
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
        boundary.getLink().setOutgoingForecast(boundary.getCapacity().getSubtreeForecast());
        applyCapacityChange(kind);
    }

    void applyCapacityChange(CauseKind kind) {
        Capacity capacity = boundary.getCapacity();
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
            return boundary.getLink();
        }
        return allocator instanceof Clearing clearing ? clearing.findLink(peerId) : null;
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
        if (link != boundary.getLink()) {
            ((Clearing) allocator).receiveSummary(link, update);
            return;
        }
        BitSet changedRows = boundary.receive(update);
        allocator.applySupply(priceListener);
        allocator.invalidateAll(changedRows, update);
        mayHaveSupplyRequest |= update.hasSupplySignal();
        if (link.isRemote()
                || link.isPeerRecovering()
                || link.hasReliefRequest()
                || update.hasPromptRow(changedRows, horizon)) {
            urgentTickCount = URGENT_TICK_COUNT;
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
        int price = boundary.getEnergyPrice(row);
        return RentCurve.isCapped(context.rules, price) || RentCurve.isCapped(context.rules, price - priceChange);
    }

    /** The upward half of a tick. Children on the same shard have already reported. */
    void report() {
        prepareForDeferrableChange();
        if (allocator instanceof Clearing clearing && clearing.collectForecasts()) {
            applyForecastChange(CauseKind.BASE_LOAD_BELOW);
        }
        allocator.report();
        corrections.settleEndedPeriods();
        updateSupply();
        Link link = boundary.getLink();
        boolean forecastComplete = !(allocator instanceof Clearing clearing) || clearing.hasAllForecasts();
        confirmChanges();
        if (isRecovering()) {
            MarketRecovery.continueRecovery(this);
        }
        // A first summary with part of the base load would let the parent grant the rest to a sibling.
        if (!boundary.isRoot() && (forecastComplete || link.hasSent())) {
            link.flush(network);
        }
    }

    private void emitPosting(Posting posting) {
        if (context.output.acceptsPostings()) {
            context.output.onPosting(posting);
        }
    }

    long computeExcessWatts(int row) {
        return boundary.computeExcessWatts(row, allocator);
    }

    private void confirmChanges() {
        Capacity capacity = boundary.getCapacity();
        Link link = boundary.getLink();
        link.setOutgoingHeader(Summary.Header.FORECAST_VERSION, capacity.getForecastVersion());
        long reservedVersion = boundary.isRoot()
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
        urgentTickCount = Math.max(0, urgentTickCount - 1);
        finishVisit();
    }

    /** Does both halves of a tick for a feeder at once, apart from recording its quote. It reports the effects of its signal. */
    void takeTurn() {
        runAllocator();
        report();
        finishVisit();
    }

    /** Does the part of {@link #report} that a feeder never defers. */
    void answerSupplyRound() {
        if (mayHaveSupplyRequest && isAwake() && feederSupply != null) {
            mayHaveSupplyRequest = false;
            if (boundary.getLink().hasSupplyRequest()) {
                prepareForDeferrableChange();
                feederSupply.report();
                boundary.getLink().flush(network);
            }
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
        if (relief.startTick()) {
            context.scheduleRelief(this);
        }
        Capacity capacity = boundary.getCapacity();
        boolean isChangePending = capacity.hasExcess()
                || isRecovering()
                || capacity.getReservedForecastVersion() < capacity.getForecastVersion();
        boolean busy = isChangePending
                || quotes.hasChanges()
                || (!boundary.isRoot() && boundary.getLink().hasUnsentChanges());
        nextHeartbeatMillis = 0;
        wakeMillis = busy ? 0 : allocator.getIdleUntilMillis();
        nextScanMillis = allocator instanceof Feeder feeder ? feeder.getNextScanMillis() : Long.MAX_VALUE;
        if (isChangePending
                || relief.isInRound()
                || getSwitches().getOwnSwitch() != null
                || (allocator instanceof Feeder feeder && feeder.hasUrgentWork())) {
            urgentTickCount = URGENT_TICK_COUNT;
        } else if (!isAwake()) {
            urgentTickCount = 0;
        }
    }

    /** Keeps the link to a parent on another shard alive while the market sleeps. */
    void sendHeartbeat() {
        long nowMillis = context.clock.getRealMillis();
        // A deferred change can have brought the heartbeat forward.
        if ((nextHeartbeatMillis <= nowMillis || (isAwake() && localParent == null)) && open && !boundary.isRoot()) {
            Link link = boundary.getLink();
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
        if (!boundary.isRoot()) {
            boundary.getLink().flushRelief(network);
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
        writer.transfer(getNode().id());
        writer.transfer(getNode().kind().name());
        writer.transfer(new long[] {getNode().importLimitWatts(), getNode().exportLimitWatts()});
        writer.transferList(ancestorIds, "", writer::transfer);
        transferState(writer);
    }

    static Market read(Codec reader, ShardContext context) {
        String id = reader.transfer("");
        NodeKind kind = NodeKind.valueOf(reader.transfer(""));
        long[] limits = reader.transfer(new long[0]);
        List<String> ancestorIds = reader.transferList(List.of(), "", reader::transfer);
        String parentId = ancestorIds.isEmpty() ? null : ancestorIds.get(ancestorIds.size() - 1);
        Market market = new Market(new NetworkNode(id, parentId, kind, limits[0], limits[1]), ancestorIds, context);
        market.transferState(reader);
        if (market.boundary.getCapacity().assumeMissingLoads(reader.getVersion())) {
            market.applyForecastChange(CauseKind.BASE_LOAD);
            market.wake();
        }
        if (reader.getVersion() < 4) {
            // Earlier rules allowed fills in an outage, and grants above a pending capacity.
            market.boundary.getCapacity().requestCheck();
            // A review reports the minimum powers that earlier summaries lack, and retries the trades that waited for
            // supply.
            market.nextReviewMillis = Math.min(market.nextReviewMillis, context.clock.getMarketMillis());
            market.wake();
        }
        return market;
    }

    private void transferState(Codec codec) {
        horizon.transfer(codec);
        boundary.transfer(codec);
        supply.transfer(codec);
        if (codec.getVersion() > 3) {
            operatorState.transfer(codec);
        } else {
            operatorState.completeUpgrade(boundary.getCapacity(), supply);
        }
        corrections.transfer(codec);
        quotes.transfer(codec);
        allocator.transfer(codec);
        open = codec.transfer(open);
        wakeMillis = codec.transfer(wakeMillis);
        nextScanMillis = codec.transfer(nextScanMillis);
        nextReviewMillis = codec.transfer(nextReviewMillis);
        if (codec.getVersion() > 1) {
            relief.transfer(codec);
            mayLackChildren = codec.transfer(mayLackChildren);
        }
        urgentTickCount = codec.getVersion() > 3 ? codec.transfer(urgentTickCount) : URGENT_TICK_COUNT;
    }
}
