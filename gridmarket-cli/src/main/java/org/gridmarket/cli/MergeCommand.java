package org.gridmarket.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.gridmarket.simulation.fleet.ResultMerger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code merge} command. */
@Command(name = "merge", description = "Combines the result files of the partitions of a fleet.", footer = """

        Collect each partition's directory whole. If a partition is missing, overlaps another or lacks a command, \
        the command names it and exits with 2. After a late partition, run the others again for the fills that \
        followed.""")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class MergeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "RESULTS", arity = "1..*", description = "The output directory of each partition.")
    private List<Path> inputDirectories;

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Receives fills.csv, settlement.csv and finality.csv.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        ResultMerger.mergeResults(inputDirectories, outputDirectory);
        return Main.EXIT_SUCCESS;
    }
}
