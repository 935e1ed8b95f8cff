package org.gridmarket.core.migration;

import java.util.BitSet;
import org.gridmarket.core.state.Codec;

/** Format version 3 locked the orders of a relief round. A stored lock has the encoding of a committed reservation, and becomes one. */
public final class ReliefLocks {
    private ReliefLocks() {}

    /** Skips the homes whose commands a lock had deferred, and the end of their retry window. */
    public static void skipRetries(Codec codec) {
        if (codec.getVersion() == 3) {
            codec.readOrWriteBits(new BitSet());
            codec.readOrWriteField(0L);
        }
    }
}
