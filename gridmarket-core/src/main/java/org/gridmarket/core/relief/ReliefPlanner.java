package org.gridmarket.core.relief;

import java.util.List;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.ReliefCall;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.allowance.ReliefQuote;
import org.gridmarket.core.allowance.ReliefStep;
import org.gridmarket.core.state.Codec;

/**
 * Chooses the steps of a market's own round up to the sale. A row trades only if both sides have committed the same power. If minimum
 * powers leave no such row, the round lists the offers again, for a lower power or with one more price band. If that fails
 * too, a {@link MatchSearch} follows.
 */
final class ReliefPlanner {
    private static final int MAX_ASK_COUNT = 8;
    private static final int MAX_COMMIT_COUNT = 3;

    // By row: the request of the latest ASK step, all that was offered, the part in the chosen bands, and what was bid
    // for that.
    private List<ReliefLot> askedLots = List.of();
    private List<ReliefLot> offeredLots = List.of();
    private List<ReliefLot> pricedLots = List.of();
    private List<ReliefLot> bidLots = List.of();

    private final MatchSearch search;
    private final DemandShift shift;

    private int askCount;
    private int bandCount;
    private int commitCount;

    ReliefPlanner(AllowanceState allowanceState) {
        search = new MatchSearch(allowanceState);
        shift = new DemandShift(allowanceState.getHorizon());
    }

    boolean hasMovedDemand() {
        return shift.hasMovedDemand();
    }

    /** Returns the first step for {@code lots}, which hold each row's excess and highest bid. */
    ReliefCall startRound(int depth, List<ReliefLot> lots, List<ReliefQuote> quotes) {
        shift.startRound(quotes);
        askCount = 0;
        bandCount = 1;
        search.startRound(lots);
        return createAsk(depth, lots);
    }

    private ReliefCall createAsk(int depth, List<ReliefLot> lots) {
        askedLots = lots;
        askCount++;
        commitCount = 0;
        return new ReliefCall(0, ReliefStep.ASK, depth, lots);
    }

    /** Returns the step that follows the reserving step {@code request}, whose response is {@code reservedLots}. */
    ReliefCall planNextStep(ReliefCall request, List<ReliefLot> reservedLots) {
        if (request.exact() && !request.step().isCommitting()) {
            commitCount = 0;
            return request.step() == ReliefStep.ASK
                    ? search.planBid(request, reservedLots)
                    : search.planCommit(request, reservedLots);
        }
        List<ReliefLot> lots = request.sumResponses(reservedLots);
        return switch (request.step()) {
            case ASK -> {
                if (lots.isEmpty() && askCount == 1 && !search.exceedsAny(askedLots)) {
                    yield request.withLots(ReliefStep.SELL, lots);
                }
                offeredLots = lots;
                pricedLots =
                        lots.stream().map(lot -> priceLot(lot, reservedLots)).toList();
                yield request.withLots(
                        ReliefStep.BID, shift.isListing() ? ReliefLot.sumParts(pricedLots, lots) : pricedLots);
            }
            case BID -> {
                bidLots = shift.isListing() ? shift.finishListing(pricedLots, offeredLots, lots) : lots;
                List<ReliefLot> listedLots = shift.startListing(bidLots);
                yield listedLots.isEmpty()
                        ? request.withLots(ReliefStep.COMMIT_ASK, bidLots)
                        : request.withLots(ReliefStep.ASK, listedLots);
            }
            case COMMIT_ASK -> request.withLots(ReliefStep.COMMIT_BID, lots);
            case COMMIT_BID -> planSale(request, lots);
            case RECALL, SELL, BUY, CLOSE ->
                throw new IllegalArgumentException("step " + request.step() + " reserves nothing");
        };
    }

    /** Returns the offers of {@code lot} in the cheapest {@link #bandCount} price bands, at the highest of their asks. */
    private ReliefLot priceLot(ReliefLot lot, List<ReliefLot> sortedOffers) {
        int remainingBandCount = bandCount;
        long bandEndCost = Long.MIN_VALUE;
        int cost = 0;
        long watts = 0;
        for (ReliefLot offer : sortedOffers) {
            if (offer.rowId() != lot.rowId()) {
                continue;
            }
            int askCost = -offer.priority();
            if (askCost > bandEndCost) {
                if (remainingBandCount-- == 0) {
                    break;
                }
                bandEndCost = (long) askCost + ReliefQuote.PRICE_BAND;
            }
            cost = askCost;
            watts += offer.watts();
        }
        return lot.withCost(Math.min(cost, lot.cost())).withWatts(watts);
    }

    private ReliefCall planSale(ReliefCall request, List<ReliefLot> committedLots) {
        List<ReliefLot> matchedLots =
                committedLots.stream().filter(request.lots()::contains).toList();
        commitCount++;
        if (matchedLots.size() < committedLots.size() && commitCount < MAX_COMMIT_COUNT) {
            return request.withLots(ReliefStep.COMMIT_ASK, committedLots);
        }
        if (!matchedLots.isEmpty()) {
            return request.withLots(ReliefStep.SELL, matchedLots);
        }
        if (request.exact()) {
            return search.planRetry(request);
        }
        List<ReliefLot> retriedLots = askCount < MAX_ASK_COUNT ? prepareRetry() : List.of();
        return retriedLots.isEmpty() ? search.planNextRow(request) : createAsk(request.depth(), retriedLots);
    }

    /** Returns the rows whose bids are below the offers' minimum or, with one more band, the rows that have dearer offers. */
    private List<ReliefLot> prepareRetry() {
        List<ReliefLot> reducedLots = ReliefLot.mapWatts(askedLots, lot -> {
            long bidWatts = ReliefLot.findWatts(bidLots, lot.rowId());
            return bidWatts < ReliefLot.findWatts(pricedLots, lot.rowId()) ? bidWatts : 0;
        });
        if (!reducedLots.isEmpty()) {
            return reducedLots;
        }
        bandCount++;
        List<ReliefLot> dearerLots = ReliefLot.subtractLots(offeredLots, pricedLots);
        return ReliefLot.mapWatts(
                askedLots,
                lot -> ReliefLot.findWatts(dearerLots, lot.rowId()) > 0
                                && ReliefLot.findWatts(bidLots, lot.rowId()) == 0
                        ? lot.watts()
                        : 0);
    }

    void readOrWriteFields(Codec codec) {
        askedLots = ReliefLot.readOrWriteLots(codec, askedLots);
        offeredLots = ReliefLot.readOrWriteLots(codec, offeredLots);
        pricedLots = ReliefLot.readOrWriteLots(codec, pricedLots);
        bidLots = ReliefLot.readOrWriteLots(codec, bidLots);
        askCount = codec.readOrWriteField(askCount);
        bandCount = codec.readOrWriteField(bandCount);
        commitCount = codec.readOrWriteField(commitCount);
        search.readOrWriteFields(codec);
        shift.readOrWriteFields(codec);
    }
}
