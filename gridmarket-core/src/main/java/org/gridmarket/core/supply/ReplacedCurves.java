package org.gridmarket.core.supply;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.allowance.SliceSignal;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.state.Codec;

/**
 * By suspended slot, the curve on which a feeder last traded. Nothing trades until a round has measured the import, so that round
 * also shows what the last trades on the old curve have cost.
 */
final class ReplacedCurves {
    /** @param paidAmount the feeder's part of the supplier's payment at {@code netWh}, when the curve was replaced */
    private record Account(SupplyCurves curves, long netWh, long paidAmount) {
        Account transfer(Codec codec) {
            return new Account(curves.transfer(codec), codec.transfer(netWh), codec.transfer(paidAmount));
        }
    }

    private final NavigableMap<Long, Account> accountsByEpochSlot = new TreeMap<>();

    void addSlot(SupplierPayment oldPayment, long netWh) {
        long epochSlot = oldPayment.epochSlot();
        accountsByEpochSlot.put(
                epochSlot, new Account(oldPayment.curves().copySlot(epochSlot), netWh, oldPayment.computeTotal(netWh)));
    }

    /** Removes the slot, and returns by how much the import in {@code signal} lowers the payment on its old curve. */
    long removeSlot(long epochSlot, SliceSignal signal, long reportedWh) {
        Account account = accountsByEpochSlot.remove(epochSlot);
        return account == null
                ? 0
                : account.paidAmount
                        - new SupplierPayment(account.curves, epochSlot, signal, reportedWh)
                                .computeTotal(account.netWh);
    }

    void discardSlot(long epochSlot) {
        accountsByEpochSlot.remove(epochSlot);
    }

    void transfer(Codec codec) {
        codec.transferMap(
                accountsByEpochSlot, new Account(SupplyCurves.EMPTY, 0, 0), account -> account.transfer(codec));
    }
}
