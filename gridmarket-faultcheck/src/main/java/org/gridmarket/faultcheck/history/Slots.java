package org.gridmarket.faultcheck.history;

import org.gridmarket.core.network.BaseLoad;

/** The half-hour slots of the checked market, each identified by its start in epoch milliseconds. */
public final class Slots {
    public static final long LENGTH_MILLIS = BaseLoad.PERIOD_MILLIS;

    private Slots() {}

    public static long getStartMillis(long instantMillis) {
        return instantMillis - instantMillis % LENGTH_MILLIS;
    }
}
