package org.gridmarket.cli.invoice;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.gridmarket.client.Charge;

/** Numbers the pairs of a device and an invoice. A device has several only after a transfer. */
final class Accounts {
    private final Object2IntOpenHashMap<Account> indexes = new Object2IntOpenHashMap<>();
    private final List<Account> accounts = new ArrayList<>();

    /** By {@link Charge#accountIndex}, which lacks the accounts of readings. */
    private final IntArrayList indexesByChargeAccount = new IntArrayList();

    record Account(String deviceId, String invoiceId) {}

    /** Must receive every charge of one stream, in its order. */
    int getIndex(Charge charge) {
        if (charge.accountIndex() == indexesByChargeAccount.size()) {
            indexesByChargeAccount.add(getIndex(charge.deviceId(), charge.invoiceId()));
        }
        return indexesByChargeAccount.getInt(charge.accountIndex());
    }

    int getIndex(String deviceId, String invoiceId) {
        Account account = new Account(deviceId, invoiceId);
        int index = indexes.getOrDefault(account, accounts.size());
        if (index == accounts.size()) {
            indexes.put(account, index);
            accounts.add(account);
        }
        return index;
    }

    /** Returns the accounts by device and invoice. */
    List<Account> listSorted() {
        return accounts.stream()
                .sorted(Comparator.comparing(Account::deviceId).thenComparing(Account::invoiceId))
                .toList();
    }
}
