package org.gridmarket.simulation.statistics;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Quotients with two decimals. They are null for a zero divisor, and print the same on every JDK, unlike doubles. */
public final class Ratios {
    private Ratios() {}

    public static @Nullable BigDecimal toPercent(long part, long total) {
        return divide(BigDecimal.valueOf(part, -2), total);
    }

    /** Returns the mean price of {@code energyWh} that cost {@code amount}, in 10^-8 pounds. */
    public static @Nullable BigDecimal toPoundsPerMwh(long amount, long energyWh) {
        return divide(BigDecimal.valueOf(amount, 2), energyWh);
    }

    private static @Nullable BigDecimal divide(BigDecimal dividend, long divisor) {
        return divisor == 0 ? null : dividend.divide(BigDecimal.valueOf(divisor), 2, RoundingMode.HALF_EVEN);
    }
}
