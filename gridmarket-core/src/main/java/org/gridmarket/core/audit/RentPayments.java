package org.gridmarket.core.audit;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.audit.SlotHistory.Transition;
import org.gridmarket.core.settlement.Posting;

/** What the sellers of relief received in one slot, and the part of it that a buyer need not have paid. */
final class RentPayments {
    private static final long PERIOD_MILLIS = 1000;

    private final Map<Long, Sales> salesByPeriodMillis = new HashMap<>();

    /** One Wh of each trade, because each side rounds its own energy. */
    private Sales rounding = new Sales(BigInteger.ZERO, 0);

    private record Sales(BigInteger premium, long energyWh) {
        Sales plus(Sales other) {
            return new Sales(premium.add(other.premium), energyWh + other.energyWh);
        }

        /** Without a buyer, the energy has its merit-order value, which is at most {@code priceRange} from the price that it got. */
        BigInteger computeLoss(long priceRange) {
            return premium.add(BigInteger.valueOf(energyWh).multiply(BigInteger.valueOf(priceRange)));
        }
    }

    void addPosting(Posting posting, long marketMillis) {
        long rent = posting.deviceAmount() - posting.supplyAmount();
        long energyWh = Math.abs(posting.energyWh());
        rounding = rounding.plus(new Sales(BigInteger.valueOf(Math.abs(rent) / Math.max(1, energyWh) + 1), 1));
        if (rent <= 0) {
            salesByPeriodMillis.merge(
                    marketMillis - marketMillis % PERIOD_MILLIS,
                    new Sales(BigInteger.valueOf(-rent), energyWh),
                    Sales::plus);
        }
    }

    void addAll(RentPayments other) {
        other.salesByPeriodMillis.forEach((millis, sales) -> salesByPeriodMillis.merge(millis, sales, Sales::plus));
        rounding = rounding.plus(other.rounding);
    }

    /**
     * The buyer fills after the seller, and misses the part of the slot that passes until the shards are connected.
     *
     * @param hasCapacityChange whether a pending change may concern this slot, and so prevent the purchase
     * @param removals the periods in which a device's removal may take capacity
     */
    BigInteger computeUnfundedLimit(
            long startMillis,
            long endMillis,
            long priceRange,
            boolean hasCapacityChange,
            List<Transition> removals,
            List<PropagationLog> logs) {
        BigInteger limit = rounding.computeLoss(priceRange);
        for (Map.Entry<Long, Sales> entry : salesByPeriodMillis.entrySet()) {
            long saleMillis = entry.getKey();
            long purchaseMillis = logs.stream()
                    .mapToLong(log ->
                            hasCapacityChange && log.hasUnsynchronizedSample(saleMillis, saleMillis + PERIOD_MILLIS)
                                    ? endMillis
                                    : log.findConnectedMillis(saleMillis + PERIOD_MILLIS))
                    .reduce(saleMillis, Math::max);
            long deliveryMillis = Math.max(startMillis, saleMillis);
            long dueMillis = Math.min(endMillis, purchaseMillis);
            boolean meetsRemoval = removals.stream()
                    .anyMatch(removal -> removal.startMillis() < dueMillis && removal.endMillis() >= saleMillis);
            long missedMillis = Math.max(0, (meetsRemoval ? endMillis : dueMillis) - deliveryMillis);
            limit = limit.add(entry.getValue()
                    .computeLoss(priceRange)
                    .multiply(BigInteger.valueOf(missedMillis))
                    .divide(BigInteger.valueOf(Math.max(1, endMillis - deliveryMillis))));
        }
        return limit;
    }
}
