package org.gridmarket.replication.storage;

/**
 * The upper 32 bits of a term are its epoch. The administrator gives each restore and forced recovery a higher one. A recovered log
 * therefore outranks every log from before the recovery, and a replica with such a log can tell that even its committed entries may have
 * been abandoned.
 */
public final class RecoveryEpochs {
    /** Leaves room in the counters that are derived from an epoch. */
    public static final int MAX_EPOCH = 1 << 29;

    private RecoveryEpochs() {}

    public static int getEpoch(long term) {
        return (int) (term >> Integer.SIZE);
    }

    public static long getFirstTerm(int epoch) {
        return (long) epoch << Integer.SIZE;
    }

    public static boolean isInLaterEpoch(long term, long otherTerm) {
        return getEpoch(term) > getEpoch(otherTerm);
    }
}
