package org.gridmarket.core.book;

import java.util.BitSet;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;

/** The slots in which the ancestors' signals may still answer a floor that a finished curtailment had raised. */
final class RecentCurtailments {
    private static final int SIGNAL_DELAY_MILLIS = 3000;

    private final BitSet slots = new BitSet();
    private long expiryMillis;

    void addSlot(int slot, long realMillis) {
        slots.set(slot);
        expiryMillis = realMillis + SIGNAL_DELAY_MILLIS;
    }

    void removeExpired(long realMillis) {
        if (realMillis >= expiryMillis) {
            slots.clear();
        }
    }

    boolean hasSlot(int slot) {
        return slots.get(slot);
    }

    boolean isEmpty() {
        return slots.isEmpty();
    }

    void closeSlot() {
        Bits.shiftDown(slots, 1);
    }

    void transfer(Codec codec) {
        codec.transferBits(slots);
        expiryMillis = codec.transfer(expiryMillis);
    }
}
