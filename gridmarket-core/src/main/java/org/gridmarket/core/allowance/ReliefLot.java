package org.gridmarket.core.allowance;

import java.util.List;
import java.util.function.ToLongFunction;
import org.gridmarket.core.state.Codec;

/**
 * A power of relief in one congested row. Lists of lots are sorted by {@code rowId}.
 *
 * @param rowId see {@link org.gridmarket.core.time.Horizon#toRowId}
 * @param cost the price of both sides, negated in an export row
 * @param energyPrice the energy price at the congested market when it created the lot
 */
public record ReliefLot(long rowId, int cost, int energyPrice, long watts) {
    private static final ReliefLot BLANK = new ReliefLot(0, 0, 0, 0);

    public ReliefLot withWatts(long newWatts) {
        return new ReliefLot(rowId, cost, energyPrice, newWatts);
    }

    /** Returns the power of {@code rowId} in {@code lots}, or 0. */
    public static long findWatts(List<ReliefLot> lots, long rowId) {
        for (ReliefLot lot : lots) {
            if (lot.rowId == rowId) {
                return lot.watts;
            }
        }
        return 0;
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

    public static List<ReliefLot> transferLots(Codec codec, List<ReliefLot> lots) {
        return codec.transferList(
                lots,
                BLANK,
                lot -> new ReliefLot(
                        codec.transfer(lot.rowId),
                        codec.transfer(lot.cost),
                        codec.transfer(lot.energyPrice),
                        codec.transfer(lot.watts)));
    }
}
