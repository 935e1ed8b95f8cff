package org.gridmarket.core.order;

/** The state of an order after an event, or the refusal of a command. */
public enum OrderStatus {
    FILLED,
    PARTIAL,
    QUEUED,
    CANCELLED,
    REFUSED,
    EXPIRED
}
