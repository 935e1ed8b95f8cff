package org.gridmarket.core.config;

import java.util.Locale;
import org.gridmarket.core.Limits;

/** A market parameter with its default and range. Prices are in pence per MWh. */
public enum Parameter {
    /** The slot length: 5, 15 or 30. Fixed once a market exists. */
    SLOT_MINUTES(30, 5, 30),
    /** How far ahead slots can open. Fixed once a market exists. */
    HORIZON_HOURS(36, 1, 72),
    MAX_ORDERS_PER_DEVICE(64, 1, 1024);

    private final int defaultValue;
    private final int minimum;
    private final int maximum;

    Parameter(int defaultValue, int minimum, int maximum) {
        this.defaultValue = defaultValue;
        this.minimum = minimum;
        this.maximum = maximum;
    }

    /** Returns the name used in files, APIs and the log, such as {@code slot_minutes}. */
    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }

    public int getDefaultValue() {
        return defaultValue;
    }

    int checkValue(long value) {
        return (int) Limits.checkRange(getKey(), value, minimum, maximum);
    }
}
