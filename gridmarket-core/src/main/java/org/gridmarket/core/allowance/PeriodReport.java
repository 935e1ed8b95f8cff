package org.gridmarket.core.allowance;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.gridmarket.core.migration.LegacySlices;
import org.gridmarket.core.state.Codec;

/**
 * What the feeders of a subtree have traded in the {@link CurvePeriods} that have ended there. It replaces the previous report,
 * so no lost or repeated message changes a sum.
 *
 * @param lastPeriodId the {@link CurvePeriods#lastId} that all those feeders have received
 * @param firstEpochSlot no feeder has discarded the accounts of this slot or of a later one
 * @param accounts ordered by slot and period. Those of a slot sum to all its trades before the current period
 */
public record PeriodReport(long lastPeriodId, long firstEpochSlot, List<Account> accounts) {
    static final PeriodReport NONE = new PeriodReport(CurvePeriods.NO_PERIOD, 0, List.of());

    private static final Comparator<Account> ORDER =
            Comparator.comparingLong(Account::epochSlot).thenComparingLong(Account::periodId);

    /** The net import of the trades in one period, and what the feeders have paid the supplier in it. */
    public record Account(long epochSlot, long periodId, long importWh, long supplyAmount) {
        public Account plus(Account other) {
            return new Account(epochSlot, periodId, importWh + other.importWh, supplyAmount + other.supplyAmount);
        }

        public Account withPeriodId(long newPeriodId) {
            return new Account(epochSlot, newPeriodId, importWh, supplyAmount);
        }

        private Account readOrWriteFields(Codec codec) {
            return new Account(
                    codec.readOrWriteField(epochSlot),
                    codec.readOrWriteField(periodId),
                    codec.readOrWriteField(importWh),
                    codec.readOrWriteField(supplyAmount));
        }
    }

    public static PeriodReport sumReports(List<PeriodReport> reports) {
        long lastPeriodId = Long.MAX_VALUE;
        long firstEpochSlot = 0;
        List<Account> sums = new ArrayList<>();
        for (PeriodReport report : reports) {
            lastPeriodId = Math.min(lastPeriodId, report.lastPeriodId);
            firstEpochSlot = Math.max(firstEpochSlot, report.firstEpochSlot);
            addAccounts(sums, report.accounts);
        }
        return new PeriodReport(lastPeriodId, firstEpochSlot, List.copyOf(sums));
    }

    /** Adds each of {@code accounts} to the element of {@code sums} with its slot and period. Both lists must be ordered. */
    public static void addAccounts(List<Account> sums, List<Account> accounts) {
        int index = 0;
        for (Account account : accounts) {
            while (index < sums.size() && ORDER.compare(sums.get(index), account) < 0) {
                index++;
            }
            if (index < sums.size() && ORDER.compare(sums.get(index), account) == 0) {
                sums.set(index, sums.get(index).plus(account));
            } else {
                sums.add(index, account);
            }
        }
    }

    public List<Account> listAccounts(long epochSlot) {
        return accounts.stream()
                .filter(account -> account.epochSlot == epochSlot)
                .toList();
    }

    PeriodReport readOrWriteFields(Codec codec) {
        long newLastPeriodId = codec.readOrWriteField(lastPeriodId);
        long newFirstEpochSlot = codec.readOrWriteField(firstEpochSlot);
        LegacySlices.skipFeederCount(codec);
        List<Account> newAccounts =
                codec.readOrWriteList(accounts, new Account(0, 0, 0, 0), account -> account.readOrWriteFields(codec));
        return codec.isReading() ? new PeriodReport(newLastPeriodId, newFirstEpochSlot, newAccounts) : this;
    }
}
