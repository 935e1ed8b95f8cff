package org.gridmarket.core.network;

/** The type of a flexible device. */
public enum DeviceKind {
    EV,
    HEAT_PUMP,
    BATTERY,
    HOT_WATER;

    /** An AC charger cannot follow less than 6 A at 230 V. */
    private static final int MIN_CHARGER_WATTS = 1380;

    public int getDefaultMinPowerWatts() {
        return this == EV ? MIN_CHARGER_WATTS : 0;
    }
}
