package org.gridmarket.simulation.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.scenario.result.FinalityFile;
import org.gridmarket.scenario.result.SettlementWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void slotIsFinalOnlyIfItIsInEveryPartition() throws IOException {
        List<Path> inputs = List.of(writeResults("first", 3), writeResults("second", 4));
        FinalityFile.writeFinalBefore(inputs.get(0), 1_800_000);
        ResultMerger.mergeResults(inputs, directory);
        assertThat(FinalityFile.readFinalBeforeMillis(directory)).isZero();

        FinalityFile.writeFinalBefore(inputs.get(1), 3_600_000);
        ResultMerger.mergeResults(inputs, directory);
        assertThat(FinalityFile.readFinalBeforeMillis(directory)).isEqualTo(1_800_000);
    }

    @Test
    void readsSettlementWithoutTheUnfundedPremium() throws IOException {
        Path input = writeResults("first", 3);
        Path file = input.resolve("settlement.csv");
        String expected = Files.readString(file);
        Files.writeString(file, expected.replaceAll("(?m),[^,\\n]*$", ""));

        ResultMerger.mergeResults(List.of(input), directory);

        assertThat(directory.resolve("settlement.csv")).hasContent(expected);
    }

    /** Partition 1/2 requires position 10 of shard 2. The rent identifies the selected files. */
    @ParameterizedTest
    @CsvSource({"9, 10, 5", "10, 11, 5", "11, 10, 4", "10, 9, 4"})
    void selectsTheLatestResultsOfEachPartition(long ownPosition, long copyPosition, long expectedRent)
            throws IOException {
        ResultMerger.mergeResults(writeResultsAfterMove(ownPosition, copyPosition), directory);

        assertThat(directory.resolve("settlement.csv"))
                .hasSameBinaryContentAs(writeResults("expected", expectedRent).resolve("settlement.csv"));
    }

    @Test
    void rejectsResultsThatLackADecisionForAMovedFeeder() throws IOException {
        List<Path> inputs = writeResultsAfterMove(9, 9);

        assertThatThrownBy(() -> ResultMerger.mergeResults(inputs, directory))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("--partition 2/2");
        assertThat(directory.resolve("fills.csv")).doesNotExist();
    }

    private List<Path> writeResultsAfterMove(long ownPosition, long copyPosition) throws IOException {
        Partition recorder = new Partition(2, 2);
        List<Path> inputs = List.of(writeResults("first", 0), writeResults("second", 4));
        new PartitionManifest(new Partition(1, 2), Map.of(1, 0L), Map.of(2, 10L), Set.of(recorder))
                .writeFile(inputs.get(0));
        new PartitionManifest(recorder, Map.of(2, ownPosition), Map.of(), Set.of()).writeFile(inputs.get(1));
        new PartitionManifest(recorder, Map.of(2, copyPosition), Map.of(), Set.of())
                .writeFile(writeResults("first/partition-2", 5));
        return inputs;
    }

    /** Each input is a partition, or "none" for results without a manifest. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1/3 3/3     | results of partition 2/3
            2/2         | results of partition 1/2
            1/2 1/2 2/2 | both partition 1/2
            1/2 2/3     | fleet of 2 partitions
            1/2 none    | has no partition.json
            """)
    void requiresEachPartitionOnce(String partitions, String expectedMessage) throws IOException {
        List<Path> inputs = new ArrayList<>();
        for (String text : partitions.split(" ", -1)) {
            Path input = writeResults("input " + inputs.size(), 1);
            if (!text.equals("none")) {
                new PartitionManifest(Partition.parseText(text), Map.of(), Map.of(), Set.of()).writeFile(input);
            }
            inputs.add(input);
        }

        assertThatThrownBy(() -> ResultMerger.mergeResults(inputs, directory))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(directory.resolve("settlement.csv")).doesNotExist();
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
