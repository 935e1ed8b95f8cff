package org.gridmarket.core.migration;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/**
 * How far the tranche edges of a slice in format version 2 or 3 lay from its share. Rounds lent depth by moving single edges, which no load
 * can represent. Without these shifts, a lender could sell that depth again, and a borrower could be paid for a tranche that it has not bought.
 */
public final class LegacyEdgeShifts {
    private static final long[] NO_VALUES = new long[0];

    // By epoch slot, and then by edge. The prepared values are those of an open round.
    private final Map<Long, long[]> offsetsWh = new HashMap<>();
    private final Map<Long, long[]> preparedOffsetsWh = new HashMap<>();
    private final Map<Long, Long> preparedTransfersWh = new HashMap<>();

    void readOffsets(Codec reader) {
        readEdgeValues(reader, offsetsWh);
    }

    void readPreparedOffsets(Codec reader) {
        readEdgeValues(reader, preparedOffsetsWh);
    }

    void readPreparedTransfers(Codec reader) {
        long epochSlot = reader.readOrWriteField(0L);
        for (long transferWh : reader.readOrWriteField(NO_VALUES)) {
            preparedTransfersWh.put(epochSlot++, transferWh);
        }
    }

    void discardPreparedValues() {
        preparedOffsetsWh.clear();
        preparedTransfersWh.clear();
    }

    private static void readEdgeValues(Codec reader, Map<Long, long[]> valuesByEpochSlot) {
        if (reader.getVersion() > 2) {
            long epochSlot = reader.readOrWriteField(0L);
            for (long[] values : reader.readOrWriteList(List.of(), NO_VALUES, reader::readOrWriteField)) {
                valuesByEpochSlot.put(epochSlot++, values);
            }
        }
    }

    /** Returns the most depth in {@code direction} that the slice lacked before any edge, whatever the result of its open round. */
    public long computeMissingDepthWh(long epochSlot, Direction direction) {
        long[] offsets = offsetsWh.getOrDefault(epochSlot, NO_VALUES);
        long[] preparedOffsets = preparedOffsetsWh.getOrDefault(epochSlot, NO_VALUES);
        long transferWh = preparedTransfersWh.getOrDefault(epochSlot, 0L);
        long missingWh = 0;
        // The last iteration covers the edges without a stored value.
        for (int edge = 0; edge <= Math.max(offsets.length, preparedOffsets.length); edge++) {
            long offsetWh = edge < offsets.length ? offsets[edge] : 0;
            long resultWh = offsetWh + (edge < preparedOffsets.length ? preparedOffsets[edge] : 0);
            for (long shiftWh : new long[] {offsetWh, resultWh, resultWh + transferWh}) {
                missingWh = Math.max(missingWh, -direction.getSign() * shiftWh);
            }
        }
        return missingWh;
    }
}
