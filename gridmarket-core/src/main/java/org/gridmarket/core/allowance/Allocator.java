package org.gridmarket.core.allowance;

import java.util.BitSet;
import org.gridmarket.core.state.Codec;

/** The part of a market that hands its allowance on: to orders at a feeder, and to children at any other node. */
public interface Allocator {
    /** Notes that the boundary or the capacity of {@code row} changed. */
    void invalidate(int row);

    /** Notes that {@code signal} has changed {@code rows}. */
    void invalidateAll(BitSet rows, Update signal);

    /** Passes on or charges a margin of fills that have relied on the subtree's pledge. */
    void assignMargin(OffsetMargins.Entry margin);

    /** Adopts the supply curves and the supply signal of the boundary's link, and sets the energy prices. */
    void applySupply(AllowanceState.PriceListener listener);

    /** Reconsiders every row, because the lead times or the rules changed. */
    void recomputeAllSlots();

    /** Finishes slot 0 and shifts all tables by one slot. The horizon still holds that slot. */
    void closeSlot();

    /** The upward half of a tick: brings the summary up to date and releases recalled allowance. */
    void report();

    /** The downward half of a tick: uses what the boundary allows. */
    void allocate();

    /** Returns the market time before which a tick has nothing to do here. */
    long getIdleUntilMillis();

    /** Returns what the market has promised in {@code row}: its position, or its children's allowances. */
    long getExposure(int row);

    /** Returns whether the subtree has no fill in {@code row}, and can make none while the row is overloaded. */
    boolean isDrained(int row);

    /** Returns the most by which the fills in {@code row} exceed a {@link PartSlotLimit}, or 0. */
    default long computePartSlotExcessWatts(int row) {
        return 0;
    }

    /** Returns the committed flexible flow in {@code row}. */
    int getPosition(int row);

    /** Returns the highest net flow in {@code row} that {@linkplain PresentFlows meters expect} at the first remaining second of its slot. */
    long getPresentWatts(int row);

    /** Writes that flow to the summary. */
    void reportPresentFlow();

    void readOrWriteFields(Codec codec);

    /** Follows a change of the limits inside the slot of {@code row}, which can free headroom although the row's capacity stays. */
    default void applyPartSlotLimits(int row) {}
}
