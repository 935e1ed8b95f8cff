package org.gridmarket.core.state;

import java.util.BitSet;

/** Operations that {@link BitSet} lacks. */
public final class Bits {
    private Bits() {}

    /** Drops the lowest {@code count} bits, as {@link Table#shiftRows} drops rows. */
    public static void shiftDown(BitSet bits, int count) {
        if (!bits.isEmpty()) {
            BitSet kept = bits.get(count, Math.max(count, bits.length()));
            bits.clear();
            bits.or(kept);
        }
    }
}
