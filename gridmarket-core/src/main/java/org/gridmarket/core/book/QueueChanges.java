package org.gridmarket.core.book;

import java.util.BitSet;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.state.Codec;

/**
 * Decides when one direction's queue has changed enough to rebuild its curves. A rebuild reads the whole queue, so it
 * waits for a change in proportion to the queue, and the cost per command does not grow with the feeder.
 */
final class QueueChanges {
    private final BitSet changedSlots = new BitSet();

    /** The slots whose last curve had queued demand. A first order in any other slot is reported at once. */
    private final BitSet queuedSlots = new BitSet();

    private final BitSet urgentSlots = new BitSet();
    private long queuedWh;
    private long changedWh;
    private boolean hasNewChanges;

    /** Records that {@code energyWh} joined or left the queue for the slots in {@code [firstSlot, endSlot)}. */
    void record(int firstSlot, int endSlot, int energyWh) {
        if (energyWh > 0) {
            changedSlots.set(firstSlot, endSlot);
            changedWh += energyWh;
            hasNewChanges = true;
        }
    }

    void recordUrgent(int firstSlot, int endSlot) {
        urgentSlots.set(firstSlot, endSlot);
        hasNewChanges = true;
    }

    boolean hasNewChanges() {
        return hasNewChanges;
    }

    /** Removes and returns the slots to rebuild now. */
    BitSet pollSlots(int deadbandPermille) {
        BitSet slots = new BitSet();
        slots.or(changedSlots);
        if (changedWh * IntegerMath.PERMILLE <= queuedWh * deadbandPermille) {
            slots.andNot(queuedSlots);
        }
        slots.or(urgentSlots);
        urgentSlots.clear();
        changedSlots.andNot(slots);
        changedWh = changedSlots.isEmpty() ? 0 : changedWh;
        hasNewChanges = false;
        return slots;
    }

    void setQueuedWh(long energyWh) {
        queuedWh = energyWh;
    }

    void setQueued(int slot, boolean queued) {
        queuedSlots.set(slot, queued);
    }

    int prefetch() {
        return changedSlots.size();
    }

    void transfer(Codec codec) {
        codec.transferBits(changedSlots);
        codec.transferBits(queuedSlots);
        codec.transferBits(urgentSlots);
        queuedWh = codec.transfer(queuedWh);
        changedWh = codec.transfer(changedWh);
        hasNewChanges = codec.transfer(hasNewChanges);
    }
}
