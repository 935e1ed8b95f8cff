package org.gridmarket.faultcheck.workload;

import java.util.Locale;

/** Traffic in addition to the standard workload. A run without any draws the same random numbers as if they did not exist. */
public enum ExtraWorkload {
    /** Batteries sell one distant slot together, beyond the export limits. */
    SELLS,
    /** Batteries offer congested slots above every supply price, so that they can fill only as relief. */
    RELIEF,
    /** Half of the orders have a minimum power that equals their maximum. */
    FIXED_POWER,
    /** An operator lowers limits below base load and margin. */
    NEGATIVE_CAPACITY,
    /** Two aggregators take turns to own a battery, whose rating also changes. */
    TRANSFERS,
    /** A second publisher changes the number and the widths of the tranches in slots that have trades. */
    REPUBLICATION;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
