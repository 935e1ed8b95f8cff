package org.gridmarket.core.policy;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;

/**
 * Limits the demand for which a home earns rank. Rationing equalizes shares of demand, so without a cap a larger request
 * would always get more energy.
 *
 * <p>A home's <i>demand ratio</i> is its recent and live demand divided by the daily energy that is typical of its
 * devices. The cap is an outlier threshold over the ratios of the feeder's homes: their 90th percentile, plus a multiple
 * of its distance from their median.
 */
final class DemandCap {
    /** A home is never capped below two days of typical demand, however little its neighbours order. */
    private static final int MIN_CAP_PERMILLE = 2000;

    private static final int UPPER_PERCENTILE = 90;
    private static final int MIN_SPREAD_MULTIPLE = 4;
    private static final int MIN_SAMPLE_SIZE = 8;
    private static final int MAX_SAMPLE_SIZE = 128;
    private static final int NO_CAP = 0;

    private final OrderTable orders;
    private final HomeAccounts accounts;
    /** By direction, the highest demand ratio that counts. */
    private final int[] capsPermille = {NO_CAP, NO_CAP};

    DemandCap(OrderTable orders, HomeAccounts accounts) {
        this.orders = orders;
        this.accounts = accounts;
    }

    /** Returns {@code energyWh} times the share of the order that lies within its home's cap. All its orders have the same share. */
    long computeCountedWh(int order, long energyWh) {
        Direction direction = orders.getDirection(order);
        long capPermille = capsPermille[direction.getIndex()];
        if (capPermille == NO_CAP) {
            return energyWh;
        }
        int home = orders.getHome(order);
        long quotaWh =
                Math.max(capPermille * accounts.getTypicalDailyKwh(home) - accounts.getRecentWh(home, direction), 0);
        long liveWh = orders.getIndex().getLiveWh(home, direction);
        return liveWh <= quotaWh ? energyWh : IntegerMath.scale(energyWh, quotaWh, liveWh);
    }

    /** Recomputes both caps from an evenly spaced sample of the homes. */
    void updateCaps() {
        for (Direction direction : Direction.BOTH) {
            capsPermille[direction.getIndex()] = computeCapPermille(direction);
        }
    }

    private int computeCapPermille(Direction direction) {
        long[] ratiosPermille = new long[MAX_SAMPLE_SIZE];
        int sampleSize = 0;
        for (int home = 0; home < accounts.getHomeCount(); home += accounts.getHomeCount() / MAX_SAMPLE_SIZE + 1) {
            long demandWh =
                    accounts.getRecentWh(home, direction) + orders.getIndex().getLiveWh(home, direction);
            if (demandWh > 0 && accounts.getTypicalDailyKwh(home) > 0) {
                ratiosPermille[sampleSize++] = demandWh / accounts.getTypicalDailyKwh(home);
            }
        }
        if (sampleSize < MIN_SAMPLE_SIZE) {
            return NO_CAP;
        }
        Arrays.sort(ratiosPermille, 0, sampleSize);
        long medianPermille = ratiosPermille[(sampleSize - 1) / 2];
        long upperPermille = ratiosPermille[(sampleSize - 1) * UPPER_PERCENTILE / 100];
        // A small sample often underestimates the spread, which would cap truthful homes.
        int spreadMultiple = MIN_SPREAD_MULTIPLE + MAX_SAMPLE_SIZE / sampleSize;
        return (int) IntegerMath.clamp(
                upperPermille + spreadMultiple * (upperPermille - medianPermille), MIN_CAP_PERMILLE, Integer.MAX_VALUE);
    }

    void readOrWriteFields(Codec codec) {
        codec.readOrWriteInts(capsPermille, capsPermille.length);
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, capsPermille);
    }
}
