package org.gridmarket.core.relief;

import java.util.Comparator;
import java.util.List;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.ReliefCall;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.allowance.ReliefSelection;
import org.gridmarket.core.allowance.ReliefStep;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.state.Codec;

/**
 * Plans the {@linkplain ReliefCall#exact exact} steps of a round whose best orders do not match. It lists the offers and bids of one
 * row at a time, so that no order is withheld for another row, and finds the lowest price at which some of them do.
 */
final class MatchSearch {
    /** The next round continues with the other rows. */
    private static final int MAX_ROWS_PER_ROUND = 16;

    private static final int MAX_LISTINGS_PER_ROW = 3;

    private final AllowanceState allowanceState;

    /** The most power and the highest bid of the row that is being searched, and of those that follow. */
    private List<ReliefLot> remainingLots = List.of();

    private List<ReliefLot> offers = List.of();
    private long lastRowId;
    private int listingCount;

    MatchSearch(AllowanceState allowanceState) {
        this.allowanceState = allowanceState;
    }

    void startRound(List<ReliefLot> lots) {
        remainingLots = lots.stream()
                .sorted(Comparator.comparing(lot -> lot.rowId() <= lastRowId))
                .limit(MAX_ROWS_PER_ROUND)
                .map(this::addUnusableHeadroom)
                .toList();
    }

    /** The excess deducts headroom from the demand of orders that cannot start on it. The market's own summary has that part. */
    private ReliefLot addUnusableHeadroom(ReliefLot lot) {
        int row = allowanceState.getHorizon().findTradingRow(lot.rowId());
        return lot.withWatts(lot.watts() + allowanceState.getLink().getOutgoing(row, Summary.OVERSIZED));
    }

    /** Returns whether the search lists more power than one of {@code lots}, so that further offers may fit. */
    boolean exceedsAny(List<ReliefLot> lots) {
        return !ReliefLot.subtractLots(remainingLots, lots).isEmpty();
    }

    /** Returns the first step for the next row or, if there is none, the sale of nothing. {@code request} has found no match. */
    ReliefCall planNextRow(ReliefCall request) {
        remainingLots = remainingLots.stream().skip(request.exact() ? 1 : 0).toList();
        offers = List.of();
        if (remainingLots.isEmpty()) {
            return request.withLots(ReliefStep.SELL, List.of());
        }
        lastRowId = remainingLots.get(0).rowId();
        listingCount = 0;
        return planListing(request);
    }

    /** Follows a match that did not commit. A market that lacked the headroom for its offers now lists only those that fit. */
    ReliefCall planRetry(ReliefCall request) {
        return listingCount < MAX_LISTINGS_PER_ROW ? planListing(request) : planNextRow(request);
    }

    private ReliefCall planListing(ReliefCall request) {
        listingCount++;
        return new ReliefCall(
                0, ReliefStep.ASK, request.depth(), List.of(remainingLots.get(0)), true, List.of(), List.of(), false);
    }

    /** Returns the step that lists the bids for the cheapest of {@code sortedOffers}. */
    ReliefCall planBid(ReliefCall request, List<ReliefLot> sortedOffers) {
        offers = sortedOffers;
        if (offers.isEmpty()) {
            return planNextRow(request);
        }
        ReliefLot offered = request.sumResponses(offers).get(0);
        long watts = Math.min(offered.watts(), request.lots().get(0).watts());
        return request.withLots(
                ReliefStep.BID, List.of(offered.withCost(offers.get(0).cost()).withWatts(watts)));
    }

    ReliefCall planCommit(ReliefCall request, List<ReliefLot> bids) {
        ReliefLot lot = request.lots().get(0);
        for (int cost : offers.stream().mapToInt(ReliefLot::cost).distinct().toArray()) {
            List<ReliefLot> eligibleBids =
                    bids.stream().filter(bid -> bid.cost() >= cost).toList();
            if (eligibleBids.isEmpty()) {
                break;
            }
            long watts = ReliefSelection.findMatchingWatts(
                    offers.stream().filter(offer -> offer.cost() <= cost).toList(), eligibleBids, lot.watts());
            if (watts > 0) {
                return request.withLots(
                        ReliefStep.COMMIT_ASK, List.of(lot.withCost(cost).withWatts(watts)));
            }
        }
        return planNextRow(request);
    }

    void readOrWriteFields(Codec codec) {
        remainingLots = ReliefLot.readOrWriteLots(codec, remainingLots);
        offers = ReliefLot.readOrWriteLots(codec, offers);
        lastRowId = codec.readOrWriteField(lastRowId);
        listingCount = codec.readOrWriteField(listingCount);
    }
}
