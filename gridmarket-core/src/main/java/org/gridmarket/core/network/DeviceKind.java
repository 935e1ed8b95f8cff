package org.gridmarket.core.network;

/** The type of a flexible device. */
public enum DeviceKind {
    EV,
    HEAT_PUMP,
    BATTERY,
    HOT_WATER
}
