package org.gridmarket.core.order;

import java.time.Instant;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;

/**
 * The service that an order requests. The market trades the whole seconds inside the window.
 *
 * @param energyWh the total energy, including what an amended order has already received
 * @param earliestStartMillis the start of the window; any past time, such as 0, means now
 * @param limitPrice the worst acceptable price in pence per MWh, or {@link #NO_LIMIT_PRICE}
 * @param minPowerWatts the lowest power of a fill, or {@link #DEVICE_MIN_POWER}
 */
public record OrderTerms(
        Side side,
        long energyWh,
        long earliestStartMillis,
        long deadlineMillis,
        long maxPowerWatts,
        ServiceLevel serviceLevel,
        int limitPrice,
        long minPowerWatts) {
    public static final int NO_LIMIT_PRICE = Integer.MIN_VALUE;

    /** Selects the device's minimum power, or the order's maximum if that is lower. */
    public static final long DEVICE_MIN_POWER = -1;

    public OrderTerms {
        InputBounds.checkEnergy("energy", energyWh);
        InputBounds.checkPower("max power", maxPowerWatts, 1, InputBounds.MAX_DEVICE_WATTS);
        if (minPowerWatts != DEVICE_MIN_POWER) {
            InputBounds.checkPower("min power", minPowerWatts, 0, maxPowerWatts);
        }
        InputBounds.checkTime("earliest start", earliestStartMillis);
        InputBounds.checkTime("deadline", deadlineMillis);
        if (deadlineMillis <= earliestStartMillis) {
            throw new InvalidInputException("deadline " + Instant.ofEpochMilli(deadlineMillis)
                    + " is not after earliest start " + Instant.ofEpochMilli(earliestStartMillis));
        }
        if (limitPrice != NO_LIMIT_PRICE) {
            InputBounds.checkPrice("limit price", limitPrice);
        }
    }

    public OrderTerms(
            Side side,
            long energyWh,
            long earliestStartMillis,
            long deadlineMillis,
            long maxPowerWatts,
            ServiceLevel serviceLevel,
            int limitPrice) {
        this(
                side,
                energyWh,
                earliestStartMillis,
                deadlineMillis,
                maxPowerWatts,
                serviceLevel,
                limitPrice,
                DEVICE_MIN_POWER);
    }

    public boolean hasMinPower() {
        return minPowerWatts != DEVICE_MIN_POWER;
    }

    public boolean hasLimitPrice() {
        return limitPrice != NO_LIMIT_PRICE;
    }
}
