package org.gridmarket.control;

import com.google.common.net.InternetDomainName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.control.placement.MarketPlacer;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.control.AddNodesRequest;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.DiskState;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MarketDefinition;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.PauseReference;
import org.gridmarket.protocol.control.ReplacementDelay;
import org.gridmarket.protocol.control.ShardAssignment;

/** The rules for adding, replacing and removing nodes. The methods plan changes as {@link ControlChanges} does. */
public final class MembershipChanges {
    private static final int MAX_REPLACEMENT_DELAY_SECONDS = 7 * 24 * 3600;

    private MembershipChanges() {}

    public static ControlChange addNodes(ControlView view, AddNodesRequest request) {
        List<Member> members = request.getMembersList();
        if (view.getState().getMembersList().containsAll(members)) {
            return ControlChanges.NONE;
        }
        InputBounds.checkRange(
                "node count", (long) view.getNodeIds().size() + members.size(), 1, CellLayout.MAX_NODE_COUNT);
        Set<String> usedIds = new HashSet<>(view.getNodeIds());
        usedIds.addAll(view.getState().getRemovedMemberIdsList());
        for (Member member : members) {
            checkMember(member);
            if (!usedIds.add(member.getId())) {
                throw new InvalidInputException("node id '" + member.getId() + "' has been used before");
            }
        }
        Sites.checkSites(Stream.concat(view.getState().getMembersList().stream(), members.stream())
                .toList());
        ControlChange.Builder change = ControlChanges.startChange(view).addAllMembers(members);
        if (request.getFormCells()) {
            int lastShardId = view.getState().getShardsList().stream()
                    .mapToInt(ShardAssignment::getId)
                    .max()
                    .orElseThrow();
            change.addAllShards(CellLayout.assignNewCells(members, lastShardId + 1));
        }
        return change.build();
    }

    /** A node of a cell that has never opened is removed with that cell and its other two nodes. */
    public static ControlChange removeNode(ControlView view, String nodeId) {
        if (view.getState().getRemovedMemberIdsList().contains(nodeId)) {
            return ControlChanges.NONE;
        }
        requireMember(view, nodeId);
        List<ShardAssignment> shards = view.listShardsOfNode(nodeId);
        if (shards.isEmpty()) {
            return ControlChanges.startChange(view).addRemovedMemberIds(nodeId).build();
        }
        if (CellLayout.listUnopenedShards(shards).isEmpty()) {
            throw new InvalidInputException("node '" + nodeId + "' holds replicas; drain it first");
        }
        if (view.countMissingCells() > 0) {
            throw new InvalidInputException(
                    "the cell of node '" + nodeId + "' may have opened in changes that a recovery"
                            + " has lost; start it or, if it has never run, repeat force-recovery with a lower --cells");
        }
        return ControlChanges.startChange(view)
                .addAllRemovedMemberIds(shards.get(0).getReplicaNodeIdsList())
                .addAllRemovedShardIds(
                        shards.stream().map(ShardAssignment::getId).toList())
                .build();
    }

    /**
     * Repeats the additions, replacements and removals of nodes that a recovery of the control shard has lost, because the other
     * cells' Raft groups have executed them, and a drained node must not get its replicas back. A removed node of the recovered cell retires
     * before it is removed, because it may be the survivor or have rejoined.
     *
     * @param lostView the view that a node had before the recovery
     */
    static ControlChange restoreMembership(ControlView view, ControlView lostView) {
        long recoveredVersion = view.getState().getRecoveredMembershipVersion();
        long lostVersion = getMembershipVersion(lostView.getState());
        if (recoveredVersion == 0 || lostVersion <= recoveredVersion) {
            return ControlChanges.NONE;
        }

        ControlChange.Builder change = ControlChanges.startChange(view).setRecoveredMembershipVersion(lostVersion);
        List<String> recoveredNodeIds = view.getReplicaNodeIds(CellLayout.CONTROL_SHARD_ID);
        List<String> removedIds = lostView.getState().getRemovedMemberIdsList();
        for (ShardAssignment lost : lostView.getState().getShardsList()) {
            ShardAssignment shard = view.getShard(lost.getId());
            if (shard.getReplicaNodeIdsCount() == 0
                    || (shard.getForming() && removedIds.containsAll(shard.getReplicaNodeIdsList()))) {
                change.addShards(lost);
            } else if (Collections.disjoint(shard.getReplicaNodeIdsList(), recoveredNodeIds)) {
                change.addShards(assignNodes(shard, listTargetIds(lost), lost.getRetiringNodeIdsList()));
            } else {
                List<String> targetIds = listTargetIds(lost);
                change.addShards(assignNodes(
                        shard,
                        targetIds,
                        shard.getReplicaNodeIdsList().stream()
                                .filter(id -> !targetIds.contains(id))
                                .toList()));
            }
        }
        for (ShardAssignment shard :
                CellLayout.listUnopenedShards(view.getState().getShardsList())) {
            if (lostView.getReplicaNodeIds(shard.getId()).isEmpty()) {
                change.addRemovedShardIds(shard.getId());
            }
        }
        for (String nodeId : removedIds) {
            if (recoveredNodeIds.contains(nodeId)) {
                change.addMembers(requireMember(view, nodeId).toBuilder().setRemovalPending(true));
            } else if (!view.getState().getRemovedMemberIdsList().contains(nodeId)) {
                change.addRemovedMemberIds(nodeId);
            }
        }
        return change.addAllMembers(lostView.getState().getMembersList()).build();
    }

    /** Returns the version up to which {@code state} includes all changes of nodes. A recovery raises the version, but not this. */
    static long getMembershipVersion(ControlState state) {
        return state.getRecoveredMembershipVersion() == 0 ? state.getVersion() : state.getRecoveredMembershipVersion();
    }

    /** Returns whether {@code change} adds a node, begins to replace one or removes one. */
    static boolean changesNodes(ControlChange change) {
        return change.getMembersCount() + change.getRemovedMemberIdsCount() > 0
                || change.getShardsList().stream().anyMatch(shard -> shard.getRetiringNodeIdsCount() > 0);
    }

    /** Adds the markets that a recovery of the control shard has lost. */
    public static ControlChange restoreMarkets(ControlView view, List<MarketAssignment> markets) {
        List<MarketAssignment> lost = markets.stream()
                .filter(market -> view.findMarket(market.getMarket().getId()) == null)
                .toList();
        return lost.isEmpty()
                ? ControlChanges.NONE
                : ControlChanges.startChange(view).addAllMarkets(lost).build();
    }

    /** Places the ancestors that a recovery has lost on every shard, so that the tree is whole and only the same markets can replace them. */
    public static ControlChange placeLostParents(ControlView view, List<MarketDefinition> parents) {
        List<MarketAssignment> markets = new ArrayList<>(view.getState().getMarketsList());
        for (MarketDefinition parent : parents) {
            if (view.findMarket(parent.getId()) == null) {
                markets.add(MarketPlacer.placeMarket(parent, markets, view.getMarketShardIds()));
            }
        }
        return restoreMarkets(view, markets);
    }

    /**
     * Completes the moves that a recovery of the control shard has lost, by assigning each market to the only shard that has it.
     *
     * @param markets what the shards held at {@code listedView}
     */
    public static ControlChange reassignMarkets(
            ControlView view, ControlView listedView, List<MarketAssignment> markets) {
        ControlChange.Builder change = ControlChanges.startChange(view);
        markets.stream()
                .collect(Collectors.groupingBy(market -> market.getMarket().getId()))
                .forEach((marketId, copies) -> {
                    MarketAssignment assigned = view.findMarket(marketId);
                    if (assigned != null
                            && Objects.equals(assigned, listedView.findMarket(marketId))
                            && !assigned.getMove().getRunning()
                            && copies.size() == 1) {
                        MarketAssignment.Builder corrected = assigned.toBuilder();
                        // A feeder's own shard decides its switches.
                        corrected
                                .getMarketBuilder()
                                .setParentId(copies.get(0).getMarket().getParentId());
                        if (copies.get(0).getShardId() != assigned.getShardId()) {
                            setShard(corrected, copies.get(0).getShardId());
                        }
                        if (!corrected.build().equals(assigned)) {
                            change.addMarkets(corrected);
                        }
                    }
                });
        return change.getMarketsCount() == 0 ? ControlChanges.NONE : change.build();
    }

    /** Assigns {@code market} to another shard, and keeps its initial one. */
    public static MarketAssignment.Builder setShard(MarketAssignment.Builder market, int shardId) {
        if (market.getInitialShardId() == 0) {
            market.setInitialShardId(market.getShardId());
        }
        return market.setShardId(shardId);
    }

    public static ControlChange resume(ControlView view, PauseReference pause) {
        return view.getState().getResumeCount() != pause.getResumeCount()
                ? ControlChanges.NONE
                : ControlChanges.startChange(view)
                        .setResumeCount(pause.getResumeCount() + 1)
                        .build();
    }

    public static ControlChange setReplacementDelay(ControlView view, ReplacementDelay delay) {
        InputBounds.checkRange("replacement delay in seconds", delay.getSeconds(), 0, MAX_REPLACEMENT_DELAY_SECONDS);
        return view.getReplacementDelay().toSeconds() == delay.getSeconds()
                ? ControlChanges.NONE
                : ControlChanges.startChange(view).setReplacementDelay(delay).build();
    }

    public static Member requireMember(ControlView view, String nodeId) {
        Member member = view.findMember(nodeId);
        if (member == null) {
            throw new InvalidInputException("node '" + nodeId + "' is not in the cluster");
        }
        return member;
    }

    /** A node with a nearly full disk or another rules version could not join, and is never replaced while it responds. */
    static boolean canTakeReplicas(NodeStatus node) {
        return node.getServing()
                && node.getDiskState() == DiskState.DISK_OK
                && node.getRulesVersion() == MarketShard.RULES_VERSION;
    }

    /** Gives all of a node's replicas to one spare, so that the cell stays three nodes. It prefers another site, then another host. */
    static ControlChange replaceNode(ControlView view, String nodeId, Predicate<String> canTakeReplicas) {
        requireMember(view, nodeId);
        List<ShardAssignment> shards = view.listShardsOfNode(nodeId).stream()
                .filter(shard -> listTargetIds(shard).contains(nodeId))
                .toList();
        if (shards.isEmpty()) {
            return ControlChanges.NONE;
        }
        if (shards.stream().anyMatch(ShardAssignment::getForming)) {
            // Its replicas are formatted with the assigned members, which must therefore not change.
            throw new InvalidInputException(
                    "node '" + nodeId
                            + "' is in a cell that has not formed yet; start its three nodes first, or remove the node, which removes that cell");
        }
        Set<String> cellHosts = listTargetIds(shards.get(0)).stream()
                .map(id -> requireMember(view, id).getHost())
                .collect(Collectors.toSet());
        Set<String> cellSites = Sites.listOtherSites(view, shards.get(0), nodeId);
        String spareId = listSpareIds(view).stream()
                .sorted(Comparator.comparing((String id) -> cellSites.contains(Sites.getSite(view, id)))
                        .thenComparing(
                                id -> cellHosts.contains(requireMember(view, id).getHost())))
                .filter(canTakeReplicas)
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        "no spare node is up with this release and free disk space to replace '" + nodeId
                                + "'; add and start one first"));
        ControlChange.Builder change = ControlChanges.startChange(view);
        shards.forEach(shard -> change.addShards(replaceReplica(shard, nodeId, spareId)));
        return change.build();
    }

    /** Unassigns the retiring nodes of {@code shard}, unless its assignment has changed meanwhile. It also completes their pending removals. */
    static ControlChange finishReplacement(ControlView view, ShardAssignment shard) {
        if (shard.getRetiringNodeIdsCount() == 0
                || !view.getShard(shard.getId()).equals(shard)) {
            return ControlChanges.NONE;
        }
        List<String> removedIds = shard.getRetiringNodeIdsList().stream()
                .filter(id ->
                        isRemovalPending(view, id) && view.listShardsOfNode(id).size() == 1)
                .toList();
        return ControlChanges.startChange(view)
                .addShards(assignNodes(shard, listTargetIds(shard), List.of()))
                .addAllRemovedMemberIds(removedIds)
                .setRecoveredMembershipVersion(view.getState().getRecoveredMembershipVersion())
                .build();
    }

    static ControlChange announceOpening(ControlView view, int shardId) {
        ShardAssignment shard = view.getShard(shardId);
        return shard.getForming() && !shard.getOpening()
                ? ControlChanges.startChange(view)
                        .addShards(shard.toBuilder().setOpening(true))
                        .build()
                : ControlChanges.NONE;
    }

    /** Opens a new shard to markets and clients, unless the parameters have changed since it received them. */
    static ControlChange finishForming(ControlView view, int shardId, MarketParameters appliedParameters) {
        ShardAssignment shard = view.getShard(shardId);
        return shard.getOpening() && view.getParameters().equals(appliedParameters)
                ? ControlChanges.startChange(view)
                        .addShards(shard.toBuilder().clearForming().clearOpening())
                        .build()
                : ControlChanges.NONE;
    }

    /** Returns the membership that the shard's Raft group should reach. */
    static List<String> listTargetIds(ShardAssignment shard) {
        return shard.getReplicaNodeIdsList().stream()
                .filter(id -> !shard.getRetiringNodeIdsList().contains(id))
                .toList();
    }

    /** A retiring node counts, so it can take its replicas back if its replacement dies. */
    static List<String> listSpareIds(ControlView view) {
        Set<String> assignedIds = new HashSet<>();
        view.getState().getShardsList().forEach(shard -> assignedIds.addAll(listTargetIds(shard)));
        return view.getNodeIds().stream()
                .filter(id -> !assignedIds.contains(id) && !isRemovalPending(view, id))
                .toList();
    }

    private static boolean isRemovalPending(ControlView view, String nodeId) {
        Member member = view.findMember(nodeId);
        return member != null && member.getRemovalPending();
    }

    private static ShardAssignment replaceReplica(ShardAssignment shard, String nodeId, String spareId) {
        List<String> targetIds = listTargetIds(shard).stream()
                .map(id -> id.equals(nodeId) ? spareId : id)
                .toList();
        return assignNodes(
                shard,
                targetIds,
                shard.getReplicaNodeIdsList().stream()
                        .filter(id -> !targetIds.contains(id))
                        .toList());
    }

    private static ShardAssignment assignNodes(
            ShardAssignment shard, List<String> targetIds, List<String> retiringIds) {
        return shard.toBuilder()
                .clearReplicaNodeIds()
                .addAllReplicaNodeIds(targetIds)
                .addAllReplicaNodeIds(retiringIds)
                .clearRetiringNodeIds()
                .addAllRetiringNodeIds(retiringIds)
                .build();
    }

    private static void checkMember(Member member) {
        if (!InternetDomainName.isValid(member.getId())) {
            throw new InvalidInputException("node id '" + member.getId() + "' is not a valid DNS name");
        }
        MemberAddresses.checkHost(member.getHost());
        for (int port : List.of(member.getHttpPort(), member.getGrpcPort(), member.getPeerPort())) {
            InputBounds.checkRange("port of " + member.getId(), port, 1, MemberAddresses.MAX_PORT);
        }
    }
}
