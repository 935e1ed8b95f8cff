package org.gridmarket.replication.storage;

/**
 * The upper 32 bits of a term count forced recoveries. A recovered log therefore outranks every log from before the
 * recovery, and a replica with such a log can tell that even its committed entries may have been abandoned.
 */
public final class RecoveryEpochs {
    private RecoveryEpochs() {}

    public static long getFirstTermOfNextEpoch(long term) {
        return ((term >> Integer.SIZE) + 1) << Integer.SIZE;
    }

    public static boolean isInLaterEpoch(long term, long otherTerm) {
        return term >= getFirstTermOfNextEpoch(otherTerm);
    }
}
