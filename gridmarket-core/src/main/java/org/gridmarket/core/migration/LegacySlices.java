package org.gridmarket.core.migration;

import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gridmarket.core.state.Codec;

/**
 * Reads the supply state of format versions 2 and 3, in which each feeder had a slice of the curves and trades waited for depth. Shares,
 * committed transfers and the supplier's periods carry over. Open rounds and the offsets of single edges become {@link LegacyEdgeShifts}, and all waits are discarded.
 */
public final class LegacySlices {
    /** Stands in until a child of format version 1, which had no weights, sends its first report. */
    public static final long VERSION_1_WEIGHT = 1_000_000;

    /** What carries over from a signal. {@code T} holds a value for each slot. */
    public record Signal<T>(int share, T levelsWh, T transferredWh, boolean cutOff) {}

    /** What carries over from a report. */
    public record Report<T>(long weight, int heldShare, T importsWh) {}

    private LegacySlices() {}

    /** Returns how many columns at the end of a market's own table belong to its slices. */
    public static int countRowColumns(Codec codec) {
        return codec.getVersion() == 2 || codec.getVersion() == 3 ? 1 : 0;
    }

    public static <T> Signal<T> readSignal(Codec reader, Function<Codec, T> readValues, LegacyEdgeShifts shifts) {
        int share = reader.readOrWriteField(0);
        skipNumbers(reader, 2);
        skipSlotValues(reader, 1);
        T levelsWh = readValues.apply(reader);
        skipSlotValues(reader, reader.getVersion() > 2 ? 5 : 1);
        skipNumbers(reader, reader.getVersion() > 2 ? 1 : 0);
        T transferredWh = readValues.apply(reader);
        shifts.readOffsets(reader);
        return new Signal<>(share, levelsWh, transferredWh, reader.readOrWriteField(false));
    }

    public static <T> Report<T> readReport(Codec reader, Function<Codec, T> readValues, LegacyEdgeShifts shifts) {
        long weight = reader.readOrWriteField(0L);
        int heldShare = reader.readOrWriteField(0);
        skipNumbers(reader, 2);
        long preparedRoundId = reader.readOrWriteField(0L);
        shifts.readPreparedTransfers(reader);
        T importsWh = readValues.apply(reader);
        skipSlotValues(reader, reader.getVersion() > 2 ? 7 : 3);
        skipNumbers(reader, reader.getVersion() > 2 ? 1 : 0);
        shifts.readPreparedOffsets(reader);
        if (preparedRoundId == 0) {
            shifts.discardPreparedValues();
        }
        return new Report<>(weight, heldShare, importsWh);
    }

    /** Skips the state of the rounds in a root's record of a period. */
    public static void skipPeriodMarks(Codec reader) {
        skipNumbers(reader, reader.getVersion() == 3 ? 3 : 0);
    }

    /** Earlier versions changed the curves without a new period id. A root skips an id, so that its next update starts new periods. */
    public static int countUnusedPeriodIds(Codec codec) {
        return codec.getVersion() <= 3 ? 1 : 0;
    }

    public static void skipBalancer(Codec reader) {
        if (reader.getVersion() > 1) {
            reader.readOrWriteField(new long[0]);
            skipNumbers(reader, reader.getVersion() > 2 ? 3 : 2);
        }
    }

    /** Reads a feeder's slices and waits, and returns the slots that version 2 has marked as republished. */
    public static BitSet readFeederSlices(Codec reader) {
        if (reader.getVersion() == 1) {
            return new BitSet();
        }
        skipNumbers(reader, 1);
        skipSlotValues(reader, reader.getVersion() == 2 ? 1 : 0);
        List<BitSet> slotSets = IntStream.range(0, 5)
                .mapToObj(index -> BitSet.valueOf(reader.readOrWriteField(new long[0])))
                .toList();
        skipNumbers(reader, 1);
        reader.readOrWriteField(new long[0]);
        if (reader.getVersion() == 2) {
            skipNumbers(reader, 2);
            return slotSets.get(2);
        }
        reader.readOrWriteField(new long[0]);
        reader.readOrWriteDeltas(new int[0]);
        skipMap(reader, 2);
        skipMap(reader, 2);
        skipSlotValues(reader, 3);
        // The waits of fills and of releases, and the credits of releases.
        for (int wait = 0; wait < 2; wait++) {
            reader.readOrWriteField(new long[0]);
            skipMap(reader, 3);
            skipMap(reader, 1);
            skipNumbers(reader, 1);
        }
        skipMap(reader, 1);
        return new BitSet();
    }

    /** Skips what version 3 still owed the supplier for version 2. The root's correction of the period includes it. */
    public static void skipUpgradeCorrections(Codec reader) {
        if (reader.getVersion() == 3) {
            skipMap(reader, 1);
        }
    }

    /** Skips the number of feeders in a report of periods. */
    public static void skipFeederCount(Codec reader) {
        skipNumbers(reader, reader.getVersion() == 3 ? 1 : 0);
    }

    /** Skips the deadlines or the targets of deferred recalls, and returns whether the format has them. */
    public static boolean skipDeferredRecalls(Codec reader) {
        if (reader.getVersion() == 3) {
            reader.readOrWriteField(new long[0]);
        }
        return reader.getVersion() == 3;
    }

    private static void skipNumbers(Codec reader, int count) {
        for (int index = 0; index < count; index++) {
            reader.readOrWriteField(0L);
        }
    }

    private static void skipSlotValues(Codec reader, int count) {
        for (int index = 0; index < count; index++) {
            skipNumbers(reader, 1);
            reader.readOrWriteField(new long[0]);
        }
    }

    private static void skipMap(Codec reader, int numbersPerValue) {
        reader.readOrWriteField(new long[0]);
        skipNumbers(reader, reader.readOrWriteField(0) * numbersPerValue);
    }
}
