package org.gridmarket.core.allowance;

/**
 * A step of a relief round. The names describe import congestion. Under export congestion, the orders that sell relief
 * buy energy, and the orders that buy relief sell energy.
 */
public enum ReliefStep {
    /** Finds how much the offers would sell, with no order's energy counted in two rows. It changes nothing. */
    ASK,
    /** Finds in the same way how much of that the queued orders would buy. */
    BID,
    /** Returns unsold allowance of the opposite row, which the sellers need. */
    RECALL,
    /** Fills the offers, and returns the allowance that they free. */
    SELL,
    /** Fills the queued orders from the allowance that comes with the request, and returns the rest. */
    BUY,
    /** Ends the round. Relief that no order bought stays firm, at the cost of the binding market's rent account. */
    CLOSE
}
