package org.gridmarket.protocol;

/** The origin and the spans of an event's packed fields, as {@code order.proto} defines them. */
final class TimeSpans {
    private static final long HALF_HOUR_MILLIS = 1_800_000;
    private static final long MINUTE_MILLIS = 60_000;
    private static final long SECOND_MILLIS = 1000;
    private static final long[] UNIT_MILLIS = {HALF_HOUR_MILLIS, MINUTE_MILLIS, SECOND_MILLIS, 1};

    private TimeSpans() {}

    static long computeOrigin(long timeMillis) {
        return timeMillis - timeMillis % HALF_HOUR_MILLIS;
    }

    static long encode(long millis) {
        // Unrolled, so that the JIT compiler turns each division by a constant into a multiplication.
        if (millis % HALF_HOUR_MILLIS == 0) {
            return (millis / HALF_HOUR_MILLIS) << 2;
        }
        if (millis % MINUTE_MILLIS == 0) {
            return ((millis / MINUTE_MILLIS) << 2) | 1;
        }
        if (millis % SECOND_MILLIS == 0) {
            return ((millis / SECOND_MILLIS) << 2) | 2;
        }
        return (millis << 2) | 3;
    }

    static long decode(long span) {
        return (span >> 2) * UNIT_MILLIS[(int) (span & 3)];
    }
}
