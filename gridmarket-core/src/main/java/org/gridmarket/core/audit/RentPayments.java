package org.gridmarket.core.audit;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.settlement.Posting;

/** The rent that queued orders received in one slot, and the part of it that the other side of a relief trade need not have paid. */
final class RentPayments {
    private static final long PERIOD_MILLIS = 1000;

    private final Map<Long, BigInteger> rentByPeriodMillis = new HashMap<>();

    /** The rent of one Wh of each trade, because each side rounds its own energy. */
    private BigInteger roundingRent = BigInteger.ZERO;

    static long computeRent(Posting posting) {
        return posting.deviceAmount() - posting.supplyAmount() - posting.supplySpread();
    }

    void addPosting(Posting posting, long marketMillis) {
        // A purchase would also have offset the sale's negative spread.
        long rent = computeRent(posting) + Math.min(0, posting.supplySpread());
        roundingRent =
                roundingRent.add(BigInteger.valueOf(Math.abs(rent) / Math.max(1, Math.abs(posting.energyWh())) + 1));
        if (rent < 0) {
            rentByPeriodMillis.merge(
                    marketMillis - marketMillis % PERIOD_MILLIS, BigInteger.valueOf(-rent), BigInteger::add);
        }
    }

    void addAll(RentPayments other) {
        other.rentByPeriodMillis.forEach((millis, rent) -> rentByPeriodMillis.merge(millis, rent, BigInteger::add));
        roundingRent = roundingRent.add(other.roundingRent);
    }

    /**
     * The buyer fills after the seller, and misses the part of the slot that passes until the shards are connected.
     *
     * @param hasCapacityChange whether a pending change may concern this slot, and so prevent the purchase
     */
    BigInteger computeUnfundedLimit(
            long startMillis, long endMillis, boolean hasCapacityChange, List<PropagationLog> logs) {
        BigInteger limit = roundingRent;
        for (Map.Entry<Long, BigInteger> entry : rentByPeriodMillis.entrySet()) {
            long saleMillis = entry.getKey();
            long purchaseMillis = logs.stream()
                    .mapToLong(log ->
                            hasCapacityChange && log.hasUnsynchronizedSample(saleMillis, saleMillis + PERIOD_MILLIS)
                                    ? endMillis
                                    : log.findConnectedMillis(saleMillis + PERIOD_MILLIS))
                    .reduce(saleMillis, Math::max);
            long deliveryMillis = Math.max(startMillis, saleMillis);
            long missedMillis = Math.max(0, Math.min(endMillis, purchaseMillis) - deliveryMillis);
            limit = limit.add(entry.getValue()
                    .multiply(BigInteger.valueOf(missedMillis))
                    .divide(BigInteger.valueOf(Math.max(1, endMillis - deliveryMillis))));
        }
        return limit;
    }
}
