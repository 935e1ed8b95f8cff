package org.gridmarket.core.allowance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RankHistogramTest {
    private final RankHistogram histogram = new RankHistogram();
    private final Map<Integer, Long> wattsByRank = new TreeMap<>(Comparator.reverseOrder());

    private void refill(int entryCount) {
        Random random = new Random(entryCount);
        histogram.clear();
        wattsByRank.clear();
        for (int index = 0; index < entryCount; index++) {
            int rank = random.nextInt(entryCount);
            long watts = random.nextLong(1, 8);
            histogram.add(rank, watts);
            wattsByRank.merge(rank, watts, Long::sum);
        }
    }

    /** Returns the rank of each watt, highest first. */
    private int[] expandRanks() {
        return wattsByRank.entrySet().stream()
                .flatMapToInt(entry -> IntStream.generate(entry::getKey).limit(entry.getValue()))
                .toArray();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 60, 300})
    void marginalRankAndBandsMatchAFullSort(int entryCount) {
        refill(entryCount);
        int[] ranks = expandRanks();
        for (int watts = 0; watts <= ranks.length; watts++) {
            refill(entryCount);
            assertThat(histogram.findMarginalRank(watts)).isEqualTo(watts < ranks.length ? ranks[watts] : -1);

            refill(entryCount);
            long[] columns = new long[Curve.COLUMN_COUNT];
            histogram.writeBands(columns, watts);
            assertThat(columns[Summary.BAND_POINTS]).isEqualTo(watts);
            for (int band = 0; band < Summary.BAND_COUNT; band++) {
                int start = (int) columns[Summary.BAND_POINTS + band + 1];
                int end = (int) columns[Summary.BAND_POINTS + band];
                assertThat(columns[Summary.BAND_RANKS + band]).isEqualTo((long)
                        Arrays.stream(ranks, start, end).average().orElse(0));
            }
        }
    }
}
