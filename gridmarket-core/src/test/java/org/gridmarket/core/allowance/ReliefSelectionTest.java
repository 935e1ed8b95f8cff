package org.gridmarket.core.allowance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the selection with an enumeration of every total. */
class ReliefSelectionTest {
    @Test
    void findsAndAllocatesTheHighestCommonTotal() {
        Random random = new Random(1);
        for (int trial = 0; trial < 2000; trial++) {
            List<ReliefLot> offers = drawParts(random);
            List<ReliefLot> bids = drawParts(random);
            int maxWatts = random.nextInt(1, 100);
            BitSet commonTotals = listTotals(offers);
            commonTotals.and(listTotals(bids));

            long totalWatts = ReliefSelection.findMatchingWatts(offers, bids, maxWatts);
            long[] watts = ReliefSelection.selectWatts(ReliefStep.COMMIT_ASK, offers, totalWatts);

            assertThat(totalWatts)
                    .isEqualTo(commonTotals.previousSetBit(maxWatts))
                    .isEqualTo(Arrays.stream(watts).sum());
            for (int index = 0; index < watts.length; index++) {
                if (watts[index] != 0) {
                    assertThat(watts[index])
                            .isBetween(
                                    (long) offers.get(index).minWatts(),
                                    offers.get(index).watts());
                }
            }
        }
    }

    private static List<ReliefLot> drawParts(Random random) {
        return Stream.generate(() -> {
                    int watts = random.nextInt(1, 40);
                    return new ReliefLot(0, 0, 0, 0)
                            .createPart(0, watts, 0, random.nextInt(4) > 0 ? watts : random.nextInt(watts) + 1);
                })
                .limit(random.nextInt(6))
                .toList();
    }

    private static BitSet listTotals(List<ReliefLot> parts) {
        BitSet totals = new BitSet();
        totals.set(0);
        for (ReliefLot part : parts) {
            for (int total : totals.stream().toArray()) {
                totals.set(total + part.minWatts(), total + (int) part.watts() + 1);
            }
        }
        return totals;
    }
}
