package org.gridmarket.core;

import java.math.BigInteger;

/** Integer operations that {@link Math} lacks in Java 17. */
public final class IntegerMath {
    public static final int PERMILLE = 1000;
    public static final int PPM = 1_000_000;

    private IntegerMath() {}

    public static long clamp(long value, long minimum, long maximum) {
        return Math.max(minimum, Math.min(maximum, value));
    }

    /** Returns the nearest int that can be negated. */
    public static int saturate(long value) {
        return (int) clamp(value, -Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    /** Returns {@code part / total} in parts per million, or 0 unless {@code part} is positive. */
    public static int toSharePpm(long part, long total) {
        return part <= 0 ? 0 : (int) scale(part, PPM, total);
    }

    public static boolean sumOverflows(long first, long second) {
        long sum = first + second;
        return ((first ^ sum) & (second ^ sum)) < 0;
    }

    /** Returns {@code value * numerator / denominator} rounded down, for a positive denominator, without overflow. */
    public static long scale(long value, long numerator, long denominator) {
        long product = value * numerator;
        if (Math.multiplyHigh(value, numerator) == product >> 63) {
            return Math.floorDiv(product, denominator);
        }
        BigInteger dividend = BigInteger.valueOf(value).multiply(BigInteger.valueOf(numerator));
        BigInteger divisor = BigInteger.valueOf(denominator);
        return dividend.subtract(dividend.mod(divisor)).divide(divisor).longValueExact();
    }
}
