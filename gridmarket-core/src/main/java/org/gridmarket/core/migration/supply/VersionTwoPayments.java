package org.gridmarket.core.migration.supply;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.CurvePeriods;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.PeriodReport;
import org.gridmarket.core.allowance.PeriodReport.Account;
import org.gridmarket.core.allowance.SlotValues;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.allowance.SupplySignal;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.state.Codec;

/** Puts the trades of format version 2, which had no periods, into one period that the root then corrects. */
public final class VersionTwoPayments {
    public static final long PERIOD_ID = 1;

    private VersionTwoPayments() {}

    public static boolean appliesTo(Codec codec) {
        return codec.getVersion() == 2;
    }

    /**
     * Version 2 paid the supplier the cost of the load on the slice, and valued each transfer at the level's price. The root corrects that
     * part of the payment, and an account of no period holds the rest. Nobody has paid for the imbalance of {@code republishedSlots}.
     */
    static CurvePeriods openPeriods(AllowanceState allowanceState, Ledger ledger, BitSet republishedSlots) {
        Link link = allowanceState.getLink();
        SupplyCurves curves = link.getCurves();
        SupplySignal signal = link.getSupplySignal();
        SlotValues periodIds = SlotValues.ZEROS;
        List<Account> accounts = new ArrayList<>();
        for (int slot = 0; slot < allowanceState.getHorizon().getSlotCount() && !allowanceState.isRoot(); slot++) {
            long epochSlot = allowanceState.getHorizon().toEpochSlot(slot);
            if (curves.countTranches(epochSlot) > 1 && !republishedSlots.get(slot)) {
                long transferredWh = signal.transferredWh().get(epochSlot);
                long loadWh = allowanceState.getNetImportWh(slot) - transferredWh;
                long levelWh = signal.round().levelsWh().get(epochSlot);
                long amount = curves.computeCost(epochSlot, signal.share(), 0, loadWh)
                        + transferredWh * curves.findPrice(epochSlot, SupplyCurves.WHOLE_SHARE, levelWh);
                accounts.add(new Account(epochSlot, CurvePeriods.NO_PERIOD, 0, ledger.getPaidToSupply(slot) - amount));
                periodIds = periodIds.withValue(epochSlot, PERIOD_ID);
            }
        }
        link.setPeriodReport(new PeriodReport(CurvePeriods.NO_PERIOD, 0, List.copyOf(accounts)));
        return new CurvePeriods(CurvePeriods.NO_PERIOD, 0, periodIds, periodIds);
    }
}
