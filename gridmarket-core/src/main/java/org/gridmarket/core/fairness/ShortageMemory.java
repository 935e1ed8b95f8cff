package org.gridmarket.core.fairness;

import java.util.Collections;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;

/**
 * How often each slot of the day has ended in shortage at a feeder. A slot is short when it denied power to the queue
 * and an order whose window covers it later expires unserved; a queue that is served in the end is no shortage.
 */
public final class ShortageMemory {
    private static final int FREQUENCY_PERMILLE = 0;

    /** The outcome of the slot's latest occurrence. */
    private static final int OUTCOME = 1;

    private static final int UNOBSERVED = 0;
    private static final int RECORDED = 1;
    private static final int DENIED = 2;

    /** A slot that is short less often than this is open to every order ahead of the gate. */
    private static final int MIN_FREQUENCY_PERMILLE = 100;

    private final Horizon horizon;
    private final Table slots;
    private int observedRowCount;

    public ShortageMemory(Horizon horizon) {
        this.horizon = horizon;
        slots = new Table(Horizon.SECONDS_PER_DAY / horizon.getSlotSeconds() * Horizon.ROWS_PER_SLOT, 2);
    }

    /** Maps a row of the horizon, or of the day before it, to its row of the day. */
    private int toDayRow(int row) {
        int firstSlot = (int) (horizon.getStartSecond(0) % Horizon.SECONDS_PER_DAY) / horizon.getSlotSeconds();
        return Math.floorMod(firstSlot * Horizon.ROWS_PER_SLOT + row, slots.getRowCount());
    }

    /** Returns whether the feeder has traded for less than a day. */
    boolean isCold() {
        return observedRowCount < slots.getRowCount();
    }

    /** Returns whether the advance share limits bookings in {@code row}. */
    public boolean isShortageExpected(int row) {
        int dayRow = toDayRow(row);
        return slots.get(dayRow, OUTCOME) == UNOBSERVED
                || slots.get(dayRow, FREQUENCY_PERMILLE) >= MIN_FREQUENCY_PERMILLE;
    }

    /** Starts a new occurrence of the slot of {@code row}, which has just become the current one. */
    public void recordOccurrence(int row) {
        int dayRow = toDayRow(row);
        slots.set(dayRow, OUTCOME, RECORDED);
        slots.set(dayRow, FREQUENCY_PERMILLE, slots.get(dayRow, FREQUENCY_PERMILLE) * 3 / 4);
        observedRowCount = Math.min(observedRowCount + 1, slots.getRowCount());
    }

    public void recordDenial(int row) {
        slots.set(toDayRow(row), OUTCOME, DENIED);
    }

    /** Records that an order whose window began at {@code startSecond} has expired unserved. */
    public void recordUnservedOrder(long startSecond, Direction direction) {
        int firstSlot = Math.max(horizon.getSlot(startSecond), 1 - slots.getRowCount() / Horizon.ROWS_PER_SLOT);
        for (int slot = firstSlot; slot <= 0; slot++) {
            int dayRow = toDayRow(Horizon.toRow(slot, direction));
            if (slots.get(dayRow, OUTCOME) == DENIED) {
                slots.set(dayRow, OUTCOME, RECORDED);
                slots.add(
                        dayRow, FREQUENCY_PERMILLE, (IntegerMath.PERMILLE - slots.get(dayRow, FREQUENCY_PERMILLE)) / 2);
            }
        }
    }

    public int prefetch() {
        return slots.get(toDayRow(0), OUTCOME);
    }

    public void transfer(Codec codec) {
        slots.transfer(codec);
        observedRowCount = codec.transfer(observedRowCount);
    }

    public void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, slots);
    }
}
