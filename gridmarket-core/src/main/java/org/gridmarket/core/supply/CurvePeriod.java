package org.gridmarket.core.supply;

import java.util.List;
import org.gridmarket.core.allowance.PeriodReport.Account;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.migration.LegacySlices;
import org.gridmarket.core.state.Codec;

/**
 * A root's record of one of the {@link org.gridmarket.core.allowance.CurvePeriods}, from which it computes the cost of its trades.
 *
 * @param carriedAmount a cost in addition to that on {@code curves}. Only a period that began before an upgrade has one
 */
record CurvePeriod(long id, long epochSlot, SupplyCurves curves, long carriedAmount) {
    static final CurvePeriod BLANK = new CurvePeriod(0, 0, SupplyCurves.EMPTY, 0);

    /**
     * Returns the merit-order cost of the period less what the feeders have paid in it.
     *
     * @param accounts those of the slot, after the period has ended at every feeder
     */
    long computeCorrection(List<Account> accounts) {
        long startWh = 0;
        for (Account account : accounts) {
            // Without an edge the payments are exact, and a new price does not end the period.
            if (account.periodId() == id && curves.countTranches(epochSlot) > 1) {
                long endWh = startWh + account.importWh();
                return curves.computeCost(epochSlot, SupplyCurves.WHOLE_SHARE, startWh, endWh)
                        + carriedAmount
                        - account.supplyAmount();
            }
            startWh += account.importWh();
        }
        return 0;
    }

    CurvePeriod readOrWriteFields(Codec codec) {
        long newId = codec.readOrWriteField(id);
        long newEpochSlot = codec.readOrWriteField(epochSlot);
        SupplyCurves newCurves = curves.readOrWriteFields(codec);
        LegacySlices.skipPeriodMarks(codec);
        return new CurvePeriod(newId, newEpochSlot, newCurves, codec.readOrWriteField(carriedAmount));
    }
}
