package org.gridmarket.core.order;

/** What a command does to its order. */
public enum Action {
    PLACE,
    AMEND,
    CANCEL
}
