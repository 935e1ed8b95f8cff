package org.gridmarket.faultcheck.history;

import java.time.Instant;

/**
 * One value that an operator can change and read.
 *
 * @param name a market id, a device id, a parameter key or a token name
 * @param slotMillis the start of the slot, or {@link #ALL_SLOTS}
 */
public record Setting(Kind kind, String name, long slotMillis) {
    public static final long ALL_SLOTS = 0;

    /** The value of a removed device or a revoked token. */
    public static final long ABSENT = 0;

    /** The values of the first five kinds are in watts. */
    public enum Kind {
        IMPORT_LIMIT,
        EXPORT_LIMIT,
        MARGIN,
        BASE_LOAD,
        SUPPLY,
        ENROLMENT,
        PARAMETER,
        TOKEN
    }

    public Setting(Kind kind, String name) {
        this(kind, name, ALL_SLOTS);
    }

    @Override
    public String toString() {
        return kind + " of '" + name + "'" + (slotMillis == ALL_SLOTS ? "" : " at " + Instant.ofEpochMilli(slotMillis));
    }
}
