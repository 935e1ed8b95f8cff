package org.gridmarket.core.settlement;

/**
 * The postings of one slot to one market's accounts, in 10^-8 pounds. A feeder's ledger yields the feeder's own row
 * and one rent row for each ancestor that earned rent there. Rows with the same slot and node are summed.
 */
public record SettlementRow(long slotStartMillis, String nodeId, Money money) {}
