package org.gridmarket.core.migration;

import java.util.BitSet;
import java.util.function.IntFunction;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.RowStore;
import org.gridmarket.core.state.Table;

/** Reads the tables that had other columns in an earlier format version. */
public final class LegacyTables {
    /** Receives one home's cost floor. */
    public interface FloorConsumer {
        void accept(int home, Direction direction, int floor);
    }

    private LegacyTables() {}

    public static void readSignals(Codec reader, RowStore rows) {
        copyRows(reader, new Table(rows.getRowCount(), reader.getVersion() == 3 ? 6 : 4), rows, 0, 0);
    }

    /**
     * The columns of released allowance came last, and move to {@code releasedColumn}. From version 2 on, summaries had the
     * layout that {@code createStore} returns for a column count.
     */
    public static void readSummaries(
            Codec reader, RowStore rows, int releasedColumn, IntFunction<RowStore> createStore) {
        int storedReleasedColumn = reader.getVersion() == 4 ? 41 : reader.getVersion() == 3 ? 38 : 32;
        int columnCount = storedReleasedColumn + (reader.getVersion() >= 3 ? 3 : 2);
        RowStore stored =
                reader.getVersion() == 1 ? new Table(rows.getRowCount(), columnCount) : createStore.apply(columnCount);
        copyRows(reader, stored, rows, storedReleasedColumn, releasedColumn - storedReleasedColumn);
    }

    private static void copyRows(Codec reader, RowStore stored, RowStore rows, int firstShiftedColumn, int shift) {
        stored.readOrWriteFields(reader);
        for (int row = 0; row < rows.getRowCount(); row++) {
            int[] values = new int[rows.getColumnCount()];
            for (int column = 0; column < stored.getColumnCount(); column++) {
                values[column + (column >= firstShiftedColumn ? shift : 0)] = stored.get(row, column);
            }
            rows.copyRowFrom(row, values, 0);
        }
    }

    /** Reads a separate table of {@code columnCount} columns into {@code rows}, from {@code firstColumn}. */
    public static void readColumns(Codec reader, RowStore rows, int firstColumn, int columnCount) {
        Table stored = new Table(0, columnCount);
        stored.readOrWriteFields(reader);
        for (int row = 0; row < stored.getRowCount(); row++) {
            for (int column = 0; column < columnCount; column++) {
                rows.set(row, firstColumn + column, stored.get(row, column));
            }
        }
    }

    /** Reads the cost floors of delivered energy, which version 3 stored as a map. */
    public static void readDeliveredFloors(Codec codec, FloorConsumer consumer) {
        if (codec.getVersion() == 3) {
            for (int key : codec.readOrWriteDeltas(new int[0])) {
                consumer.accept(key / 2, Direction.BOTH.get(key % 2), codec.readOrWriteField(0));
            }
        }
    }

    /** Reads the rows that a parent has reviewed, for which earlier versions stored one flag. */
    public static void readReviewedRows(Codec reader, BitSet rows, int rowCount) {
        rows.set(0, rowCount, reader.readOrWriteField(false));
    }
}
