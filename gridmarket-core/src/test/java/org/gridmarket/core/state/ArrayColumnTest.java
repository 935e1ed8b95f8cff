package org.gridmarket.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class ArrayColumnTest {
    private static final int ROW_COUNT = 8;

    private Table table;
    private ArrayColumn column;

    @Property(tries = 30, seed = "13", shrinking = ShrinkingMode.OFF)
    void columnMatchesPlainArraysThroughCompactionAndRestore(@ForAll long seed) {
        Random random = new Random(seed);
        int[][] expected = new int[ROW_COUNT][0];
        createColumn();
        for (int step = 0; step < 200; step++) {
            int row = random.nextInt(ROW_COUNT);
            expected[row] = random.ints(step == 100 ? ArrayColumn.MAX_LENGTH : random.nextInt(20))
                    .toArray();
            if (random.nextBoolean()) {
                table.clearRow(row);
            }
            column.set(row, expected[row], expected[row].length);
            if (random.nextInt(20) == 0) {
                Codec reader = CodecTest.createReaderOf(this::readOrWriteColumn);
                createColumn();
                readOrWriteColumn(reader);
            }

            assertThat(IntStream.range(0, ROW_COUNT)).allMatch(index -> Arrays.equals(readRow(index), expected[index]));
        }
    }

    private void createColumn() {
        table = new Table(ROW_COUNT, 2);
        column = new ArrayColumn(table, 1);
    }

    private void readOrWriteColumn(Codec codec) {
        table.readOrWriteFields(codec);
        column.readOrWriteFields(codec);
    }

    private int[] readRow(int row) {
        int[] values = new int[column.getLength(row)];
        column.copyTo(row, values);
        return values;
    }
}
