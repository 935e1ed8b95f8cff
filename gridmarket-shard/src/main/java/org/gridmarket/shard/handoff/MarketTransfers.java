package org.gridmarket.shard.handoff;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.gridmarket.core.market.MarketImport;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.log.Departure;
import org.gridmarket.protocol.v1.log.HandoffPackage;
import org.gridmarket.protocol.v1.log.HandoffState;
import org.gridmarket.protocol.v1.log.MoveRecord;

/** Takes markets out of a shard as packages and imports them, together with their settlement and their record of moves. */
final class MarketTransfers {
    private final MarketShard markets;
    private final HandoffOutput output;
    private final MoveSettlement settlement;
    private final MarketCopies copies;
    private final MarketHistories histories;
    private final Set<String> departedMarketIds;

    MarketTransfers(HandoffState state, MarketShard markets, HandoffOutput output, MoveSettlement settlement) {
        this.markets = markets;
        this.output = output;
        this.settlement = settlement;
        copies = new MarketCopies(state);
        histories = new MarketHistories(state, markets.getQueries());
        departedMarketIds = new TreeSet<>(state.getDepartedMarketIdsList());
    }

    HandoffState.Builder createState() {
        return histories.addToState(copies.createState()).addAllDepartedMarketIds(departedMarketIds);
    }

    MarketCopies getCopies() {
        return copies;
    }

    MarketHistories getHistories() {
        return histories;
    }

    boolean hasDeparted(String marketId) {
        return departedMarketIds.contains(marketId);
    }

    /** Removes the markets of {@code move}, retains a package of each, and returns one package of all. */
    HandoffPackage exportMarkets(MarketMove move) {
        List<HandoffPackage> marketPackages = move.getMarketIdsList().stream()
                .map(marketId -> createMarketPackage(move, marketId))
                .toList();
        marketPackages.forEach(copies::retainPackage);
        HandoffPackage contents = createPackage(marketPackages);
        removeMarkets(contents);
        return contents;
    }

    /** Removes an outdated copy of a market, and retains no package. */
    void discardMarket(MarketMove move, String marketId) {
        removeMarkets(createMarketPackage(move, marketId));
    }

    MarketImport prepareImport(HandoffPackage contents) {
        return markets.prepareImport(
                contents.getMarketsList().stream().map(ByteString::toByteArray).toList());
    }

    void commitImport(MarketImport marketImport, HandoffPackage contents, boolean hasExpiredEvents) {
        // The record precedes the events that the import emits.
        output.onMove(contents.getRecord().toBuilder()
                .setHasExpiredEvents(hasExpiredEvents)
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
        settlement.getAdjustments().subtractRows(contents.getOpenRowsList());
        output.raiseSettledBeforeMillis(contents.getSettledBeforeMillis());
    }

    static HandoffPackage addressToSource(HandoffPackage contents) {
        HandoffPackage.Builder builder = contents.toBuilder();
        MarketMove.Builder move = builder.getRecordBuilder().getMoveBuilder();
        move.setDestinationShardId(move.getSourceShardId());
        return builder.build();
    }

    long countEvents(String marketId) {
        return markets.getQueries().countEvents(marketId);
    }

    private void removeMarkets(HandoffPackage contents) {
        MarketMove move = contents.getRecord().getMove();
        move.getMarketIdsList().forEach(markets::removeMarket);
        move.getMarketIdsList().forEach(histories::removeMarket);
        departedMarketIds.addAll(move.getMarketIdsList());
        settlement.getAdjustments().addRows(contents.getOpenRowsList());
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
                .addAllOpenRows(settlement.listOpenRows(marketId));
        MoveRecord.Path path = MoveRecord.Path.newBuilder()
                .addAllMarketIds(queries.listAncestorIds(marketId))
                .addMarketIds(marketId)
                .build();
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
                        .setSourcePosition(output.getShiftedHistoryOffset())
                        .setPath(path)
                        .build()));
        contents.getRecordBuilder()
                .setMove(move.toBuilder()
                        .clearMarketIds()
                        .addMarketIds(marketId)
                        .setSourcePosition(output.getShiftedHistoryOffset()))
                .setQuoteVersion(queries.getQuoteVersion())
                .addPaths(path);
        return contents.build();
    }
}
