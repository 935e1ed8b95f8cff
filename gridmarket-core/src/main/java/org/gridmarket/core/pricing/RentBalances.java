package org.gridmarket.core.pricing;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.migration.supply.LegacyRentBalances;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * By slot, the curve rent that a feeder has charged and not yet paid out. Rent levels follow trades with a delay, so a trade
 * against the flow receives rent only from this balance. Otherwise it could collect a level that the flow itself never paid.
 */
final class RentBalances {
    /** Far above any one trade's rent, and low enough that no sum overflows. */
    private static final long MAX_BALANCE = Long.MAX_VALUE / 2;

    private final Horizon horizon;
    private final NavigableMap<Long, Long> balancesByEpochSlot = new TreeMap<>();

    RentBalances(Horizon horizon) {
        this.horizon = horizon;
    }

    long getBalance(int slot) {
        return balancesByEpochSlot.getOrDefault(horizon.toEpochSlot(slot), 0L);
    }

    /** Returns the part of {@code rent}, which is negative if the device receives it, that the balance does not cover. */
    long computeUnfundedRent(int slot, long rent) {
        return rent >= 0 ? 0 : Math.max(0, -rent - getBalance(slot));
    }

    void addRent(int slot, long rent) {
        if (rent != 0) {
            balancesByEpochSlot.headMap(horizon.toEpochSlot(0)).clear();
            balancesByEpochSlot.put(
                    horizon.toEpochSlot(slot), IntegerMath.clamp(getBalance(slot) + rent, 0, MAX_BALANCE));
        }
    }

    /** Must follow the reading of {@code ledger}. */
    void readOrWriteFields(Codec codec, Ledger ledger) {
        if (codec.hasFieldsOf(3)) {
            codec.readOrWriteMap(balancesByEpochSlot, 0L, balance -> codec.readOrWriteField((long) balance));
        } else {
            LegacyRentBalances.deriveBalances(ledger, horizon.getSlotCount(), this::addRent);
        }
    }
}
