package org.gridmarket.core.order;

/** The kind of a schedule change. */
public enum FillKind {
    FILL,
    RELEASE,
    CURTAILMENT
}
