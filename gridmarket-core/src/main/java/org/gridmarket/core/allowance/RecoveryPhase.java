package org.gridmarket.core.allowance;

import org.gridmarket.core.state.Codec;

/** The progress of a market, or of one end of a link, after its shard lost committed entries. */
public enum RecoveryPhase {
    NONE,
    /** The granted and released totals may be too low. The market does not sell, grant, release or curtail. */
    SYNCHRONIZING,
    /** The totals are current. The market reports its committed flow for its parent to reserve, and sells nothing new. */
    RECONCILING;

    private static final RecoveryPhase[] VALUES = values();

    @SuppressWarnings("EnumOrdinal") // The order is part of the stored format.
    RecoveryPhase readOrWriteFields(Codec codec) {
        return VALUES[codec.readOrWriteField(ordinal())];
    }
}
