package org.gridmarket.simulation.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.scenario.result.SettlementWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultMergerTest {
    @TempDir
    Path directory;

    private Path writeResults(String name, long rent, String... deviceFields) throws IOException {
        Path resultDirectory = directory.resolve(name);
        SettlementWriter.write(resultDirectory, List.of(new SettlementRow(0, "gsp", new Money(0, 0, 0, rent))));
        StringBuilder fills = new StringBuilder("time,device_id,event_sequence\n");
        for (String field : deviceFields) {
            fills.append("2027-01-12T18:00:00.000Z,").append(field).append(",1\n");
        }
        Files.writeString(resultDirectory.resolve("fills.csv"), fills);
        return resultDirectory;
    }

    @Test
    void sortsFillsAndSumsSharedAncestors() throws IOException {
        List<Path> inputs = List.of(
                writeResults("first", 3, "\"a,1\"", "ev 1", "é"), writeResults("second", 4, "\"a,2\"", "ev", "ev"));
        Path expected = writeResults("expected", 7, "\"a,1\"", "\"a,2\"", "ev", "ev", "ev 1", "é");

        ResultMerger.mergeResults(inputs, directory);

        assertThat(directory.resolve("fills.csv")).hasSameBinaryContentAs(expected.resolve("fills.csv"));
        assertThat(directory.resolve("settlement.csv")).hasSameBinaryContentAs(expected.resolve("settlement.csv"));
    }

    @Test
    void rejectsOverlappingPartitions() throws IOException {
        Path input = writeResults("first", 3, "ev");

        assertThatThrownBy(() -> ResultMerger.mergeResults(List.of(input, input), directory))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("overlap");
        assertThat(directory.resolve("fills.csv")).doesNotExist();
    }
}
