package org.gridmarket.scenario.generator;

/** Divides a count in proportion to weights. */
final class Apportionment {
    private Apportionment() {}

    /** Returns shares that sum to {@code total}. Each is {@code minimum} plus its proportion of the rest. */
    static int[] divideCount(int total, int minimum, double[] weights) {
        double[] cumulativeWeights = weights.clone();
        for (int index = 1; index < weights.length; index++) {
            cumulativeWeights[index] += cumulativeWeights[index - 1];
        }
        int rest = total - minimum * weights.length;
        int[] shares = new int[weights.length];
        int assigned = 0;
        for (int index = 0; index < weights.length; index++) {
            int cumulative = (int) Math.round(rest * cumulativeWeights[index] / cumulativeWeights[weights.length - 1]);
            shares[index] = minimum + cumulative - assigned;
            assigned = cumulative;
        }
        return shares;
    }
}
