package org.gridmarket.core;

/** Divides an integer total between claimants, exactly. */
public final class Apportionment {
    private Apportionment() {}

    public static long sum(long[] values) {
        long total = 0;
        for (long value : values) {
            total += value;
        }
        return total;
    }

    /**
     * Raises every element of {@code low} by the same fraction of its distance to {@code high}, so that the elements sum
     * to {@code total}, or to the nearer end if {@code total} lies outside the two sums.
     */
    public static void interpolate(long[] low, long[] high, long total) {
        long remainingSpan = 0;
        long remainingExtra = total;
        for (int index = 0; index < low.length; index++) {
            remainingSpan += high[index] - low[index];
            remainingExtra -= low[index];
        }
        for (int index = 0; index < low.length && remainingExtra > 0; index++) {
            long span = high[index] - low[index];
            long extra =
                    remainingExtra >= remainingSpan ? span : IntegerMath.scale(remainingExtra, span, remainingSpan);
            low[index] += extra;
            remainingExtra -= extra;
            remainingSpan -= span;
        }
    }
}
