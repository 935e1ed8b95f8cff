package org.gridmarket.core;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;

/** The bounds on all input. They lie above real use, and keep every product of two quantities inside a long. */
public final class InputBounds {
    /** The length of a node, device, home or order id, in UTF-8 bytes. */
    public static final int MAX_ID_BYTES = 128;

    public static final int MAX_DEVICE_WATTS = 50_000_000;
    public static final int MAX_ORDER_WH = 1_000_000_000;

    /** The magnitude of a node's limit, margin, base load or supply tranche. */
    public static final long MAX_NODE_WATTS = 1_000_000_000_000_000L;

    /** The flexible flow that one market allocates per slot and direction. Further headroom stays unused. */
    public static final int MAX_FLEXIBLE_WATTS = 2_000_000_000;

    /** The magnitude of a price in pence per MWh: one million pounds per MWh. */
    public static final int MAX_PRICE = 100_000_000;

    /** 2100-01-01T00:00:00Z. Epoch seconds up to it fit in 32 unsigned bits. */
    public static final long MAX_TIME_MILLIS = 4_102_444_800_000L;

    public static final int MAX_MARKETS_PER_SHARD = 1 << 14;
    public static final int MAX_DEVICES_PER_FEEDER = 1 << 17;
    public static final int MAX_DEVICES_PER_HOME = 1024;
    public static final int MAX_NETWORK_DEPTH = 256;
    public static final int MAX_TRANCHES_PER_SLOT = 256;
    public static final int MAX_FORECAST_DAYS = 800;

    /** The scheduled limits of one node: more than a year of half hours in both directions. */
    public static final int MAX_SCHEDULED_LIMITS = 40_000;

    /** The longest time between two log entries of a shard that has a leader. */
    public static final int TICK_MILLIS = 250;

    private InputBounds() {}

    public static void checkId(String field, String id) {
        if (id.isEmpty()) {
            throw new InvalidInputException(field + " is empty");
        }
        // A char encodes to at most 3 bytes, so a short id needs no encoding.
        if (id.length() > MAX_ID_BYTES / 3 && id.getBytes(StandardCharsets.UTF_8).length > MAX_ID_BYTES) {
            throw new InvalidInputException(
                    field + " '" + id.substring(0, 32) + "...' is longer than " + MAX_ID_BYTES + " bytes");
        }
        for (int index = 0; index < id.length(); ) {
            int codePoint = id.codePointAt(index);
            if (Character.isISOControl(codePoint)
                    || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
                throw new InvalidInputException(
                        String.format("%s contains the unprintable character U+%04X", field, codePoint));
            }
            index += Character.charCount(codePoint);
        }
    }

    /** Returns {@code watts} if it lies in {@code [minimum, maximum]}. */
    public static long checkPower(String field, long watts, long minimum, long maximum) {
        return checkScaled(field, watts, minimum, maximum, 3, " kW");
    }

    public static long checkEnergy(String field, long energyWh) {
        return checkScaled(field, energyWh, 1, MAX_ORDER_WH, 3, " kWh");
    }

    public static int checkPrice(String field, long price) {
        return (int) checkScaled(field, price, -MAX_PRICE, MAX_PRICE, 2, " pounds per MWh");
    }

    public static long checkRange(String field, long value, long minimum, long maximum) {
        return checkScaled(field, value, minimum, maximum, 0, "");
    }

    public static void checkTime(String field, long millis) {
        if (millis < 0 || millis > MAX_TIME_MILLIS) {
            throw new InvalidInputException(
                    field + " " + Instant.ofEpochMilli(millis) + " is outside the years 1970 to 2099");
        }
    }

    private static long checkScaled(String field, long value, long minimum, long maximum, int scale, String unit) {
        if (value < minimum || value > maximum) {
            throw new InvalidInputException(field + " " + formatScaled(value, scale) + unit + " is outside the range "
                    + formatScaled(minimum, scale) + " to " + formatScaled(maximum, scale) + unit);
        }
        return value;
    }

    private static String formatScaled(long value, int scale) {
        return BigDecimal.valueOf(value, scale).stripTrailingZeros().toPlainString();
    }
}
