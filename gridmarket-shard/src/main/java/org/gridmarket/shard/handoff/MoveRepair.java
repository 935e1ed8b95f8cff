package org.gridmarket.shard.handoff;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.MarketImport;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.protocol.control.LostStay;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.control.StaySelection;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.log.HandoffPackage;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.protocol.v1.log.HandoffProgress.Phase;
import org.gridmarket.protocol.v1.log.HandoffState;
import org.gridmarket.protocol.v1.log.MoveRecord;
import org.gridmarket.protocol.v1.log.RecoveredRecords;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
import org.gridmarket.protocol.v1.log.RetainedCopyChange;

/** Repairs the moves that a forced recovery has removed from the log of their source or their destination. */
final class MoveRepair {
    private final MarketShard markets;
    private final HandoffOutput output;
    private final MarketTransfers transfers;
    private final MoveSettlement settlement;
    private final Set<String> incompleteMarketIds;
    private long maxLostMoveId;
    private int recoveryEpoch;
    RecoveredRecords recoveredRecords;

    MoveRepair(
            HandoffState state,
            MarketShard markets,
            HandoffOutput output,
            MarketTransfers transfers,
            MoveSettlement settlement) {
        this.markets = markets;
        this.output = output;
        this.transfers = transfers;
        this.settlement = settlement;
        incompleteMarketIds = new TreeSet<>(state.getIncompleteMarketIdsList());
        maxLostMoveId = state.getMaxLostMoveId();
        recoveryEpoch = state.getRecoveryEpoch();
        recoveredRecords = state.getRecoveredRecords();
    }

    void addToState(HandoffState.Builder state) {
        state.setMaxLostMoveId(maxLostMoveId)
                .setRecoveryEpoch(recoveryEpoch)
                .addAllIncompleteMarketIds(incompleteMarketIds);
        if (recoveredRecords.getEpochId() != 0) {
            state.setRecoveredRecords(recoveredRecords);
        }
    }

    List<String> listIncompleteMarketIds() {
        return List.copyOf(incompleteMarketIds);
    }

    long getLastKnownMoveId(HandoffProgress progress) {
        return Math.max(progress.getMoveId() - (progress.getPhase() == Phase.OPEN ? 1 : 0), maxLostMoveId);
    }

    StaySelection selectLostDepartures(int shardId, HandoffProgress progress) {
        return StaySelection.newBuilder()
                .setSourceShardId(shardId)
                .setAfterMoveId(getLastKnownMoveId(progress))
                .setFromMillis(settlement.getCurrentSlotStart())
                .build();
    }

    void repairDepartures(RecoveryPlan plan, int epoch, HandoffProgress progress) {
        recoveryEpoch = epoch;
        transfers.getHistories().beginEpoch(plan.getEpochId());
        plan.getLostDeparturesList().forEach(move -> repairDeparture(move, plan, progress));
        maxLostMoveId = Math.max(maxLostMoveId, plan.getMaxLostMoveId());
        recoveredRecords = RecoveredRecords.getDefaultInstance();
    }

    private void repairDeparture(MarketMove move, RecoveryPlan plan, HandoffProgress progress) {
        String marketId = move.getMarketIds(0);
        ShardQueries queries = markets.getQueries();
        boolean isHeld = queries.listMarketIds().contains(marketId);
        if (!isHeld && move.getId() <= getLastKnownMoveId(progress)) {
            return;
        }

        List<LostStay> stays = plan.getLostStaysList().stream()
                .filter(stay -> stay.getMarketId().equals(marketId))
                .toList();
        boolean hasLostEvents = false;
        for (LostStay stay : stays) {
            boolean isPresentStay = isHeld
                    && stay.getArrivalMoveId()
                            == transfers.getCopies().describeArrival(marketId).getMoveId();
            long knownEventCount = isPresentStay ? transfers.countEvents(marketId) : stay.getArrivalEventCount();
            hasLostEvents |= knownEventCount != stay.getDepartureEventCount()
                    && recoveredRecords.getEventCountsOrDefault(marketId, -1) < stay.getDepartureEventCount();
            settlement.addGap(stay, isPresentStay, selectLostDepartures(move.getSourceShardId(), progress));
        }
        settlement.settleLostStays(stays);
        if (hasLostEvents) {
            incompleteMarketIds.add(marketId);
        }
        MarketMove repair = move.toBuilder()
                .setIsRepair(true)
                .setHasLostEvents(hasLostEvents)
                .build();
        if (isHeld) {
            transfers.discardMarket(repair, marketId);
        } else {
            // The market both arrived and left in the lost entries.
            output.onMove(MoveRecord.newBuilder().setMove(repair).build());
        }
    }

    /** Discards and reinstates retained packages. The package of the move for which the shard is frozen is not reinstated. */
    void changeRetainedCopies(RetainedCopyChange change, HandoffProgress progress) {
        change.getDiscardedList().forEach(transfers.getCopies()::discardPackage);
        change.getReinstatedList().forEach(copy -> reinstateMarket(copy, change, progress));
    }

    /** Begins the recovery of imported markets if the move {@code moveId} preceded this shard's forced recovery. */
    void recoverLateImport(long moveId, HandoffPackage contents) {
        if (moveId <= maxLostMoveId) {
            beginImportRecovery(
                    contents, recoveryEpoch, transfers.getHistories().getShardEpochId());
        }
    }

    private void reinstateMarket(MarketCopy copy, RetainedCopyChange change, HandoffProgress progress) {
        HandoffPackage retained = transfers.getCopies().findPackage(copy);
        if (retained == null || (progress.getPhase() == Phase.FROZEN && progress.getMoveId() == copy.getMoveId())) {
            return;
        }

        MarketImport marketImport;
        try {
            marketImport = transfers.prepareImport(retained);
        } catch (InvalidInputException exception) {
            // The package stays, and the status reports the market as missing.
            return;
        }
        transfers.commitImport(
                marketImport, markAsRepair(MarketTransfers.addressToSource(retained)), progress.getHasExpiredEvents());
        beginImportRecovery(retained, change.getEpoch(), change.getEpochId());
    }

    /** @param epoch is 0 if an earlier release ran the recovery, or if a peer's disk was rolled back under an override of its gate */
    private void beginImportRecovery(HandoffPackage contents, int epoch, long epochId) {
        transfers.getHistories().beginEpoch(contents.getRecord().getMove().getMarketIdsList(), epochId);
        markets.beginImportRecovery(contents.getRecord().getMove().getMarketIdsList(), Math.max(1, epoch));
        output.onRecovery(markets.getQueries().getMarketMillis());
    }

    private static HandoffPackage markAsRepair(HandoffPackage contents) {
        HandoffPackage.Builder builder = contents.toBuilder();
        builder.getRecordBuilder().getMoveBuilder().setIsRepair(true);
        return builder.build();
    }
}
