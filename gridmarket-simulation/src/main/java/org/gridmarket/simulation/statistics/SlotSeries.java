package org.gridmarket.simulation.statistics;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** One sum for each slot of a {@link SlotGrid}. It grows on demand, and ignores times before the grid's start. */
public final class SlotSeries {
    private final SlotGrid grid;
    private final LongArrayList values = new LongArrayList();

    SlotSeries(SlotGrid grid) {
        this.grid = grid;
    }

    public long get(int slotIndex) {
        return slotIndex < values.size() ? values.getLong(slotIndex) : 0;
    }

    public long computeSum() {
        return values.longStream().reduce(0, Math::addExact);
    }

    /** Adds {@code value} to the slot that contains {@code timeMillis}. */
    void add(long timeMillis, long value) {
        if (timeMillis >= grid.startMillis()) {
            addToSlot(grid.getSlotIndex(timeMillis), value);
        }
    }

    void addAll(SlotSeries other) {
        for (int slotIndex = other.values.size() - 1; slotIndex >= 0; slotIndex--) {
            addToSlot(slotIndex, other.get(slotIndex));
        }
    }

    private void addToSlot(int slotIndex, long value) {
        while (values.size() <= slotIndex) {
            values.add(0);
        }
        values.set(slotIndex, Math.addExact(values.getLong(slotIndex), value));
    }
}
