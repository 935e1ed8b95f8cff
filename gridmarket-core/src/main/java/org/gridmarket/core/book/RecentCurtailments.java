package org.gridmarket.core.book;

import java.util.Arrays;
import org.gridmarket.core.state.Codec;

/** The slots in which the ancestors' signals may still answer a floor that a finished curtailment had raised. */
final class RecentCurtailments {
    private static final int SIGNAL_DELAY_MILLIS = 3000;
    private static final long NO_EXPIRY = 0;

    /** By slot, the real time at which it expires. The last element is never {@link #NO_EXPIRY}. */
    private long[] expiryMillis = {};

    void addSlot(int slot, long realMillis) {
        if (slot >= expiryMillis.length) {
            expiryMillis = Arrays.copyOf(expiryMillis, slot + 1);
        }
        expiryMillis[slot] = realMillis + SIGNAL_DELAY_MILLIS;
    }

    /** Returns whether a slot has expired. */
    boolean removeExpired(long realMillis) {
        boolean expired = false;
        int slotCount = 0;
        for (int slot = 0; slot < expiryMillis.length; slot++) {
            if (realMillis >= expiryMillis[slot]) {
                expired |= hasSlot(slot);
                expiryMillis[slot] = NO_EXPIRY;
            } else {
                slotCount = slot + 1;
            }
        }
        if (slotCount < expiryMillis.length) {
            expiryMillis = Arrays.copyOf(expiryMillis, slotCount);
        }
        return expired;
    }

    boolean hasSlot(int slot) {
        return slot < expiryMillis.length && expiryMillis[slot] != NO_EXPIRY;
    }

    boolean isEmpty() {
        return expiryMillis.length == 0;
    }

    void closeSlot() {
        if (!isEmpty()) {
            expiryMillis = Arrays.copyOfRange(expiryMillis, 1, expiryMillis.length);
        }
    }

    void transfer(Codec codec) {
        expiryMillis = codec.transfer(expiryMillis);
    }
}
