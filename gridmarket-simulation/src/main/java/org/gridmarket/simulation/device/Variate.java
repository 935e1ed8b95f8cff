package org.gridmarket.simulation.device;

/** The independent random quantities of a device. */
enum Variate {
    SERVICE_LEVEL,
    SIZE,
    INITIAL_STATE,
    MORNING_TIME,
    EVENING_TIME,
    DAILY_USE,
    ERRAND,
    SETPOINT,
    MARGIN
}
