package org.gridmarket.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import org.gridmarket.cli.cluster.DataDirectoryOption;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.server.launcher.StoredCluster;
import org.gridmarket.shard.audit.Replay;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code replay} command. */
@Command(
        name = "replay",
        description = "Recomputes fills.csv, settlement.csv and finality.csv from a stopped cluster's logs.")
final class ReplayCommand implements Runnable {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private DataDirectoryOption data = new DataDirectoryOption();

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "O",
            description = "The directory for both files.")
    private Path outputDirectory = Path.of("");

    @Override
    public void run() {
        new StoredCluster(data.getPath()).requireAllShards();
        Replay.Summary summary = Replay.writeResults(data.getPath(), outputDirectory);
        PrintWriter output = spec.commandLine().getOut();
        output.printf(
                Locale.ROOT,
                "Replayed %,d commands on %,d shards, and wrote %,d schedule changes to %s%n",
                summary.commandCount(),
                summary.shardCount(),
                summary.fillCount(),
                outputDirectory);
        if (summary.unreplicatedEntryCount() > 0) {
            output.printf(
                    "Final log entries on no majority of disks: %d. They are included, and commit when the cluster restarts from these disks.%n",
                    summary.unreplicatedEntryCount());
        }
        if (summary.recomputedFromMillis() > 0) {
            output.printf(
                    "Rows from %s on are recomputed. Earlier rows come from the event history, because their log entries"
                            + " have expired or follow other rules.%n",
                    Instant.ofEpochMilli(summary.recomputedFromMillis()));
        }
        if (!summary.incompleteMarketIds().isEmpty()) {
            output.printf(
                    "A forced recovery lost log entries of markets %s. Their rows come from the history that moved with them.%n",
                    summary.incompleteMarketIds());
        }
        if (!summary.settlementGaps().isEmpty()) {
            throw new InvalidInputException(
                    "settlement.csv is written, but " + String.join("; ", summary.settlementGaps()));
        }
        if (summary.expiredBeforeMillis() > 0) {
            output.printf(
                    "fills.csv is incomplete before %s, because older events have expired. settlement.csv is complete.%n",
                    Instant.ofEpochMilli(summary.expiredBeforeMillis()));
        }
    }
}
