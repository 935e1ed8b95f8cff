package org.gridmarket.core.market;

/**
 * The capacity that measurements take from a market in {@code [startMillis, endMillis)}, which are its running and its next slot.
 *
 * @param importWatts the reduction of the running slot. That of the next one differs after a forecast has changed only one of them
 * @param isEffective whether the market claims that all committed flow fits
 */
public record MeasuredReduction(
        String marketId,
        long startMillis,
        long endMillis,
        long importWatts,
        long exportWatts,
        long nextImportWatts,
        long nextExportWatts,
        boolean isEffective) {
    /** Creates a reduction that is equal in both slots. */
    public MeasuredReduction(
            String marketId,
            long startMillis,
            long endMillis,
            long importWatts,
            long exportWatts,
            boolean isEffective) {
        this(marketId, startMillis, endMillis, importWatts, exportWatts, importWatts, exportWatts, isEffective);
    }

    public long getImportWatts(long instantMillis) {
        return isAfterRunningSlot(instantMillis) ? nextImportWatts : importWatts;
    }

    public long getExportWatts(long instantMillis) {
        return isAfterRunningSlot(instantMillis) ? nextExportWatts : exportWatts;
    }

    private boolean isAfterRunningSlot(long instantMillis) {
        return instantMillis >= (startMillis + endMillis) / 2;
    }

    public boolean isZero() {
        return importWatts == 0 && exportWatts == 0 && nextImportWatts == 0 && nextExportWatts == 0;
    }
}
