package org.gridmarket.protocol.access;

/** What a token permits. */
public enum Role {
    /** Every read, and the calls of the token's {@link Permission}s. */
    OPERATOR,
    /** Every read, and no change. */
    READ_ONLY,
    /** Quotes, and the commands and reads of the devices in the token's scope. */
    AGGREGATOR
}
