package org.gridmarket.shard.handoff;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.MarketImport;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.MarketViewCodec;
import org.gridmarket.protocol.control.LostStay;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.control.StaySelection;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.ViewProto;
import org.gridmarket.protocol.v1.log.Departure;
import org.gridmarket.protocol.v1.log.HandoffDelivery;
import org.gridmarket.protocol.v1.log.HandoffPackage;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.protocol.v1.log.HandoffProgress.Phase;
import org.gridmarket.protocol.v1.log.HandoffState;
import org.gridmarket.protocol.v1.log.HandoffStep;
import org.gridmarket.protocol.v1.log.MoveRecord;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
import org.gridmarket.protocol.v1.log.RetainedCopyChange;
import org.gridmarket.protocol.v1.log.SettlementGap;
import org.jspecify.annotations.Nullable;

/**
 * One shard's side of its moves. Only {@link #getProgress}, {@link #hasMovingMarkets} and {@link #getMinRoutingVersion} are thread-safe.
 *
 * <pre>
 * source:       OPEN -freeze-> FROZEN -release-> RELEASED     OPEN -abort-> FAILED, FROZEN -resume-> FAILED
 * destination:  OPEN -deliveries-> IMPORTED or FAILED
 * </pre>
 *
 * <p>A market never has two owners. Its package exists only once the source has committed its removal, and the source
 * resumes only once the destination has committed FAILED, which is final. A shard takes part in one move at a time, and
 * move ids rise, so the id fences off the steps of a deposed leader.
 */
public final class ShardHandoff {
    private static final String LOST_MOVE_ERROR = "a forced recovery of the source interrupted the move";

    private final MarketShard markets;

    private final HandoffOutput output;
    private final Set<String> departedMarketIds;
    private final Set<String> incompleteMarketIds;
    private final SettlementAdjustments adjustments = new SettlementAdjustments();
    private final Arrivals arrivals;
    private final MarketCopies copies;
    private final MarketHistories histories;
    private final SettlementGaps settlementGaps;
    private CopiedChains chains;
    private ByteString packageBytes;
    private long maxLostMoveId;
    private int recoveryEpoch;

    /** The market day of the last entry. */
    private long expiryDay;

    /** Only selects between two kinds of rejection, so it is no part of the replicated state. */
    private volatile boolean lacksRoutedMarket;

    private volatile HandoffProgress progress;
    private volatile long minRoutingVersion;
    private volatile long expiredBeforeMillis;

    public ShardHandoff(HandoffState state, MarketShard markets, HandoffOutput output) {

        this.markets = markets;
        this.output = output;
        departedMarketIds = new TreeSet<>(state.getDepartedMarketIdsList());
        incompleteMarketIds = new TreeSet<>(state.getIncompleteMarketIdsList());
        adjustments.addRows(state.getSettlementAdjustmentsList());
        chains = new CopiedChains(state.getCopiedChainsList());
        arrivals = new Arrivals(state);
        copies = new MarketCopies(state);
        histories = new MarketHistories(state, markets.getQueries());
        expiryDay = TimeUnit.MILLISECONDS.toDays(markets.getQueries().getMarketMillis());
        settlementGaps = new SettlementGaps(state);
        packageBytes = state.getPackageBytes();
        progress = state.getProgress();
        maxLostMoveId = state.getMaxLostMoveId();
        recoveryEpoch = state.getRecoveryEpoch();
        minRoutingVersion = state.getMinRoutingVersion();
        expiredBeforeMillis = state.getExpiredBeforeMillis();
    }

    /** Returns whether {@code step} may void the shard's quotes, so that its entry should also tick. */
    public static boolean needsTick(HandoffStep step) {
        return step.getDelivery().getLast()
                || step.hasResume()
                || step.getRetainedCopies().getReinstatedCount() > 0;
    }

    public HandoffState captureState() {
        return histories
                .addToState(copies.createState())
                .setProgress(progress)
                .setMaxLostMoveId(maxLostMoveId)
                .setRecoveryEpoch(recoveryEpoch)
                .setArrivals(arrivals.captureState())
                .setPackageBytes(packageBytes)
                .addAllCopiedChains(chains.listChains())
                .addAllDepartedMarketIds(departedMarketIds)
                .addAllIncompleteMarketIds(incompleteMarketIds)
                .addAllSettlementGaps(settlementGaps.listGaps())
                .setMinRoutingVersion(minRoutingVersion)
                .setExpiredBeforeMillis(expiredBeforeMillis)
                .addAllSettlementAdjustments(encodeRows(adjustments.listRows(0, Long.MAX_VALUE)))
                .build();
    }

    public Arrivals getArrivals() {
        return arrivals;
    }

    public MarketHistories getHistories() {
        return histories;
    }

    public List<LostStay> selectStays(StaySelection selection) {
        return histories.selectStays(selection, copies.listRetainedHistories());
    }

    public SettlementGaps getSettlementGaps() {
        return settlementGaps;
    }

    public HandoffProgress getProgress() {
        return progress;
    }

    /** Returns whether markets have left this shard that the routing table may still assign to it. */
    public boolean isFrozen() {
        return progress.getPhase() == Phase.FROZEN;
    }

    /** Returns whether an id that this shard lacks may belong to a market in transit, or to one whose lost move awaits its repair. */
    public boolean hasMovingMarkets() {
        return isFrozen() || lacksRoutedMarket;
    }

    public void setLacksRoutedMarket(boolean lacksRoutedMarket) {
        this.lacksRoutedMarket = lacksRoutedMarket;
    }

    /** Returns whether one of {@code routedMarkets} is absent because of a move, and not because it is being added. */
    public boolean lacksMovedMarket(List<MarketAssignment> routedMarkets) {
        Set<String> heldIds = Set.copyOf(markets.getQueries().listMarketIds());
        return routedMarkets.stream()
                .anyMatch(market -> !heldIds.contains(market.getMarket().getId())
                        && (market.hasMove() || hasDeparted(market.getMarket().getId())));
    }

    public boolean hasDeparted(String marketId) {
        return departedMarketIds.contains(marketId);
    }

    /** Returns a routing version from which no table assigns a released market to this shard. */
    public long getMinRoutingVersion() {
        return minRoutingVersion;
    }

    /** Returns a market time before which the sources of moves emitted the events that they no longer had, or 0. */
    public long getExpiredBeforeMillis() {
        return expiredBeforeMillis;
    }

    /** Returns the encoded package, or null unless the shard is frozen for {@code moveId}. */
    public @Nullable ByteString findPackage(long moveId) {
        return isFrozen() && progress.getMoveId() == moveId ? packageBytes : null;
    }

    /** Returns the rows to add to the ledgers' open rows. See {@link SettlementAdjustments}. */
    public List<SettlementRow> listAdjustments(long fromMillis, long toMillis) {
        return adjustments.listRows(fromMillis, toMillis);
    }

    /** Settles the adjustments of the slots that have ended. Call it at the end of each entry. */
    public void settleEndedSlots() {
        long nowMillis = markets.getQueries().getMarketMillis();
        adjustments.settleBefore(computeSlotStart(nowMillis), output);
        if (TimeUnit.MILLISECONDS.toDays(nowMillis) > expiryDay) {
            expiryDay = TimeUnit.MILLISECONDS.toDays(nowMillis);
            histories.expireRows();
        }
    }

    private long computeSlotStart(long millis) {
        return millis - millis % markets.getQueries().getParameters().getSlotMillis();
    }

    /** Selects the stays whose departures this shard, whose id is {@code shardId}, has not stored. */
    public StaySelection selectLostDepartures(int shardId) {
        return StaySelection.newBuilder()
                .setSourceShardId(shardId)
                .setAfterMoveId(getLastKnownMoveId())
                .setFromMillis(computeSlotStart(markets.getQueries().getMarketMillis()))
                .build();
    }

    public List<MarketCopy> listCopies() {
        return copies.listCopies(markets.getQueries().listMarketIds());
    }

    /** Returns the departed markets that keep trades of which this shard has lost the events. */
    public List<String> listIncompleteMarketIds() {
        return List.copyOf(incompleteMarketIds);
    }

    /** Returns an id up to which the shard has stored or repaired its departures. */
    public long getLastKnownMoveId() {
        return Math.max(progress.getMoveId() - (progress.getPhase() == Phase.OPEN ? 1 : 0), maxLostMoveId);
    }

    public long countRetainedBytes() {
        return copies.countRetainedBytes() + histories.countBytes();
    }

    /** Returns the move for which the shard is frozen, or null. */
    public @Nullable MarketMove findFrozenMove() {
        return isFrozen() ? parsePackage().getRecord().getMove() : null;
    }

    /** Must precede every other input after a loss of entries, so that an outdated copy of a market emits nothing. */
    public void applyRecoveryPlan(RecoveryPlan plan, int epoch) {
        recoveryEpoch = epoch;
        histories.beginEpoch(plan.getEpochId());
        plan.getLostDeparturesList().forEach(move -> repairDeparture(move, plan));
        // Whether frozen markets arrived is unknown. If no shard has them, their retained packages are reinstated.
        if (isFrozen()) {
            endMove(Phase.FAILED, LOST_MOVE_ERROR);
        }
        if (plan.getAbortedMoveId() > 0) {
            applyStep(HandoffStep.newBuilder()
                    .setMoveId(plan.getAbortedMoveId())
                    .setAbort(LOST_MOVE_ERROR)
                    .build());
        }

        maxLostMoveId = Math.max(maxLostMoveId, plan.getMaxLostMoveId());
    }

    private void repairDeparture(MarketMove move, RecoveryPlan plan) {
        String marketId = move.getMarketIds(0);
        ShardQueries queries = markets.getQueries();
        boolean isHeld = queries.listMarketIds().contains(marketId);
        if (!isHeld && move.getId() <= getLastKnownMoveId()) {
            return;
        }

        List<LostStay> stays = plan.getLostStaysList().stream()
                .filter(stay -> stay.getMarketId().equals(marketId))
                .toList();
        boolean hasLostEvents = false;
        for (LostStay stay : stays) {
            boolean isPresentStay = isHeld
                    && stay.getArrivalMoveId()
                            == copies.describeArrival(marketId).getMoveId();
            long knownEventCount = isPresentStay ? countEvents(marketId) : stay.getArrivalEventCount();
            hasLostEvents |= knownEventCount != stay.getDepartureEventCount();
            settlementGaps.addGap(describeGap(stay, isPresentStay, move.getSourceShardId()));
        }
        settleLostStays(stays);
        if (hasLostEvents) {
            incompleteMarketIds.add(marketId);
        }
        MarketMove repair = move.toBuilder()
                .setIsRepair(true)
                .setHasLostEvents(hasLostEvents)
                .build();
        if (isHeld) {
            removeMarkets(createMarketPackage(repair, marketId));
        } else {
            // The market both arrived and left in the lost entries.
            output.onMove(MoveRecord.newBuilder().setMove(repair).build());
        }
    }

    /** @param isPresentStay whether the shard's copy of the market has the first postings of {@code stay} */
    private SettlementGap describeGap(LostStay stay, boolean isPresentStay, int shardId) {
        ShardQueries queries = markets.getQueries();
        // The second slot covers a destination whose clock was behind.
        long toMillis = stay.getDepartureMillis()
                + TimeUnit.HOURS.toMillis(queries.getParameters().get(Parameter.HORIZON_HOURS))
                + 2 * queries.getParameters().getSlotMillis();
        SettlementGap.Builder gap = SettlementGap.newBuilder()
                .setMarketId(stay.getMarketId())
                .setFromMillis(computeSlotStart(queries.getMarketMillis()))
                .setToMillis(computeSlotStart(toMillis))
                .setDepartureMoveId(stay.getDepartureMoveId())
                .setSelection(selectLostDepartures(shardId));
        if (isPresentStay || stay.getArrivalMoveId() == 0) {
            gap.setKnownRows(MarketHistories.encodeRows(isPresentStay ? listOpenRows(stay.getMarketId()) : List.of()));
        }
        return gap.build();
    }

    private void settleLostStays(List<LostStay> stays) {
        List<ViewProto.SettlementRow> rows = settlementGaps.closeGaps(stays);
        rows.stream().map(MarketViewCodec::decode).forEach(output::onRecoveredPostings);
        adjustments.addRows(rows);
    }

    private List<ViewProto.SettlementRow> listOpenRows(String marketId) {
        return encodeRows(markets.getQueries().listLedgerRows(marketId, output.flushSettlement(), Long.MAX_VALUE));
    }

    private long countEvents(String marketId) {
        return markets.getQueries().summarizeEventCounts(marketId).getSum();
    }

    public void applyStep(HandoffStep step) {
        if (step.hasRetainedCopies()) {
            step.getRetainedCopies().getDiscardedList().forEach(copies::discardPackage);

            step.getRetainedCopies()
                    .getReinstatedList()
                    .forEach(copy -> reinstateMarket(copy, step.getRetainedCopies()));
            return;
        }
        if (step.hasLostStays()) {
            settleLostStays(step.getLostStays().getStaysList());
            return;
        }
        if (!joinMove(step.getMoveId())) {
            return;
        }
        boolean isOpen = progress.getPhase() == Phase.OPEN;
        if (isOpen && step.hasFreeze()) {
            freezeMarkets(step.getFreeze());
        } else if (isOpen && step.hasDelivery()) {
            receiveDelivery(step.getDelivery());
        } else if (isOpen && step.hasAbort()) {
            endMove(Phase.FAILED, step.getAbort());
        } else if (isFrozen() && step.hasRelease()) {
            minRoutingVersion = step.getRelease();
            endMove(Phase.RELEASED, "");
        } else if (isFrozen() && step.hasResume()) {
            resumeMarkets();
            endMove(Phase.FAILED, step.getResume());
        }
    }

    /** Replaces a step that made the engine throw. The move fails if it still can, so that the step is not repeated. */
    public void skipStep(HandoffStep step) {
        if (joinMove(step.getMoveId()) && progress.getPhase() == Phase.OPEN) {
            endMove(Phase.FAILED, "a step of the move caused an internal error");
        }
    }

    private boolean joinMove(long moveId) {
        if (moveId > progress.getMoveId() && !isFrozen()) {
            discardTransfer();
            arrivals.startTransfer(output.getHistoryPosition());
            progress = HandoffProgress.newBuilder().setMoveId(moveId).build();
        }
        return moveId == progress.getMoveId();
    }

    private void endMove(Phase phase, String error) {
        discardTransfer();
        progress = progress.toBuilder().setPhase(phase).setError(error).build();
    }

    private void discardTransfer() {
        chains = new CopiedChains(List.of());
        packageBytes = ByteString.EMPTY;
    }

    private void freezeMarkets(MarketMove move) {
        if (!Set.copyOf(markets.getQueries().listMarketIds()).containsAll(move.getMarketIdsList())) {
            endMove(Phase.FAILED, "the source does not have all of the markets " + move.getMarketIdsList());
            return;
        }
        if (!markets.prepareDeparture(move.getMarketIdsList())) {
            // The move stays open, and its driver repeats the step.
            return;
        }
        List<HandoffPackage> marketPackages = move.getMarketIdsList().stream()
                .map(marketId -> createMarketPackage(move, marketId))
                .toList();
        marketPackages.forEach(copies::retainPackage);
        HandoffPackage contents = createPackage(marketPackages);
        removeMarkets(contents);
        packageBytes = contents.toByteString();
        progress = progress.toBuilder().setPhase(Phase.FROZEN).build();
    }

    private void removeMarkets(HandoffPackage contents) {
        MarketMove move = contents.getRecord().getMove();
        move.getMarketIdsList().forEach(markets::removeMarket);
        move.getMarketIdsList().forEach(histories::removeMarket);
        departedMarketIds.addAll(move.getMarketIdsList());
        adjustments.addRows(contents.getOpenRowsList());
        output.onMove(contents.getRecord());
    }

    private static HandoffPackage createPackage(List<HandoffPackage> marketPackages) {
        HandoffPackage.Builder contents = HandoffPackage.newBuilder();
        // A merge concatenates the repeated fields, and the packages agree in all others.
        marketPackages.forEach(contents::mergeFrom);
        return contents.build();
    }

    private HandoffPackage createMarketPackage(MarketMove move, String marketId) {
        ShardQueries queries = markets.getQueries();
        long settledBeforeMillis = output.flushSettlement();
        HandoffPackage.Builder contents = HandoffPackage.newBuilder()
                .setSettledBeforeMillis(settledBeforeMillis)
                .addMarkets(UnsafeByteOperations.unsafeWrap(markets.encodeMarket(marketId)))
                .addAllOpenRows(listOpenRows(marketId));
        contents.addHistories(histories.appendDeparture(
                marketId,
                Departure.newBuilder()
                        .setMoveId(move.getId())
                        .setSourceShardId(move.getSourceShardId())
                        .setArrivalMoveId(copies.describeArrival(marketId).getMoveId())
                        .setTimeMillis(queries.getMarketMillis())
                        .setEventCount(countEvents(marketId))
                        .setOpenRows(MarketHistories.encodeRows(contents.getOpenRowsList()))
                        .setSettledBeforeMillis(settledBeforeMillis)
                        .build()));
        contents.getRecordBuilder()
                .setMove(move.toBuilder()
                        .clearMarketIds()
                        .addMarketIds(marketId)
                        .setSourcePosition(output.getShiftedHistoryOffset()))
                .setQuoteVersion(queries.getQuoteVersion())
                .addPathsBuilder()
                .addAllMarketIds(queries.listAncestorIds(marketId))
                .addMarketIds(marketId);
        return contents.build();
    }

    private void receiveDelivery(HandoffDelivery delivery) {
        if (delivery.getFromPosition() != progress.getCopiedPosition()
                || delivery.getFromBlockCursor() != progress.getBlockCursor()
                || delivery.getPackageOffset() != packageBytes.size()) {
            return;
        }
        arrivals.receiveBlocks(delivery, output);
        boolean hasExpiredEvents = progress.getHasExpiredEvents() || delivery.getExpiredBeforeMillis() > 0;
        if (delivery.getExpiredBeforeMillis() > expiredBeforeMillis) {
            expiredBeforeMillis = delivery.getExpiredBeforeMillis();
        }
        delivery.getEventsList().forEach(event -> chains.appendEvent(event.toByteArray(), hasExpiredEvents, output));
        packageBytes = packageBytes.concat(
                ByteString.copyFrom(delivery.getPackagePart().asReadOnlyByteBuffer()));
        progress = progress.toBuilder()
                .setHasExpiredEvents(hasExpiredEvents)
                .setCopiedPosition(delivery.getToPosition())
                .setBlockCursor(delivery.getToBlockCursor())
                .setPackageLength(packageBytes.size())
                .build();
        if (delivery.getLast()) {
            importMarkets();
        }
    }

    private void importMarkets() {
        HandoffPackage contents = parsePackage();
        MarketImport marketImport;
        try {
            marketImport = prepareImport(contents);
            marketImport.relinkEvents(
                    (deviceId, sequence) -> chains.getLastPosition(deviceId, sequence, progress.getHasExpiredEvents()));
        } catch (InvalidInputException exception) {
            endMove(Phase.FAILED, String.valueOf(exception.getMessage()));
            return;
        }
        commitImport(marketImport, contents);

        if (progress.getMoveId() <= maxLostMoveId) {
            beginImportRecovery(contents, recoveryEpoch, histories.getShardEpochId());
        }
        arrivals.completeTransfer(contents.getRecord().getMove());
        endMove(Phase.IMPORTED, "");
    }

    /** Takes the frozen markets back, which the history records as a move from this shard to itself. */
    private void resumeMarkets() {
        HandoffPackage contents = addressToSource(parsePackage());
        commitImport(prepareImport(contents), contents);
    }

    private void reinstateMarket(MarketCopy copy, RetainedCopyChange change) {
        HandoffPackage retained = copies.findPackage(copy);
        if (retained == null || findPackage(copy.getMoveId()) != null) {
            return;
        }

        MarketImport marketImport;
        try {
            marketImport = prepareImport(retained);
        } catch (InvalidInputException exception) {
            // The package stays, and the status reports the market as missing.
            return;
        }
        commitImport(marketImport, markAsRepair(addressToSource(retained)));
        beginImportRecovery(retained, change.getEpoch(), change.getEpochId());
    }

    /** @param epoch is 0 if an earlier release ran the recovery, or if a peer's disk was rolled back under an override of its gate */
    private void beginImportRecovery(HandoffPackage contents, int epoch, long epochId) {
        histories.beginEpoch(contents.getRecord().getMove().getMarketIdsList(), epochId);
        markets.beginImportRecovery(contents.getRecord().getMove().getMarketIdsList(), Math.max(1, epoch));
        output.onRecovery(markets.getQueries().getMarketMillis());
    }

    private static HandoffPackage addressToSource(HandoffPackage contents) {
        HandoffPackage.Builder builder = contents.toBuilder();
        MarketMove.Builder move = builder.getRecordBuilder().getMoveBuilder();
        move.setDestinationShardId(move.getSourceShardId());
        return builder.build();
    }

    private static HandoffPackage markAsRepair(HandoffPackage contents) {
        HandoffPackage.Builder builder = contents.toBuilder();
        builder.getRecordBuilder().getMoveBuilder().setIsRepair(true);
        return builder.build();
    }

    private MarketImport prepareImport(HandoffPackage contents) {
        return markets.prepareImport(
                contents.getMarketsList().stream().map(ByteString::toByteArray).toList());
    }

    private void commitImport(MarketImport marketImport, HandoffPackage contents) {
        // The record precedes the events that the import emits.
        output.onMove(contents.getRecord().toBuilder()
                .setHasExpiredEvents(progress.getHasExpiredEvents())
                .build());
        marketImport.commit();
        MarketMove move = contents.getRecord().getMove();
        move.getMarketIdsList()
                .forEach(marketId -> copies.recordArrival(MarketCopy.newBuilder()
                        .setMarketId(marketId)
                        .setMoveId(move.getId())
                        .setSourceShardId(move.getSourceShardId())
                        .build()));
        histories.addMarkets(contents.getHistoriesList());

        contents.getRecord().getMove().getMarketIdsList().forEach(departedMarketIds::remove);
        adjustments.subtractRows(contents.getOpenRowsList());
        output.raiseSettledBeforeMillis(contents.getSettledBeforeMillis());
    }

    private HandoffPackage parsePackage() {
        try {
            return HandoffPackage.parseFrom(packageBytes);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("the package of move " + progress.getMoveId() + " is malformed", exception);
        }
    }

    private static List<ViewProto.SettlementRow> encodeRows(List<SettlementRow> rows) {
        return rows.stream().map(MarketViewCodec::encode).toList();
    }
}
