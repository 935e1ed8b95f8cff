package org.gridmarket.control;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.ShardAssignment;

/** The rules that keep each shard's replicas in three sites. Either every node of a cluster has a site, or none has. */
public final class Sites {
    /** Ends a problem that lasts until a spare is available, so no command waits for its end. */
    static final String MISSING_SITE = ", and would stop with it; add or start a spare in another site";

    private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._-]{0,62}");

    private Sites() {}

    /** Throws if a site's name is malformed, or if only some of {@code members} have a site. */
    public static void checkSites(Collection<Member> members) {
        if (members.stream().allMatch(member -> member.getSite().isEmpty())) {
            return;
        }
        for (Member member : members) {
            if (member.getSite().isEmpty()) {
                throw new InvalidInputException(
                        "node '" + member.getId() + "' has no site; either every node has a site, or none has");
            }
            if (!NAME.matcher(member.getSite()).matches()) {
                throw new InvalidInputException("site '" + member.getSite() + "' of node '" + member.getId()
                        + "' must be 1 to 63 lower-case letters, digits, '.', '_' or '-'");
            }
        }
    }

    public static ControlChange setSites(ControlView view, Map<String, String> sitesByNodeId) {
        sitesByNodeId.keySet().forEach(nodeId -> MembershipChanges.requireMember(view, nodeId));
        List<Member> members = new ArrayList<>();
        ControlChange.Builder change = ControlChanges.startChange(view);
        for (Member member : view.getState().getMembersList()) {
            Member changed = member.toBuilder()
                    .setSite(sitesByNodeId.getOrDefault(member.getId(), member.getSite()))
                    .build();
            members.add(changed);
            if (!changed.equals(member)) {
                change.addMembers(changed);
            }
        }
        checkSites(members);
        return change.getMembersCount() == 0 ? ControlChanges.NONE : change.build();
    }

    /** Returns the problem of a shard that has two replicas in one site. */
    static Optional<String> describeProblem(ControlView view, ShardAssignment shard) {
        return findSharedSite(view, shard).map(site -> "it has a majority in site '" + site + "'" + MISSING_SITE);
    }

    /** Returns the sites of the replicas that {@code shard} should have, except that of {@code excludedNodeId}. */
    static Set<String> listOtherSites(ControlView view, ShardAssignment shard, String excludedNodeId) {
        return MembershipChanges.listTargetIds(shard).stream()
                .filter(nodeId -> !nodeId.equals(excludedNodeId))
                .map(nodeId -> getSite(view, nodeId))
                .collect(Collectors.toSet());
    }

    /** Returns the spares that could give {@code shard} one more site. */
    static List<String> listSpreadingSpareIds(ControlView view, ShardAssignment shard) {
        if (findSharedSite(view, shard).isEmpty()) {
            return List.of();
        }
        Set<String> sites = listOtherSites(view, shard, "");
        return MembershipChanges.listSpareIds(view).stream()
                .filter(nodeId -> !sites.contains(getSite(view, nodeId)))
                .toList();
    }

    /** Replaces the newest of a cell's nodes that share a site, unless the cell has changed since {@code shard} was read. */
    static ControlChange spreadCell(ControlView view, ShardAssignment shard, Predicate<String> canTakeReplicas) {
        List<String> spareIds = listSpreadingSpareIds(view, shard).stream()
                .filter(canTakeReplicas)
                .toList();
        if (spareIds.isEmpty() || !view.getShard(shard.getId()).equals(shard)) {
            return ControlChanges.NONE;
        }
        String sharedSite = findSharedSite(view, shard).orElseThrow();
        String nodeId = shard.getReplicaNodeIdsList().stream()
                .filter(id -> getSite(view, id).equals(sharedSite))
                .max(Comparator.comparing(view.getNodeIds()::indexOf))
                .orElseThrow();
        boolean isSettled = view.listShardsOfNode(nodeId).stream()
                .allMatch(held -> held.getRetiringNodeIdsCount() == 0 && !held.getForming());
        return isSettled ? MembershipChanges.replaceNode(view, nodeId, spareIds::contains) : ControlChanges.NONE;
    }

    /** Plans a drain. Unlike a failure, it may not leave a cell in fewer sites. */
    static ControlChange drainNode(ControlView view, String nodeId, Predicate<String> canTakeReplicas) {
        ControlChange change = MembershipChanges.replaceNode(view, nodeId, canTakeReplicas);
        for (ShardAssignment shard : change.getShardsList()) {
            if (listOtherSites(view, shard, "").size()
                    < listOtherSites(view, view.getShard(shard.getId()), "").size()) {
                throw new InvalidInputException("draining '" + nodeId + "' would leave its cell in fewer than "
                        + CellLayout.CELL_SIZE + " sites; add and start a spare in site '" + getSite(view, nodeId)
                        + "' first");
            }
        }
        return change;
    }

    static String getSite(ControlView view, String nodeId) {
        Member member = view.findMember(nodeId);
        return member == null ? "" : member.getSite();
    }

    private static Optional<String> findSharedSite(ControlView view, ShardAssignment shard) {
        return MembershipChanges.listTargetIds(shard).stream()
                .filter(nodeId -> listOtherSites(view, shard, nodeId).contains(getSite(view, nodeId)))
                .map(nodeId -> getSite(view, nodeId))
                .filter(site -> !site.isEmpty())
                .findFirst();
    }
}
