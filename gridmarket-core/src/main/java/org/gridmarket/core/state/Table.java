package org.gridmarket.core.state;

import java.util.Arrays;

/**
 * Fixed-width records in one int array. Millions of records then cost no object headers and no garbage collection, and
 * a snapshot is one memory copy. A long takes two adjacent columns.
 */
public final class Table implements RowStore {
    private static final int INTS_PER_CACHE_LINE = 16;

    private final int columnCount;
    private int[] cells;
    private int rowCount;

    /** Creates {@code rowCount} rows of zeros. */
    public Table(int rowCount, int columnCount) {
        this.columnCount = columnCount;
        this.rowCount = rowCount;
        this.cells = new int[rowCount * columnCount];
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public int getColumnCount() {
        return columnCount;
    }

    @Override
    public int get(int row, int column) {
        return cells[row * columnCount + column];
    }

    @Override
    public void set(int row, int column, int value) {
        cells[row * columnCount + column] = value;
    }

    public void add(int row, int column, int increment) {
        cells[row * columnCount + column] += increment;
    }

    public long getUnsigned(int row, int column) {
        return Integer.toUnsignedLong(get(row, column));
    }

    /** Appends a row of zeros and returns its index. */
    public int appendRow() {
        if ((rowCount + 1) * columnCount > cells.length) {
            cells = IntArrayPool.resizeArray(cells, (rowCount + rowCount / 12 + 4) * columnCount);
        }
        return rowCount++;
    }

    public void clearRow(int row) {
        Arrays.fill(cells, row * columnCount, (row + 1) * columnCount, 0);
    }

    /** Appends rows of zeros or drops the last rows, and frees the capacity of a table that is half empty. */
    public void resize(int newRowCount) {
        while (rowCount < newRowCount) {
            appendRow();
        }
        if (rowCount > newRowCount) {
            Arrays.fill(cells, newRowCount * columnCount, rowCount * columnCount, 0);
            rowCount = newRowCount;
            if (cells.length > 2 * rowCount * columnCount) {
                trimCapacity();
            }
        }
    }

    /** Replaces the contents with {@code rows}, in that order. */
    public void selectRows(int[] rows) {
        int[] source = Arrays.copyOf(cells, rowCount * columnCount);
        for (int row = 0; row < rows.length; row++) {
            copyRowFrom(row, source, rows[row] * columnCount);
        }
        Arrays.fill(cells, rows.length * columnCount, source.length, 0);
        rowCount = rows.length;
    }

    @Override
    public void shiftRows(int count) {
        int keptLength = (rowCount - count) * columnCount;
        System.arraycopy(cells, count * columnCount, cells, 0, keptLength);
        Arrays.fill(cells, keptLength, rowCount * columnCount, 0);
    }

    @Override
    public void copyRowTo(int row, int[] destination, int offset) {
        System.arraycopy(cells, row * columnCount, destination, offset, columnCount);
    }

    @Override
    public boolean isRowEqual(int row, int[] values, int offset) {
        return Arrays.equals(cells, row * columnCount, (row + 1) * columnCount, values, offset, offset + columnCount);
    }

    @Override
    public void copyRowFrom(int row, int[] source, int offset) {
        System.arraycopy(source, offset, cells, row * columnCount, columnCount);
    }

    /** Loads the array's header into the cache. As with every prefetch method, the result only keeps the load alive. */
    public int prefetch() {
        return cells.length;
    }

    public int prefetchRow(int row) {
        return get(row, 0) + get(row, columnCount - 1);
    }

    public int prefetchAll() {
        return prefetchRange(cells, rowCount * columnCount);
    }

    static int prefetchRange(int[] values, int length) {
        int sum = 0;
        for (int index = 0; index < length; index += INTS_PER_CACHE_LINE) {
            sum += values[index];
        }
        return sum;
    }

    /** Transfers a table that an earlier format version may have stored with more or fewer columns at its end. */
    public void readOrWriteColumns(Codec codec, int storedColumnCount) {
        if (storedColumnCount == columnCount) {
            readOrWriteFields(codec);
            return;
        }
        Table stored = new Table(0, storedColumnCount);
        stored.readOrWriteFields(codec);
        rowCount = stored.rowCount;
        cells = new int[rowCount * columnCount];
        for (int row = 0; row < rowCount; row++) {
            System.arraycopy(
                    stored.cells,
                    row * storedColumnCount,
                    cells,
                    row * columnCount,
                    Math.min(columnCount, storedColumnCount));
        }
    }

    @Override
    public void readOrWriteFields(Codec codec) {
        rowCount = codec.readOrWriteField(rowCount);
        if (codec.isReading()) {
            cells = new int[rowCount * columnCount];
        }
        codec.readOrWriteInts(cells, rowCount * columnCount);
    }

    public long getAllocatedBytes() {
        return (long) Integer.BYTES * cells.length;
    }

    /** Frees the unused capacity. */
    public void trimCapacity() {
        cells = Arrays.copyOf(cells, rowCount * columnCount);
    }
}
