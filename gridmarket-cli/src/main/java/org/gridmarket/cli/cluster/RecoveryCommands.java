package org.gridmarket.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.server.launcher.ClusterBackup;
import org.gridmarket.server.launcher.ClusterDirectory;
import org.gridmarket.server.launcher.ClusterException;
import org.gridmarket.server.launcher.ClusterMaintenance;
import org.gridmarket.server.launcher.ClusterSpecification;
import org.gridmarket.server.node.DataDirectory;
import org.gridmarket.server.node.NodeBundle;
import org.gridmarket.shard.clock.ClockDefinition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cluster} commands for upgrades, backups and shards without a majority. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RecoveryCommands {
    private static final String CONFIRMATION_ADVICE =
            "Nothing fills in the recovered markets until you run 'gridmarket cluster confirm-recovery'.";

    private RecoveryCommands() {}

    @Command(name = "pause", description = "Stops trading and takes the final snapshots that an upgrade needs.")
    static final class Pause extends MaintenanceAction {
        @Override
        String runMaintenance(ClusterMaintenance maintenance) throws InterruptedException {
            maintenance.pauseBetweenMoves();
            return "Every replica has a final snapshot. Stop all nodes and upgrade them, or run 'cluster resume'.";
        }
    }

    @Command(name = "resume", description = "Resumes trading after 'cluster pause'.")
    static final class Resume extends MaintenanceAction {
        @Override
        String runMaintenance(ClusterMaintenance maintenance) {
            maintenance.resumeCluster(getStartTime());
            return "Every reachable node has resumed.";
        }
    }

    @Command(name = "backup", description = "Copies a running cluster's data while trading continues.")
    static final class Backup extends MaintenanceAction {
        @Option(names = "--output-directory", required = true, paramLabel = "B", description = "A new directory.")
        private Path outputDirectory;

        @Override
        String runMaintenance(ClusterMaintenance maintenance) throws IOException {
            return "Wrote " + new ClusterBackup(outputDirectory).writeBackup(maintenance) + " shards to "
                    + outputDirectory;
        }
    }

    @Command(
            name = "restore",
            description = "Creates a new cluster from a backup. Everything after the backup is lost.")
    static final class Restore extends ClusterAction {
        @Parameters(paramLabel = "BACKUP", description = "The directory from 'cluster backup'.")
        private Path backupDirectory;

        @Mixin
        private ClusterCommand.HostOptions target;

        @Mixin
        private ClusterCommand.NetworkOptions network;

        @Override
        protected boolean execute(PrintWriter output) {
            ClusterDirectory directory = new ClusterDirectory(target.outputDirectory);
            try {
                directory.createCluster(
                        new ClusterSpecification(
                                target.hosts, target.sites, network.basePort, 0, ClockDefinition.UTC, network.tls),
                        new ClusterBackup(backupDirectory));
            } catch (IOException exception) {
                throw new ClusterException("cannot restore " + backupDirectory + ": " + exception, exception);
            }
            ClusterCommand.printBundles(output, directory);
            output.println("The new operator token is in " + directory.getClusterFilePath());
            output.println(CONFIRMATION_ADVICE);
            return true;
        }
    }

    @Command(name = "override-gate", description = "Lets a restarted node rejoin without the report of a dead peer.")
    static final class OverrideGate extends MaintenanceAction {
        @Parameters(paramLabel = "NODE", description = "The id of the node that waits.")
        private String nodeId;

        @Option(names = "--disk-is-current", description = "Confirms that the node has the data that it last ran with.")
        private boolean confirmed;

        @Override
        String runMaintenance(ClusterMaintenance maintenance) {
            if (!confirmed) {
                throw new InvalidInputException("an override loses acknowledged orders if " + nodeId
                        + " has an old copy of its data; if it does not, add --disk-is-current");
            }
            List<String> results = maintenance.overrideRejoinGate(nodeId);
            return results.isEmpty() ? "No replica on " + nodeId + " is waiting." : String.join("\n", results);
        }
    }

    @Command(
            name = "issue-epoch",
            description = "Prints a new epoch, for a force-recovery on a host that lacks the cluster's directory.")
    static final class IssueEpoch extends ClusterAction {
        @Mixin
        private ClusterOption cluster;

        @Option(
                names = "--above",
                paramLabel = "N",
                description = "The epoch that force-recovery has printed (default: 0).")
        private int knownEpoch;

        @Override
        protected boolean execute(PrintWriter output) throws IOException {
            ClusterDirectory directory = cluster.getDirectory();
            output.println(new IssuedEpoch(directory.issueEpoch(knownEpoch), directory.countCells()).format());
            return true;
        }
    }

    @Command(
            name = "force-recovery",
            description = "Makes a stopped node the only member of its shards, after both peers are lost.",
            footer = """

            Drains, replacements and moves that the survivor had missed are repeated from what the other nodes know. \
            A market that had left the cell stays on its destination. One that had moved into it returns to its \
            source as it left, and needs a confirmation too.

            Until the settlement of a departed market has been copied back, 'cluster status' names the incomplete \
            period, and its settlement and invoices are refused. If recovered fills use headroom that has been sold \
            again, they are curtailed first.""")
    static final class ForceRecovery extends ClusterAction {
        @Parameters(paramLabel = "BUNDLE", description = "The surviving node's directory.")
        private Path bundleDirectory;

        @Option(
                names = "--accept-data-loss",
                description = "Confirms that both peers are stopped. Without it, nothing changes.")
        private boolean confirmed;

        @Option(
                names = "--cluster",
                defaultValue = "${env:GRIDMARKET_CLUSTER}",
                paramLabel = "PATH",
                description =
                        "The cluster's directory, which issues the epoch (default: the variable GRIDMARKET_CLUSTER, or the directory that holds BUNDLE).")
        private @Nullable Path clusterPath;

        @Option(
                names = "--epoch",
                paramLabel = "EPOCH",
                description = "The whole output of 'cluster issue-epoch', if this host lacks the cluster's directory.")
        private @Nullable String epoch;

        @Option(
                names = "--cells",
                paramLabel = "N",
                description =
                        "The number of cells that have ever run. The recovery waits for them, also if the node's disk predates some"
                                + " (default: those in the cluster's directory, which EPOCH includes).")
        private @Nullable Integer cellCount;

        @Override
        protected boolean execute(PrintWriter output) throws IOException, InterruptedException {
            NodeBundle bundle = NodeBundle.read(bundleDirectory);
            DataDirectory data = new DataDirectory(bundle);
            Map<Integer, Long> lastIndexes = readLastIndexes(data);
            lastIndexes.forEach((shardId, index) -> output.println("Shard " + shardId + " ends at entry " + index));
            // Entry 1 is the membership that formatting writes.
            if (lastIndexes.values().stream().allMatch(index -> index <= 1)) {
                throw new InvalidInputException("bundle " + bundleDirectory + " has no data to recover from");
            }
            output.println("The node's last epoch is " + data.readEpoch());
            if (!confirmed) {
                throw new InvalidInputException(
                        "later entries, even acknowledged ones, would be lost; to proceed, add --accept-data-loss");
            }
            if (epoch == null) {
                recoverWithDirectory(bundle, output);
            } else {
                recoverInEpoch(bundle, IssuedEpoch.parse(epoch), output);
            }
            output.println("Start the node. Its peers or spares then copy its data.");
            output.println(CONFIRMATION_ADVICE);
            output.println("If you copy its files or reboot before that start, repeat this command afterwards.");
            return true;
        }

        private void recoverWithDirectory(NodeBundle bundle, PrintWriter output)
                throws IOException, InterruptedException {
            ClusterDirectory directory = Stream.concat(
                            Stream.ofNullable(clusterPath).map(ClusterOption::findDirectory),
                            Stream.of(new ClusterDirectory(bundleDirectory.resolve("../.."))))
                    .filter(candidate -> candidate.ownsBundle(bundle))
                    .findFirst()
                    .orElse(null);
            if (directory == null) {
                throw new InvalidInputException(
                        "a recovery needs an epoch: run 'gridmarket cluster issue-epoch --above "
                                + new DataDirectory(bundle).readEpoch()
                                + "' with the directory that created the cluster, and add --epoch with its result");
            }
            if (directory.forceRecovery(bundle, getCellCount(directory.countCells()))) {
                output.println("The new operator token is in " + directory.getClusterFilePath());
            }
        }

        private int getCellCount(int defaultCount) {
            return cellCount == null
                    ? defaultCount
                    : (int) InputBounds.checkRange(
                            "--cells", cellCount, 1, CellLayout.MAX_NODE_COUNT / CellLayout.CELL_SIZE);
        }

        private void recoverInEpoch(NodeBundle bundle, IssuedEpoch issued, PrintWriter output)
                throws IOException, InterruptedException {
            Optional<String> secret = new DataDirectory(bundle)
                    .forceRecovery(issued.epoch(), getCellCount(Math.max(issued.cellCount(), bundle.countCells())));
            if (secret.isPresent()) {
                Path tokenFile = bundle.getDataDirectory().resolve("recovery-token");
                DurableFiles.writePrivateFile(tokenFile, secret.get() + "\n");
                output.println("Move the new operator token from " + tokenFile + " to operatorToken in cluster.json.");
            }
        }

        private static Map<Integer, Long> readLastIndexes(DataDirectory data) {
            try {
                return data.readLastIndexes();
            } catch (IOException exception) {
                throw new InvalidInputException(
                        "the node must be stopped and its data intact: " + exception.getMessage(), exception);
            }
        }
    }
}
