package org.gridmarket.shard.handoff;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.MarketImport;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.control.LostStay;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.control.StaySelection;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.log.Departure;
import org.gridmarket.protocol.v1.log.HandoffDelivery;
import org.gridmarket.protocol.v1.log.HandoffPackage;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.protocol.v1.log.HandoffProgress.Phase;
import org.gridmarket.protocol.v1.log.HandoffState;
import org.gridmarket.protocol.v1.log.HandoffStep;
import org.gridmarket.protocol.v1.log.RecoveredRecords;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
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
    private final MoveSettlement settlement;
    private final MarketTransfers transfers;
    private final MoveRepair repair;
    private final ImportedMarketIndex importedMarkets;
    private CopiedEventPositions copiedEventPositions;
    private ByteString packageBytes;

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
        settlement = new MoveSettlement(state, markets, output);
        transfers = new MarketTransfers(state, markets, output, settlement);
        repair = new MoveRepair(state, markets, output, transfers, settlement);
        copiedEventPositions = new CopiedEventPositions(state.getCopiedChainsList());
        importedMarkets = new ImportedMarketIndex(state);
        expiryDay = TimeUnit.MILLISECONDS.toDays(markets.getQueries().getMarketMillis());
        packageBytes = state.getPackageBytes();
        progress = state.getProgress();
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
        HandoffState.Builder state = transfers.createState();
        settlement.addToState(state);
        repair.addToState(state);
        return state.setProgress(progress)
                .setArrivals(importedMarkets.captureState())
                .setPackageBytes(packageBytes)
                .addAllCopiedChains(copiedEventPositions.listChains())
                .setMinRoutingVersion(minRoutingVersion)
                .setExpiredBeforeMillis(expiredBeforeMillis)
                .build();
    }

    public ImportedMarketIndex getImportedMarkets() {
        return importedMarkets;
    }

    public MarketHistories getHistories() {
        return transfers.getHistories();
    }

    public List<LostStay> selectStays(StaySelection selection) {
        return getHistories().selectStays(selection, transfers.getCopies().listRetainedHistories());
    }

    /** Returns the departures of a running or retained market, oldest first. */
    public List<Departure> listDepartures(String marketId) {
        return transfers.getCopies().listRetainedHistories().stream()
                .filter(history -> history.getMarketId().equals(marketId))
                .findAny()
                .orElseGet(() -> getHistories().getHistory(marketId))
                .getDeparturesList();
    }

    public SettlementGaps getSettlementGaps() {
        return settlement.getGaps();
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
        return transfers.hasDeparted(marketId);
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
        return settlement.getAdjustments().listRows(fromMillis, toMillis);
    }

    /** Settles the adjustments of the slots that have ended. Call it at the end of each entry. */
    public void settleEndedSlots() {
        long nowMillis = markets.getQueries().getMarketMillis();
        settlement.settleEndedSlots();
        if (TimeUnit.MILLISECONDS.toDays(nowMillis) > expiryDay) {
            expiryDay = TimeUnit.MILLISECONDS.toDays(nowMillis);
            getHistories().expireRows();
        }
    }

    /** Selects the stays whose departures this shard, whose id is {@code shardId}, has not stored. */
    public StaySelection selectLostDepartures(int shardId) {
        return repair.selectLostDepartures(shardId, progress);
    }

    public List<MarketCopy> listCopies() {
        return transfers.getCopies().listCopies(markets.getQueries().listMarketIds());
    }

    /** Returns the departed markets that keep trades of which this shard has lost the events. */
    public List<String> listIncompleteMarketIds() {
        return repair.listIncompleteMarketIds();
    }

    /** Returns an id up to which the shard has stored or repaired its departures. */
    public long getLastKnownMoveId() {
        return repair.getLastKnownMoveId(progress);
    }

    public long countRetainedBytes() {
        return transfers.getCopies().countRetainedBytes() + getHistories().countBytes();
    }

    /** Returns the move for which the shard is frozen, or null. */
    public @Nullable MarketMove findFrozenMove() {
        return isFrozen() ? parsePackage().getRecord().getMove() : null;
    }

    public RecoveredRecords getRecoveredRecords() {
        return repair.recoveredRecords;
    }

    public void setRecoveredRecords(RecoveredRecords records) {
        repair.recoveredRecords = records;
    }

    /** Must precede every other input after a loss of entries, so that an outdated copy of a market emits nothing. */
    public void applyRecoveryPlan(RecoveryPlan plan, int epoch) {
        repair.repairDepartures(plan, epoch, progress);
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
    }

    public void applyStep(HandoffStep step) {
        if (step.hasRetainedCopies()) {
            repair.changeRetainedCopies(step.getRetainedCopies(), progress);
            return;
        }
        if (step.hasLostStays()) {
            settlement.settleLostStays(step.getLostStays().getStaysList());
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
            importedMarkets.startTransfer(output.getHistoryPosition());
            progress = HandoffProgress.newBuilder().setMoveId(moveId).build();
        }
        return moveId == progress.getMoveId();
    }

    private void endMove(Phase phase, String error) {
        discardTransfer();
        progress = progress.toBuilder().setPhase(phase).setError(error).build();
    }

    private void discardTransfer() {
        copiedEventPositions = new CopiedEventPositions(List.of());
        packageBytes = ByteString.EMPTY;
    }

    private void freezeMarkets(MarketMove move) {
        if (!Set.copyOf(markets.getQueries().listMarketIds()).containsAll(move.getMarketIdsList())) {
            endMove(Phase.FAILED, "the source does not have all of the markets " + move.getMarketIdsList());
            return;
        }
        try {
            markets.prepareDeparture(move.getMarketIdsList());
        } catch (InvalidInputException exception) {
            endMove(Phase.FAILED, String.valueOf(exception.getMessage()));
            return;
        }
        packageBytes = transfers.exportMarkets(move).toByteString();
        progress = progress.toBuilder().setPhase(Phase.FROZEN).build();
    }

    private void receiveDelivery(HandoffDelivery delivery) {
        if (delivery.getFromPosition() != progress.getCopiedPosition()
                || delivery.getFromBlockCursor() != progress.getBlockCursor()
                || !delivery.getFromPartialFile().equals(progress.getPartialFile())
                || delivery.getPackageOffset() != packageBytes.size()) {
            return;
        }
        importedMarkets.receiveBlocks(delivery, output);
        boolean hasExpiredEvents = progress.getHasExpiredEvents() || delivery.getExpiredBeforeMillis() > 0;
        if (delivery.getExpiredBeforeMillis() > expiredBeforeMillis) {
            expiredBeforeMillis = delivery.getExpiredBeforeMillis();
        }
        delivery.getEventsList()
                .forEach(event -> copiedEventPositions.appendEvent(event.toByteArray(), hasExpiredEvents, output));
        packageBytes = packageBytes.concat(
                ByteString.copyFrom(delivery.getPackagePart().asReadOnlyByteBuffer()));
        HandoffProgress.Builder next = progress.toBuilder().clearPartialFile();
        if (delivery.hasToPartialFile()) {
            next.setPartialFile(delivery.getToPartialFile());
        }
        progress = next.setHasExpiredEvents(hasExpiredEvents)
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
            marketImport = transfers.prepareImport(contents);
            marketImport.relinkEvents((deviceId, sequence) ->
                    copiedEventPositions.getLastPosition(deviceId, sequence, progress.getHasExpiredEvents()));
        } catch (InvalidInputException exception) {
            endMove(Phase.FAILED, String.valueOf(exception.getMessage()));
            return;
        }
        transfers.commitImport(marketImport, contents, progress.getHasExpiredEvents());
        repair.recoverLateImport(progress.getMoveId(), contents);
        importedMarkets.completeTransfer(contents.getRecord().getMove());
        endMove(Phase.IMPORTED, "");
    }

    /** Takes the frozen markets back, which the history records as a move from this shard to itself. */
    private void resumeMarkets() {
        HandoffPackage contents = MarketTransfers.addressToSource(parsePackage());
        transfers.commitImport(transfers.prepareImport(contents), contents, progress.getHasExpiredEvents());
    }

    private HandoffPackage parsePackage() {
        try {
            return HandoffPackage.parseFrom(packageBytes);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("the package of move " + progress.getMoveId() + " is malformed", exception);
        }
    }
}
