package org.gridmarket.core.allowance;

/**
 * A step of a relief round. The names describe import congestion. Under export congestion, the orders that sell relief
 * buy energy, and the orders that buy relief sell energy. Snapshots and messages store the ordinals.
 */
public enum ReliefStep {
    /** Lists what the offers would sell, cheapest first, with no order's energy counted in two rows. It commits nothing. */
    ASK,
    /** Lists in the same way how much of that the queued orders would buy, highest rank first. */
    BID,
    /** Returns unsold allowance of the opposite row, which the sellers need. */
    RECALL,
    /** Fills the reserved offers, and returns the allowance that they free. */
    SELL,
    /** Fills the reserved bids from the allowance that comes with the request, returns the rest, and settles what has no buyer. */
    BUY,
    /** Ends the round and its reservations. Its lots are the sales that were bought whole. */
    CLOSE,
    /** Follows {@link #BID}. Recalls allowance for the sellers, and commits the offers that fit. */
    COMMIT_ASK,
    /** Commits the bids that fit those offers. {@link #SELL} follows once both sides are equal. */
    COMMIT_BID;

    public boolean isSellerStep() {
        return this == ASK || this == COMMIT_ASK || this == SELL;
    }

    /** Returns whether the step only plans fills. Its response has one lot for each order and row. */
    public boolean isReserving() {
        return this == ASK || this == BID || isCommitting();
    }

    public boolean isCommitting() {
        return this == COMMIT_ASK || this == COMMIT_BID;
    }

    public boolean isTrading() {
        return this == SELL || this == BUY;
    }
}
