package org.gridmarket.core.allowance;

import org.gridmarket.core.state.Codec;

/**
 * Bounds the bids of a row that has unsold headroom. Its excess includes orders that may never take that headroom, so the other orders
 * buy only the excess that there is without them. Each bid is identified by its {@link ReliefLot#minWatts}.
 *
 * @param unsoldWatts the highest minimum power that is not {@link Summary#OVERSIZED}
 * @param fittingWatts the most for all bids that are not oversized
 * @param startedWatts the most for all bids that are not {@link Summary#UNSTARTED}
 */
public record BidLimits(long unsoldWatts, long fittingWatts, long startedWatts) {
    private static final long UNLIMITED_WATTS = Long.MAX_VALUE / 2;

    public static final BidLimits NONE = new BidLimits(0, UNLIMITED_WATTS, UNLIMITED_WATTS);

    /** Returns the limits of a row whose {@code excessWatts} includes {@code oversizedWatts} and {@code unstartedWatts}. */
    public static BidLimits of(long unsoldWatts, long excessWatts, long oversizedWatts, long unstartedWatts) {
        return unsoldWatts < ReliefLot.MIN_WATTS || unstartedWatts == 0
                ? NONE
                : new BidLimits(
                        unsoldWatts,
                        computeLimit(excessWatts, oversizedWatts),
                        computeLimit(excessWatts, unstartedWatts));
    }

    private static long computeLimit(long excessWatts, long excludedWatts) {
        if (excludedWatts == 0) {
            return UNLIMITED_WATTS;
        }
        return excessWatts > excludedWatts ? Math.max(ReliefLot.MIN_WATTS, excessWatts - excludedWatts) : 0;
    }

    /** Returns the most that a bid with {@code minWatts} may take. */
    public long getMaxWatts(int minWatts) {
        if (minWatts > unsoldWatts) {
            return UNLIMITED_WATTS;
        }
        return minWatts > 1 ? fittingWatts : Math.min(fittingWatts, startedWatts);
    }

    /** Returns what is left after a bid with {@code minWatts} has taken {@code watts}. */
    public BidLimits subtractBid(int minWatts, long watts) {
        return minWatts > unsoldWatts
                ? this
                : new BidLimits(unsoldWatts, fittingWatts - watts, startedWatts - (minWatts > 1 ? 0 : watts));
    }

    BidLimits readOrWriteFields(Codec codec) {
        long newUnsoldWatts = codec.readOrWriteField(unsoldWatts);
        return newUnsoldWatts == 0
                ? NONE
                : new BidLimits(
                        newUnsoldWatts, codec.readOrWriteField(fittingWatts), codec.readOrWriteField(startedWatts));
    }
}
