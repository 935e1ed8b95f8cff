package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.PartSlotLimit;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.time.Horizon;

/**
 * Keeps a feeder's flow within the limits that start or end inside a slot. The position counts every fill for its whole slot, so it
 * bounds the flow in such a period, and releases and relief use that bound. A fill and a curtailment first deduct the fills that lie
 * <i>outside</i> the period, which takes a scan of the orders.
 */
final class PartSlotLimits {
    private final Book book;

    /** During a curtailment, by row and then by limit, the part of the position that lies outside the limit's period. */
    private final Int2ObjectMap<long[]> outsideWattsByRow = new Int2ObjectOpenHashMap<>(0);

    /** The same for the rows in which orders have been matched during {@link #cachedSecond}. No output depends on which rows it has. */
    private final Int2ObjectMap<Measurement> measurementsByRow = new Int2ObjectOpenHashMap<>(0);

    /** False if both maps are empty, which saves each command two cache misses. */
    private boolean mayHaveMeasurements;

    private long cachedSecond;
    private long cachedSlotStartSecond;

    @SuppressWarnings("ArrayRecordComponent") // Transactions update the array in place.
    private record Measurement(List<PartSlotLimit> limits, long[] outsideWatts) {}

    PartSlotLimits(Book book) {
        this.book = book;
    }

    List<PartSlotLimit> getLimits(int row) {
        return book.allowanceState.getCapacity().getPartSlotLimits(row);
    }

    /** Returns the lowest capacity that such a limit gives {@code row} in {@code [startSecond, endSecond)}, or one that no flow reaches. */
    long getCapacityWatts(int row, long startSecond, long endSecond) {
        long watts = Integer.MAX_VALUE;
        List<PartSlotLimit> limits = getLimits(row);
        for (int index = 0; index < limits.size(); index++) {
            PartSlotLimit limit = limits.get(index);
            watts = limit.overlaps(startSecond, endSecond) ? Math.min(watts, limit.capacityWatts()) : watts;
        }
        return watts;
    }

    /** Does the same for the rest of the slot. */
    long getCapacityWatts(int row) {
        return getCapacityWatts(row, book.horizon.getTradingSecond(), Long.MAX_VALUE);
    }

    /** Returns the least {@linkplain #computeHeadroom(int, int, int) headroom} in {@code [startSecond, endSecond)}, or one that no flow reaches. */
    long computeHeadroom(int order, int row, long startSecond, long endSecond) {
        long watts = Integer.MAX_VALUE;
        List<PartSlotLimit> limits = getLimits(row);
        for (int index = 0; index < limits.size(); index++) {
            if (limits.get(index).overlaps(startSecond, endSecond)) {
                watts = Math.min(watts, computeHeadroom(order, row, index));
            }
        }
        return watts;
    }

    /**
     * Returns what the order's level may still book under one limit, or a lower bound that suffices for the order. Its own fills count
     * for the whole slot.
     */
    long computeHeadroom(int order, int row, int limitIndex) {
        long capacityWatts = getLimits(row).get(limitIndex).capacityWatts();
        long watts = book.policy.applyHoldback(capacityWatts, Horizon.toSlot(row), book.orders.getLevel(order))
                - book.positions.getFloor(row);
        if (watts >= book.orders.getUsableWatts(order)
                || book.positions.sumSoldWatts(row) == book.positions.getReliefWatts(row)) {
            return watts;
        }
        removeOutdatedMeasurements();
        Measurement measurement = measurementsByRow.get(row);
        if (measurement == null) {
            measurement = new Measurement(getLimits(row), measureOutsideWatts(row));
            measurementsByRow.put(row, measurement);
            mayHaveMeasurements = true;
        }
        book.orders.loadSchedule(order, book.scratch.otherSchedule);
        return watts + measurement.outsideWatts()[limitIndex] - computeOutsideWatts(row, limitIndex);
    }

    private void removeOutdatedMeasurements() {
        if (cachedSecond != book.horizon.getTradingSecond()
                || cachedSlotStartSecond != book.horizon.getStartSecond(0)) {
            cachedSecond = book.horizon.getTradingSecond();
            cachedSlotStartSecond = book.horizon.getStartSecond(0);
            measurementsByRow.clear();
        }
        measurementsByRow
                .int2ObjectEntrySet()
                .removeIf(entry -> !entry.getValue().limits().equals(getLimits(entry.getIntKey())));
    }

    /** Applies {@link Positions#isOffsetInfeasible} to the lowest capacities in {@code [startSecond, endSecond)}. */
    boolean isOffsetInfeasible(int row, long startSecond, long endSecond) {
        int oppositeRow = Horizon.toOppositeRow(row);
        Capacity capacity = book.allowanceState.getCapacity();
        return book.positions.isOffsetInfeasible(
                row,
                Math.min(capacity.getWatts(row), getCapacityWatts(row, startSecond, endSecond)),
                Math.min(capacity.getWatts(oppositeRow), getCapacityWatts(oppositeRow, startSecond, endSecond)));
    }

    /** Returns the most by which the flow of {@code row} exceeds a limit, or 0. */
    long measureExcessWatts(int row) {
        if (getLimits(row).isEmpty() || book.positions.getWatts(row) <= getCapacityWatts(row)) {
            return 0;
        }
        return computeExcessWatts(row, measureOutsideWatts(row), book.horizon.getTradingSecond(), Long.MAX_VALUE, 0);
    }

    /** Must precede the methods below. Until {@link #finishCurtailment}, each changed schedule needs {@link #storeSchedule}. */
    void beginCurtailment() {
        for (int row = 0; row < book.horizon.getRowCount(); row++) {
            if (!getLimits(row).isEmpty()) {
                outsideWattsByRow.put(row, measureOutsideWatts(row));
                mayHaveMeasurements = true;
            }
        }
    }

    void finishCurtailment() {
        outsideWattsByRow.clear();
    }

    /** Returns the excess in {@code [startSecond, endSecond)} that curtailments in {@code row} can remove, with {@code addedWatts} more flow. */
    long getExcessWatts(int row, long startSecond, long endSecond, long addedWatts) {
        return outsideWattsByRow.containsKey(row)
                ? computeExcessWatts(row, outsideWattsByRow.get(row), startSecond, endSecond, addedWatts)
                : 0;
    }

    /** Returns the flow that a curtailment in the other direction may add. A negative capacity applies only while its period has fills. */
    long getUnwindWatts(int row) {
        long watts = Integer.MAX_VALUE;
        List<PartSlotLimit> limits = getLimits(row);
        for (int index = 0; index < limits.size(); index++) {
            PartSlotLimit limit = limits.get(index);
            long outsideWatts = outsideWattsByRow.get(row)[index];
            boolean isDrained = book.positions.sumSoldWatts(row) == outsideWatts;
            long capacityWatts = isDrained ? Math.max(0, limit.capacityWatts()) : limit.capacityWatts();
            if (limit.endSecond() > book.horizon.getTradingSecond()) {
                watts = Math.min(watts, capacityWatts + outsideWatts - book.positions.getWatts(row));
            }
        }
        return watts;
    }

    /** Stores the scratch schedule as that of {@code order}, so that the measurement matches the position again. */
    void storeSchedule(int order) {
        if (!outsideWattsByRow.isEmpty()) {
            commitSchedule(order);
        }
    }

    /** Stores the scratch schedule at the end of the order's transaction. */
    void commitSchedule(int order) {
        if (!mayHaveMeasurements) {
            book.orders.storeSchedule(order, book.scratch.schedule);
            return;
        }
        removeOutdatedMeasurements();
        addToMeasurements(order, -1);
        book.orders.storeSchedule(order, book.scratch.schedule);
        addToMeasurements(order, 1);
        mayHaveMeasurements = !outsideWattsByRow.isEmpty() || !measurementsByRow.isEmpty();
    }

    private void addToMeasurements(int order, int sign) {
        outsideWattsByRow.forEach((row, outsideWatts) -> addOutsideWatts(order, row, outsideWatts, sign));
        measurementsByRow.forEach((row, measurement) -> addOutsideWatts(order, row, measurement.outsideWatts(), sign));
    }

    private long computeExcessWatts(int row, long[] outsideWatts, long startSecond, long endSecond, long addedWatts) {
        long watts = 0;
        List<PartSlotLimit> limits = getLimits(row);
        for (int index = 0; index < limits.size(); index++) {
            if (limits.get(index).overlaps(startSecond, endSecond)) {
                long aboveWatts = book.positions.getWatts(row)
                        + addedWatts
                        - limits.get(index).capacityWatts();
                watts = Math.max(watts, Math.min(aboveWatts, book.positions.sumSoldWatts(row)) - outsideWatts[index]);
            }
        }
        return watts;
    }

    private long[] measureOutsideWatts(int row) {
        long[] outsideWatts = new long[getLimits(row).size()];
        for (int order = 0; order < book.orders.getRowCount(); order++) {
            addOutsideWatts(order, row, outsideWatts, 1);
        }
        return outsideWatts;
    }

    private void addOutsideWatts(int order, int row, long[] outsideWatts, int sign) {
        if (!book.orders.isLive(order) || book.orders.getDirection(order) != Horizon.toDirection(row)) {
            return;
        }
        book.orders.loadSchedule(order, book.scratch.otherSchedule);
        for (int index = 0; index < outsideWatts.length; index++) {
            outsideWatts[index] += (long) sign * computeOutsideWatts(row, index);
        }
    }

    /** Returns the part of an order's position that lies outside one limit's period. The scratch buffers must hold it as the other schedule. */
    private int computeOutsideWatts(int row, int limitIndex) {
        Schedule schedule = book.scratch.otherSchedule;
        int slot = Horizon.toSlot(row);
        PartSlotLimit limit = getLimits(row).get(limitIndex);
        long startSecond = Math.max(limit.startSecond(), book.horizon.getTradingSecond());
        int insideWatts = startSecond < limit.endSecond() ? schedule.getPeakWatts(startSecond, limit.endSecond()) : 0;
        return schedule.getPeakWatts(book.horizon.getStartSecond(slot), book.horizon.getEndSecond(slot)) - insideWatts;
    }
}
