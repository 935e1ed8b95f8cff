package org.gridmarket.core.audit;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.gridmarket.core.settlement.Posting;

/** The rent that queued orders received in one slot, and the part of it that the other side of a relief trade need not have paid. */
final class RentPayments {
    private static final long PERIOD_MILLIS = 1000;

    private final Long2DoubleMap rentByPeriodMillis = new Long2DoubleOpenHashMap(0);

    /** The rent of one Wh of each trade, because each side rounds its own energy. */
    private double roundingRent;

    static long computeRent(Posting posting) {
        return posting.deviceAmount() - posting.supplyAmount() - posting.supplySpread();
    }

    void addPosting(Posting posting, long marketMillis) {
        long rent = computeRent(posting);
        roundingRent += Math.abs((double) rent) / Math.max(1, Math.abs(posting.energyWh()));
        if (rent < 0) {
            rentByPeriodMillis.mergeDouble(marketMillis - marketMillis % PERIOD_MILLIS, (double) -rent, Double::sum);
        }
    }

    void addAll(RentPayments other) {
        for (Long2DoubleMap.Entry entry : other.rentByPeriodMillis.long2DoubleEntrySet()) {
            rentByPeriodMillis.mergeDouble(entry.getLongKey(), entry.getDoubleValue(), Double::sum);
        }
        roundingRent += other.roundingRent;
    }

    /** The buyer fills after the seller. It misses the start of a running slot, and all of a slot if it is cut off meanwhile. */
    BigInteger computeUnfundedLimit(long startMillis, long endMillis, List<PropagationLog> logs) {
        double limit = roundingRent;
        for (Long2DoubleMap.Entry entry : rentByPeriodMillis.long2DoubleEntrySet()) {
            long saleMillis = entry.getLongKey();
            long purchaseMillis = logs.stream()
                    .mapToLong(log -> log.hasUnsynchronizedSample(saleMillis, saleMillis + PERIOD_MILLIS)
                            ? endMillis
                            : log.findLaterMillis(saleMillis + PERIOD_MILLIS))
                    .reduce(saleMillis, Math::max);
            long deliveryMillis = Math.max(startMillis, saleMillis);
            long missedMillis = Math.max(0, Math.min(endMillis, purchaseMillis) - deliveryMillis);
            limit += entry.getDoubleValue() * missedMillis / Math.max(1, endMillis - deliveryMillis);
        }
        return BigDecimal.valueOf(Math.ceil(limit)).toBigInteger();
    }
}
