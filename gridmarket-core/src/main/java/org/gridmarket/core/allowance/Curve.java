package org.gridmarket.core.allowance;

import java.util.Arrays;
import org.gridmarket.core.time.Horizon;

/** One row of a {@link Summary} while it is built, before the market's own capacity caps it. It is scratch space. */
public final class Curve {
    public static final int COLUMN_COUNT = Summary.RELEASED;

    private static final int[] DEADBAND_COLUMNS = {
        Summary.FLOOR,
        Summary.BAND_POINTS,
        Summary.RENT_POINTS,
        Summary.CAPACITY,
        Summary.POSITION,
        Summary.OVERSIZED,
        Summary.UNSTARTED,
        Summary.GOLD_CLAIM,
        Summary.SILVER_CLAIM,
        Summary.BOOKABLE
    };

    private final long[] columns = new long[COLUMN_COUNT];
    private final int[] rowValues = new int[Summary.COLUMN_COUNT];
    private final RankHistogram queue = new RankHistogram();

    public void clear() {
        Arrays.fill(columns, 0);
        queue.clear();
    }

    /** Replaces the columns with {@code values}, and empties the queue. */
    public void load(long[] values) {
        System.arraycopy(values, 0, columns, 0, COLUMN_COUNT);
        queue.clear();
    }

    public long get(int column) {
        return columns[column];
    }

    public void add(int column, long watts) {
        columns[column] += watts;
    }

    /** Returns the demand above the floor at the highest rent, from which the bands are cut. */
    public RankHistogram getQueue() {
        return queue;
    }

    /** Returns the highest rent level at which demand still exceeds {@code limitWatts}, so that none of it idles. */
    public int findRentLevel(long limitWatts) {
        int level = Summary.RENT_LEVEL_COUNT - 1;
        while (level > 0 && columns[Summary.RENT_POINTS + level] <= limitWatts) {
            level--;
        }
        return level;
    }

    /** Caps the curve at the market's capacity and writes it to the summary, if {@code exact} or past the deadband. */
    public void publish(AllowanceState allowanceState, int row, boolean exact) {
        columns[Summary.BAND_POINTS] = columns[Summary.FLOOR] + queue.getTotalWatts();
        columns[Summary.GROSS_POINT] = Math.max(0, columns[Summary.RENT_POINTS]);

        applyCapacity(allowanceState, row);
        // A waiting release is reported however small it is.
        if (exact || passesDeadband(allowanceState, row) || queue.hasRelease()) {
            writeSummary(allowanceState.getLink(), row);
        }
    }

    /**
     * Moves the summary's queue onto the position that this curve holds, and writes both. The curve must have only its {@link Summary#CAPACITY},
     * its {@link Summary#FLOOR}, and the columns from {@link Summary#SOLD} to {@link Summary#LOWEST_FLOOR}.
     */
    public void publishWithReportedQueue(AllowanceState allowanceState, int row) {
        Link link = allowanceState.getLink();
        long shiftWatts = columns[Summary.FLOOR] - link.getOutgoing(row, Summary.FLOOR);
        for (int column = Summary.FLOOR - 1; column >= Summary.RENT_POINTS; column--) {
            long watts = link.getOutgoing(row, column);
            // A rent point that asks for no pledge must not begin to.
            long minWatts = column < Summary.BAND_POINTS ? Math.min(0, watts) : Long.MIN_VALUE;
            columns[column] = Math.max(columns[column + 1], Math.max(minWatts, watts + shiftWatts));
        }
        for (int column = Summary.BAND_RANKS; column <= Summary.BOOKABLE; column++) {
            if (column < Summary.SOLD || column > Summary.LOWEST_FLOOR) {
                columns[column] = link.getOutgoing(row, column);
            }
        }
        columns[Summary.GROSS_POINT] = Math.max(0, columns[Summary.RENT_POINTS]);
        applyCapacity(allowanceState, row);
        for (int column = Summary.BAND_POINTS + 1; column < Summary.FLOOR; column++) {
            columns[column] = Math.min(columns[column], columns[Summary.BAND_POINTS]);
        }
        link.setOutgoingRow(row, columns, rowValues);
    }

    /** Caps every point at the market's capacity, or at the floor if that is higher. */
    public void applyCapacity(AllowanceState allowanceState, int row) {
        long capacityWatts = allowanceState.getCapacity().getWatts(row);
        columns[Summary.EXCESS] = Math.max(
                columns[Summary.EXCESS],
                columns[Summary.FLOOR] - columns[Summary.REQUIRED] - Math.max(0, capacityWatts));
        columns[Summary.LOWEST_FLOOR] = Math.max(
                columns[Summary.LOWEST_FLOOR],
                -Math.max(0, allowanceState.getCapacity().getWatts(Horizon.toOppositeRow(row))));
        long usableWatts = Math.min(capacityWatts, columns[Summary.CAPACITY]);
        long ceilingWatts = Math.max(usableWatts, columns[Summary.FLOOR]);
        columns[Summary.CAPACITY] = Math.max(0, ceilingWatts);
        columns[Summary.GROSS_POINT] = Math.min(columns[Summary.GROSS_POINT], columns[Summary.CAPACITY]);

        long cappedWatts = Math.max(0, columns[Summary.BAND_POINTS] - ceilingWatts);
        columns[Summary.OVERSIZED] = Math.max(0, columns[Summary.OVERSIZED] - cappedWatts);
        columns[Summary.UNSTARTED] = Math.max(0, columns[Summary.UNSTARTED] - cappedWatts);
        long unsoldWatts = ceilingWatts - columns[Summary.FLOOR];
        columns[Summary.BOOKABLE] = Math.min(columns[Summary.BOOKABLE], unsoldWatts);
        columns[Summary.GOLD_CLAIM] = Math.min(columns[Summary.GOLD_CLAIM], unsoldWatts);
        columns[Summary.SILVER_CLAIM] =
                Math.min(columns[Summary.SILVER_CLAIM], unsoldWatts - columns[Summary.GOLD_CLAIM]);
        if (columns[Summary.GOLD_STEP] > unsoldWatts) {
            columns[Summary.GOLD_STEP] = 0;
        }
        // A negative capacity offers no pledge for a sibling's slack, which would keep the opposite row from netting.
        long maxPointWatts =
                allowanceState.getHorizon().isRanked(Horizon.toSlot(row)) ? ceilingWatts : columns[Summary.CAPACITY];
        for (int column = Summary.RENT_POINTS; column < Summary.BAND_POINTS; column++) {
            columns[column] = Math.min(columns[column], maxPointWatts);
        }
        columns[Summary.BAND_POINTS] = Math.min(columns[Summary.BAND_POINTS], ceilingWatts);
    }

    /** Cuts the queue of a capped curve into bands, and writes all columns to {@code link}. */
    public void writeSummary(Link link, int row) {
        queue.writeBands(columns, columns[Summary.BAND_POINTS] - columns[Summary.FLOOR]);
        link.setOutgoingRow(row, columns, rowValues);
    }

    /** Returns whether the powers of a capped curve differ enough from the summary for the parent to need them. */
    public boolean passesDeadband(AllowanceState allowanceState, int row) {
        if (columns[Summary.REQUIRED] != allowanceState.getLink().getOutgoing(row, Summary.REQUIRED)
                || columns[Summary.EXCESS] != allowanceState.getLink().getOutgoing(row, Summary.EXCESS)
                || columns[Summary.GOLD_STEP] != allowanceState.getLink().getOutgoing(row, Summary.GOLD_STEP)) {
            return true;
        }
        boolean fullySold = allowanceState.getTarget(row) <= columns[Summary.FLOOR];
        if (fullySold
                && columns[Summary.LOWEST_FLOOR] != allowanceState.getLink().getOutgoing(row, Summary.LOWEST_FLOOR)) {
            return true;
        }
        if (allowanceState.isAncestorBinding(row)
                && allowanceState.isWorthReporting(row, Summary.MIN_STEP, columns[Summary.MIN_STEP])) {
            return true;
        }
        for (int column = Summary.SOLD; fullySold && column < Summary.MEAN_WATTS; column++) {
            if (columns[column] != allowanceState.getLink().getOutgoing(row, column)) {
                return true;
            }
        }
        for (int column : DEADBAND_COLUMNS) {
            if (allowanceState.isWorthReporting(row, column, columns[column])) {
                return true;
            }
        }
        return false;
    }
}
