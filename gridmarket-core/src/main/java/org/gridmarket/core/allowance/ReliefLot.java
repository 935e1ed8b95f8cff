package org.gridmarket.core.allowance;

import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * A power of relief in one congested row. A request has at most one lot for each row.
 *
 * @param rowId see {@link org.gridmarket.core.time.Horizon#toRowId}
 * @param cost the price of both sides, negated in an export row; for one order's lot, its ask or its bid
 * @param energyPrice the energy price at the congested market when it created the lot
 * @param priority for one order's lot, its rank or its negated ask
 * @param minWatts for one order's lot, the least part that the order can take. In a {@link ReliefStep#COMMIT_ASK} request, the
 *     power of the whole round
 * @param saleSecond the second from which the sellers deliver, as a mean weighted by power, or {@link #NO_SALE}. A buyer that
 *     starts later still has to fund their premium. Before the sale it is the offers' trading second, less a margin for each link
 *     between shards that the lot has passed.
 * @param bidLimits in a request, the bounds of the bids that it reserves
 */
public record ReliefLot(
        long rowId,
        int cost,
        int energyPrice,
        long watts,
        int priority,
        int minWatts,
        long saleSecond,
        BidLimits bidLimits) {
    /** A smaller excess is rounded up to this, or its remainders would take many rounds. */
    public static final int MIN_WATTS = 100;

    public static final long NO_SALE = InputBounds.MAX_TIME_MILLIS / 1000;

    private static final ReliefLot BLANK = new ReliefLot(0, 0, 0, 0);

    public ReliefLot(long rowId, int cost, int energyPrice, long watts) {
        this(rowId, cost, energyPrice, watts, 0, 0, NO_SALE, BidLimits.NONE);
    }

    public ReliefLot withWatts(long newWatts) {
        return new ReliefLot(rowId, cost, energyPrice, newWatts, priority, minWatts, saleSecond, bidLimits);
    }

    public ReliefLot withMinWatts(int newMinWatts) {
        return new ReliefLot(rowId, cost, energyPrice, watts, priority, newMinWatts, saleSecond, bidLimits);
    }

    public ReliefLot withCost(int newCost) {
        return new ReliefLot(rowId, newCost, energyPrice, watts, priority, minWatts, saleSecond, bidLimits);
    }

    public ReliefLot withSaleSecond(long newSaleSecond) {
        return new ReliefLot(rowId, cost, energyPrice, watts, priority, minWatts, newSaleSecond, bidLimits);
    }

    public ReliefLot withBidLimits(BidLimits newBidLimits) {
        return new ReliefLot(rowId, cost, energyPrice, watts, priority, minWatts, saleSecond, newBidLimits);
    }

    /** Returns one order's part of this lot. */
    public ReliefLot createPart(int limitCost, long partWatts, int partPriority, int partMinWatts) {
        return new ReliefLot(
                rowId, limitCost, energyPrice, partWatts, partPriority, partMinWatts, saleSecond, BidLimits.NONE);
    }

    /** Returns the amount by which one Wh differs from the energy price, if {@code row} is that of the lot. */
    public long computePremium(int row) {
        return Math.max(0, cost - (long) Horizon.toDirection(row).getSign() * energyPrice);
    }

    /** Divides the power in proportion to {@code weights}. If they are all 0, so is each part. */
    public long[] divideWatts(LongStream weights) {
        long[] parts = weights.toArray();
        long remainingWeight = LongStream.of(parts).sum();
        long remainingWatts = watts;
        for (int index = 0; remainingWeight > 0; index++) {
            long weight = parts[index];
            parts[index] = remainingWatts * weight / remainingWeight;
            remainingWatts -= parts[index];
            remainingWeight -= weight;
        }
        return parts;
    }

    /** Returns the total power of {@code rowId} in {@code lots}. */
    public static long findWatts(List<ReliefLot> lots, long rowId) {
        long watts = 0;
        for (ReliefLot lot : lots) {
            watts += lot.rowId == rowId ? lot.watts : 0;
        }
        return watts;
    }

    /** Returns {@code lots} with the total powers of their rows in {@code parts}. */
    public static List<ReliefLot> sumParts(List<ReliefLot> lots, List<ReliefLot> parts) {
        return mapWatts(lots, lot -> findWatts(parts, lot.rowId));
    }

    /** Does what {@link #sumParts} does for the sellers' {@code parts}, and takes the mean of their sale seconds, rounded down. */
    public static List<ReliefLot> sumSales(List<ReliefLot> lots, List<ReliefLot> parts) {
        return sumParts(lots, parts).stream()
                .map(lot -> lot.withSaleSecond(computeMeanSaleSecond(lot, parts)))
                .toList();
    }

    private static long computeMeanSaleSecond(ReliefLot sum, List<ReliefLot> parts) {
        List<ReliefLot> sales =
                parts.stream().filter(part -> part.rowId == sum.rowId).toList();
        long originSecond = sales.get(0).saleSecond;
        long wattSeconds = sales.stream()
                .mapToLong(sale -> sale.watts * (sale.saleSecond - originSecond))
                .sum();
        return originSecond + Math.floorDiv(wattSeconds, sum.watts);
    }

    /** Returns {@code lots} with the powers that {@code computeWatts} gives, without those of 0 W or less. */
    public static List<ReliefLot> mapWatts(List<ReliefLot> lots, ToLongFunction<ReliefLot> computeWatts) {
        return lots.stream()
                .map(lot -> lot.withWatts(computeWatts.applyAsLong(lot)))
                .filter(lot -> lot.watts > 0)
                .toList();
    }

    public static List<ReliefLot> subtractLots(List<ReliefLot> lots, List<ReliefLot> subtractedLots) {
        return mapWatts(lots, lot -> lot.watts - findWatts(subtractedLots, lot.rowId));
    }

    public static List<ReliefLot> readOrWriteLots(Codec codec, List<ReliefLot> lots) {
        return codec.readOrWriteList(
                lots,
                BLANK,
                lot -> new ReliefLot(
                        codec.readOrWriteField(lot.rowId),
                        codec.readOrWriteField(lot.cost),
                        codec.readOrWriteField(lot.energyPrice),
                        codec.readOrWriteField(lot.watts),
                        codec.hasFieldsOf(3) ? codec.readOrWriteField(lot.priority) : 0,
                        codec.hasFieldsOf(3) ? codec.readOrWriteField(lot.minWatts) : 0,
                        codec.hasFieldsOf(3) ? codec.readOrWriteField(lot.saleSecond) : NO_SALE,
                        codec.hasFieldsOf(3) ? lot.bidLimits.readOrWriteFields(codec) : BidLimits.NONE));
    }
}
