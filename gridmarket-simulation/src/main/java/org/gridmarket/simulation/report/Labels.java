package org.gridmarket.simulation.report;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.simulation.statistics.OverloadCause;

/** Formats names and quantities for the report. */
final class Labels {
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("d MMM HH:mm", Locale.US).withZone(ZoneOffset.UTC);

    private Labels() {}

    /** Converts a name such as {@code hot_water} to {@code Hot water}. */
    static String formatName(String name) {
        return name.substring(0, 1).toUpperCase(Locale.ROOT)
                + name.substring(1).toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    static String formatKind(NodeKind kind) {
        return kind == NodeKind.GSP ? "Supply point" : formatName(kind.name());
    }

    static String formatCause(OverloadCause cause) {
        return formatName(cause.name()).toLowerCase(Locale.ROOT);
    }

    static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    static String formatEnergy(long energyWh) {
        return Math.abs(energyWh) < 10_000_000
                ? String.format(Locale.ROOT, "%,.1f kWh", round(Units.toKilo(energyWh), 1))
                : String.format(Locale.ROOT, "%,.1f MWh", BigDecimal.valueOf(energyWh, 6));
    }

    static String formatMoney(long amount) {
        return formatMoney(Units.toPounds(amount));
    }

    static String formatMoney(BigDecimal pounds) {
        return String.format(Locale.ROOT, "%,.2f GBP", round(pounds, 2));
    }

    static String formatPower(long watts) {
        return String.format(Locale.ROOT, "%,.1f kW", round(Units.toKilo(watts), 1));
    }

    static String formatHours(long millis) {
        return BigDecimal.valueOf(millis)
                .divide(BigDecimal.valueOf(3_600_000), 2, RoundingMode.HALF_UP)
                .stripTrailingZeros()
                .toPlainString();
    }

    static String formatTime(long epochMillis) {
        return TIME_FORMAT.format(Instant.ofEpochMilli(epochMillis));
    }

    /** The formatter would keep the sign of a negative value that it rounds to zero. */
    private static BigDecimal round(BigDecimal value, int digitCount) {
        return value.setScale(digitCount, RoundingMode.HALF_UP);
    }
}
