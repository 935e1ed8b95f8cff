package org.gridmarket.core.book;

import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;

/**
 * Limits the rate of one kind of work on a shard, so that commands and quotes continue between its steps. A step that has
 * started always finishes, and later renewals repay its debt. Unused budget lapses after one tick interval.
 */
final class WorkBudget {
    private final int unitsPerMillisecond;
    private long remainingUnits;

    WorkBudget(int unitsPerMillisecond) {
        this.unitsPerMillisecond = unitsPerMillisecond;
        renew(ShardClock.TICK_MILLIS);
    }

    void renew(long elapsedMillis) {
        remainingUnits = Math.min(remainingUnits, (long) unitsPerMillisecond * ShardClock.TICK_MILLIS)
                + unitsPerMillisecond * elapsedMillis;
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
    }
}
