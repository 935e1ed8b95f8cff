package org.gridmarket.protocol.access;

/** A right over the whole cluster. An operator token has all of them unless it lists some, and a read-only token has {@link #BILLING}. */
public enum Permission {
    /** Changes of limits and margins. */
    LIMITS,
    /** Uploads of base load and supply. */
    FORECASTS,
    /** Reads of settlement, and of every device's statement and invoice lines. */
    BILLING,
    /** Changes of tokens, parameters, markets, devices and nodes. */
    ADMINISTRATION,
    /** Commands for every device. */
    TRADING
}
