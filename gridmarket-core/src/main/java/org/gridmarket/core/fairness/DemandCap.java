package org.gridmarket.core.fairness;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.config.Rules;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;

/**
 * Limits the demand for which a home earns rank. Rationing equalizes shares of demand, so without a cap a larger request
 * would always get more energy.
 *
 * <p>A home's <i>demand ratio</i> is its recent and live demand divided by the daily energy that is typical of its
 * devices. The cap is an outlier threshold over the ratios of the feeder's homes: their 90th percentile, plus a multiple
 * of its distance from their median.
 */
public final class DemandCap {
    /** The counted demand of finished orders. It is followed by its counterpart for export. */
    private static final int RECENT_WH = 0;

    private static final int TYPICAL_DAILY_KWH = 2;

    /** A leaky bucket of the energy that the home obtained with demand that it then withdrew. */
    private static final int UNEARNED_WH = 3;

    private static final int COLUMN_COUNT = 4;

    /** A finished order drains this share of its demand from {@link #UNEARNED_WH}. */
    private static final int TOLERATED_UNEARNED_PERCENT = 5;

    /** Recent demand sums to four days' demand, so homes that enrolled at different times soon compare. */
    private static final int DAILY_RETENTION_PERCENT = 75;

    /** A home is never capped below two days of typical demand, however little its neighbours order. */
    private static final int MIN_CAP_PERMILLE = 2000;

    private static final int MIN_SPREAD_MULTIPLE = 4;
    private static final int MIN_SAMPLE_SIZE = 8;
    private static final int MAX_SAMPLE_SIZE = 128;
    private static final int NO_CAP = 0;

    private final Rules rules;
    private final OrderTable orders;
    private final Table homes = new Table(0, COLUMN_COUNT);

    /** By direction, the highest demand ratio that counts. */
    private final int[] capsPermille = {NO_CAP, NO_CAP};

    public DemandCap(Rules rules, OrderTable orders) {
        this.rules = rules;
        this.orders = orders;
    }

    public void addHome() {
        homes.appendRow();
    }

    /** Adds a device to the home's typical demand if {@code sign} is 1, and removes it if {@code sign} is -1. */
    public void countDevice(int home, long typicalDailyWh, int sign) {
        homes.add(home, TYPICAL_DAILY_KWH, sign * (int) ((typicalDailyWh + 999) / 1000));
    }

    /** Returns the part of the order's energy that lies within its home's cap. The home's orders share it pro rata. */
    public long computeCountedWh(int order) {
        return computeCountedWh(order, orders.getEnergyWh(order));
    }

    /** Returns {@code energyWh} times the share of the order that counts. */
    long computeCountedWh(int order, long energyWh) {
        Direction direction = orders.getDirection(order);
        long capPermille = capsPermille[direction.getIndex()];
        if (capPermille == NO_CAP) {
            return energyWh;
        }
        int home = orders.getHome(order);
        long typicalKwh = homes.get(home, TYPICAL_DAILY_KWH);
        long quotaWh = Math.max(capPermille * typicalKwh - getRecentWh(home, direction), 0);
        long liveWh = sumLiveWh(home, direction, orders.getDeadline(order));
        return liveWh <= quotaWh ? energyWh : IntegerMath.scale(energyWh, quotaWh, liveWh);
    }

    public int prefetchHome(int home) {
        return homes.get(home, RECENT_WH);
    }

    public void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, homes, capsPermille);
    }

    private long getRecentWh(int home, Direction direction) {
        return homes.get(home, RECENT_WH + direction.getIndex());
    }

    /** Returns the energy of the home's live orders that start before {@code endSecond}. */
    private long sumLiveWh(int home, Direction direction, long endSecond) {
        long demandWh = 0;
        for (int order = orders.getFirstOfHome(home); order != OrderTable.NONE; order = orders.getNextOfHome(order)) {
            if (orders.getDirection(order) == direction && orders.getEarliestStart(order) < endSecond) {
                demandWh += orders.getEnergyWh(order);
            }
        }
        return demandWh;
    }

    /** Records the counted demand of a finished order. */
    public void recordDemand(int home, Direction direction, long demandWh) {
        int column = RECENT_WH + direction.getIndex();
        homes.set(home, column, (int) Math.min(Integer.MAX_VALUE, homes.get(home, column) + demandWh));
        homes.set(home, UNEARNED_WH, (int)
                Math.max(0, homes.get(home, UNEARNED_WH) - demandWh * TOLERATED_UNEARNED_PERCENT / 100));
    }

    /** Adds {@code unearnedWh}, which may be negative, to the home's bucket of one typical day, and returns the overflow. */
    long addUnearnedWh(int home, long unearnedWh) {
        long totalWh = homes.get(home, UNEARNED_WH) + unearnedWh;
        long capacityWh = Math.min(Integer.MAX_VALUE, homes.get(home, TYPICAL_DAILY_KWH) * 1000L);
        homes.set(home, UNEARNED_WH, (int) IntegerMath.clamp(totalWh, -capacityWh, capacityWh));
        return Math.max(0, totalWh - capacityWh);
    }

    /** Applies one day's decay. */
    public void decayDemand() {
        for (int home = 0; home < homes.getRowCount(); home++) {
            for (int column = RECENT_WH; column < TYPICAL_DAILY_KWH; column++) {
                homes.set(home, column, (int) ((long) homes.get(home, column) * DAILY_RETENTION_PERCENT / 100));
            }
        }
    }

    /** Recomputes both caps from an evenly spaced sample of the homes. */
    public void updateCaps() {
        boolean enabled = rules.get(Parameter.CAP_DEMAND) != 0;
        for (Direction direction : Direction.BOTH) {
            capsPermille[direction.getIndex()] = enabled ? computeCapPermille(direction) : NO_CAP;
        }
    }

    private int computeCapPermille(Direction direction) {
        long[] ratiosPermille = new long[MAX_SAMPLE_SIZE];
        int sampleSize = 0;
        for (int home = 0; home < homes.getRowCount(); home += homes.getRowCount() / MAX_SAMPLE_SIZE + 1) {
            long demandWh = getRecentWh(home, direction) + sumLiveWh(home, direction, Long.MAX_VALUE);
            if (demandWh > 0 && homes.get(home, TYPICAL_DAILY_KWH) > 0) {
                ratiosPermille[sampleSize++] = demandWh / homes.get(home, TYPICAL_DAILY_KWH);
            }
        }
        if (sampleSize < MIN_SAMPLE_SIZE) {
            return NO_CAP;
        }
        Arrays.sort(ratiosPermille, 0, sampleSize);
        long medianPermille = ratiosPermille[(sampleSize - 1) / 2];
        long upperPermille = ratiosPermille[(sampleSize - 1) * 9 / 10];
        // A small sample often underestimates the spread, which would cap truthful homes.
        int spreadMultiple = MIN_SPREAD_MULTIPLE + MAX_SAMPLE_SIZE / sampleSize;
        return (int) IntegerMath.clamp(
                upperPermille + spreadMultiple * (upperPermille - medianPermille), MIN_CAP_PERMILLE, Integer.MAX_VALUE);
    }

    public int prefetchAll() {
        return homes.prefetchAll();
    }

    public void transfer(Codec codec) {
        homes.transfer(codec);
        codec.transferInts(capsPermille, capsPermille.length);
    }
}
