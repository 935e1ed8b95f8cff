package org.gridmarket.core.migration.supply;

import java.util.function.BiConsumer;
import org.gridmarket.core.settlement.Ledger;

/** Format versions 1 and 2 have no rent balances. A slot's network rent stands in for its balance. */
public final class LegacyRentBalances {
    private LegacyRentBalances() {}

    /** Passes each slot and its balance to {@code addRent}. */
    public static void deriveBalances(Ledger ledger, int slotCount, BiConsumer<Integer, Long> addRent) {
        for (int slot = 0; slot < slotCount; slot++) {
            addRent.accept(slot, Math.max(0, ledger.sumNetworkRent(slot)));
        }
    }
}
