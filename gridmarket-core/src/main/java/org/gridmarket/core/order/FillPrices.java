package org.gridmarket.core.order;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.gridmarket.core.IntegerMath;

/**
 * Divides each fill of a {@link Schedule} that traded at several costs into <i>parts</i> of one cost, so that a new limit price
 * releases only the parts beyond it. A fill without parts has its mean cost. Any other loss of energy shrinks all parts in proportion.
 */
public final class FillPrices {
    /** No two fills of a schedule end together. */
    private static final int END_SECOND = 0;

    // Cell 1 is 0, which distinguishes a stored part from a fill.
    private static final int COST = 2;

    /** The energy of this part and the cheaper ones, when the fill last traded. */
    private static final int CUMULATIVE_WH = 3;

    private static final int STRIDE = Schedule.STRIDE;
    private static final int[] BLANK_PART = new int[STRIDE];

    /** Beyond this, the two cheapest parts of a fill merge at the higher of their costs. */
    private static final int MAX_PART_COUNT = 32;

    private final Schedule schedule;

    /** A fill's parts are adjacent, cheapest first. */
    private final IntArrayList cells = new IntArrayList();

    FillPrices(Schedule schedule) {
        this.schedule = schedule;
    }

    /** Returns the energy of the fill that cost at most {@code maxCost}. */
    public long computeAcceptableWh(int fill, int maxCost) {
        long energyWh = schedule.getEnergyWh(fill);
        if (maxCost == Integer.MAX_VALUE) {
            return energyWh;
        }
        int start = findStart(fill);
        if (start == cells.size()) {
            return schedule.getAmount(fill) > maxCost * energyWh ? 0 : energyWh;
        }
        int end = findEnd(start);
        int part = end - STRIDE;
        while (part >= start && cells.getInt(part + COST) > maxCost) {
            part -= STRIDE;
        }
        return part < start ? 0 : scalePart(part, end, energyWh);
    }

    /** Returns what the device paid for the next {@code energyWh} that the fill loses, which is first that above {@code maxCost}. */
    public long computePaidAmount(int fill, long energyWh, int maxCost) {
        long acceptableWh = computeAcceptableWh(fill, maxCost);
        long totalWh = schedule.getEnergyWh(fill);
        if (acceptableWh == totalWh || acceptableWh == 0 || energyWh == 0) {
            return schedule.prorateAmount(fill, energyWh);
        }
        long keptWh = totalWh - energyWh;
        long cheapestWh = Math.max(keptWh, acceptableWh);
        return schedule.getAmount(fill) - IntegerMath.scale(sumCheapestAmount(fill, cheapestWh), keptWh, cheapestWh);
    }

    private long sumCheapestAmount(int fill, long energyWh) {
        int start = findStart(fill);
        int end = findEnd(start);
        long amount = 0;
        long summedWh = 0;
        for (int part = start; part < end; part += STRIDE) {
            long cumulativeWh = Math.min(energyWh, scalePart(part, end, schedule.getEnergyWh(fill)));
            amount += (cumulativeWh - summedWh) * cells.getInt(part + COST);
            summedWh = cumulativeWh;
        }
        return amount;
    }

    /** Returns the cost of the fill's cheapest Wh. The fill must have energy. */
    public int getLowestCost(int fill) {
        int meanCost = (int) Math.floorDiv(schedule.getAmount(fill), schedule.getEnergyWh(fill));
        int start = findStart(fill);
        return start == cells.size() ? meanCost : Math.min(meanCost, cells.getInt(start + COST));
    }

    /** Records {@code energyWh} at {@code cost}. All parts of one trade must precede its {@link Schedule#update}. */
    public void addEnergy(int fill, int cost, long energyWh) {
        int heldWh = schedule.getEnergyWh(fill);
        if (findStart(fill) == cells.size() && heldWh > 0) {
            addPart(fill, (int) -Math.floorDiv(-schedule.getAmount(fill), heldWh), heldWh);
        }
        if (energyWh > 0) {
            addPart(fill, cost, (int) energyWh);
        }
    }

    private void addPart(int fill, int cost, int energyWh) {
        int start = findStart(fill);
        int end = findEnd(start);
        int part = start;
        while (part < end && cells.getInt(part + COST) < cost) {
            part += STRIDE;
        }
        if (part == end || cells.getInt(part + COST) != cost) {
            int cheaperWh = part == start ? 0 : cells.getInt(part - STRIDE + CUMULATIVE_WH);
            cells.addElements(part, BLANK_PART);
            cells.set(part + END_SECOND, (int) schedule.getEnd(fill));
            cells.set(part + COST, cost);
            cells.set(part + CUMULATIVE_WH, cheaperWh);
            end += STRIDE;
        }
        for (; part < end; part += STRIDE) {
            cells.set(part + CUMULATIVE_WH, cells.getInt(part + CUMULATIVE_WH) + energyWh);
        }
        if (end - start > MAX_PART_COUNT * STRIDE) {
            cells.removeElements(start, start + STRIDE);
        }
    }

    /**
     * Must precede each trade of the fill. It removes the delivered energy, and the part of {@code releasedWh} that {@link
     * #computePaidAmount} takes from above {@code maxCost}.
     */
    public void beginTrade(int fill, long releasedWh, int maxCost) {
        int start = findStart(fill);
        int end = findEnd(start);
        if (start == end) {
            return;
        }
        long totalWh = schedule.getEnergyWh(fill);
        long acceptableWh = computeAcceptableWh(fill, maxCost);
        long keptWh = acceptableWh == 0 ? totalWh : Math.max(totalWh - releasedWh, acceptableWh);
        int newEnd = start;
        long summedWh = 0;
        for (int part = start; part < end; part += STRIDE) {
            long cumulativeWh = Math.min(keptWh, scalePart(part, end, totalWh));
            if (cumulativeWh > summedWh) {
                summedWh = cumulativeWh;
                cells.set(newEnd + COST, cells.getInt(part + COST));
                cells.set(newEnd + CUMULATIVE_WH, (int) cumulativeWh);
                newEnd += STRIDE;
            }
        }
        cells.removeElements(newEnd, end);
    }

    /** Drops the parts of a fill that has only one, or is about to be {@code removed}. */
    void finishTrade(int fill, boolean removed) {
        int start = findStart(fill);
        int end = findEnd(start);
        if (start < end && (removed || end - start == STRIDE)) {
            cells.removeElements(start, end);
        }
    }

    /** Must precede a change of the fill's end. */
    void moveEnd(int fill, long newEndSecond) {
        int start = findStart(fill);
        for (int part = findEnd(start) - STRIDE; part >= start; part -= STRIDE) {
            cells.set(part + END_SECOND, (int) newEndSecond);
        }
    }

    /** Returns the cumulative energy of {@code part}, if that of the last one before {@code end} were {@code totalWh}. */
    private long scalePart(int part, int end, long totalWh) {
        return cells.getInt(part + CUMULATIVE_WH) * totalWh / cells.getInt(end - STRIDE + CUMULATIVE_WH);
    }

    /** Returns the offset of the fill's first part, or the number of cells. */
    private int findStart(int fill) {
        int part = 0;
        while (part < cells.size() && cells.getInt(part + END_SECOND) != (int) schedule.getEnd(fill)) {
            part += STRIDE;
        }
        return part;
    }

    private int findEnd(int start) {
        int part = start;
        while (part < cells.size() && cells.getInt(part + END_SECOND) == cells.getInt(start + END_SECOND)) {
            part += STRIDE;
        }
        return part;
    }

    int getPartCount() {
        return cells.size() / STRIDE;
    }

    void load(int[] source, int start, int end) {
        cells.clear();
        if (start < end) {
            cells.addElements(0, source, start, end - start);
        }
    }

    /** Appends the parts to the first {@code length} cells of {@code target} if all fit, and returns the new length. */
    int store(int[] target, int length) {
        int count = length + cells.size() <= target.length ? cells.size() : 0;
        cells.getElements(0, target, length, count);
        return length + count;
    }
}
