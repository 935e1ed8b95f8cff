package org.gridmarket.core.network;

import java.time.Instant;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;

/** A node's own inflexible load for the half hour from {@code startMillis}. A negative load is export. */
public record BaseLoad(long startMillis, long watts) {
    public static final long PERIOD_MILLIS = 1_800_000;

    public BaseLoad {
        InputBounds.checkTime("base load start", startMillis);
        if (startMillis % PERIOD_MILLIS != 0) {
            throw new InvalidInputException(
                    "base load start " + Instant.ofEpochMilli(startMillis) + " is not on a half hour");
        }
        InputBounds.checkPower("base load", watts, -InputBounds.MAX_NODE_WATTS, InputBounds.MAX_NODE_WATTS);
    }

    /** Throws {@link InvalidInputException} if the half hour is too far after {@code marketMillis} to be stored. */
    public void checkLeadTime(long marketMillis) {
        if (startMillis / PERIOD_MILLIS - marketMillis / PERIOD_MILLIS >= InputBounds.MAX_FORECAST_DAYS * 48L) {
            throw new InvalidInputException("base load start " + Instant.ofEpochMilli(startMillis) + " is more than "
                    + InputBounds.MAX_FORECAST_DAYS + " days after the market time "
                    + Instant.ofEpochMilli(marketMillis));
        }
    }
}
