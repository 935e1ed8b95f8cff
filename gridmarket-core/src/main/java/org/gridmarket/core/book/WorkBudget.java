package org.gridmarket.core.book;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;

/**
 * Limits the rate of one kind of work on a shard, so that commands and quotes continue between its steps. A step that has
 * started always finishes, and later renewals repay its debt. Unused budget lapses after one tick interval.
 *
 * <p>Work with a deadline gets a higher rate once it has needed its whole budget for {@link #UNHURRIED_MILLIS}.
 */
final class WorkBudget {
    private static final int UNHURRIED_MILLIS = 15_000;

    /** The time in which the rate then rises to its maximum. */
    private static final int RISE_MILLIS = 20_000;

    private final int unitsPerMillisecond;
    private final int maxUnitsPerMillisecond;
    private long remainingUnits;

    /** It grows while the work takes all that the budget earns, and otherwise shrinks. */
    private long backlogMillis;

    WorkBudget(int unitsPerMillisecond) {
        this(unitsPerMillisecond, unitsPerMillisecond);
    }

    WorkBudget(int unitsPerMillisecond, int maxUnitsPerMillisecond) {
        this.unitsPerMillisecond = unitsPerMillisecond;
        this.maxUnitsPerMillisecond = maxUnitsPerMillisecond;
        renew(ShardClock.TICK_MILLIS);
    }

    void renew(long elapsedMillis) {
        long maxSavedUnits = (long) unitsPerMillisecond * ShardClock.TICK_MILLIS;
        backlogMillis = IntegerMath.clamp(
                backlogMillis + (remainingUnits < maxSavedUnits ? elapsedMillis : -elapsedMillis),
                0,
                UNHURRIED_MILLIS + RISE_MILLIS);
        long addedRate = (maxUnitsPerMillisecond - unitsPerMillisecond)
                * Math.max(0, backlogMillis - UNHURRIED_MILLIS)
                / RISE_MILLIS;
        remainingUnits = Math.min(remainingUnits, maxSavedUnits) + (unitsPerMillisecond + addedRate) * elapsedMillis;
    }

    boolean isExhausted() {
        return remainingUnits < 0;
    }

    long getRemainingUnits() {
        return remainingUnits;
    }

    void consume(int units) {
        remainingUnits -= units;
    }

    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(3)) {
            remainingUnits = codec.readOrWriteField(remainingUnits);
        }
        if (codec.hasFieldsOf(5)) {
            backlogMillis = codec.readOrWriteField(backlogMillis);
        }
    }
}
