package org.gridmarket.core.audit;

import java.math.BigInteger;
import java.util.ArrayList;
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

    /** The few trades with a negative spread. Only the publications, which another shard may have, can bound it. */
    private final List<SpreadTrade> spreadTrades = new ArrayList<>(0);

    private record SpreadTrade(Posting posting, long marketMillis) {
        /** The lot's energy price and the supplier's price are both published, so they differ by at most {@code priceRange}. */
        long limitSpread(long priceRange) {
            return Math.max(posting.supplySpread(), -Math.abs(posting.energyWh()) * priceRange);
        }
    }

    static long computeRent(Posting posting) {
        return posting.deviceAmount() - posting.supplyAmount() - posting.supplySpread();
    }

    void addPosting(Posting posting, long marketMillis) {
        if (posting.supplySpread() < 0) {
            spreadTrades.add(new SpreadTrade(posting, marketMillis));
        } else {
            addRent(computeRent(posting), posting.energyWh(), marketMillis);
        }
    }

    private void addRent(long rent, long energyWh, long marketMillis) {
        roundingRent = roundingRent.add(BigInteger.valueOf(Math.abs(rent) / Math.max(1, Math.abs(energyWh)) + 1));
        if (rent < 0) {
            rentByPeriodMillis.merge(
                    marketMillis - marketMillis % PERIOD_MILLIS, BigInteger.valueOf(-rent), BigInteger::add);
        }
    }

    void addAll(RentPayments other) {
        other.rentByPeriodMillis.forEach((millis, rent) -> rentByPeriodMillis.merge(millis, rent, BigInteger::add));
        roundingRent = roundingRent.add(other.roundingRent);
        spreadTrades.addAll(other.spreadTrades);
    }

    /** Returns the negative spreads, which the trades' other sides may not have offset, as far as {@code priceRange} explains them. */
    BigInteger sumNegativeSpreads(long priceRange) {
        return spreadTrades.stream()
                .map(trade -> BigInteger.valueOf(trade.limitSpread(priceRange)))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    /**
     * The buyer fills after the seller, and misses the part of the slot that passes until the shards are connected.
     *
     * @param hasCapacityChange whether a pending change may concern this slot, and so prevent the purchase
     */
    BigInteger computeUnfundedLimit(
            long startMillis, long endMillis, long priceRange, boolean hasCapacityChange, List<PropagationLog> logs) {
        RentPayments payments = new RentPayments();
        payments.addAll(this);
        // A purchase would also have offset the sale's negative spread.
        spreadTrades.forEach(trade -> payments.addRent(
                computeRent(trade.posting) + trade.limitSpread(priceRange),
                trade.posting.energyWh(),
                trade.marketMillis));
        return payments.sumMissedRent(startMillis, endMillis, hasCapacityChange, logs);
    }

    private BigInteger sumMissedRent(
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
