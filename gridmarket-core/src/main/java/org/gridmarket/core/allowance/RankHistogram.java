package org.gridmarket.core.allowance;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;

/** Requested power by rank, highest rank first. It is scratch space, and answers one query after each refill. */
public final class RankHistogram {
    /** Ranks from this one up never share a band with lower ones. */
    public static final int PRIORITY_RANK = 1 << 30;

    /** The rank of a release that waits for headroom. It has a band of its own. */
    public static final int RELEASE_RANK = Integer.MAX_VALUE;

    /** The rank of a request that its order yields to all others. */
    public static final int YIELDING_RANK = 1;

    /** Up to this size, an insertion into the sorted arrays is cheaper than one sort at the end. */
    private static final int MAX_INSERTION_SIZE = 64;

    private int[] ranks = new int[16];
    private long[] watts = new long[16];
    private int size;
    private boolean sorted = true;
    private boolean hasRelease;
    private long totalWatts;

    /** Maps the rank of an order that cannot start to one below every order that can, on a logarithmic scale. */
    public static int demoteRank(int rank) {
        int mantissaBitCount = 3;
        long positiveRank = Math.max(1, rank);
        int exponent = Long.SIZE - 1 - Long.numberOfLeadingZeros(positiveRank);
        int mantissa = (int) ((positiveRank << mantissaBitCount) >> exponent) - (1 << mantissaBitCount);
        return YIELDING_RANK + 1 + (exponent << mantissaBitCount) + mantissa;
    }

    public void clear() {
        size = 0;
        sorted = true;
        hasRelease = false;
        totalWatts = 0;
    }

    public long getTotalWatts() {
        return totalWatts;
    }

    public void add(int rank, long addedWatts) {
        if (addedWatts <= 0) {
            return;
        }
        sorted &= size < MAX_INSERTION_SIZE;
        int index = sorted ? findIndex(rank) : size;
        if (index == size || ranks[index] != rank) {
            insert(index, rank);
        }
        watts[index] += addedWatts;
        totalWatts += addedWatts;
        hasRelease |= rank == RELEASE_RANK;
    }

    private int findIndex(int rank) {
        int low = 0;
        for (int high = size; low < high; ) {
            int middle = (low + high) >>> 1;
            if (ranks[middle] > rank) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void insert(int index, int rank) {
        if (size == ranks.length) {
            ranks = Arrays.copyOf(ranks, size * 2);
            watts = Arrays.copyOf(watts, size * 2);
        }
        if (index < size) {
            System.arraycopy(ranks, index, ranks, index + 1, size - index);
            System.arraycopy(watts, index, watts, index + 1, size - index);
        }
        ranks[index] = rank;
        watts[index] = 0;
        size++;
    }

    /**
     * Sorts the entries, highest rank first, and merges those of equal rank. A long queue far exceeds what can be served, so
     * this drops the entries that lie more than a band count beyond the best {@code neededWatts}.
     */
    private void sortEntries(long neededWatts) {
        if (sorted) {
            return;
        }
        long[] heap = new long[size];
        Arrays.setAll(heap, index -> ((long) -ranks[index] << Integer.SIZE) | index);
        LongHeapPriorityQueue entries = new LongHeapPriorityQueue(heap);
        long[] unsortedWatts = Arrays.copyOf(watts, size);
        size = 0;
        long coveredWatts = 0;
        for (int surplusCount = 0; !entries.isEmpty() && surplusCount <= Summary.BAND_COUNT; ) {
            long key = entries.dequeueLong();
            int rank = (int) -(key >> Integer.SIZE);
            if (size == 0 || ranks[size - 1] != rank) {
                insert(size, rank);
                surplusCount += coveredWatts > neededWatts ? 1 : 0;
            }
            watts[size - 1] += unsortedWatts[(int) key];
            coveredWatts += unsortedWatts[(int) key];
        }
        sorted = true;
    }

    boolean hasRelease() {
        return hasRelease;
    }

    /** Returns the highest rank whose demand {@code availableWatts} does not cover in full, or -1 if it covers all. */
    public int findMarginalRank(long availableWatts) {
        sortEntries(availableWatts);
        long coveredWatts = 0;
        for (int index = 0; index < size; index++) {
            coveredWatts += watts[index];
            if (coveredWatts > availableWatts) {
                return ranks[index];
            }
        }
        return -1;
    }

    /**
     * Cuts the best {@code maxWatts} into bands of about equal power, and writes them above the floor in {@code
     * columns}. Quantiles keep their resolution when all ranks converge, as fair rationing makes them.
     */
    void writeBands(long[] columns, long maxWatts) {
        sortEntries(maxWatts);
        long remainingWatts = Math.min(maxWatts, totalWatts);
        int index = 0;
        for (int band = Summary.BAND_COUNT - 1; band >= 0; band--) {
            long bandWatts = 0;
            long rankSum = 0;
            if (remainingWatts > 0) {
                long goalWatts = size - index <= band + 1 ? 1 : Math.max(1, remainingWatts / (band + 1));
                int priorityRank = ranks[index] == RELEASE_RANK ? RELEASE_RANK : PRIORITY_RANK;
                int lowestRank = band > 0 && ranks[index] >= priorityRank ? priorityRank : 0;
                for (; bandWatts < goalWatts && ranks[index] >= lowestRank; index++) {
                    long takenWatts = Math.min(watts[index], remainingWatts - bandWatts);
                    bandWatts += takenWatts;
                    rankSum += takenWatts * ranks[index];
                }
            }
            remainingWatts -= bandWatts;
            columns[Summary.BAND_POINTS + band] = columns[Summary.BAND_POINTS + band + 1] + bandWatts;
            columns[Summary.BAND_RANKS + band] = bandWatts == 0 ? 0 : rankSum / bandWatts;
        }
    }
}
