package org.gridmarket.core;

/** A 64-bit, non-cryptographic hash. Its values are stored in logs and snapshots, so it must never change. */
public final class Hashing {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private Hashing() {}

    public static long combine(long hash, long value) {
        long product = (hash ^ value) * MULTIPLIER;
        return product ^ (product >>> 29);
    }

    public static long hashText(String text) {
        long hash = combine(MULTIPLIER, text.length());
        for (int index = 0; index < text.length(); index++) {
            hash = combine(hash, text.charAt(index));
        }
        return hash;
    }
}
