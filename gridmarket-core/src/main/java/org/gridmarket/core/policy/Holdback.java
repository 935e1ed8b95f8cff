package org.gridmarket.core.policy;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.time.Horizon;

/** Keeps part of each slot's headroom for orders that arrive later. Feeders and their ancestors all apply it. */
public final class Holdback {
    /** The lead time over which the holdback falls to zero. */
    private static final int RAMP_SECONDS = 14_400;

    private Holdback() {}

    /** Returns the part of {@code watts} that {@code level} may book in {@code slot} now. */
    public static long computeOpenWatts(Horizon horizon, long watts, int slot, int level) {
        long leadSeconds = horizon.getSecondsToGate(slot);
        if (leadSeconds <= 0 || watts <= 0) {
            return watts;
        }
        long heldWatts =
                watts * horizon.getRules().get(Parameter.HOLDBACK_PERMILLE) * (level + 1) / IntegerMath.PERMILLE;
        return watts - (leadSeconds >= RAMP_SECONDS ? heldWatts : heldWatts * leadSeconds / RAMP_SECONDS);
    }

    /** Returns the allowance of which {@code level} may book {@code openWatts} in {@code slot} now. */
    public static long computeAllowance(Horizon horizon, long openWatts, int slot, int level) {
        long leadSeconds = IntegerMath.clamp(horizon.getSecondsToGate(slot), 0, RAMP_SECONDS);
        long totalShare = (long) IntegerMath.PERMILLE * RAMP_SECONDS;
        long heldShare = leadSeconds * horizon.getRules().get(Parameter.HOLDBACK_PERMILLE) * (level + 1);
        return openWatts <= 0
                ? openWatts
                : -Math.floorDiv(-openWatts * totalShare, Math.max(RAMP_SECONDS, totalShare - heldShare));
    }
}
