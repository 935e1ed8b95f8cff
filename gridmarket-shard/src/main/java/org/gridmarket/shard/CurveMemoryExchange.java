package org.gridmarket.shard;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.v1.log.PeerMessage;
import org.gridmarket.shard.clock.TimeSource;

/**
 * Tells the nodes that can admit supply for this node's markets how much memory each market has for its copy of the supply curves, and
 * keeps the other nodes' reports. It is thread-safe.
 */
final class CurveMemoryExchange {
    static final long MAX_REPORT_AGE_MILLIS = 10_000;

    private final ShardRouting routing;
    private final PeerSender sender;
    private final TimeSource time;
    private final Map<String, Report> reportsByNodeId = new ConcurrentHashMap<>();

    private record Report(long bytesPerMarket, long monotonicMillis) {}

    CurveMemoryExchange(ShardRouting routing, PeerSender sender, TimeSource time) {
        this.routing = routing;
        this.sender = sender;
        this.time = time;
    }

    /** Sends {@code bytesPerMarket} to each node of {@code shardIds} and of the shards that hold their markets' ancestors. */
    void sendReports(Collection<Integer> shardIds, long bytesPerMarket) {
        PeerMessage report =
                PeerMessage.newBuilder().setCurveBytesPerMarket(bytesPerMarket).build();
        addAncestorShardIds(shardIds).stream()
                .flatMap(shardId -> routing.getReplicaNodeIds(shardId).stream())
                .distinct()
                .forEach(nodeId -> sender.send(nodeId, report));
    }

    void recordReport(String nodeId, long bytesPerMarket) {
        reportsByNodeId.put(nodeId, new Report(bytesPerMarket, time.getMonotonicMillis()));
    }

    /** Returns the least of {@code ownBytesPerMarket} and the recent reports. */
    long getMinBytesPerMarket(long ownBytesPerMarket) {
        long nowMillis = time.getMonotonicMillis();
        return reportsByNodeId.values().stream()
                .filter(report -> nowMillis - report.monotonicMillis() < MAX_REPORT_AGE_MILLIS)
                .mapToLong(Report::bytesPerMarket)
                .reduce(ownBytesPerMarket, Math::min);
    }

    private Set<Integer> addAncestorShardIds(Collection<Integer> shardIds) {
        Set<Integer> foundIds = new HashSet<>(shardIds);
        Deque<Integer> unvisitedIds = new ArrayDeque<>(foundIds);
        while (!unvisitedIds.isEmpty()) {
            for (MarketAssignment assignment : routing.listMarkets(unvisitedIds.remove())) {
                int parentShardId = routing.findShardId(assignment.getMarket().getParentId());
                if (parentShardId != ShardRouting.NO_SHARD && foundIds.add(parentShardId)) {
                    unvisitedIds.add(parentShardId);
                }
            }
        }
        return foundIds;
    }
}
