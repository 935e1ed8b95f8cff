package org.gridmarket.replication.storage;

import java.time.Duration;
import java.time.Instant;

/**
 * The upper 32 bits of a term are its epoch, which each forced recovery raises. A recovered log therefore outranks every log from before the
 * recovery, and a replica with such a log can tell that even its committed entries may have been abandoned.
 */
public final class RecoveryEpochs {
    private static final Instant ORIGIN = Instant.parse("2025-01-01T00:00:00Z");
    private static final Duration EPOCH_INTERVAL = Duration.ofSeconds(10);

    /** That of the year 2110. A later clock is wrong, and must not use up the range of terms. */
    private static final long MAX_CLOCK_EPOCH = 1 << 28;

    private RecoveryEpochs() {}

    /** Derives the epoch from the clock, so that it outranks the earlier recovery of another replica, of which this log knows nothing. */
    public static long computeRecoveryTerm(long term, Instant now) {
        long clockEpoch = Duration.between(ORIGIN, now).dividedBy(EPOCH_INTERVAL);
        return Math.max(getFirstTermOfNextEpoch(term), clockEpoch < MAX_CLOCK_EPOCH ? clockEpoch << Integer.SIZE : 0);
    }

    public static long getFirstTermOfNextEpoch(long term) {
        return ((term >> Integer.SIZE) + 1) << Integer.SIZE;
    }

    public static boolean isInLaterEpoch(long term, long otherTerm) {
        return term >= getFirstTermOfNextEpoch(otherTerm);
    }
}
