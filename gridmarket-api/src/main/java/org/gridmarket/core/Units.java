package org.gridmarket.core;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/**
 * Converts between the integer units of the markets and the decimal units of files and APIs.
 *
 * <pre>
 * quantity  inside          outside
 * power     W               kW
 * energy    Wh              kWh
 * price     pence per MWh   pounds per MWh
 * money     10^-8 pounds    pounds
 * </pre>
 *
 * One Wh at one penny per MWh is exactly one money unit, so energy times price needs no rounding.
 */
public final class Units {
    public static final int SECONDS_PER_HOUR = 3600;

    private static final int KILO_DIGITS = 3;
    private static final int PRICE_DIGITS = 2;
    private static final int MONEY_DIGITS = 8;
    private static final int MAX_INTEGER_DIGITS = 18;

    private Units() {}

    /** Returns power times duration in Wh, rounded toward zero. */
    public static long computeEnergyWh(long watts, long seconds) {
        return watts * seconds / SECONDS_PER_HOUR;
    }

    /** Returns the least power that delivers a non-negative {@code energyWh} in {@code seconds}. */
    public static long computePowerWatts(long energyWh, long seconds) {
        return (energyWh * SECONDS_PER_HOUR + seconds - 1) / seconds;
    }

    /** Returns the longest duration over which {@code watts} gives at most {@code energyWh}. */
    public static long computeMaxSeconds(long energyWh, long watts) {
        return ((energyWh + 1) * SECONDS_PER_HOUR - 1) / watts;
    }

    /** Converts kW to W, or kWh to Wh, rounding toward zero. */
    public static long fromKilo(BigDecimal value) {
        return scaleToLong(value, KILO_DIGITS, RoundingMode.DOWN);
    }

    /** Converts W to kW, or Wh to kWh. */
    public static BigDecimal toKilo(long value) {
        return BigDecimal.valueOf(value, KILO_DIGITS);
    }

    /** Converts pounds per MWh to pence per MWh. */
    public static int fromPoundsPerMwh(BigDecimal value, RoundingMode roundingMode) {
        return InputBounds.checkPrice("price", scaleToLong(value, PRICE_DIGITS, roundingMode));
    }

    public static BigDecimal toPoundsPerMwh(long price) {
        return BigDecimal.valueOf(price, PRICE_DIGITS);
    }

    public static BigDecimal toPounds(long amount) {
        return BigDecimal.valueOf(amount, MONEY_DIGITS);
    }

    public static BigDecimal toPounds(BigInteger amount) {
        return new BigDecimal(amount, MONEY_DIGITS);
    }

    private static long scaleToLong(BigDecimal value, int digits, RoundingMode roundingMode) {
        // Rescaling a value such as 1e-999999999 would take minutes, so the exponent is checked first.
        if ((long) value.precision() - value.scale() + digits > MAX_INTEGER_DIGITS || value.scale() > 400) {
            throw new InvalidInputException("number " + value + " is out of range");
        }
        return value.movePointRight(digits).setScale(0, roundingMode).longValueExact();
    }
}
