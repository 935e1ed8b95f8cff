package org.gridmarket.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackedTableTest {
    private static final int ROW_COUNT = 12;
    private static final int COLUMN_COUNT = 34;

    private static byte[] encodeRows(RowStore rows) {
        Codec writer = Codec.createWriter();
        rows.readOrWriteFields(writer);
        return writer.drainToArray();
    }

    @Test
    void equalsADenseTableAndEncodesOnlyItsValues() {
        SplittableRandom random = new SplittableRandom(1);
        Table expected = new Table(ROW_COUNT, COLUMN_COUNT);
        PackedTable table = new PackedTable(ROW_COUNT, COLUMN_COUNT, 2);
        int[] values = new int[COLUMN_COUNT];
        for (int step = 0; step < 5000; step++) {
            int changedRow = random.nextInt(ROW_COUNT);
            expected.copyRowTo(random.nextInt(ROW_COUNT), values, 0);
            int column = random.nextInt(COLUMN_COUNT);
            int value = random.nextInt(-1, 2);
            for (RowStore rows : List.of(expected, table)) {
                rows.copyRowFrom(changedRow, values, 0);
                rows.set(changedRow, column, value);
                rows.shiftRows(step % 50 == 0 ? 2 : 0);
            }

            PackedTable rebuilt = new PackedTable(ROW_COUNT, COLUMN_COUNT, 2);
            for (int row = 0; row < ROW_COUNT; row++) {
                expected.copyRowTo(row, values, 0);
                assertThat(table.isRowEqual(row, values, 0)).isTrue();
                rebuilt.copyRowFrom(row, values, 0);
            }
            if (step % 100 == 0) {
                assertThat(encodeRows(table)).isEqualTo(encodeRows(rebuilt));
            }
        }
    }

    @Test
    void encodingFollowsEachKindOfChange() {
        PackedTable table = new PackedTable(ROW_COUNT, COLUMN_COUNT, 2);
        PackedTable expected = new PackedTable(ROW_COUNT, COLUMN_COUNT, 2);
        table.set(0, 0, 1);
        encodeRows(table);

        table.shiftRows(2);
        assertThat(encodeRows(table)).isEqualTo(encodeRows(expected));

        table.set(0, 0, 1);
        table.set(0, 0, 0);
        assertThat(encodeRows(table)).isEqualTo(encodeRows(expected));
    }

    @Test
    void repeatedRowsTakeOneOffsetEach() {
        PackedTable table = new PackedTable(1000, COLUMN_COUNT, 2);
        for (int row = 0; row < 1000; row++) {
            table.set(row, 0, 1 + row % 2);
        }

        assertThat(encodeRows(table)).hasSizeLessThan(1000 * Integer.BYTES + 100);
    }
}
