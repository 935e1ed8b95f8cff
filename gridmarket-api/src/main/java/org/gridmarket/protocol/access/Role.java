package org.gridmarket.protocol.access;

/** What a token permits. */
public enum Role {
    /** Every call. */
    OPERATOR,
    /** Every read, and no change. */
    READ_ONLY,
    /** Quotes, and the commands and reads of the devices in the token's scope. */
    AGGREGATOR
}
