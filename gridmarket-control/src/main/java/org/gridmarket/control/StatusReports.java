package org.gridmarket.control;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MoveStatus;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ReplicaReport;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.protocol.control.ShardStatus;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.replication.ReplicatedLog;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.shard.ShardLeader;

/** Builds a node's status, and combines the statuses of all nodes into the cluster's. */
public final class StatusReports {

    public static final String PAUSED_LEADER = "its leader is paused, and decides nothing";

    /** Ends a problem that is permanent, so no command waits for its end. */
    public static final String LOST_TRADES = "; only the restore of an earlier backup corrects that";

    /** Ends a problem that only an operator resolves, so no command waits for its end. */
    public static final String UNCONFIRMED_RECOVERY = " until an operator runs 'gridmarket cluster confirm-recovery'";

    /** Ends a problem that only an upgrade resolves, so no command waits for its end. */
    static final String DROPPED_INPUTS = " inputs caused an internal error and were dropped; see the leader's log";

    /** Ends a problem that only an operator resolves, so no command waits for its end. */
    private static final String UNUSABLE_ARCHIVE = "; archived data is unreadable there until that is repaired";

    static final String OUTDATED_PARAMETERS = "the latest parameters are not applied yet";

    private StatusReports() {}

    static NodeStatus describeNode(boolean serving, ControlCache cache, Map<Integer, ReplicatedLog<?>> logsByShardId) {
        NodeStatus.Builder node = NodeStatus.newBuilder()
                .setReachable(true)
                .setServing(serving)
                .setControlVersion(cache.isPopulated() ? cache.getView().getVersion() : 0);
        logsByShardId.forEach((shardId, log) -> node.addReplicas(describeReplica(shardId, log.getStatus())
                .setArchiveProblem(log.getArchiveProblem())
                .setFailureMillis(log.getFailureDuration().toMillis())
                .setInLeadershipBackoff(log.isInLeadershipBackoff())
                .setWarmingUp(log.isWarmingUp())));
        return node.build();
    }

    static ClusterStatus describeCluster(ControlView view, List<NodeStatus> nodes) {
        ControlState state = view.getState();
        long parameterHash = hashParameters(view.getParameters());
        Map<String, NodeStatus> nodesById =
                nodes.stream().collect(Collectors.toMap(node -> node.getMember().getId(), node -> node));
        Map<Integer, Integer> marketCounts = state.getMarketsList().stream()
                .collect(Collectors.toMap(MarketAssignment::getShardId, market -> 1, Integer::sum));
        ClusterStatus.Builder cluster = ClusterStatus.newBuilder()
                .setClusterId(state.getClusterId())
                .setControlVersion(state.getVersion())
                .setLoad(state.getLoad())
                .setClock(state.getClock())
                .addAllNodes(nodes)
                .addAllRunningMoves(state.getMarketsList().stream()
                        .map(MarketAssignment::getMove)
                        .filter(MoveStatus::getRunning)
                        .distinct()
                        .toList());
        for (ShardAssignment shard : state.getShardsList()) {
            ShardStatus.Builder status = describeShard(shard, nodesById);
            NodeStatus leaderNode = nodesById.getOrDefault(status.getLeaderNodeId(), NodeStatus.getDefaultInstance());
            if (leaderNode.getParameterHashesOrDefault(shard.getId(), parameterHash) != parameterHash) {
                status.addProblems(OUTDATED_PARAMETERS);
            }
            if (view.isUpgradePending() && shard.getId() != CellLayout.CONTROL_SHARD_ID) {
                status.addProblems(UpgradeGate.PENDING_UPGRADE);
            } else if (view.isUpgradePending()) {
                new UpgradeMemory(view, nodes).findShortage().ifPresent(status::addProblems);
            }
            int tokenCount = shard.getId() == CellLayout.CONTROL_SHARD_ID
                    ? TokenRecovery.listUnconfirmedTokens(view).size()
                    : 0;
            if (tokenCount > 0) {
                status.addProblems(tokenCount + " tokens are refused" + UNCONFIRMED_RECOVERY);
            }
            int marketCount = leaderNode.getUnconfirmedMarketCountsOrDefault(shard.getId(), 0);
            if (marketCount > 0) {
                status.addProblems(marketCount + " markets fill nothing" + UNCONFIRMED_RECOVERY);
            }
            int droppedCount = leaderNode.getDroppedInputCountsOrDefault(shard.getId(), 0);
            if (droppedCount > 0) {
                status.addProblems(droppedCount + DROPPED_INPUTS);
            }
            Sites.describeProblem(view, shard).ifPresent(status::addProblems);
            cluster.addShards(status.setMarketCount(marketCounts.getOrDefault(shard.getId(), 0)));
        }
        return cluster.build();
    }

    /** Returns whether {@code problem} lasts until an operator acts, and prevents no maintenance. */
    public static boolean needsOperator(String problem) {
        return problem.endsWith(LOST_TRADES)
                || problem.endsWith(UNCONFIRMED_RECOVERY)
                || problem.endsWith(Sites.MISSING_SITE)
                || problem.endsWith(UNUSABLE_ARCHIVE)
                || problem.endsWith(DROPPED_INPUTS);
    }

    static long hashParameters(MarketParameters parameters) {
        return Arrays.stream(Parameter.values()).mapToLong(parameters::get).reduce(0, Hashing::combine);
    }

    /** Returns whether {@code node} has answered, and none of its replicas waits for a leader or has a backlog. */
    static boolean isCaughtUp(NodeStatus node) {
        return node.getServing()
                && node.getReplicasList().stream()
                        .allMatch(replica -> replica.getWaitingFor().isEmpty());
    }

    /** Returns whether {@code shard} is going to return to its preferred leader, which it does not while that node is in its backoff. */
    public static boolean isLeaderChangePending(ClusterStatus cluster, ShardStatus shard) {
        String preferredId = shard.getAssignment().getReplicaNodeIds(0);
        return !shard.getLeaderNodeId().equals(preferredId)
                && cluster.getNodesList().stream()
                        .filter(node -> node.getMember().getId().equals(preferredId))
                        .flatMap(node -> node.getReplicasList().stream())
                        .noneMatch(ReplicaReport::getInLeadershipBackoff);
    }

    static Optional<ReplicaReport> findReplica(NodeStatus node, int shardId) {
        return node.getReplicasList().stream()
                .filter(replica -> replica.getShardId() == shardId)
                .findFirst();
    }

    /** Returns what a shard has left to do since it or the control shard lost committed entries, or an empty string. */
    static String describeRecovery(ShardLeader leader, ControlView view) {
        if (leader.isRecoveryPending()) {
            return "it decides nothing until the other shards have listed their markets"
                    + (view.countMissingCells() == 0
                            ? ""
                            : "; start the cells that were added last or, if one has never run, repeat force-recovery"
                                    + " in the control shard's cell with a lower --cells");
        }

        boolean hasRecovered = RecoveryEpochs.getEpoch(leader.getTerm()) > 0;
        if (!hasRecovered && !view.hasRecovered()) {
            return "";
        }
        Set<String> heldIds =
                new HashSet<>(leader.getState().query(shard -> shard.queries().listMarketIds()));
        for (MarketAssignment market : view.getState().getMarketsList()) {
            String marketId = market.getMarket().getId();
            boolean held = heldIds.contains(marketId);
            if (held == (market.getShardId() == leader.getReplica().getShardId())
                    || market.getMove().getRunning()) {
                continue;
            }
            if (held || leader.getState().query(shard -> shard.handoff().hasDeparted(marketId))) {
                return "market '" + marketId + "' is " + (held ? "assigned to another shard" : "missing")
                        + "; if that persists, restore a backup";
            }
            if (hasRecovered || view.hasChild(marketId)) {
                return "market '" + marketId + "' is missing; if that persists, repeat its add-market";
            }
        }
        int count = leader.getState().query(shard -> shard.queries().countRecoveringMarkets());
        if (count > 0) {
            return count + " markets are reconciling their allowances";
        }
        return leader.getState()
                .query(shard -> shard.handoff().getSettlementGaps().describeGap(0, Long.MAX_VALUE))
                .map(gap -> gap + LOST_TRADES)
                .orElse("");
    }

    static ReplicaReport.Builder describeReplica(int shardId, ReplicaStatus status) {
        boolean leader = status.state() == ReplicaStatus.State.LEADER;
        boolean active = leader || status.state() == ReplicaStatus.State.FOLLOWER;
        String stateName = status.state().name().toLowerCase(Locale.ROOT).replace('_', ' ');
        return ReplicaReport.newBuilder()
                .setShardId(shardId)
                .setLeader(leader)
                .setStarting(!active && status.state() != ReplicaStatus.State.CATCHING_UP)
                .setTerm(status.term())
                .setAppliedIndex(status.appliedIndex())
                .setLastLogIndex(status.lastLogIndex())
                .setSnapshotIndex(status.snapshotIndex())
                .setHasDeferredEntries(status.hasDeferredEntries())
                .addAllMemberNodeIds(status.members())
                .setWaitingFor(
                        active || !status.waitingFor().isEmpty()
                                ? status.waitingFor()
                                : "the end of the state '" + stateName + "'")
                .addAllUnresponsiveNodeIds(leader ? status.unresponsiveMembers() : List.of());
    }

    private static ShardStatus.Builder describeShard(ShardAssignment shard, Map<String, NodeStatus> nodesById) {
        ShardStatus.Builder status = ShardStatus.newBuilder().setAssignment(shard);
        ReplicaReport leader = ReplicaReport.getDefaultInstance();
        for (String nodeId : shard.getReplicaNodeIdsList()) {
            NodeStatus node = nodesById.getOrDefault(nodeId, NodeStatus.getDefaultInstance());
            ReplicaReport replica = findReplica(node, shard.getId()).orElse(null);
            if (replica == null) {
                status.addProblems(nodeId + (node.getReachable() ? " has not started its replica" : " is unreachable"));
            } else if (replica.getLeader() && replica.getTerm() > leader.getTerm()) {
                leader = replica;
                status.setLeaderNodeId(nodeId);
            }
            if (replica != null && !replica.getWaitingFor().isEmpty()) {
                status.addProblems(nodeId + " waits for " + replica.getWaitingFor());
            }
            if (replica != null && !replica.getArchiveProblem().isEmpty()) {
                status.addProblems("on " + nodeId + ", " + replica.getArchiveProblem() + UNUSABLE_ARCHIVE);
            }
        }
        for (String nodeId : leader.getUnresponsiveNodeIdsList()) {
            if (status.getProblemsList().stream().noneMatch(problem -> problem.startsWith(nodeId + " "))) {
                status.addProblems(nodeId + " does not respond to the leader");
            }
        }
        NodeStatus leaderNode = nodesById.get(status.getLeaderNodeId());
        return leaderNode == null
                ? status.addProblems("no leader is elected")
                : status.addAllProblems(listPendingChanges(shard, leader, leaderNode));
    }

    private static List<String> listPendingChanges(ShardAssignment shard, ReplicaReport leader, NodeStatus leaderNode) {
        List<String> problems = new ArrayList<>();
        for (String nodeId : shard.getReplicaNodeIdsList()) {
            if (shard.getRetiringNodeIdsList().contains(nodeId)) {
                problems.add(nodeId + " is being replaced");
            } else if (leader.getMemberNodeIdsCount() > 0
                    && !leader.getMemberNodeIdsList().contains(nodeId)) {
                problems.add(nodeId + " has not joined yet");
            }
        }
        if (leaderNode.getPaused() && shard.getId() != CellLayout.CONTROL_SHARD_ID) {
            problems.add(PAUSED_LEADER);
        }
        if (shard.getForming()) {
            problems.add("the shard is being created");
        }
        String recoveryProblem = leaderNode.getRecoveryProblemsOrDefault(shard.getId(), "");
        if (!recoveryProblem.isEmpty()) {
            problems.add(recoveryProblem);
        }
        return problems;
    }
}
