package org.gridmarket.control;

import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ReplicaReport;
import org.gridmarket.protocol.control.ShardStatus;

/**
 * Decides when an upgrade completes. Until then the release writes nothing that the earlier one cannot read, so the
 * operator can return to that one if a shard has entries of its rules after the last snapshot.
 */
final class UpgradeGate {
    static final String PENDING_UPGRADE =
            "the upgrade waits until every shard can run rules version " + MarketShard.RULES_VERSION;

    private UpgradeGate() {}

    /** Returns whether no node runs another release, a majority of each shard has applied its whole log, and every fill can be curtailed. */
    static boolean isClusterReady(ControlView view, ClusterStatus status) {
        List<NodeStatus> nodes =
                status.getNodesList().stream().filter(NodeStatus::getReachable).toList();
        Map<Integer, List<ReplicaReport>> reportsByShardId = nodes.stream()
                .flatMap(node -> node.getReplicasList().stream())
                .collect(Collectors.groupingBy(ReplicaReport::getShardId));
        return nodes.stream().allMatch(node -> node.getRulesVersion() == MarketShard.RULES_VERSION)
                && new UpgradeMemory(view, nodes).allowsUpgrade()
                && status.getShardsList().stream()
                        .map(ShardStatus::getAssignment)
                        .allMatch(shard -> shard.getForming()
                                || isShardReady(reportsByShardId.getOrDefault(shard.getId(), List.of())));
    }

    /** A replica outside the majority copies a snapshot from the follower within it. */
    private static boolean isShardReady(List<ReplicaReport> reports) {
        return reports.stream().filter(ReplicaReport::getLeader).anyMatch(leader -> {
            long readyCount = reports.stream()
                    .filter(report -> report.getWaitingFor().isEmpty()
                            && report.getTerm() == leader.getTerm()
                            && report.getAppliedIndex() >= leader.getAppliedIndex())
                    .count();
            return 2 * readyCount > leader.getMemberNodeIdsCount();
        });
    }

    /**
     * Returns whether {@code node} has applied the completing change. The earlier release applies that change without
     * its rules version, so a node that ran it at the time commits the change again once a peer shows the completion.
     */
    static boolean hasCompletedUpgrade(NodeStatus node) {
        return node.getControlRulesVersion() == MarketShard.RULES_VERSION;
    }

    static ControlChange completeUpgrade(ControlView view) {
        return view.isUpgradePending()
                ? ControlChanges.startChange(view)
                        .setRulesVersion(MarketShard.RULES_VERSION)
                        .build()
                : ControlChanges.NONE;
    }

    /** Throws {@code UNAVAILABLE} during an upgrade, unless {@code change} means the same to every earlier release. */
    static void checkChange(ControlView view, ControlChange change) {
        if (view.isUpgradePending() && !isUnderstoodByEarlierReleases(view, change)) {
            throw Status.UNAVAILABLE.withDescription(PENDING_UPGRADE).asRuntimeException();
        }
    }

    /** An earlier release would ignore the restrictions of a new token. */
    private static boolean isUnderstoodByEarlierReleases(ControlView view, ControlChange change) {
        ControlChange remainder = change.toBuilder()
                .clearBaseVersion()
                .clearMembers()
                .clearRemovedMemberIds()
                .clearShards()
                .clearTokens()
                .clearRemovedTokenNames()
                .clearRevokedPrefixTokens()
                .clearReplacementDelay()
                .clearChangeLogEntry()
                .clearResumeCount()
                .clearRulesVersion()
                .clearRecoveredMembershipVersion()
                .build();
        return remainder.equals(ControlChange.getDefaultInstance())
                && change.getTokensList().stream()
                        .allMatch(token -> view.findToken(token.getScope().getName()) != null);
    }
}
