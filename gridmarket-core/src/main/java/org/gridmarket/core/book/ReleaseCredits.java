package org.gridmarket.core.book;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.RowMapping;
import org.gridmarket.core.state.Codec;

/**
 * By order and slot, the release margin of the executed parts of a release that waits for depth. The later parts are worth less, and
 * get that margin back, so the parts together are priced as one release.
 */
final class ReleaseCredits {
    private final NavigableMap<Long, Long> creditsByKey = new TreeMap<>();

    /** A superset of the orders with an account. Every command closes accounts, and a herd makes the map too large to search for each. */
    private final BitSet accountOrders = new BitSet();

    private static long toKey(int order, long epochSlot) {
        return (long) order << Integer.SIZE | epochSlot;
    }

    void openAccount(int order, long epochSlot) {
        creditsByKey.putIfAbsent(toKey(order, epochSlot), 0L);
        accountOrders.set(order);
    }

    long getCredit(int order, long epochSlot) {
        return creditsByKey.isEmpty() ? 0 : creditsByKey.getOrDefault(toKey(order, epochSlot), 0L);
    }

    /** Does nothing without an open account. */
    void addMargin(int order, long epochSlot, long margin) {
        if (!creditsByKey.isEmpty()) {
            creditsByKey.computeIfPresent(toKey(order, epochSlot), (key, credit) -> credit + margin);
        }
    }

    void closeAccounts(int order) {
        if (accountOrders.get(order)) {
            accountOrders.clear(order);
            creditsByKey.subMap(toKey(order, 0), toKey(order + 1, 0)).clear();
        }
    }

    void closeSlot(long epochSlot) {
        creditsByKey.keySet().removeIf(key -> key.intValue() <= epochSlot);
    }

    void transfer(Codec codec) {
        if (codec.getVersion() > 2) {
            codec.transferMap(creditsByKey, 0L, credit -> codec.transfer((long) credit));
            markAccountOrders();
        }
    }

    void updateOrderRows(RowMapping mapping) {
        mapping.updateKeys(creditsByKey, Integer.SIZE);
        markAccountOrders();
    }

    private void markAccountOrders() {
        creditsByKey.keySet().forEach(key -> accountOrders.set((int) (key >> Integer.SIZE)));
    }
}
