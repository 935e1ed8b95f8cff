package org.gridmarket.protocol;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.Hashing;

/**
 * Converts between the offsets in a shard's history and the positions that clients see. It is immutable.
 *
 * <p>A restore or a forced recovery cuts the history, and later events reuse the lost offsets. Each starts an epoch,
 * whose number is in the high bits of a position, so no position is issued twice.
 *
 * @param startOffsets where each epoch after the first begins
 * @param numbers the ascending numbers of those epochs. They are random, because two restores of one backup cannot know of each other
 * @param offsetShifts the ascending, random amounts that those epochs add to their offsets. They separate two restores that drew the same number
 */
public record HistoryEpochs(List<Long> startOffsets, List<Integer> numbers, List<Long> offsetShifts) {
    public static final HistoryEpochs INITIAL = new HistoryEpochs(List.of());

    private static final int OFFSET_BITS = 52;

    /** Numbers have 11 bits. From this one on they are consecutive, which leaves room for 255 more epochs. */
    private static final int MAX_RANDOM_NUMBER = 1792;

    /** An epoch skips at most this fraction of the remaining random numbers. */
    private static final int SKIP_DIVISOR = 3;

    /** Shifts take at most half of the offset bits' range. */
    private static final long MAX_OFFSET_SHIFT = 1L << (OFFSET_BITS - 1);

    /** An epoch adds at most this fraction of the remaining shifts. */
    private static final int SHIFT_DIVISOR = 8;

    /** More history than a replica that takes itself for the leader can lack. */
    private static final long MAX_LAG_BYTES = 1L << 36;

    /** Stored data without numbers has consecutive ones, and no shifts. */
    public HistoryEpochs {
        startOffsets = List.copyOf(startOffsets);
        numbers = numbers.isEmpty()
                ? IntStream.rangeClosed(1, startOffsets.size()).boxed().toList()
                : List.copyOf(numbers);
        offsetShifts =
                offsetShifts.isEmpty() ? Collections.nCopies(startOffsets.size(), 0L) : List.copyOf(offsetShifts);
    }

    public HistoryEpochs(List<Long> startOffsets) {
        this(startOffsets, List.of(), List.of());
    }

    /** Returns the low bits of {@code position}, which include the shift of its epoch. */
    public static long toOffset(long position) {
        return position & ((1L << OFFSET_BITS) - 1);
    }

    /**
     * Returns whether {@code position} precedes {@code offset}, a result of {@link #toOffset}, within one epoch. An offset that is far
     * ahead has the shift of another epoch, which a forced recovery may have abandoned.
     */
    public static boolean precedesInEpoch(long position, long offset) {
        long distanceBytes = offset - toOffset(position);
        return distanceBytes > 0 && distanceBytes <= MAX_LAG_BYTES;
    }

    /** Returns the offset in the history of a {@code position} that is not lost. */
    public long toHistoryOffset(long position) {
        return toOffset(position) - getOffsetShift(findEpoch(position));
    }

    /** Adds an epoch at {@code offset}. {@code seed} must differ between two recoveries from the same state. */
    public HistoryEpochs startEpoch(long offset, long seed) {
        long remainingShift = MAX_OFFSET_SHIFT - getOffsetShift(numbers.size());
        return addEpoch(
                offset,
                seed,
                Math.floorMod(Hashing.combine(seed, offset), Math.max(1, remainingShift / SHIFT_DIVISOR)));
    }

    /**
     * As {@link #startEpoch}, for events that replace lost ones. Their {@linkplain #toOffset offsets} stay below that of the lost departure
     * which followed them, so a client reads them before the market's events on its destination.
     */
    public HistoryEpochs startUnshiftedEpoch(long offset, long seed) {
        return addEpoch(offset, seed, 0);
    }

    private HistoryEpochs addEpoch(long offset, long seed, long addedShift) {
        int lastNumber = getNumber(numbers.size());
        int skipCount = Math.floorMod(seed, Math.max(1, (MAX_RANDOM_NUMBER - lastNumber) / SKIP_DIVISOR));
        long shift = getOffsetShift(numbers.size()) + addedShift;
        return new HistoryEpochs(
                Stream.concat(startOffsets.stream(), Stream.of(offset)).toList(),
                Stream.concat(numbers.stream(), Stream.of(lastNumber + 1 + skipCount))
                        .toList(),
                Stream.concat(offsetShifts.stream(), Stream.of(shift)).toList());
    }

    public long toPosition(long offset) {
        int epoch = startOffsets.size();
        while (epoch > 0 && offset < startOffsets.get(epoch - 1)) {
            epoch--;
        }
        return (long) getNumber(epoch) << OFFSET_BITS | (offset + getOffsetShift(epoch));
    }

    /** Returns whether a client at {@code position} has received events that this history has lost or never had. */
    public boolean isLost(long position) {
        int epoch = findEpoch(position);
        long offset = toHistoryOffset(position);
        return getNumber(epoch) != position >> OFFSET_BITS
                || (epoch > 0 && offset < startOffsets.get(epoch - 1))
                || (epoch < startOffsets.size() && offset > startOffsets.get(epoch));
    }

    /** Also returns true if {@code position} is too far past {@code endOffset} to come from a later leader of this history. */
    public boolean isLost(long position, long endOffset) {
        return isLost(position) || (findEpoch(position) > 0 && toHistoryOffset(position) - endOffset > MAX_LAG_BYTES);
    }

    /** Returns 0 for an unknown number too. */
    private int findEpoch(long position) {
        return numbers.indexOf((int) (position >> OFFSET_BITS)) + 1;
    }

    private long getOffsetShift(int epoch) {
        return epoch == 0 ? 0 : offsetShifts.get(epoch - 1);
    }

    private int getNumber(int epoch) {
        return epoch == 0 ? 0 : numbers.get(epoch - 1);
    }
}
