package org.gridmarket.cli.cluster;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.gridmarket.control.MemberAddresses;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.MoveStatus;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.protocol.control.ShardStatus;

/** Prints a cluster's status as tables. */
final class StatusTable {
    private static final String NODE_ROW = "%-10s %-24s %-22s %s%n";
    private static final String SITE_ROW = "%-16s %-28s %s%n";
    private static final String SHARD_ROW = "%-10s %7s  %-10s %-28s %s%n";

    private StatusTable() {}

    static void printStatus(PrintWriter output, ClusterStatus status) {
        output.printf(
                "Cluster %s, control version %d, %s%n%n",
                status.getClusterId(),
                status.getControlVersion(),
                status.getLoad().getPhase().name().toLowerCase(Locale.ROOT));
        output.printf(NODE_ROW, "NODE", "GRPC ADDRESS", "FREE DISK", "STATE");
        for (NodeStatus node : status.getNodesList()) {
            output.printf(
                    NODE_ROW,
                    node.getMember().getId(),
                    MemberAddresses.formatGrpcAddress(node.getMember()),
                    formatFreeSpace(node),
                    describeNode(node, status.getControlVersion())
                            + describeDiskState(node)
                            + describeMemoryState(node));
        }
        printSites(output, status);
        for (MoveStatus move : status.getRunningMovesList()) {
            output.printf(
                    "%nMove %d is taking markets from shard %d to shard %d%n",
                    move.getId(), move.getSourceShardId(), move.getDestinationShardId());
        }
        output.println();
        output.printf(SHARD_ROW, "SHARD", "MARKETS", "LEADER", "REPLICAS", "STATE");
        for (ShardStatus shard : status.getShardsList()) {
            ShardAssignment assignment = shard.getAssignment();
            output.printf(
                    SHARD_ROW,
                    assignment.getId() == CellLayout.CONTROL_SHARD_ID
                            ? "control"
                            : Integer.toString(assignment.getId()),
                    shard.getMarketCount(),
                    shard.getLeaderNodeId().isEmpty() ? "-" : shard.getLeaderNodeId(),
                    String.join(",", assignment.getReplicaNodeIdsList()),
                    (shard.getProblemsCount() == 0 ? "ok" : String.join("; ", shard.getProblemsList()))
                            + describeStandby(status, assignment.getId()));
        }
    }

    /** Prints each site's nodes, and whether the spares of the other sites could replace those that hold replicas. */
    private static void printSites(PrintWriter output, ClusterStatus status) {
        Set<String> assignedIds = status.getShardsList().stream()
                .flatMap(shard -> shard.getAssignment().getReplicaNodeIdsList().stream())
                .collect(Collectors.toSet());
        Map<String, List<String>> nodeIdsBySite = status.getNodesList().stream()
                .map(NodeStatus::getMember)
                .filter(member -> !member.getSite().isEmpty())
                .collect(Collectors.groupingBy(
                        Member::getSite, TreeMap::new, Collectors.mapping(Member::getId, Collectors.toList())));
        if (!nodeIdsBySite.isEmpty()) {
            output.printf("%n" + SITE_ROW, "SITE", "IF IT IS LOST", "NODES");
        }
        nodeIdsBySite.forEach((site, nodeIds) -> {
            long assignedCount = nodeIds.stream().filter(assignedIds::contains).count();
            long spareCount = status.getNodesList().stream()
                    .filter(node -> node.getServing()
                            && !node.getMember().getSite().equals(site)
                            && !assignedIds.contains(node.getMember().getId()))
                    .count();
            String repair = "spares replace " + Math.min(spareCount, assignedCount) + " of " + assignedCount;
            output.printf(SITE_ROW, site, repair, String.join(",", nodeIds));
        });
    }

    private static String describeStandby(ClusterStatus status, int shardId) {
        return status.getNodesList().stream()
                .flatMap(node -> node.getReplicasList().stream()
                        .filter(replica -> replica.getShardId() == shardId && replica.getHasDeferredEntries())
                        .map(replica -> "; standby " + node.getMember().getId() + " has deferred "
                                + (replica.getLastLogIndex()
                                        - Math.max(replica.getAppliedIndex(), replica.getSnapshotIndex()))
                                + " entries"))
                .collect(Collectors.joining());
    }

    private static String formatFreeSpace(NodeStatus node) {
        double gibibyte = 1 << 30;
        return node.getDiskTotalBytes() == 0
                ? "-"
                : String.format(
                        Locale.ROOT,
                        "%.1f of %.1f GiB",
                        node.getDiskFreeBytes() / gibibyte,
                        node.getDiskTotalBytes() / gibibyte);
    }

    private static String describeDiskState(NodeStatus node) {
        return switch (node.getDiskState()) {
            case DISK_LOW -> "; disk nearly full: a shard that needs it refuses new orders";
            case DISK_CRITICAL -> "; disk full: a shard that needs it admits only cancels";
            default -> "";
        };
    }

    private static String describeNode(NodeStatus node, long controlVersion) {
        if (!node.getReachable()) {
            return "unreachable";
        }
        if (!node.getServing()) {
            return node.getControlVersion() == 0 ? "starting, waits for the control state" : "starting";
        }
        if (node.getPaused()) {
            return "paused";
        }
        if (node.getControlVersion() < controlVersion) {
            return "up, at control version " + node.getControlVersion();
        }
        return node.getReplicasCount() == 0 ? "up, spare" : "up";
    }

    private static String describeMemoryState(NodeStatus node) {
        return switch (node.getMemoryState()) {
            case MEMORY_LOW -> "; memory nearly full: its shards refuse enrolment, and limit each device's orders";
            case MEMORY_CRITICAL -> "; memory full: its shards refuse new orders";
            case MEMORY_EXHAUSTED -> "; memory full: its shards refuse new orders, more supply and more planned limits";
            default -> "";
        };
    }
}
