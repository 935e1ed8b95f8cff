package org.gridmarket.scenario.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.scenario.TestFiles.toMillis;
import static org.gridmarket.scenario.TestFiles.writeFile;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTableTest {
    private static final List<String> COLUMNS = List.of("node_id", "value");

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "node_id,value\nf1,1234.5",
                "\uFEFFNode ID;VALUE\r\nf1;1234,5\r\n",
                "Loads of 2027\n\nnode_id\tvalue\n\t\n f1 \t1 234.5\n",
                "\"value\";\"comment\";\"node_id\"\n\"1.234,5\";\"a\nb\";\"f1\"\n;;\n",
                "node_id,value,,\nf1,\"1,234.50\",,\n",
                "node_id,value\nf1,1.2345E+03"
            })
    void readsSpreadsheetDialects(String text) {
        try (CsvTable row = openFirstRow(text)) {
            assertThat(row.getId("node_id")).isEqualTo("f1");
            assertThat(row.getDecimal("value")).isEqualByComparingTo("1234.5");
            assertThat(row.readRow()).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"1,234|0,5|1.234", "1,234|0.5|1234", "1.234|7,25|1234", "1.234|7.25|1.234"})
    void resolvesAmbiguousNumberFromLaterRows(String ambiguous, String evidence, String expected) {
        try (CsvTable row = openFirstRow("node_id;value\nf1;" + ambiguous + "\nf2;" + evidence)) {
            assertThat(row.getDecimal("value")).isEqualByComparingTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"1/15/30 18:00, MDY", "15/01/30 18:00, DMY", "15-Jan-30 18:00, DMY"})
    void twoDigitYearNeedsTheDateOrder(String text, CsvConventions.DateOrder order) {
        try (CsvTable row = openFirstRow("node_id,value\nf1," + text)) {
            assertThatThrownBy(() -> row.getTime("value")).hasMessageContaining("--date-order");
        }
        CsvConventions.setDateOrder(order);
        try (CsvTable row = openFirstRow("node_id,value\nf1," + text)) {
            assertThat(row.getTime("value")).isEqualTo(toMillis("2030-01-15T18:00:00Z"));
        } finally {
            CsvConventions.setDateOrder(CsvConventions.DateOrder.AUTO);
        }
    }

    @Test
    void onlyColumnsWithAUnitResolveAnotherColumnsNumber() {
        try (CsvTable row = openFirstRow("node_id;value\n1.1;7,500")) {
            assertThatThrownBy(() -> row.getDecimal("value")).hasMessageContaining("the number is ambiguous");
        }
        try (CsvTable row = openFirstRow("node_id;value;limit_kw\n1.1;7,500;2,5")) {
            assertThat(row.getDecimal("value")).isEqualByComparingTo("7.5");
        }
    }

    @Test
    void rejectsAmbiguousValuesWithoutEvidence() {
        try (CsvTable row = openFirstRow("node_id;value\n01/02/2027 10:00;1.234")) {
            assertThatThrownBy(() -> row.getDecimal("value"))
                    .hasMessageContaining("table.csv, row 2, field value, value '1.234': the number is ambiguous");
            assertThatThrownBy(() -> row.getTime("node_id")).hasMessageContaining("the date is ambiguous");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-02-01T17:30:00Z",
                "2027-02-01T17:30:00.000Z",
                "2027-02-01T18:30+01:00",
                "2027-02-01 17:30",
                "01.02.2027 17:30",
                "1 Feb 2027 5:30 PM",
                "01/02/2027 17:30\nf2;13/02/2027",
                "2/1/2027 17:30\nf2;2/13/2027"
            })
    void readsTimeSpellings(String text) {
        try (CsvTable row = openFirstRow("node_id;value\nf1;" + text)) {
            assertThat(row.getTime("value")).isEqualTo(toMillis("2027-02-01T17:30:00Z"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "NaN", "1e999999999", "1e-999999999", "1.2.3", "-", "2027-02-30T00:00:00Z", "9999-01-01"})
    void rejectsValuesThatAreNeitherNumberNorTime(String text) {
        try (CsvTable row = openFirstRow("node_id,value\nf1," + text)) {
            String location = "row 2, field value, value '" + text + "'";
            assertThatThrownBy(() -> row.getKilo("value", 0, 1000))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContaining(location);
            assertThatThrownBy(() -> row.getTime("value"))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContaining(location);
        }
    }

    @Test
    void rejectsUnquotedDecimalComma() {
        assertThatThrownBy(() -> openFirstRow("node_id,value\nf1,7,4"))
                .hasMessageContaining("the header has only 2 columns");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {"=1+1|'=1+1", "'=x|''=x", "-cmd()|'-cmd()", "-17|-17", "a,\"b\"|\"a,\"\"b\"\"\"", "Tromsø|Tromsø"})
    void keepsIdsAsTextInBothDirections(String id, String expectedField) throws IOException {
        Path file = directory.resolve("output.csv");
        try (CsvOutput output = new CsvOutput(file, COLUMNS)) {
            output.addText(id).endRow();
        }
        assertThat(Files.readString(file)).isEqualTo("node_id,value\n" + expectedField + ",\n");
        try (CsvTable row = openFirstRow(Files.readString(file))) {
            assertThat(row.getId("node_id")).isEqualTo(id);
        }
    }

    @Test
    void formatsNumbersAndTimesLikeTheJdk() throws IOException {
        Path file = directory.resolve("output.csv");
        List<String> expected = new ArrayList<>(List.of("integer,kilo,pounds,time"));
        SplittableRandom random = new SplittableRandom(1);
        try (CsvOutput output = new CsvOutput(file, List.of("integer", "kilo", "pounds", "time"))) {
            for (int index = 0; index < 10_000; index++) {
                long value = random.nextLong() >> random.nextInt(64);
                long millis = random.nextLong(InputBounds.MAX_TIME_MILLIS);
                output.addInteger(value)
                        .addKilo(value)
                        .addPounds(value)
                        .addTime(millis)
                        .endRow();
                expected.add(
                        value + "," + Units.toKilo(value).stripTrailingZeros().toPlainString() + ","
                                + Units.toPounds(value).toPlainString() + "," + Instant.ofEpochMilli(millis));
            }
        }
        assertThat(Files.readAllLines(file)).isEqualTo(expected);
    }

    private CsvTable openFirstRow(String text) {
        CsvTable table = CsvTable.open(writeFile(directory, "table.csv", text), COLUMNS);
        assertThat(table.readRow()).isTrue();
        return table;
    }
}
