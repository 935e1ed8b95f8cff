package org.gridmarket.core.view;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why a live order has the schedule that it has.
 *
 * @param rank the order's priority; a higher rank is served first
 * @param queuedAheadCount the feeder's queued orders on the same side with a higher rank
 * @param homeShortfallPpm the home's decayed unserved share, in parts per million; negative after a penalty
 * @param levelShortfallPpm the mean of that figure for the order's level on its feeder
 * @param advanceLimitWh how much the order may book ahead of the gate in slots where a shortage is expected
 * @param countedWh the part of the order's energy that is within its home's demand cap, and so earns rank
 * @param slots the slots of the order's window inside the horizon
 */
public record Explanation(
        String feederId,
        DeviceDetail.Order order,
        int rank,
        int queuedAheadCount,
        int homeShortfallPpm,
        int levelShortfallPpm,
        long advanceLimitWh,
        long countedWh,
        List<Slot> slots) {
    /** One slot. {@code bindingNodeId} names the market that sets the rent or lacks the headroom, if any does. */
    public record Slot(
            long startMillis,
            int bookedWatts,
            Quote.@Nullable SlotPrice price,
            Constraint constraint,
            @Nullable String bindingNodeId) {}

    /** What keeps the order from taking more power in a slot. */
    public enum Constraint {
        /** Nothing: the order needs no more energy, or the next pass over the queue serves it. */
        NONE,
        NOT_OPEN,
        /** The order's maximum power or the device's rating. */
        MAX_POWER,
        LIMIT_PRICE,
        NO_HEADROOM,
        /** The remaining headroom opens to this service level nearer the gate, here or in cheaper slots that the order waits for. */
        HOLDBACK,
        ADVANCE_SHARE,
        /** The window covers only part of a scarce slot, which is left to orders that cover all of it until the gate. */
        PART_SLOT
    }
}
