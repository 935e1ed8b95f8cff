package org.gridmarket.core.order;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;
import org.gridmarket.core.state.ArrayColumn;

/**
 * The firm fills of one order while they are read or changed, ordered by start. Fills overlap in one case only: a
 * fill that gives relief is the first of its slot, and part-slot fills may lie on top of it.
 *
 * <p>A fill is a positive, constant power over whole seconds inside one slot. Its energy is always power times duration
 * rounded toward zero, and a change trades the difference of that figure, so releasing a fill returns exactly its Wh.
 */
public final class Schedule {
    private static final int START_SECOND = 0;

    /** The power, with the sign bit set if the fill gives relief. */
    private static final int WATTS = 1;

    /** A long of {@code amount << DURATION_BITS | duration}. */
    private static final int AMOUNT_AND_DURATION = 2;

    static final int STRIDE = 4;

    public static final int MAX_SIZE = ArrayColumn.MAX_LENGTH / STRIDE;

    private static final int DURATION_BITS = 11;

    private final int[] cells = new int[ArrayColumn.MAX_LENGTH];
    private final FillPrices prices = new FillPrices(this);
    private int size;

    public FillPrices getPrices() {
        return prices;
    }

    public int size() {
        return size;
    }

    public boolean isFull() {
        return size == MAX_SIZE;
    }

    /** Returns the number of fills and of their parts, each of which takes the memory of a fill. */
    public int getStoredCount() {
        return size + prices.getPartCount();
    }

    public long getStart(int fill) {
        return Integer.toUnsignedLong(cells[fill * STRIDE + START_SECOND]);
    }

    public int getSeconds(int fill) {
        return cells[fill * STRIDE + AMOUNT_AND_DURATION] & ((1 << DURATION_BITS) - 1);
    }

    public long getEnd(int fill) {
        return getStart(fill) + getSeconds(fill);
    }

    public int getWatts(int fill) {
        return cells[fill * STRIDE + WATTS] & Integer.MAX_VALUE;
    }

    public int getEnergyWh(int fill) {
        return (int) Units.computeEnergyWh(getWatts(fill), getSeconds(fill));
    }

    /** Returns whether the fill covers all that remains of its slot, and so frees headroom in the opposite direction. */
    public boolean givesRelief(int fill) {
        return cells[fill * STRIDE + WATTS] < 0;
    }

    /** Returns what the device pays for the fill. */
    public long getAmount(int fill) {
        int index = fill * STRIDE + AMOUNT_AND_DURATION;
        return (((long) cells[index + 1] << 32) | Integer.toUnsignedLong(cells[index])) >> DURATION_BITS;
    }

    /** Returns what the device pays for {@code energyWh} of the fill, rounded down so that a refund never gains. */
    public long prorateAmount(int fill, long energyWh) {
        int totalWh = getEnergyWh(fill);
        return energyWh == totalWh || totalWh == 0
                ? getAmount(fill)
                : IntegerMath.scale(getAmount(fill), energyWh, totalWh);
    }

    /** Returns the first fill that ends after {@code second}, or {@link #size}. */
    public int findFirstEndingAfter(long second) {
        int fill = 0;
        while (fill < size && getEnd(fill) <= second) {
            fill++;
        }
        return fill;
    }

    public boolean hasFillBelow(int watts) {
        for (int fill = 0; fill < size; fill++) {
            if (getWatts(fill) < watts) {
                return true;
            }
        }
        return false;
    }

    /** Returns the power of the fill that gives relief at {@code second}, or 0. */
    public int getReliefWatts(long second) {
        int fill = findFirstEndingAfter(second);
        return fill < size && getStart(fill) <= second && givesRelief(fill) ? getWatts(fill) : 0;
    }

    /** Returns the highest power in {@code [startSecond, endSecond)}, which must lie inside one slot. */
    public int getPeakWatts(long startSecond, long endSecond) {
        int reliefWatts = 0;
        int partSlotWatts = 0;
        for (int fill = findFirstEndingAfter(startSecond); fill < size && getStart(fill) < endSecond; fill++) {
            if (givesRelief(fill)) {
                reliefWatts = getWatts(fill);
            } else if (getEnd(fill) > startSecond) {
                partSlotWatts = Math.max(partSlotWatts, getWatts(fill));
            }
        }
        return reliefWatts + partSlotWatts;
    }

    /** Returns the highest power of the fills that start in {@code [startSecond, endSecond)} and give no relief. */
    public int getPartSlotPeakWatts(long startSecond, long endSecond) {
        int watts = 0;
        for (int fill = 0; fill < size && getStart(fill) < endSecond; fill++) {
            if (getStart(fill) >= startSecond && !givesRelief(fill)) {
                watts = Math.max(watts, getWatts(fill));
            }
        }
        return watts;
    }

    /** Returns the first fill with exactly this interval, after inserting it with no power if it is absent. */
    public int findOrInsert(long startSecond, int seconds, boolean givesRelief) {
        int fill = 0;
        while (fill < size
                && (getStart(fill) < startSecond || (getStart(fill) == startSecond && getSeconds(fill) != seconds))) {
            fill++;
        }
        if (fill == size || getStart(fill) != startSecond) {
            System.arraycopy(cells, fill * STRIDE, cells, (fill + 1) * STRIDE, (size - fill) * STRIDE);
            size++;
            cells[fill * STRIDE + START_SECOND] = (int) startSecond;
            cells[fill * STRIDE + WATTS] = givesRelief ? Integer.MIN_VALUE : 0;
            setAmountAndDuration(fill, 0, seconds);
        }
        return fill;
    }

    /** Sets the power and amount of a fill. A fill with no power is removed, which renumbers the later ones. */
    public void update(int fill, int watts, long amount) {
        prices.finishTrade(fill, watts == 0);
        if (watts == 0) {
            size--;
            System.arraycopy(cells, (fill + 1) * STRIDE, cells, fill * STRIDE, (size - fill) * STRIDE);
        } else {
            cells[fill * STRIDE + WATTS] = givesRelief(fill) ? watts | Integer.MIN_VALUE : watts;
            setAmountAndDuration(fill, amount, getSeconds(fill));
        }
    }

    /** Cuts a fill to a part of its interval, so that it gives no relief. No other fill may lie on top of it. */
    public void shorten(int fill, long startSecond, int seconds) {
        prices.moveEnd(fill, startSecond + seconds);
        cells[fill * STRIDE + START_SECOND] = (int) startSecond;
        cells[fill * STRIDE + WATTS] = getWatts(fill);
        setAmountAndDuration(fill, getAmount(fill), seconds);
    }

    /** Returns the seconds of the fill that lie in {@code [startSecond, endSecond)}. */
    public int countSecondsInside(int fill, long startSecond, long endSecond) {
        return (int) Math.max(0, Math.min(getEnd(fill), endSecond) - Math.max(getStart(fill), startSecond));
    }

    /** Returns the energy of all fills that lies outside {@code [startSecond, endSecond)}. */
    public int sumEnergyOutsideWh(long startSecond, long endSecond) {
        long energyWh = 0;
        for (int fill = 0; fill < size; fill++) {
            int seconds = countSecondsInside(fill, startSecond, endSecond);
            if (seconds < getSeconds(fill)) {
                // A difference of two rounded energies would vary while the part inside is being delivered.
                energyWh += Units.computeEnergyWh(getWatts(fill), getSeconds(fill) - seconds);
            }
        }
        return (int) energyWh;
    }

    /** Drops what lies before {@code second}: it is delivered and can no longer change. */
    public void dropBefore(long second) {
        for (int fill = 0; fill < size && getStart(fill) < second; ) {
            if (getEnd(fill) <= second) {
                update(fill, 0, 0);
            } else {
                int seconds = (int) (getEnd(fill) - second);
                setAmountAndDuration(
                        fill, prorateAmount(fill, Units.computeEnergyWh(getWatts(fill), seconds)), seconds);
                cells[fill++ * STRIDE + START_SECOND] = (int) second;
            }
        }
    }

    private void setAmountAndDuration(int fill, long amount, int seconds) {
        long packed = (amount << DURATION_BITS) | seconds;
        cells[fill * STRIDE + AMOUNT_AND_DURATION] = (int) packed;
        cells[fill * STRIDE + AMOUNT_AND_DURATION + 1] = (int) (packed >> 32);
    }

    void load(ArrayColumn column, int row) {
        int length = column.copyTo(row, cells);
        size = length / STRIDE;
        while (size > 0 && getWatts(size - 1) == 0) {
            size--;
        }
        prices.load(cells, size * STRIDE, length);
    }

    void store(ArrayColumn column, int row) {
        column.set(row, cells, prices.store(cells, size * STRIDE));
    }
}
