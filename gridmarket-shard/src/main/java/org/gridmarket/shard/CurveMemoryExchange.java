package org.gridmarket.shard;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.v1.log.PeerMessage;
import org.gridmarket.shard.clock.TimeSource;

/**
 * Tells the nodes that admit operations for this node's markets how much memory it has, in all and for each market's copy of the supply curves,
 * and keeps the other nodes' reports. A silent node's report stays while the node has such markets, because it will return with the same heap.
 * It is thread-safe.
 */
final class CurveMemoryExchange {
    static final long MAX_REPORT_AGE_MILLIS = 10_000;

    private final ShardRouting routing;
    private final PeerSender sender;
    private final TimeSource time;
    private final Map<String, Report> reportsByNodeId = new ConcurrentHashMap<>();

    private record Report(long bytesPerMarket, long limitBytes, long monotonicMillis) {}

    CurveMemoryExchange(ShardRouting routing, PeerSender sender, TimeSource time) {
        this.routing = routing;
        this.sender = sender;
        this.time = time;
    }

    /** Sends a report to each node of {@code shardIds} and of the shards that hold their markets' ancestors. */
    void sendReports(Collection<Integer> shardIds, long bytesPerMarket, long limitBytes) {
        PeerMessage report = PeerMessage.newBuilder()
                .setCurveBytesPerMarket(bytesPerMarket)
                .setMemoryLimitBytes(limitBytes)
                .build();
        addAncestorShardIds(shardIds).stream()
                .flatMap(shardId -> routing.getReplicaNodeIds(shardId).stream())
                .distinct()
                .forEach(nodeId -> sender.send(nodeId, report));
    }

    void recordReport(String nodeId, long bytesPerMarket, long limitBytes) {
        reportsByNodeId.put(nodeId, new Report(bytesPerMarket, limitBytes, time.getMonotonicMillis()));
    }

    /** Returns the least of {@code ownBytesPerMarket} and the reports for the markets of {@code shardIds} and their descendants. */
    long getMinBytesPerMarket(Collection<Integer> shardIds, long ownBytesPerMarket) {
        long nowMillis = time.getMonotonicMillis();
        reportsByNodeId
                .entrySet()
                .removeIf(entry -> nowMillis - entry.getValue().monotonicMillis() >= MAX_REPORT_AGE_MILLIS
                        && Collections.disjoint(shardIds, addAncestorShardIds(listShardIds(entry.getKey()))));
        return reportsByNodeId.values().stream()
                .mapToLong(Report::bytesPerMarket)
                .reduce(ownBytesPerMarket, Math::min);
    }

    private List<Integer> listShardIds(String nodeId) {
        return routing.listShardIds().stream()
                .filter(shardId -> routing.getReplicaNodeIds(shardId).contains(nodeId))
                .toList();
    }

    /** Returns the least limit that any of {@code nodeIds} has last reported. A node of an earlier release reports none. */
    long getMinLimitBytes(Stream<String> nodeIds) {
        return nodeIds.flatMap(nodeId -> Stream.ofNullable(reportsByNodeId.get(nodeId)))
                .mapToLong(Report::limitBytes)
                .filter(limitBytes -> limitBytes > 0)
                .reduce(Long.MAX_VALUE, Math::min);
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
