package org.gridmarket.core.migration;

import java.util.function.Consumer;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;

/** Reads the allocation policy of format version 1. */
public final class VersionOnePolicy {
    private static final int ACCOUNT_TABLE_COLUMN_COUNT = 4;
    private static final int GROUP_COUNT = 6;

    private final byte[] factorPercents;
    private final boolean hasColdStartEnded;
    private final int[] deferredPpm = new int[2];

    /** Reads the accounts into {@code homes} from {@code firstAccountColumn}. The consumers read the parts whose layout has not changed. */
    public VersionOnePolicy(
            Codec reader,
            Table homes,
            int firstAccountColumn,
            Consumer<Codec> readShortfalls,
            Consumer<Codec> readScarcity,
            Consumer<Codec> readDemandCap) {
        LegacyTables.readColumns(reader, homes, firstAccountColumn, ACCOUNT_TABLE_COLUMN_COUNT);
        readShortfalls.accept(reader);
        // Cancelled orders that were provisionally left out of the history stay out of it.
        for (int exemptionCount = reader.readOrWriteDeltas(new int[0]).length; exemptionCount > 0; exemptionCount--) {
            reader.readOrWriteField(0L);
        }
        factorPercents = reader.readOrWriteField(new byte[0]);
        readScarcity.accept(reader);
        hasColdStartEnded = reader.readOrWriteField(0) == 0;
        LegacyTables.readColumns(
                reader, homes, firstAccountColumn + ACCOUNT_TABLE_COLUMN_COUNT, ACCOUNT_TABLE_COLUMN_COUNT);
        readDemandCap.accept(reader);
        // The levels' shortfalls follow from their totals.
        reader.readOrWriteInts(new int[GROUP_COUNT], GROUP_COUNT);
        reader.readOrWriteInts(deferredPpm, deferredPpm.length);
    }

    /** Converts in place: version 1 has the waiting share of every slot, and a separate factor that is positive for a short one. */
    public void convertScarcity(byte[] waitingPercents, byte[] shortagePercents) {
        for (int dayRow = 0; dayRow < factorPercents.length; dayRow++) {
            waitingPercents[dayRow] = (byte) Math.min(waitingPercents[dayRow], shortagePercents[dayRow]);
            shortagePercents[dayRow] =
                    (byte) ((Math.max(0, factorPercents[dayRow]) * shortagePercents[dayRow] + 99) / 100);
        }
    }

    public boolean hasColdStartEnded() {
        return hasColdStartEnded;
    }

    public int[] getDeferredPpm() {
        return deferredPpm;
    }
}
