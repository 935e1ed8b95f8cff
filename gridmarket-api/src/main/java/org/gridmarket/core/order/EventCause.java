package org.gridmarket.core.order;

import org.jspecify.annotations.Nullable;

/**
 * The cause of a curtailment or an expiry, with the home's standing at that time.
 *
 * @param bindingMarketId the market that lacked the headroom, or null if the cause is no market's
 * @param homeShortfallPpm the home's decayed unserved share, in parts per million
 * @param levelShortfallPpm the mean of that figure for the order's level on its feeder
 */
public record EventCause(
        CauseKind kind, @Nullable String bindingMarketId, int homeShortfallPpm, int levelShortfallPpm) {}
