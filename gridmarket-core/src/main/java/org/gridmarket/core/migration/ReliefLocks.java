package org.gridmarket.core.migration;

import java.util.BitSet;
import java.util.TreeMap;
import org.gridmarket.core.state.Codec;

/** Format version 3 locked the orders of a relief round. A stored lock has the encoding of a committed reservation, and becomes one. */
public final class ReliefLocks {
    private ReliefLocks() {}

    /** Skips the suspended homes of format version 2, and the home, row and power of each counted bid. */
    public static void skipSuspendedHomes(Codec codec) {
        if (codec.getVersion() == 2) {
            codec.readOrWriteMap(new TreeMap<Long, Long>(), 0L, unused -> codec.readOrWriteField(0L));
            DiscardedTurns.skipNumbers(codec, 3 * codec.readOrWriteField(0));
        }
    }

    /** Skips the homes whose commands a lock had deferred, and the end of their retry window. */
    public static void skipRetries(Codec codec) {
        if (codec.getVersion() == 3) {
            codec.readOrWriteBits(new BitSet());
            codec.readOrWriteField(0L);
        }
    }
}
