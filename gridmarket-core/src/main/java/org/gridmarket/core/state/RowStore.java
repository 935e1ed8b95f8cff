package org.gridmarket.core.state;

/** Rows of int columns. A long takes two adjacent columns. */
public interface RowStore {
    int getRowCount();

    int getColumnCount();

    int get(int row, int column);

    void set(int row, int column, int value);

    default long getLong(int row, int column) {
        return ((long) get(row, column + 1) << 32) | Integer.toUnsignedLong(get(row, column));
    }

    default void setLong(int row, int column, long value) {
        set(row, column, (int) value);
        set(row, column + 1, (int) (value >> 32));
    }

    default void addLong(int row, int column, long increment) {
        setLong(row, column, getLong(row, column) + increment);
    }

    /** Drops the first {@code count} rows and appends as many rows of zeros. */
    void shiftRows(int count);

    void copyRowTo(int row, int[] destination, int offset);

    boolean isRowEqual(int row, int[] values, int offset);

    void copyRowFrom(int row, int[] source, int offset);

    void readOrWriteFields(Codec codec);
}
