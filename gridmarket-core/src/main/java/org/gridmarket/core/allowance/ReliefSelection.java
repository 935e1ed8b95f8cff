package org.gridmarket.core.allowance;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Selects the orders of an {@linkplain ReliefCall#exact exact} step. Each order takes nothing or at least its minimum power, so
 * serving them by priority alone can leave a remainder that fits none. Every list holds the orders' lots of one row, best first.
 */
public final class ReliefSelection {
    // The search is a subset-sum problem, whose cost these bound.
    private static final int MAX_BEST_COUNT = 32;
    private static final int MAX_LARGEST_COUNT = 32;
    private static final int MAX_RANGE_COUNT = 128;

    /** A closed range of total powers. */
    private record Range(long minWatts, long maxWatts) {}

    private ReliefSelection() {}

    /** Returns the power that each of {@code parts} keeps in the reserving {@code step} for {@code totalWatts}. */
    public static long[] selectWatts(ReliefStep step, List<ReliefLot> parts, long totalWatts) {
        long[] watts = new long[parts.size()];
        int[] indexes = listCandidateIndexes(parts, totalWatts);
        List<ReliefLot> candidates = IntStream.of(indexes).mapToObj(parts::get).toList();
        long[] candidateWatts = step.isCommitting()
                ? allocateWatts(candidates, totalWatts)
                : candidates.stream()
                        .mapToLong(part -> Math.min(part.watts(), totalWatts))
                        .toArray();
        for (int index = 0; index < indexes.length; index++) {
            watts[indexes[index]] = candidateWatts[index];
        }
        return watts;
    }

    /** Returns the best parts that fit and the largest of the others, so that many small orders hide no large one. */
    private static int[] listCandidateIndexes(List<ReliefLot> parts, long totalWatts) {
        List<Integer> indexes = IntStream.range(0, parts.size())
                .filter(index -> parts.get(index).minWatts() <= totalWatts)
                .boxed()
                .toList();
        Stream<Integer> largestIndexes = indexes.stream()
                .skip(MAX_BEST_COUNT)
                .sorted(Comparator.comparingLong(index -> -parts.get(index).watts()))
                .limit(MAX_LARGEST_COUNT);
        return Stream.concat(indexes.stream().limit(MAX_BEST_COUNT), largestIndexes)
                .mapToInt(Integer::intValue)
                .sorted()
                .toArray();
    }

    /** Reaches the highest total up to {@code maxWatts}. Each part takes the most that lets the later ones complete it. */
    private static long[] allocateWatts(List<ReliefLot> parts, long maxWatts) {
        List<List<Range>> totals = listTotalsBySuffixLength(parts, maxWatts);
        List<Range> allTotals = totals.get(parts.size());
        long remainingWatts = allTotals.get(allTotals.size() - 1).maxWatts;
        long[] watts = new long[parts.size()];
        for (int index = 0; index < watts.length; index++) {
            ReliefLot part = parts.get(index);
            for (Range later : totals.get(watts.length - index - 1)) {
                long highestWatts = Math.min(part.watts(), remainingWatts - later.minWatts);
                if (highestWatts >= Math.max(part.minWatts(), remainingWatts - later.maxWatts)) {
                    watts[index] = Math.max(watts[index], highestWatts);
                }
            }
            remainingWatts -= watts[index];
        }
        return watts;
    }

    /** Returns the highest power up to {@code maxWatts} that both some {@code offers} and some {@code bids} total, or 0. */
    public static long findMatchingWatts(List<ReliefLot> offers, List<ReliefLot> bids, long maxWatts) {
        List<Range> bidTotals = listTotalsBySuffixLength(bids, maxWatts).get(bids.size());
        long watts = 0;
        for (Range offered : listTotalsBySuffixLength(offers, maxWatts).get(offers.size())) {
            for (Range bid : bidTotals) {
                if (offered.minWatts <= bid.maxWatts && bid.minWatts <= offered.maxWatts) {
                    watts = Math.max(watts, Math.min(offered.maxWatts, bid.maxWatts));
                }
            }
        }
        return watts;
    }

    /** Returns, for each suffix of {@code parts}, the ascending ranges of the totals up to {@code maxWatts} that it can reach. */
    private static List<List<Range>> listTotalsBySuffixLength(List<ReliefLot> parts, long maxWatts) {
        List<List<Range>> totals = new ArrayList<>(List.of(List.of(new Range(0, 0))));
        for (int index = parts.size() - 1; index >= 0; index--) {
            totals.add(addPart(totals.get(totals.size() - 1), parts.get(index), maxWatts));
        }
        return totals;
    }

    private static List<Range> addPart(List<Range> totals, ReliefLot part, long maxWatts) {
        List<Range> ranges = new ArrayList<>(totals);
        for (Range total : totals) {
            if (total.minWatts + part.minWatts() <= maxWatts) {
                ranges.add(
                        new Range(total.minWatts + part.minWatts(), Math.min(maxWatts, total.maxWatts + part.watts())));
            }
        }
        ranges.sort(Comparator.comparingLong(Range::minWatts));
        List<Range> union = new ArrayList<>(ranges.subList(0, 1));
        for (Range range : ranges) {
            Range last = union.get(union.size() - 1);
            if (range.minWatts <= last.maxWatts + 1) {
                union.set(union.size() - 1, new Range(last.minWatts, Math.max(last.maxWatts, range.maxWatts)));
            } else if (union.size() < MAX_RANGE_COUNT) {
                union.add(range);
            }
        }
        return union;
    }
}
