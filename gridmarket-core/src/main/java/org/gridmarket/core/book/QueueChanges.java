package org.gridmarket.core.book;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;

/** How one direction's queue has changed since its curves were built. */
final class QueueChanges {
    private static final int SIGNIFICANT_PERCENT = 20;

    /** The slots whose last curve had queued demand. */
    private final BitSet queuedSlots = new BitSet();

    private int firstChangedSlot = Integer.MAX_VALUE;
    private int endChangedSlot;
    private long queuedWh;
    private long addedWh;

    /** Records that {@code energyWh} joined the queue, or left it if negative, in {@code [firstSlot, endSlot)}. */
    void record(int firstSlot, int endSlot, int energyWh) {
        if (firstSlot < endSlot) {
            firstChangedSlot = Math.min(firstChangedSlot, firstSlot);
            endChangedSlot = Math.max(endChangedSlot, endSlot);
        }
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
        slots.set(Math.min(firstChangedSlot, endChangedSlot), endChangedSlot);
        firstChangedSlot = Integer.MAX_VALUE;
        endChangedSlot = 0;
        addedWh = 0;
        return slots;
    }

    long getQueuedWh() {
        return queuedWh + addedWh;
    }

    void setQueuedWh(long energyWh) {
        queuedWh = energyWh;
    }

    void setQueued(int slot, boolean queued) {
        queuedSlots.set(slot, queued);
    }

    void closeSlot() {
        firstChangedSlot = 0;
        Bits.shiftDown(queuedSlots, 1);
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, queuedSlots);
    }

    void readOrWriteFields(Codec codec) {
        firstChangedSlot = codec.readOrWriteField(firstChangedSlot);
        endChangedSlot = codec.readOrWriteField(endChangedSlot);
        codec.readOrWriteBits(queuedSlots);
        queuedWh = codec.readOrWriteField(queuedWh);
        addedWh = codec.readOrWriteField(addedWh);
    }

    int prefetch() {
        return queuedSlots.size();
    }
}
