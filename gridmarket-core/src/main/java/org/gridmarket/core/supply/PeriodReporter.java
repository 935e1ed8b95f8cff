package org.gridmarket.core.supply;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.CurvePeriods;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.PeriodReport;
import org.gridmarket.core.allowance.PeriodReport.Account;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.time.Horizon;

/** Writes a feeder's {@link PeriodReport} for the root's {@link ClosingCorrections}. */
final class PeriodReporter {
    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final Link link;
    private final Ledger ledger;

    /** The periods of the curves on which the feeder trades. */
    private CurvePeriods periods = CurvePeriods.NONE;

    PeriodReporter(AllowanceState allowanceState, Ledger ledger) {
        this.allowanceState = allowanceState;
        this.ledger = ledger;
        horizon = allowanceState.getHorizon();
        link = allowanceState.getLink();
    }

    CurvePeriods getPeriods() {
        return periods;
    }

    /** Sets the periods that a snapshot has stored. */
    void setPeriods(CurvePeriods storedPeriods) {
        periods = storedPeriods;
    }

    /** Ends the periods that {@code newPeriods} replace, and returns whether they differ from the present ones. */
    boolean adoptPeriods(CurvePeriods newPeriods) {
        CurvePeriods oldPeriods = periods;
        periods = newPeriods;
        if (newPeriods.equals(oldPeriods)) {
            return false;
        }
        List<Account> accounts = new ArrayList<>();
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            long oldId = oldPeriods.currentIds().get(horizon.toEpochSlot(slot));
            if (periods.currentIds().get(horizon.toEpochSlot(slot)) != oldId) {
                accounts.add(createAccount(slot, oldId));
            }
        }
        sendReport(accounts);
        return true;
    }

    void closeSlot() {
        if (!allowanceState.isRoot()) {
            sendReport(List.of(createAccount(0, periods.currentIds().get(horizon.toEpochSlot(0)))));
        }
    }

    /** Returns the account of the slot's trades since its last reported period. */
    private Account createAccount(int slot, long periodId) {
        long importWh = allowanceState.getNetImportWh(slot);
        long amount = ledger.getPaidToSupply(slot);
        long epochSlot = horizon.toEpochSlot(slot);
        for (Account account : link.getPeriodReport().accounts()) {
            if (account.epochSlot() == epochSlot) {
                importWh -= account.importWh();
                amount -= account.supplyAmount();
            }
        }
        return new Account(epochSlot, periodId, importWh, amount);
    }

    private void sendReport(List<Account> newAccounts) {
        PeriodReport oldReport = link.getPeriodReport();
        long firstEpochSlot =
                Math.max(oldReport.firstEpochSlot(), link.getPeriods().firstEpochSlot());
        List<Account> accounts = new ArrayList<>();
        PeriodReport.addAccounts(
                accounts,
                oldReport.accounts().stream().map(this::clearSettledPeriod).toList());
        PeriodReport.addAccounts(accounts, newAccounts);
        accounts.removeIf(account ->
                account.epochSlot() < firstEpochSlot || (account.importWh() == 0 && account.supplyAmount() == 0));
        link.setPeriodReport(new PeriodReport(periods.lastId(), firstEpochSlot, List.copyOf(accounts)));
    }

    private Account clearSettledPeriod(Account account) {
        return account.periodId() < periods.firstUnsettledIds().get(account.epochSlot())
                ? account.withPeriodId(CurvePeriods.NO_PERIOD)
                : account;
    }
}
