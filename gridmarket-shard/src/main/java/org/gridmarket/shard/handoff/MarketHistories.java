package org.gridmarket.shard.handoff;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.protocol.MarketViewCodec;
import org.gridmarket.protocol.control.LostStay;
import org.gridmarket.protocol.control.StaySelection;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.ViewProto;
import org.gridmarket.protocol.v1.log.Departure;
import org.gridmarket.protocol.v1.log.HandoffState;
import org.gridmarket.protocol.v1.log.LedgerRows;
import org.gridmarket.protocol.v1.log.MarketHistory;
import org.gridmarket.protocol.v1.log.MoveRecord;
import org.jspecify.annotations.Nullable;

/**
 * Each running market's departures, with the open ledger rows at each. They move with the market, so whichever shard has it can tell a
 * recovered shard what the market posted there: the difference between the ledgers at two consecutive departures.
 */
public final class MarketHistories {
    /** Half the size limit of a log entry. */
    public static final int MAX_ROW_BYTES = 8 << 20;

    private final ShardQueries queries;
    private final Map<String, MarketHistory> historiesByMarketId = new TreeMap<>();

    /** The history of each market that has never moved, without its id. */
    private MarketHistory defaultHistory;

    MarketHistories(HandoffState state, ShardQueries queries) {
        this.queries = queries;
        defaultHistory =
                MarketHistory.newBuilder().setEpochId(state.getEpochId()).build();
        state.getHistoriesList().forEach(history -> historiesByMarketId.put(history.getMarketId(), history));
    }

    HandoffState.Builder addToState(HandoffState.Builder state) {
        return state.setEpochId(defaultHistory.getEpochId()).addAllHistories(historiesByMarketId.values());
    }

    /** Begins an epoch for every present and future market of the shard, except those that arrive later. */
    void beginEpoch(long epochId) {
        defaultHistory = addEpoch(defaultHistory, epochId);
        beginEpoch(List.copyOf(historiesByMarketId.keySet()), epochId);
    }

    void beginEpoch(List<String> marketIds, long epochId) {
        marketIds.forEach(id -> historiesByMarketId.put(id, addEpoch(getHistory(id), epochId)));
    }

    private static MarketHistory addEpoch(MarketHistory history, long epochId) {
        return history.toBuilder().setEpochId(epochId).build();
    }

    long getShardEpochId() {
        return defaultHistory.getEpochId();
    }

    /** Returns the market's history with {@code departure}, for its package. */
    MarketHistory appendDeparture(String marketId, Departure departure) {
        return expireRows(
                getHistory(marketId).toBuilder().addDepartures(departure).build());
    }

    void addMarkets(List<MarketHistory> histories) {
        histories.forEach(history -> historiesByMarketId.put(history.getMarketId(), expireRows(history)));
    }

    void removeMarket(String marketId) {
        historiesByMarketId.remove(marketId);
    }

    /** Drops the rows that have passed the ledgers' retention. The result depends only on the day. */
    void expireRows() {
        historiesByMarketId.replaceAll((marketId, history) -> expireRows(history));
    }

    long countBytes() {
        return historiesByMarketId.values().stream()
                .mapToLong(MarketHistory::getSerializedSize)
                .sum();
    }

    /** Returns the selected stays of the running markets, and of those in {@code retainedHistories}, whose ledgers cannot be read. */
    List<LostStay> selectStays(StaySelection selection, Collection<MarketHistory> retainedHistories) {
        List<LostStay> stays = new ArrayList<>();
        historiesByMarketId.values().forEach(history -> addStays(history, selection, true, stays));
        retainedHistories.forEach(history -> addStays(history, selection, false, stays));
        if (selection.getStaysCount() > 0) {
            Set<LostStay> keys = Set.copyOf(selection.getStaysList());
            stays.removeIf(stay -> !keys.contains(createKey(stay.getMarketId(), stay.getDepartureMoveId())));
        }
        return limitSize(stays, MAX_ROW_BYTES);
    }

    /** Returns the element of {@link StaySelection#getStaysList} that selects one stay. */
    static LostStay createKey(String marketId, long departureMoveId) {
        return LostStay.newBuilder()
                .setMarketId(marketId)
                .setDepartureMoveId(departureMoveId)
                .build();
    }

    /** Returns {@code stays} without the rows that exceed {@code maxBytes} in total. */
    public static List<LostStay> limitSize(List<LostStay> stays, long maxBytes) {
        List<LostStay> limited = new ArrayList<>();
        long byteCount = 0;
        for (LostStay stay : stays) {
            byteCount += stay.getSerializedSize();
            limited.add(
                    byteCount <= maxBytes
                            ? stay
                            : stay.toBuilder()
                                    .setOmitsRows(true)
                                    .clearDepartureRows()
                                    .clearPostingRows()
                                    .build());
        }
        return limited;
    }

    private void addStays(MarketHistory history, StaySelection selection, boolean isRunning, List<LostStay> stays) {
        String marketId = history.getMarketId();
        Departure arrival = null;
        for (Departure departure : history.getDeparturesList()) {
            if (departure.getSourceShardId() == selection.getSourceShardId()
                    && departure.getMoveId() > selection.getAfterMoveId()) {
                LostStay.Builder stay = LostStay.newBuilder()
                        .setMarketId(marketId)
                        .setArrivalMoveId(departure.getArrivalMoveId())
                        .setArrivalEventCount(arrival == null ? 0 : arrival.getEventCount())
                        .setDepartureMoveId(departure.getMoveId())
                        .setDepartureMillis(departure.getTimeMillis())
                        .setDepartureEventCount(departure.getEventCount());
                LedgerReader ledger = new LedgerReader(isRunning ? marketId : null, departure);
                if (departure.getArrivalMoveId() <= selection.getAfterMoveId()) {
                    ledger.readRows(selection.getFromMillis(), selection.getFromMillis())
                            .ifPresent(stay::setDepartureRows);
                }
                if (arrival != null && departure.getArrivalMoveId() >= selection.getAfterMoveId()) {
                    ledger.readPostingsSince(arrival).ifPresent(stay::setPostingRows);
                }
                if (arrival != null && arrival.hasPath()) {
                    stay.setArrivalRecord(encodeArrival(marketId, arrival, selection.getSourceShardId()));
                } else if (arrival == null && departure.getArrivalMoveId() == 0 && departure.hasPath()) {
                    Departure creation = Departure.newBuilder()
                            .setSourceShardId(departure.getSourceShardId())
                            .setPath(departure.getPath())
                            .build();
                    stay.setArrivalRecord(encodeArrival(marketId, creation, selection.getSourceShardId()));
                }
                stays.add(stay.build());
            }
            arrival = departure;
        }
    }

    private static ByteString encodeArrival(String marketId, Departure arrival, int shardId) {
        MarketMove.Builder move = MarketMove.newBuilder()
                .setId(arrival.getMoveId())
                .addMarketIds(marketId)
                .setSourceShardId(arrival.getSourceShardId())
                .setDestinationShardId(shardId)
                .setSourcePosition(arrival.getSourcePosition())
                .setIsRepair(true);
        return MoveRecord.newBuilder()
                .setMove(move)
                .addPaths(arrival.getPath())
                .build()
                .toByteString();
    }

    /** Reads a market's ledger as it was at a departure. The slots that had closed by then are final, so the running market has their rows. */
    private final class LedgerReader {
        private final @Nullable String runningMarketId;
        private final Departure departure;

        LedgerReader(@Nullable String runningMarketId, Departure departure) {
            this.runningMarketId = runningMarketId;
            this.departure = departure;
        }

        /** @param firstRowMillis no slot from {@code fromMillis} until this time has a row */
        Optional<ByteString> readRows(long fromMillis, long firstRowMillis) {
            long toMillis = departure.getSettledBeforeMillis();
            if (!departure.hasOpenRows()) {
                return Optional.empty();
            }
            if (fromMillis >= toMillis) {
                return Optional.of(departure.getOpenRows());
            }
            if (runningMarketId == null || firstRowMillis < computeRetentionStart()) {
                return Optional.empty();
            }
            List<ViewProto.SettlementRow> closedRows =
                    queries.listLedgerRows(runningMarketId, fromMillis, toMillis).stream()
                            .map(MarketViewCodec::encode)
                            .toList();
            return Optional.of(encodeRows(closedRows).concat(departure.getOpenRows()));
        }

        Optional<ByteString> readPostingsSince(Departure arrival) {
            long slotMillis = queries.getParameters().getSlotMillis();
            return readRows(arrival.getSettledBeforeMillis(), arrival.getTimeMillis() - slotMillis)
                    .filter(rows -> arrival.hasOpenRows())
                    .map(rows -> encodeRows(SettlementAdjustments.computeDifference(
                            parseRows(rows), parseRows(arrival.getOpenRows()))));
        }
    }

    private MarketHistory expireRows(MarketHistory history) {
        MarketHistory.Builder expired = history.toBuilder();
        for (int index = 0; index < history.getDeparturesCount(); index++) {
            Departure departure = history.getDepartures(index);
            if (departure.hasOpenRows() && departure.getTimeMillis() < computeRetentionStart()) {
                expired.setDepartures(index, departure.toBuilder().clearOpenRows());
            }
        }
        return expired.build();
    }

    /** A ledger keeps whole days. */
    private long computeRetentionStart() {
        long today = TimeUnit.MILLISECONDS.toDays(queries.getMarketMillis());
        return TimeUnit.DAYS.toMillis(today - queries.getParameters().get(Parameter.SETTLEMENT_RETENTION_DAYS));
    }

    public MarketHistory getHistory(String marketId) {
        MarketHistory history = historiesByMarketId.get(marketId);
        return history != null
                ? history
                : defaultHistory.toBuilder().setMarketId(marketId).build();
    }

    static ByteString encodeRows(List<ViewProto.SettlementRow> rows) {
        return LedgerRows.newBuilder().addAllRows(rows).build().toByteString();
    }

    static List<ViewProto.SettlementRow> parseRows(ByteString rows) {
        try {
            return LedgerRows.parseFrom(rows).getRowsList();
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("the ledger rows of a departure are malformed", exception);
        }
    }
}
