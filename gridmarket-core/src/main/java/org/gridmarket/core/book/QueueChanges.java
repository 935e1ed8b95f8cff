package org.gridmarket.core.book;

import java.util.BitSet;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;

/** How one direction's queue has changed since its curves were built. */
final class QueueChanges {
    private static final int SIGNIFICANT_PERCENT = 20;

    private final BitSet changedSlots = new BitSet();
    /** The slots whose last curve had queued demand. */
    private final BitSet queuedSlots = new BitSet();

    private long queuedWh;
    private long addedWh;

    /** Records that {@code energyWh} joined the queue, or left it if negative, in {@code [firstSlot, endSlot)}. */
    void record(int firstSlot, int endSlot, int energyWh) {
        changedSlots.set(firstSlot, endSlot);
        addedWh += energyWh;
    }

    /** Returns whether the net change is more than the drift of a queue whose orders are being amended. */
    boolean isSignificant() {
        return Math.abs(addedWh) * 100 > queuedWh * SIGNIFICANT_PERCENT;
    }

    /** Returns whether the parent knows of queued demand in every slot of {@code [firstSlot, endSlot)}. */
    boolean hasQueue(int firstSlot, int endSlot) {
        return queuedSlots.nextClearBit(firstSlot) >= endSlot;
    }

    /** Removes and returns the slots to rebuild. */
    BitSet pollSlots() {
        BitSet slots = new BitSet();
        slots.or(changedSlots);
        changedSlots.clear();
        addedWh = 0;
        return slots;
    }

    void setQueuedWh(long energyWh) {
        queuedWh = energyWh;
    }

    void setQueued(int slot, boolean queued) {
        queuedSlots.set(slot, queued);
    }

    void closeSlot() {
        Bits.shiftDown(changedSlots, 1);
        Bits.shiftDown(queuedSlots, 1);
    }

    int prefetch() {
        return changedSlots.size() + queuedSlots.size();
    }

    void transfer(Codec codec) {
        codec.transferBits(changedSlots);
        codec.transferBits(queuedSlots);
        queuedWh = codec.transfer(queuedWh);
        addedWh = codec.transfer(addedWh);
    }
}
