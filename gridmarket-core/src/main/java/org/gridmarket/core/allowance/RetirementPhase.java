package org.gridmarket.core.allowance;

/** The values of {@link Summary.Header#RETIRED}. */
public enum RetirementPhase {
    ACTIVE,

    /** The market is in an outage without an end. */
    RETIRED,

    /** The feeder's totals are final, and it asks its parent to drop their link. */
    SETTLED,

    /** The parent has dropped the link, and the feeder keeps only its history. */
    DETACHED;

    public static RetirementPhase of(long value) {
        return values()[(int) value];
    }
}
