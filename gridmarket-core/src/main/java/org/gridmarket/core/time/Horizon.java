package org.gridmarket.core.time;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.config.Rules;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/**
 * One market's rolling window of slots. Times are epoch seconds.
 *
 * <p>A <i>slot</i> is an index into the window; 0 is the current slot. A <i>row</i> is one direction of one slot, and
 * indexes the market's tables. Rules that depend on lead time move in steps, at a <i>review</i> every five minutes;
 * every gate falls on a review.
 */
public final class Horizon {
    public static final int ROWS_PER_SLOT = 2;
    public static final int SECONDS_PER_DAY = 86_400;

    /** The longest horizon in the shortest slots, with the current one. */
    public static final int MAX_SLOT_COUNT = 72 * 12 + 1;

    private static final int REVIEW_SECONDS = 300;

    private final Rules rules;
    private final ShardClock clock;
    private final int slotSeconds;
    private final int slotCount;
    private long startSecond;
    private long firstEpochSlot;

    /** Slots that start at or before this time have reached their gate. */
    private long gateSecond;

    private int lastGateSlot;
    private long notBeforeSecond;

    public Horizon(Rules rules, ShardClock clock) {
        this(rules, clock, MAX_SLOT_COUNT);
    }

    public Horizon(Rules rules, ShardClock clock, int maxSlotCount) {
        this.rules = rules;
        this.clock = clock;
        slotSeconds = rules.get(Parameter.SLOT_MINUTES) * 60;
        slotCount =
                Math.min(maxSlotCount, rules.get(Parameter.HORIZON_HOURS) * Units.SECONDS_PER_HOUR / slotSeconds + 1);
        review();
    }

    public static int toRow(int slot, Direction direction) {
        return slot * ROWS_PER_SLOT + direction.getIndex();
    }

    public static int toSlot(int row) {
        return row >> 1;
    }

    public static Direction toDirection(int row) {
        return (row & 1) == 0 ? Direction.IMPORT : Direction.EXPORT;
    }

    public static int toOppositeRow(int row) {
        return row ^ 1;
    }

    /** Returns an identifier of {@code row} that is equal in all markets, and does not change when a slot closes. */
    public long toRowId(int row) {
        return firstEpochSlot * ROWS_PER_SLOT + row;
    }

    /** Returns the row of {@code rowId}, or -1 if it lies outside the window or can no longer be traded. */
    public int findTradingRow(long rowId) {
        long row = rowId - toRowId(0);
        return row >= getFirstTradingRow() && row < getRowCount() ? (int) row : -1;
    }

    public Rules getRules() {
        return rules;
    }

    public ShardClock getClock() {
        return clock;
    }

    public int getSlotSeconds() {
        return slotSeconds;
    }

    public int getSlotCount() {
        return slotCount;
    }

    public int getRowCount() {
        return slotCount * ROWS_PER_SLOT;
    }

    public long getStartSecond(int slot) {
        return startSecond + (long) slot * slotSeconds;
    }

    /** Returns the number of slots from the epoch to {@code slot}, which is the same in every market. */
    public long toEpochSlot(int slot) {
        return firstEpochSlot + slot;
    }

    public long getStartMillis(int slot) {
        return getStartSecond(slot) * 1000;
    }

    public long getEndSecond(int slot) {
        return getStartSecond(slot + 1);
    }

    /** Returns the slot that contains {@code second}, which may lie outside the window. */
    public int getSlot(long second) {
        long offsetSeconds = second - startSecond;
        return offsetSeconds >= 0 && offsetSeconds <= Integer.MAX_VALUE
                ? (int) offsetSeconds / slotSeconds
                : (int) Math.floorDiv(offsetSeconds, slotSeconds);
    }

    /** Returns how many slots of the window start before {@code second}. */
    public int countSlotsBefore(long second) {
        return (int) IntegerMath.clamp(getSlot(second - 1) + 1L, 0, slotCount);
    }

    /** Returns the first second that a fill, a release or a grant can still affect. */
    public long getTradingSecond() {
        return Math.max((clock.getMarketMillis() + 999) / 1000, notBeforeSecond);
    }

    /** Returns how much of {@code slot} can still be traded. */
    public int getRemainingSeconds(int slot) {
        return (int) Math.min(getSlotSeconds(), getEndSecond(slot) - getTradingSecond());
    }

    /** Returns the first row whose slot ends after the trading second. */
    public int getFirstTradingRow() {
        return Math.min(slotCount, getSlot(getTradingSecond())) * ROWS_PER_SLOT;
    }

    /** Adopts a peer's trading second. The headroom in its message may be in use until then, whatever this clock says. */
    public void deferTradingTo(long second) {
        notBeforeSecond = Math.max(notBeforeSecond, second);
    }

    /** Returns whether an interval covers all of {@code slot} that can still be traded. Only such a fill gives relief. */
    public boolean coversRestOfSlot(int slot, long firstSecond, int seconds) {
        return firstSecond <= Math.max(getStartSecond(slot), getTradingSecond())
                && firstSecond + seconds == getEndSecond(slot);
    }

    public boolean hasReachedGate(int slot) {
        return slot <= lastGateSlot;
    }

    /**
     * Returns whether the slot's curve carries each order's full power and rank. That starts one review before the
     * gate, so that allowances have moved to the highest ranks when the gate opens.
     */
    public boolean isRanked(int slot) {
        return getStartSecond(slot) <= gateSecond + REVIEW_SECONDS;
    }

    public int countRankedSlots() {
        return countSlotsBefore(gateSecond + REVIEW_SECONDS + 1);
    }

    /** Returns the time from the last review to the slot's gate, which is not positive once that is reached. */
    public long getSecondsToGate(int slot) {
        return getStartSecond(slot) - gateSecond;
    }

    /** Returns the market time of the next review or slot boundary. */
    public long getNextReviewMillis() {
        return Math.min(getEndSecond(0), gateSecond + REVIEW_SECONDS - rules.get(Parameter.GATE_SECONDS)) * 1000;
    }

    public boolean hasCurrentSlotEnded() {
        return clock.getMarketMillis() >= getStartMillis(1);
    }

    public void closeSlot() {
        setWindow(startSecond + slotSeconds, gateSecond);
    }

    private void setWindow(long newStartSecond, long newGateSecond) {
        startSecond = newStartSecond;
        gateSecond = newGateSecond;
        firstEpochSlot = startSecond / slotSeconds;
        lastGateSlot = getSlot(gateSecond);
    }

    /** Aligns the window and the gate with the clock. */
    public void review() {
        long second = clock.getMarketMillis() / 1000;
        setWindow(
                second / slotSeconds * slotSeconds,
                (second + rules.get(Parameter.GATE_SECONDS)) / REVIEW_SECONDS * REVIEW_SECONDS);
    }

    public void readOrWriteFields(Codec codec) {
        if (codec.readOrWriteField(slotSeconds) != slotSeconds || codec.readOrWriteField(slotCount) != slotCount) {
            throw new InvalidInputException("the market's slot_minutes or horizon_hours differs from this shard's");
        }
        setWindow(codec.readOrWriteField(startSecond), codec.readOrWriteField(gateSecond));
        notBeforeSecond = codec.readOrWriteField(notBeforeSecond);
    }
}
