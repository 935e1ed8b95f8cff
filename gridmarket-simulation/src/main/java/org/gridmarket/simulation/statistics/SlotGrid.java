package org.gridmarket.simulation.statistics;

/** Numbers the slots of a run from 0 at {@code startMillis}. */
public record SlotGrid(long startMillis, long slotMillis) {
    /** Returns the grid whose first slot contains {@code timeMillis}. */
    public static SlotGrid startingAt(long timeMillis, long slotMillis) {
        return new SlotGrid(timeMillis - timeMillis % slotMillis, slotMillis);
    }

    public int getSlotIndex(long timeMillis) {
        return Math.toIntExact(Math.floorDiv(timeMillis - startMillis, slotMillis));
    }

    public long getSlotStartMillis(int slotIndex) {
        return startMillis + slotIndex * slotMillis;
    }

    /** Returns the mean power of {@code joules} over one slot. */
    public long toMeanWatts(long joules) {
        return joules / (slotMillis / 1000);
    }
}
