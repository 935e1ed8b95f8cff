package org.gridmarket.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TableTest {
    @Property(tries = 200, seed = "12")
    void longTakesTwoColumnsAndLeavesItsNeighbours(@ForAll long value, @ForAll long increment) {
        Table table = new Table(1, 4);

        table.setLong(0, 1, value);
        table.addLong(0, 1, increment);

        assertThat(table.getLong(0, 1)).isEqualTo(value + increment);
        assertThat(List.of(table.get(0, 0), table.get(0, 3))).containsOnly(0);
    }

    @Test
    void restoredTableGrowsAndShiftsInZeros() {
        Table original = new Table(0, 1);
        IntStream.rangeClosed(1, 6).forEach(value -> original.set(original.appendRow(), 0, value));
        Table table = new Table(0, 1);
        table.readOrWriteFields(CodecTest.createReaderOf(original::readOrWriteFields));

        table.add(table.appendRow(), 0, 7);
        table.clearRow(3);
        table.shiftRows(2);

        assertThat(IntStream.range(0, table.getRowCount()).map(row -> table.get(row, 0)))
                .containsExactly(3, 0, 5, 6, 7, 0, 0);
    }
}
