package org.gridmarket.core.network;

import java.time.Instant;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;

/** A node's own inflexible load for the half hour from {@code startMillis}. A negative load is export. */
public record BaseLoad(long startMillis, long watts) {
    public static final long PERIOD_MILLIS = 1_800_000;

    public BaseLoad {
        Limits.checkTime("base load start", startMillis);
        if (startMillis % PERIOD_MILLIS != 0) {
            throw new InvalidInputException(
                    "base load start " + Instant.ofEpochMilli(startMillis) + " is not on a half hour");
        }
        Limits.checkPower("base load", watts, -Limits.MAX_NODE_WATTS, Limits.MAX_NODE_WATTS);
    }
}
