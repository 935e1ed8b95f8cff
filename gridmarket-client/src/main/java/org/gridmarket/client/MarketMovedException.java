package org.gridmarket.client;

/** A call met a market that is moving or has moved. {@link Routing#callWithTable} repeats such a call. */
final class MarketMovedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MarketMovedException(String message) {
        super(message, null, false, false);
    }
}
