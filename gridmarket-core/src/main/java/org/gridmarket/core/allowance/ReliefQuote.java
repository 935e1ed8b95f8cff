package org.gridmarket.core.allowance;

import java.util.List;
import org.gridmarket.core.state.Codec;

/**
 * The best offers of relief and bids for it in one row of a subtree. Costs are prices, negated in an export row. Lists of
 * quotes are sorted by {@code rowId}.
 *
 * @param askCost the lowest ask
 * @param maxAskCost the highest ask within {@link #PRICE_BAND} of the lowest
 * @param askWatts the power offered up to {@code maxAskCost}
 * @param bidCost the highest limit of an order that needs relief
 * @param bidRank the highest rank of such an order
 */
public record ReliefQuote(
        long rowId, int askCost, int maxAskCost, long askWatts, int bidCost, int bidRank, long bidWatts) {
    /** Asks this close to the lowest trade in one round, at one price. No offer can raise another's price by more. */
    public static final int PRICE_BAND = 500;

    public static ReliefQuote ofAsk(long rowId, int cost, long watts) {
        return new ReliefQuote(rowId, cost, cost, watts, Integer.MIN_VALUE, 0, 0);
    }

    public static ReliefQuote ofBid(long rowId, int cost, int rank, long watts) {
        return new ReliefQuote(rowId, Integer.MAX_VALUE, Integer.MAX_VALUE, 0, cost, rank, watts);
    }

    public boolean isCrossed() {
        return askWatts > 0 && bidWatts > 0 && askCost <= bidCost;
    }

    /** Returns the quote of both sets of orders. */
    public ReliefQuote mergeWith(ReliefQuote other) {
        if (other.askCost < askCost) {
            return other.mergeWith(this);
        }
        long bandEndCost = (long) askCost + PRICE_BAND;
        boolean inBand = other.askCost <= bandEndCost;
        return new ReliefQuote(
                rowId,
                askCost,
                inBand
                        ? Math.max(maxAskCost, other.maxAskCost <= bandEndCost ? other.maxAskCost : other.askCost)
                        : maxAskCost,
                inBand ? askWatts + other.askWatts : askWatts,
                Math.max(bidCost, other.bidCost),
                Math.max(bidRank, other.bidRank),
                bidWatts + other.bidWatts);
    }

    public ReliefQuote limitWatts(long maxAskWatts, long maxBidWatts) {
        return new ReliefQuote(
                rowId,
                maxAskWatts > 0 ? askCost : Integer.MAX_VALUE,
                maxAskWatts > 0 ? maxAskCost : Integer.MAX_VALUE,
                Math.max(0, Math.min(askWatts, maxAskWatts)),
                maxBidWatts > 0 ? bidCost : Integer.MIN_VALUE,
                maxBidWatts > 0 ? bidRank : 0,
                Math.max(0, Math.min(bidWatts, maxBidWatts)));
    }

    public static List<ReliefQuote> readOrWriteQuotes(Codec codec, List<ReliefQuote> quotes) {
        return codec.readOrWriteList(
                quotes,
                ofAsk(0, 0, 0),
                quote -> new ReliefQuote(
                        codec.readOrWriteField(quote.rowId),
                        codec.readOrWriteField(quote.askCost),
                        codec.readOrWriteField(quote.maxAskCost),
                        codec.readOrWriteField(quote.askWatts),
                        codec.readOrWriteField(quote.bidCost),
                        codec.readOrWriteField(quote.bidRank),
                        codec.readOrWriteField(quote.bidWatts)));
    }
}
