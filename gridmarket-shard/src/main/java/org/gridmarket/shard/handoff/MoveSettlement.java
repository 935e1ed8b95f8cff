package org.gridmarket.shard.handoff;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.MarketViewCodec;
import org.gridmarket.protocol.control.LostStay;
import org.gridmarket.protocol.control.StaySelection;
import org.gridmarket.protocol.v1.ViewProto;
import org.gridmarket.protocol.v1.log.HandoffState;
import org.gridmarket.protocol.v1.log.SettlementGap;

/** The part of a shard's settlement that its ledgers lack: the adjustments for moved ledgers, and the postings that a recovery lost. */
final class MoveSettlement {
    private final MarketShard markets;
    private final HandoffOutput output;
    private final SettlementAdjustments adjustments = new SettlementAdjustments();
    private final SettlementGaps gaps;

    MoveSettlement(HandoffState state, MarketShard markets, HandoffOutput output) {
        this.markets = markets;
        this.output = output;
        adjustments.addRows(state.getSettlementAdjustmentsList());
        gaps = new SettlementGaps(state);
    }

    void addToState(HandoffState.Builder state) {
        state.addAllSettlementGaps(gaps.listGaps())
                .addAllSettlementAdjustments(encodeRows(adjustments.listRows(0, Long.MAX_VALUE)));
    }

    SettlementAdjustments getAdjustments() {
        return adjustments;
    }

    SettlementGaps getGaps() {
        return gaps;
    }

    void settleEndedSlots() {
        adjustments.settleBefore(getCurrentSlotStart(), output);
    }

    long getCurrentSlotStart() {
        return computeSlotStart(markets.getQueries().getMarketMillis());
    }

    /** @param isPresentStay whether the shard's copy of the market has the first postings of {@code stay} */
    void addGap(LostStay stay, boolean isPresentStay, StaySelection selection) {
        ShardQueries queries = markets.getQueries();
        // The second slot covers a destination whose clock was behind.
        long toMillis = stay.getDepartureMillis()
                + TimeUnit.HOURS.toMillis(queries.getParameters().get(Parameter.HORIZON_HOURS))
                + 2 * queries.getParameters().getSlotMillis();
        SettlementGap.Builder gap = SettlementGap.newBuilder()
                .setMarketId(stay.getMarketId())
                .setFromMillis(getCurrentSlotStart())
                .setToMillis(computeSlotStart(toMillis))
                .setDepartureMoveId(stay.getDepartureMoveId())
                .setSelection(selection);
        if (isPresentStay || stay.getArrivalMoveId() == 0) {
            gap.setKnownRows(MarketHistories.encodeRows(isPresentStay ? listOpenRows(stay.getMarketId()) : List.of()));
        }
        gaps.addGap(gap.build());
    }

    void settleLostStays(List<LostStay> stays) {
        List<ViewProto.SettlementRow> rows = gaps.closeGaps(stays);
        rows.stream().map(MarketViewCodec::decode).forEach(output::onRecoveredPostings);
        adjustments.addRows(rows);
    }

    List<ViewProto.SettlementRow> listOpenRows(String marketId) {
        return encodeRows(markets.getQueries().listLedgerRows(marketId, output.flushSettlement(), Long.MAX_VALUE));
    }

    private long computeSlotStart(long millis) {
        return millis - millis % markets.getQueries().getParameters().getSlotMillis();
    }

    private static List<ViewProto.SettlementRow> encodeRows(List<SettlementRow> rows) {
        return rows.stream().map(MarketViewCodec::encode).toList();
    }
}
