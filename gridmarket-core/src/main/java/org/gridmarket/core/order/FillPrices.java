package org.gridmarket.core.order;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Divides each fill of a {@link Schedule} that traded at several costs into <i>parts</i> of one cost, so that a release takes the
 * dearest first. A fill without parts has its mean cost. Delivery and curtailment shrink all parts in proportion.
 */
public final class FillPrices {
    /** No two fills of a schedule end together. */
    private static final int END_SECOND = 0;

    /** Distinguishes a stored part from a fill, whose power is in this cell. */
    private static final int ZERO = 1;

    private static final int COST = 2;

    /** The energy of this part and the cheaper ones, when the fill last traded. */
    private static final int CUMULATIVE_WH = 3;

    private static final int STRIDE = Schedule.STRIDE;

    /** Beyond this, the two cheapest parts of a fill merge at the higher of their costs. */
    private static final int MAX_PART_COUNT = 32;

    private final Schedule schedule;

    /** A fill's parts are adjacent, cheapest first. */
    private int[] cells = IntArrays.EMPTY_ARRAY;

    private int cellCount;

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
        if (start == cellCount) {
            return schedule.getAmount(fill) > maxCost * energyWh ? 0 : energyWh;
        }
        int end = findEnd(start);
        int part = end - STRIDE;
        while (part >= start && cells[part + COST] > maxCost) {
            part -= STRIDE;
        }
        return part < start ? 0 : scalePart(part, end, energyWh);
    }

    /**
     * Removes the dearest {@code energyWh} from the fill's parts, and returns what the device paid for them. The fill's {@link
     * Schedule#update} must follow.
     */
    public long removeDearestEnergy(int fill, long energyWh) {
        long keptWh = schedule.getEnergyWh(fill) - energyWh;
        long amount = schedule.prorateAmount(fill, energyWh);
        if (keptWh > 0 && energyWh > 0 && findStart(fill) < cellCount) {
            // Parts are rounded, so their sum can differ from the fill's amount.
            long maxAmount = energyWh * getMarginalCost(fill, schedule.getEnergyWh(fill));
            amount = Math.max(amount, Math.min(maxAmount, schedule.getAmount(fill) - sumCheapestAmount(fill, keptWh)));
        }
        beginTrade(fill, energyWh);
        return amount;
    }

    /** Returns the highest cost among the fill's cheapest {@code energyWh}. */
    public long getMarginalCost(int fill, long energyWh) {
        int start = findStart(fill);
        if (start == cellCount) {
            return schedule.getAmount(fill) / Math.max(1, schedule.getEnergyWh(fill));
        }
        int end = findEnd(start);
        int part = start;
        while (part + STRIDE < end && scalePart(part, end, schedule.getEnergyWh(fill)) < energyWh) {
            part += STRIDE;
        }
        return cells[part + COST];
    }

    /** Returns the fill's energy that cost less than the {@linkplain #getMarginalCost marginal cost} of {@code energyWh}. */
    public long computeCheaperWh(int fill, long energyWh) {
        return findStart(fill) == cellCount ? 0 : computeAcceptableWh(fill, (int) getMarginalCost(fill, energyWh) - 1);
    }

    private long sumCheapestAmount(int fill, long energyWh) {
        int start = findStart(fill);
        int end = findEnd(start);
        long amount = 0;
        long summedWh = 0;
        for (int part = start; part < end; part += STRIDE) {
            long cumulativeWh = Math.min(energyWh, scalePart(part, end, schedule.getEnergyWh(fill)));
            amount += (cumulativeWh - summedWh) * cells[part + COST];
            summedWh = cumulativeWh;
        }
        return amount;
    }

    /** Returns the cost of the fill's cheapest Wh. The fill must have energy. */
    public int getLowestCost(int fill) {
        int meanCost = (int) Math.floorDiv(schedule.getAmount(fill), schedule.getEnergyWh(fill));
        int start = findStart(fill);
        return start == cellCount ? meanCost : Math.min(meanCost, cells[start + COST]);
    }

    /** Records {@code energyWh} at {@code cost}. All parts of one trade must precede its {@link Schedule#update}. */
    public void addEnergy(int fill, int cost, long energyWh) {
        int heldWh = schedule.getEnergyWh(fill);
        if (findStart(fill) == cellCount && heldWh > 0) {
            addPart(fill, (int) -Math.floorDiv(-schedule.getAmount(fill), heldWh), heldWh);
        }
        if (energyWh > 0) {
            addPart(fill, cost, (int) energyWh);
        }
    }

    /** Lowers the fill's dearest Wh to {@code cost}, until that has saved {@code amount}. The fill's {@link Schedule#update} must follow. */
    public void lowerDearestCosts(int fill, int cost, long amount) {
        addEnergy(fill, cost, 0);
        long keptWh = schedule.getEnergyWh(fill);
        for (long remainingAmount = amount; keptWh > 0 && getMarginalCost(fill, keptWh) > cost; ) {
            long saving = getMarginalCost(fill, keptWh) - cost;
            long energyWh = Math.min(keptWh - computeCheaperWh(fill, keptWh), remainingAmount / saving);
            if (energyWh == 0) {
                break;
            }
            keptWh -= energyWh;
            remainingAmount -= energyWh * saving;
        }
        long loweredWh = schedule.getEnergyWh(fill) - keptWh;
        if (loweredWh > 0) {
            beginTrade(fill, loweredWh);
            addPart(fill, cost, (int) loweredWh);
        }
    }

    private void addPart(int fill, int cost, int energyWh) {
        int start = findStart(fill);
        int end = findEnd(start);
        int part = start;
        while (part < end && cells[part + COST] < cost) {
            part += STRIDE;
        }
        if (part == end || cells[part + COST] != cost) {
            int cheaperWh = part == start ? 0 : cells[part - STRIDE + CUMULATIVE_WH];
            cells = IntArrays.grow(cells, cellCount + STRIDE);
            System.arraycopy(cells, part, cells, part + STRIDE, cellCount - part);
            cellCount += STRIDE;
            cells[part + ZERO] = 0;
            cells[part + END_SECOND] = (int) schedule.getEnd(fill);
            cells[part + COST] = cost;
            cells[part + CUMULATIVE_WH] = cheaperWh;
            end += STRIDE;
        }
        for (; part < end; part += STRIDE) {
            cells[part + CUMULATIVE_WH] += energyWh;
        }
        if (end - start > MAX_PART_COUNT * STRIDE) {
            removeCells(start, start + STRIDE);
        }
    }

    /** Must precede each trade of the fill. It removes the delivered energy, and the dearest {@code releasedWh}. */
    public void beginTrade(int fill, long releasedWh) {
        int start = findStart(fill);
        int end = findEnd(start);
        if (start == end) {
            return;
        }
        long totalWh = schedule.getEnergyWh(fill);
        long keptWh = totalWh - releasedWh;
        int newEnd = start;
        long summedWh = 0;
        for (int part = start; part < end; part += STRIDE) {
            long cumulativeWh = Math.min(keptWh, scalePart(part, end, totalWh));
            if (cumulativeWh > summedWh) {
                summedWh = cumulativeWh;
                cells[newEnd + COST] = cells[part + COST];
                cells[newEnd + CUMULATIVE_WH] = (int) cumulativeWh;
                newEnd += STRIDE;
            }
        }
        removeCells(newEnd, end);
    }

    /** Drops the parts of a fill that has only one, or is about to be {@code removed}. */
    void finishTrade(int fill, boolean removed) {
        int start = findStart(fill);
        int end = findEnd(start);
        if (start < end && (removed || end - start == STRIDE)) {
            removeCells(start, end);
        }
    }

    /** Must precede a change of the fill's end. */
    void moveEnd(int fill, long newEndSecond) {
        int start = findStart(fill);
        for (int part = findEnd(start) - STRIDE; part >= start; part -= STRIDE) {
            cells[part + END_SECOND] = (int) newEndSecond;
        }
    }

    /** Returns the cumulative energy of {@code part}, if that of the last one before {@code end} were {@code totalWh}. */
    private long scalePart(int part, int end, long totalWh) {
        return cells[part + CUMULATIVE_WH] * totalWh / cells[end - STRIDE + CUMULATIVE_WH];
    }

    /** Returns the offset of the fill's first part, or the number of cells. */
    private int findStart(int fill) {
        int part = 0;
        while (part < cellCount && cells[part + END_SECOND] != (int) schedule.getEnd(fill)) {
            part += STRIDE;
        }
        return part;
    }

    private int findEnd(int start) {
        int part = start;
        while (part < cellCount && cells[part + END_SECOND] == cells[start + END_SECOND]) {
            part += STRIDE;
        }
        return part;
    }

    int getPartCount() {
        return cellCount / STRIDE;
    }

    private void removeCells(int start, int end) {
        System.arraycopy(cells, end, cells, start, cellCount - end);
        cellCount -= end - start;
    }

    void load(int[] source, int start, int end) {
        cellCount = end - start;
        if (cellCount > 0) {
            cells = IntArrays.grow(cells, cellCount);
            System.arraycopy(source, start, cells, 0, cellCount);
        }
    }

    /** Appends the parts to the first {@code length} cells of {@code target} if all fit, and returns the new length. */
    int store(int[] target, int length) {
        if (cellCount == 0 || length + cellCount > target.length) {
            return length;
        }
        System.arraycopy(cells, 0, target, length, cellCount);
        return length + cellCount;
    }
}
