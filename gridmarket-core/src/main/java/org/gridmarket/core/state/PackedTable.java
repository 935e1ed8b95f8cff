package org.gridmarket.core.state;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Wide rows in memory that follows their content. A row stores one value for each run of equal columns, and shares its
 * record with the row {@code period} before it if the two are equal. A read takes constant time.
 *
 * <p>A record is a long with a bit for each column that differs from the one before, followed by those columns' values.
 */
public final class PackedTable implements RowStore {
    private static final int HEADER_LENGTH = 2;
    /** The flag in a record's second int that forbids overwriting it. */
    private static final int SHARED = Integer.MIN_VALUE;

    private final int columnCount;
    private final int period;
    private final int[] offsets;
    /** The records, of which the first is a row of zeros. */
    private int[] cells = {0, SHARED};

    private int cellCount = HEADER_LENGTH;

    /** Whether no row has changed since {@link #compactRecords}. */
    private boolean isCompact;

    /** Creates {@code rowCount} rows of zeros. */
    public PackedTable(int rowCount, int columnCount, int period) {
        if (columnCount >= Long.SIZE) {
            throw new IllegalArgumentException("columnCount " + columnCount + " is not below " + Long.SIZE);
        }
        this.columnCount = columnCount;
        this.period = period;
        offsets = new int[rowCount];
    }

    @Override
    public int getRowCount() {
        return offsets.length;
    }

    @Override
    public int getColumnCount() {
        return columnCount;
    }

    private static long readMask(int[] records, int offset) {
        return ((long) (records[offset + 1] & ~SHARED) << Integer.SIZE) | Integer.toUnsignedLong(records[offset]);
    }

    private static int readLength(int[] records, int offset) {
        return HEADER_LENGTH + Long.bitCount(readMask(records, offset));
    }

    @Override
    public int get(int row, int column) {
        int runCount = Long.bitCount(readMask(cells, offsets[row]) << (Long.SIZE - 1 - column));
        return runCount == 0 ? 0 : cells[offsets[row] + HEADER_LENGTH + runCount - 1];
    }

    @Override
    public void set(int row, int column, int value) {
        if (get(row, column) != value) {
            int[] values = new int[columnCount];
            copyRowTo(row, values, 0);
            values[column] = value;
            copyRowFrom(row, values, 0);
        }
    }

    @Override
    public void copyRowTo(int row, int[] destination, int offset) {
        long mask = readMask(cells, offsets[row]);
        for (int column = 0, index = offsets[row] + HEADER_LENGTH, value = 0; column < columnCount; column++) {
            value = ((mask >>> column) & 1) == 0 ? value : cells[index++];
            destination[offset + column] = value;
        }
    }

    @Override
    public boolean isRowEqual(int row, int[] values, int offset) {
        for (int column = 0; column < columnCount; column++) {
            if (get(row, column) != values[offset + column]) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void copyRowFrom(int row, int[] source, int offset) {
        if (cellCount + HEADER_LENGTH + columnCount > cells.length) {
            compactRecords();
        }
        long mask = 0;
        for (int column = 0, index = cellCount + HEADER_LENGTH, value = 0; column < columnCount; column++) {
            if (source[offset + column] != value) {
                value = source[offset + column];
                cells[index++] = value;
                mask |= 1L << column;
            }
        }
        cells[cellCount] = (int) mask;
        cells[cellCount + 1] = (int) (mask >>> Integer.SIZE);
        storeStagedRecord(row);
        isCompact = false;
    }

    /** Gives {@code row} the record that starts at {@link #cellCount}. */
    private void storeStagedRecord(int row) {
        int length = readLength(cells, cellCount);
        int sharedOffset = row < period || length == HEADER_LENGTH ? 0 : offsets[row - period];
        if (readMask(cells, sharedOffset) == readMask(cells, cellCount)
                && Arrays.equals(
                        cells,
                        sharedOffset + HEADER_LENGTH,
                        sharedOffset + length,
                        cells,
                        cellCount + HEADER_LENGTH,
                        cellCount + length)) {
            cells[sharedOffset + 1] |= SHARED;
            offsets[row] = sharedOffset;
        } else if ((cells[offsets[row] + 1] & SHARED) == 0 && length <= readLength(cells, offsets[row])) {
            System.arraycopy(cells, cellCount, cells, offsets[row], length);
        } else {
            offsets[row] = cellCount;
            cellCount += length;
        }
    }

    /** Drops the unused records. The resulting layout depends only on the rows' values. */
    private void compactRecords() {
        int[] oldCells = cells;
        cells = new int[cellCount];
        cells[1] = SHARED;
        cellCount = HEADER_LENGTH;
        for (int row = 0; row < offsets.length; row++) {
            int length = readLength(oldCells, offsets[row]);
            cells = IntArrays.grow(cells, cellCount + length);
            System.arraycopy(oldCells, offsets[row], cells, cellCount, length);
            cells[cellCount + 1] &= ~SHARED;
            offsets[row] = 0;
            storeStagedRecord(row);
        }
        // An array that is reused is not promoted to the old generation again.
        int minLength = cellCount + cellCount / 8 + 2 * (HEADER_LENGTH + columnCount);
        int[] newCells = oldCells.length >= minLength && oldCells.length <= 2 * minLength
                ? oldCells
                : new int[minLength + cellCount / 8];
        System.arraycopy(cells, 0, newCells, 0, cellCount);
        cells = newCells;
        isCompact = true;
    }

    @Override
    public void shiftRows(int count) {
        System.arraycopy(offsets, count, offsets, 0, offsets.length - count);
        Arrays.fill(offsets, offsets.length - count, offsets.length, 0);
        isCompact = false;
    }

    @Override
    public void readOrWriteFields(Codec codec) {
        if (!isCompact) {
            compactRecords();
        }
        cellCount = codec.readOrWriteField(cellCount);
        cells = IntArrays.ensureCapacity(cells, cellCount);
        codec.readOrWriteInts(cells, cellCount);
        codec.readOrWriteInts(offsets, offsets.length);
    }
}
