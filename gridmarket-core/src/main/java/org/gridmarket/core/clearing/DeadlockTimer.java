package org.gridmarket.core.clearing;

import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;

/** Measures how long a parent's curtailment has waited for a deadlocked child. No summary shows whether a deadlock can end. */
final class DeadlockTimer {
    /** A subtree with headroom for its turns drains a row sooner. */
    private static final int TIMEOUT_MILLIS = 5000;

    private final ShardClock clock;
    private long expiryMillis = Long.MAX_VALUE;

    DeadlockTimer(ShardClock clock) {
        this.clock = clock;
    }

    void setWaiting(boolean waiting) {
        expiryMillis = waiting ? Math.min(expiryMillis, clock.getRealMillis() + TIMEOUT_MILLIS) : Long.MAX_VALUE;
    }

    boolean hasExpired() {
        return clock.getRealMillis() >= expiryMillis;
    }

    void transfer(Codec codec) {
        if (codec.getVersion() > 2) {
            expiryMillis = codec.transfer(expiryMillis);
        }
    }
}
