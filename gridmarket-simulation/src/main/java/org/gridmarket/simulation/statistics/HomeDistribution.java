package org.gridmarket.simulation.statistics;

/** A histogram of the share of requested energy that homes received, in basis points. */
public final class HomeDistribution {
    private static final int BASIS_POINTS = 10_000;

    private final long[] homeCounts = new long[BASIS_POINTS + 1];
    private long homeCount;

    void add(long servedWh, long requestedWh) {
        homeCounts[(int) (servedWh * BASIS_POINTS / requestedWh)]++;
        homeCount++;
    }

    public long getHomeCount() {
        return homeCount;
    }

    /** Returns the share of the best-served home among the worst {@code percent} percent. */
    public int getPercentile(int percent) {
        long remainingCount = countHomes(percent);
        int share = 0;
        while (share < BASIS_POINTS && remainingCount > homeCounts[share]) {
            remainingCount -= homeCounts[share++];
        }
        return share;
    }

    /** Returns the mean share of the worst {@code percent} percent of homes. */
    public int getMeanOfWorst(int percent) {
        long remainingCount = countHomes(percent);
        long sum = 0;
        for (int share = 0; share <= BASIS_POINTS; share++) {
            long count = Math.min(remainingCount, homeCounts[share]);
            sum += count * share;
            remainingCount -= count;
        }
        return (int) (sum / countHomes(percent));
    }

    private long countHomes(int percent) {
        return Math.max(1, (homeCount * percent + 99) / 100);
    }
}
