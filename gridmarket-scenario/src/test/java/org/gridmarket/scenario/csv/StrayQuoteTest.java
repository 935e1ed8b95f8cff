package org.gridmarket.scenario.csv;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the files of these tests, {@code /} stands for a line break. */
class StrayQuoteTest {
    private final List<String> problems = new ArrayList<>();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "id,start,load,note/a,1,2,/b,1,2,\"cold/c,1,2,/d,1,2,/ | starting at line 3",
                "id,start,load,note/a,1,2,/b,1,2,\"cold/c,1,2,/d,1,2,warm\"/e,1,2, | row 3, field 4: the quoted value ends in row 5",
                "id,start,load,note/a,1,2,\"/b,1,2,\"/c,1,2 | row 2, field 4: the quoted value ends in row 3",
                "note;id;start;load/\"cold;a;1;2/warm\";b;1;2 | row 2, field 1: the quoted value ends in row 3",
                "id,start,load,\"note/a,1,2,cold\"/b,1,2, | row 1, field 4: the quoted value ends in row 2"
            })
    void quotesThatHideRowsAreRefusedWithTheRow(String text, String expectedMessage) throws IOException {
        for (String lineBreak : List.of("\n", "\r\n", "\r")) {
            problems.clear();

            readIds(text.replace("/", lineBreak));

            assertThat(problems).singleElement().asString().contains("forecast.csv", expectedMessage);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,start,load,note/a,1,2,\"cold, wet, windy/and dark, too\"/b,1,2,",
                "note,id,start,load/\"cold/wet, too\",a,1,2/,b,1,2",
                "id,start,load,note/a,1,2,a 3\" pipe/b,1,2,\"1,2,3,4\""
            })
    void commentsWithLineBreaksOrQuotesAreRead(String text) throws IOException {
        assertThat(readIds(text.replace("/", "\n"))).containsExactly("a", "b");
        assertThat(problems).isEmpty();
    }

    private List<String> readIds(String text) throws IOException {
        List<String> ids = new ArrayList<>();
        CsvTable.read(
                Files.writeString(directory.resolve("forecast.csv"), text),
                List.of("id", "start", "load"),
                problem -> problems.add(problem.getMessage()),
                row -> ids.add(row.getId("id")));
        return ids;
    }
}
