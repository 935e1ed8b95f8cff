package org.gridmarket.core.supply;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.allowance.BalancingRound;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.CurvePeriods;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.PeriodReport;
import org.gridmarket.core.allowance.PeriodReport.Account;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/** Writes a feeder's {@link PeriodReport} for the root's {@link ClosingCorrections}. */
public final class PeriodReporter {
    private final Boundary boundary;
    private final Horizon horizon;
    private final Link link;
    private final Ledger ledger;
    private final FeederSlices slices;
    private final UpgradeCorrections upgradeCorrections;

    /** The link's periods and round as last applied. They differ from the link's only inside {@link #applySignal}. */
    private CurvePeriods periods;

    private BalancingRound round;

    public PeriodReporter(Boundary boundary, Ledger ledger, FeederSlices slices) {
        this.boundary = boundary;
        this.ledger = ledger;
        this.slices = slices;
        horizon = boundary.getHorizon();
        link = boundary.getLink();
        upgradeCorrections = new UpgradeCorrections(boundary, ledger, slices);
        copyFromLink();
    }

    /** Must follow the transfer of the boundary, the ledger and the slices. */
    public void transfer(Codec codec) {
        copyFromLink();
        upgradeCorrections.transfer(codec);
    }

    private void copyFromLink() {
        periods = link.getPeriods();
        round = link.getSliceSignal().round();
    }

    /** Ends the periods that the link's signal replaces. It must follow {@link FeederSlices#applySignal}. */
    public void applySignal() {
        CurvePeriods oldPeriods = periods;
        BalancingRound oldRound = round;
        copyFromLink();
        upgradeCorrections.applySignal();
        if (periods.lastId() == oldPeriods.lastId()) {
            return;
        }
        List<Account> accounts = new ArrayList<>();
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            long epochSlot = horizon.toEpochSlot(slot);
            long oldId = oldPeriods.currentIds().get(epochSlot);
            if (periods.currentIds().get(epochSlot) != oldId) {
                // Rounds correct the payment from the measured import on, so later trades belong to the new period.
                boolean measured =
                        oldRound.isRepublished(epochSlot) && !round.isRepublished(epochSlot) && slices.hasEdges(slot);
                long endWh = measured ? slices.getPayment(slot).reportedWh() : slices.getNetWh(slot);
                // The feeders correct the periods of an upgrade themselves.
                boolean upgraded = upgradeCorrections.isPending(slot);
                if (upgraded && measured) {
                    upgradeCorrections.completePayment(slot);
                }
                accounts.add(createAccount(slot, upgraded ? CurvePeriods.NO_PERIOD : oldId, endWh));
            }
        }
        sendReport(accounts);
    }

    /** Must precede the closing of the slot in the ledger. */
    public void closeSlot() {
        if (!boundary.isRoot()) {
            long periodId = periods.currentIds().get(horizon.toEpochSlot(0));
            sendReport(List.of(createAccount(0, periodId, slices.getNetWh(0))));
        }
    }

    /** Returns the account of the trades from the slot's last reported period to a net import of {@code endWh}. */
    private Account createAccount(int slot, long periodId, long endWh) {
        long laterWh = slices.getNetWh(slot) - endWh;
        long importWh = endWh;
        long amount = ledger.getPaidToSupply(slot)
                - (laterWh == 0 ? 0 : slices.getPayment(slot).computeAmount(endWh, laterWh));
        for (Account account : link.getPeriodReport().listAccounts(horizon.toEpochSlot(slot))) {
            importWh -= account.importWh();
            amount -= account.supplyAmount();
        }
        return new Account(horizon.toEpochSlot(slot), periodId, importWh, amount);
    }

    private void sendReport(List<Account> newAccounts) {
        PeriodReport oldReport = link.getPeriodReport();
        long firstEpochSlot = Math.max(oldReport.firstEpochSlot(), periods.firstEpochSlot());
        List<Account> accounts = new ArrayList<>();
        PeriodReport.addAccounts(
                accounts,
                oldReport.accounts().stream().map(this::clearSettledPeriod).toList());
        PeriodReport.addAccounts(accounts, newAccounts);
        accounts.removeIf(account ->
                account.epochSlot() < firstEpochSlot || (account.importWh() == 0 && account.supplyAmount() == 0));
        link.setPeriodReport(new PeriodReport(periods.lastId(), firstEpochSlot, 1, List.copyOf(accounts)));
    }

    private Account clearSettledPeriod(Account account) {
        return account.periodId() < periods.firstUnsettledIds().get(account.epochSlot())
                ? account.withPeriodId(CurvePeriods.NO_PERIOD)
                : account;
    }
}
