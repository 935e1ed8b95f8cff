package org.gridmarket.core.migration;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import org.gridmarket.core.state.Codec;

/**
 * The accounts of a stored ledger. Format version 2 appended the release margin and the supply spread, and version 4 a premium for each
 * market of the path. The parts of the rent that a version did not itemize are zero.
 */
public final class LegacyAccounts {
    private final int storedCount;
    private final int accountCount;

    public LegacyAccounts(Codec codec, int accountCount, int pathLength) {
        this.accountCount = accountCount;
        storedCount = accountCount - (codec.getVersion() < 4 ? pathLength : 0) - (codec.getVersion() < 2 ? 2 : 0);
    }

    public int getStoredCount() {
        return storedCount;
    }

    public long[] widenAmounts(long[] storedAmounts) {
        return storedCount == accountCount ? storedAmounts : Arrays.copyOf(storedAmounts, accountCount);
    }

    /** Converts both maps in place. An unpacked day is a sequence of slots, each a key and its amounts. */
    public void widenSlots(
            Map<Long, long[]> carriesBySlot,
            Map<Long, byte[]> closedSlotsByDay,
            Function<byte[], long[]> unpackDay,
            Function<LongArrayList, byte[]> packDay) {
        if (storedCount < accountCount) {
            carriesBySlot.replaceAll((second, carries) -> widenAmounts(carries));
            closedSlotsByDay.replaceAll((day, packed) -> packDay.apply(widenDay(unpackDay.apply(packed))));
        }
    }

    private LongArrayList widenDay(long[] storedValues) {
        LongArrayList values = new LongArrayList();
        for (long value : storedValues) {
            values.add(value);
            if (values.size() % (accountCount + 1) == storedCount + 1) {
                values.size(values.size() + accountCount - storedCount);
            }
        }
        return values;
    }
}
