package org.gridmarket.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * Converts between the offsets in a shard's history and the positions that clients see. It is immutable.
 *
 * <p>A restore or a forced recovery cuts the history, and later events reuse the lost offsets. Each starts an epoch,
 * whose number is in the high bits of a position, so no position is issued twice.
 *
 * @param startOffsets where each epoch after the first begins
 */
public record HistoryEpochs(List<Long> startOffsets) {

    public static final HistoryEpochs INITIAL = new HistoryEpochs(List.of());

    private static final int OFFSET_BITS = 52;

    public HistoryEpochs {
        startOffsets = List.copyOf(startOffsets);
    }

    public static long toOffset(long position) {
        return position & ((1L << OFFSET_BITS) - 1);
    }

    public HistoryEpochs startEpoch(long offset) {
        return new HistoryEpochs(
                Stream.concat(startOffsets.stream(), Stream.of(offset)).toList());
    }

    public long toPosition(long offset) {
        int epoch = startOffsets.size();
        while (epoch > 0 && offset < startOffsets.get(epoch - 1)) {
            epoch--;
        }
        return (long) epoch << OFFSET_BITS | offset;
    }

    /** Returns whether a client at {@code position} has received events that this history has lost. */
    public boolean isLost(long position) {
        int epoch = (int) (position >> OFFSET_BITS);
        return epoch > startOffsets.size()
                || (epoch < startOffsets.size() && toOffset(position) > startOffsets.get(epoch));
    }
}
