package org.gridmarket.protocol;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Converts between the offsets in a shard's history and the positions that clients see. It is immutable.
 *
 * <p>A restore or a forced recovery cuts the history, and later events reuse the lost offsets. Each starts an epoch,
 * whose number is in the high bits of a position, so no position is issued twice.
 *
 * @param startOffsets where each epoch after the first begins
 * @param numbers the ascending numbers of those epochs. They are random, because two restores of one backup cannot know of each other
 */
public record HistoryEpochs(List<Long> startOffsets, List<Integer> numbers) {
    public static final HistoryEpochs INITIAL = new HistoryEpochs(List.of());

    private static final int OFFSET_BITS = 52;

    /** Numbers have 11 bits. From this one on they are consecutive, which leaves room for 255 more epochs. */
    private static final int MAX_RANDOM_NUMBER = 1792;

    /** An epoch skips at most this fraction of the remaining random numbers. */
    private static final int SKIP_DIVISOR = 3;

    /** Stored data without numbers has consecutive ones. */
    public HistoryEpochs {
        startOffsets = List.copyOf(startOffsets);
        numbers = numbers.isEmpty()
                ? IntStream.rangeClosed(1, startOffsets.size()).boxed().toList()
                : List.copyOf(numbers);
    }

    public HistoryEpochs(List<Long> startOffsets) {
        this(startOffsets, List.of());
    }

    public static long toOffset(long position) {
        return position & ((1L << OFFSET_BITS) - 1);
    }

    /** Adds an epoch at {@code offset}. {@code seed} must differ between two recoveries from the same state. */
    public HistoryEpochs startEpoch(long offset, long seed) {
        int lastNumber = getNumber(numbers.size());
        int skipCount = Math.floorMod(seed, Math.max(1, (MAX_RANDOM_NUMBER - lastNumber) / SKIP_DIVISOR));
        return new HistoryEpochs(
                Stream.concat(startOffsets.stream(), Stream.of(offset)).toList(),
                Stream.concat(numbers.stream(), Stream.of(lastNumber + 1 + skipCount))
                        .toList());
    }

    public long toPosition(long offset) {
        int epoch = startOffsets.size();
        while (epoch > 0 && offset < startOffsets.get(epoch - 1)) {
            epoch--;
        }
        return (long) getNumber(epoch) << OFFSET_BITS | offset;
    }

    /** Returns whether a client at {@code position} has received events that this history has lost or never had. */
    public boolean isLost(long position) {
        int number = (int) (position >> OFFSET_BITS);
        int epoch = numbers.indexOf(number) + 1;
        return getNumber(epoch) != number
                || (epoch < startOffsets.size() && toOffset(position) > startOffsets.get(epoch));
    }

    private int getNumber(int epoch) {
        return epoch == 0 ? 0 : numbers.get(epoch - 1);
    }
}
