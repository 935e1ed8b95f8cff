package org.gridmarket.shard.clock;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The wall clocks that decide one node's market time. They are those of its cell, because at most one replica of a shard has a wrong
 * clock. Clocks of one site may share a time server, so together they have one vote.
 *
 * @param votesByNodeId the name of each voter's vote, which is its site or its id
 */
public record ClockVoters(String ownId, Map<String, String> votesByNodeId) {
    private static final int MIN_VOTE_COUNT = 3;

    /** Selects the voters of {@code ownId}. If a forced recovery has made it a sole replica, it also compares with other cells. */
    public static ClockVoters select(ClockTopology topology, String ownId, boolean isSoleReplica) {
        Set<String> nodeIds = new LinkedHashSet<>(topology.getCellNodeIds(ownId));
        if (isSoleReplica || nodeIds.size() < MIN_VOTE_COUNT) {
            nodeIds.add(ownId);
            nodeIds.addAll(ClockExchange.selectPeers(topology.getNodeIds(), ownId));
        }
        // A site that holds a majority of the replicas must be able to confirm the time alone.
        boolean votesBySite = !isSoleReplica
                && nodeIds.stream()
                                .limit(MIN_VOTE_COUNT)
                                .map(topology::getSite)
                                .distinct()
                                .count()
                        == MIN_VOTE_COUNT;
        return new ClockVoters(
                ownId,
                nodeIds.stream()
                        .collect(Collectors.toUnmodifiableMap(
                                Function.identity(), id -> votesBySite ? topology.getSite(id) : id)));
    }

    /** Returns the nodes to poll. The only node of a cluster is its own peer. */
    List<String> listPeerIds() {
        List<String> peerIds =
                votesByNodeId.keySet().stream().filter(id -> !id.equals(ownId)).toList();
        return peerIds.isEmpty() ? List.of(ownId) : peerIds;
    }

    /**
     * Returns the sorted offsets of the votes. A site votes with its earliest clock.
     *
     * @param offsetsByPeerId has {@link #ownId} if the node has confirmed its own clock, which counts as a further vote
     */
    long[] collectVotes(long ownOffsetMillis, Map<String, Long> offsetsByPeerId) {
        Map<String, Long> offsetsByVote = new HashMap<>();
        votesByNodeId.forEach((nodeId, vote) -> {
            Long offsetMillis = nodeId.equals(ownId) ? Long.valueOf(ownOffsetMillis) : offsetsByPeerId.get(nodeId);
            if (offsetMillis != null) {
                offsetsByVote.merge(vote, offsetMillis, Math::min);
            }
        });
        return Stream.concat(offsetsByVote.values().stream(), Stream.ofNullable(offsetsByPeerId.get(ownId)))
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
    }
}
