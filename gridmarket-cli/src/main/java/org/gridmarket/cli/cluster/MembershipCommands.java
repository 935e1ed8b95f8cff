package org.gridmarket.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.gridmarket.server.launcher.ClusterMaintenance;
import org.gridmarket.server.launcher.ClusterSpecification;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.node.NodeBundle;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cluster} commands that add, replace and remove nodes, and renew their certificates. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class MembershipCommands {
    private MembershipCommands() {}

    @Command(name = "add-nodes", description = "Adds nodes to a running cluster, and writes a bundle for each.")
    static final class AddNodes extends MaintenanceAction {
        @Option(
                names = "--hosts",
                required = true,
                split = ",",
                paramLabel = "HOST",
                description = "One name or IP address per node.")
        private List<String> hosts;

        @Option(
                names = "--sites",
                split = ",",
                paramLabel = "SITE",
                description = "Each host's site, in the same order. Required if the cluster has sites.")
        private List<String> sites = new ArrayList<>();

        @Option(
                names = "--base-port",
                paramLabel = "P",
                description = "The first port on a host that has no node yet (default: ${DEFAULT-VALUE}).")
        private int basePort = ClusterSpecification.DEFAULT_BASE_PORT;

        @Option(
                names = "--new-cells",
                description = "Gives each three nodes three new shards. Otherwise they are spares.")
        private boolean formsCells;

        @Override
        String runMaintenance(ClusterMaintenance maintenance) throws IOException {
            return maintenance.addNodes(getDirectory(), hosts, sites, basePort, formsCells).stream()
                    .map(member -> "\n  " + getDirectory().getBundleDirectory(member.getId()) + "  " + member.getHost())
                    .collect(Collectors.joining(
                            "", "Start each bundle on its host, or run 'cluster start' for local nodes:", ""));
        }
    }

    @Command(name = "drain", description = "Moves a node's replicas to a spare while trading continues.")
    static final class Drain extends MaintenanceAction {
        @Parameters(paramLabel = "NODE", description = "The node's id.")
        private String nodeId;

        @Override
        String runMaintenance(ClusterMaintenance maintenance) throws InterruptedException {
            maintenance.drainNode(nodeId);
            return nodeId + " is now a spare.";
        }
    }

    @Command(
            name = "remove-node",
            description = "Removes a node that holds no replica, or all three nodes of its cell if that has never run.")
    static final class RemoveNode extends MaintenanceAction {
        @Parameters(paramLabel = "NODE", description = "The node's id.")
        private String nodeId;

        @Override
        String runMaintenance(ClusterMaintenance maintenance) throws IOException {
            LocalCluster localNodes = LocalCluster.open(getDirectory().path());
            List<String> runningIds = new ArrayList<>();
            for (NodeBundle bundle : getDirectory().readBundles()) {
                if (localNodes.isRunning(bundle.getNodeId())) {
                    runningIds.add(bundle.getNodeId());
                }
            }
            List<String> lines = new ArrayList<>();
            for (String removedId : maintenance.removeNode(getDirectory(), nodeId)) {
                boolean runsLocally = runningIds.contains(removedId);
                if (runsLocally) {
                    localNodes.stopNode(removedId);
                }
                lines.add(removedId + " is removed. " + (runsLocally ? "Delete" : "Stop it, and delete")
                        + " its bundle.");
            }
            return String.join("\n", lines);
        }
    }

    @Command(name = "set-sites", description = "Gives nodes their sites. The first call must name every node.")
    static final class SetSites extends MaintenanceAction {
        @Parameters(arity = "1..*", split = ",", paramLabel = "NODE=SITE", description = "A node's id and its site.")
        private Map<String, String> sitesByNodeId;

        @Override
        String runMaintenance(ClusterMaintenance maintenance) {
            maintenance.setSites(sitesByNodeId);
            return "The sites are set. Spares move replicas out of a shared site; 'cluster status' lists what remains.";
        }
    }

    @Command(
            name = "set-replacement-delay",
            description = "Sets how long a node is unreachable before a spare replaces it.")
    static final class SetReplacementDelay extends MaintenanceAction {
        @Parameters(paramLabel = "SECONDS", description = "30 in a new cluster. 0 turns automatic replacement off.")
        private int seconds;

        @Override
        String runMaintenance(ClusterMaintenance maintenance) {
            maintenance.setReplacementDelay(seconds);
            return seconds == 0
                    ? "Automatic replacement is off."
                    : "A spare replaces a dead node after " + seconds + " s.";
        }
    }

    @Command(name = "renew-certificates", description = "Writes a new key and certificate into every bundle.")
    static final class RenewCertificates extends ClusterAction {
        @Mixin
        private ClusterOption cluster;

        @Option(
                names = "--new-authority",
                description = "Also replaces the authority, which revokes every earlier certificate.")
        private boolean replacesAuthority;

        @Override
        protected boolean execute(PrintWriter output) throws IOException {
            cluster.getDirectory().renewCertificates(replacesAuthority);
            output.println("Copy ca.pem, node.pem and node.key from each bundle to its host, and restart the nodes "
                    + (replacesAuthority ? "together." : "one at a time.") + " Give clients the new ca.pem.");
            return true;
        }
    }
}
