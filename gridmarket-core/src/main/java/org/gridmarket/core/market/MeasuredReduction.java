package org.gridmarket.core.market;

/**
 * The capacity that measurements take from a market in {@code [startMillis, endMillis)}, which are its running and its next slot.
 *
 * @param isEffective whether the market claims that all committed flow fits
 */
public record MeasuredReduction(
        String marketId, long startMillis, long endMillis, long importWatts, long exportWatts, boolean isEffective) {
    public boolean isZero() {
        return importWatts == 0 && exportWatts == 0;
    }
}
