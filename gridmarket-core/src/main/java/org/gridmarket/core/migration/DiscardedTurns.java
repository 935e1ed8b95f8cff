package org.gridmarket.core.migration;

import java.util.TreeMap;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;

/** Skips the state with which format versions up to 3 curtailed netted flows in turns. */
public final class DiscardedTurns {
    private DiscardedTurns() {}

    public static void skipDeadlockTimers(Codec codec) {
        if (codec.getVersion() == 3) {
            codec.readOrWriteMap(new TreeMap<Long, Long>(), 0L, millis -> codec.readOrWriteField((long) millis));
        }
    }

    /** Skips the time from which format version 4 waited for a pledge. */
    public static void skipPledgeTimer(Codec codec) {
        if (codec.getVersion() == 4) {
            codec.readOrWriteField(0L);
        }
    }

    /** Skips the time from which format version 4 waited for the siblings of a child with unreserved flow. */
    public static void skipUnreservedFlowTime(Codec codec) {
        if (codec.getVersion() == 4) {
            codec.readOrWriteField(0L);
        }
    }

    public static void skipRecentCurtailments(Codec codec) {
        if (codec.getVersion() == 3) {
            codec.readOrWriteField(new long[0]);
        }
    }

    public static void skipConfirmedLimits(Codec codec, Horizon horizon, Runnable skipSchedule) {
        if (codec.getVersion() <= 3) {
            skipSchedule.run();
            new Table(horizon.getRowCount(), 2).readOrWriteFields(codec);
        }
    }

    /** Skips the pending part of a forecast, and the version at which it was last reserved. */
    public static void skipPendingForecast(Codec codec, Runnable skipRange) {
        if (codec.getVersion() <= 3) {
            skipRange.run();
            codec.readOrWriteField(0L);
        }
    }

    public static void skipNumbers(Codec codec, int count) {
        for (int index = 0; index < count && codec.getVersion() <= 3; index++) {
            codec.readOrWriteField(0L);
        }
    }
}
