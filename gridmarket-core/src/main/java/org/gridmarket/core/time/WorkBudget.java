package org.gridmarket.core.time;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.state.Codec;

/**
 * Limits the rate of one kind of work on a shard, so that commands and quotes continue between its steps. A step that has
 * started always finishes, and later renewals repay its debt. It holds what one tick interval earns, so no entry can use more.
 *
 * <p>Work with a deadline gets a higher rate once it has needed its whole budget for {@link #UNHURRIED_MILLIS}.
 */
public final class WorkBudget {
    /** A tick interval ends with a round of entries, and so can be a little longer than planned. */
    static final int MAX_INTERVAL_MILLIS = ShardClock.TICK_MILLIS * 5 / 4;

    private static final int UNHURRIED_MILLIS = 15_000;

    /** The time in which the rate then rises to its maximum. */
    private static final int RISE_MILLIS = 20_000;

    private final int unitsPerMillisecond;
    private final int maxUnitsPerMillisecond;
    private long remainingUnits;

    /** It grows while the work takes all that the budget earns, and otherwise shrinks. */
    private long backlogMillis;

    public WorkBudget(int unitsPerMillisecond) {
        this(unitsPerMillisecond, unitsPerMillisecond);
    }

    public WorkBudget(int unitsPerMillisecond, int maxUnitsPerMillisecond) {
        this.unitsPerMillisecond = unitsPerMillisecond;
        this.maxUnitsPerMillisecond = maxUnitsPerMillisecond;
        remainingUnits = (long) unitsPerMillisecond * ShardClock.TICK_MILLIS;
    }

    public void renew(long elapsedMillis) {
        long rate = unitsPerMillisecond
                + (maxUnitsPerMillisecond - unitsPerMillisecond)
                        * Math.max(0, backlogMillis - UNHURRIED_MILLIS)
                        / RISE_MILLIS;
        long maxUnits = rate * Math.max(MAX_INTERVAL_MILLIS, elapsedMillis);
        remainingUnits = Math.min(maxUnits, remainingUnits + rate * elapsedMillis);
        backlogMillis = IntegerMath.clamp(
                backlogMillis + (remainingUnits < maxUnits ? elapsedMillis : -elapsedMillis),
                0,
                UNHURRIED_MILLIS + RISE_MILLIS);
    }

    public boolean isExhausted() {
        return remainingUnits < 0;
    }

    /** Returns whether the debt exceeds what half a tick interval earns. Work that goes on until then precedes all other. */
    public boolean isOverdrawn() {
        return remainingUnits < (long) -unitsPerMillisecond * ShardClock.TICK_MILLIS / 2;
    }

    public long getRemainingUnits() {
        return remainingUnits;
    }

    public void consume(int units) {
        remainingUnits -= units;
    }

    /** For work that runs in any case. It can exhaust the budget, but leaves no debt. */
    public void consumeWithoutDebt(long units) {
        remainingUnits = Math.max(remainingUnits - units, Math.min(remainingUnits, -1));
    }

    public void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(3)) {
            remainingUnits = codec.readOrWriteField(remainingUnits);
        }
        if (codec.hasFieldsOf(5)) {
            backlogMillis = codec.readOrWriteField(backlogMillis);
        }
    }
}
