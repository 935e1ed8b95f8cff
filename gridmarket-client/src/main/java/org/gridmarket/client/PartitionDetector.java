package org.gridmarket.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a gateway is cut off from a leader that this client reaches. It is not thread-safe.
 *
 * <p>A shard that a gateway cannot reach may have no leader. Leaving the gateway would then gain nothing, and all clients
 * would open direct streams to the healthy cells at once. So the client asks the shard's replicas itself.
 */
final class PartitionDetector {
    /** A gateway that reaches a leader finds it within this time, which is over two probe intervals. */
    private static final long MIN_CLAIM_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Routing routing;
    private final String token;
    private final Map<Integer, Long> reportNanosByShardId = new HashMap<>();
    private final Map<Integer, Long> claimNanosByShardId = new HashMap<>();

    PartitionDetector(Routing routing, String token) {
        this.routing = routing;
        this.token = token;
    }

    /** Records a gateway's response, and returns whether it lists a shard whose leader the gateway should have found. */
    boolean recordUnreachableShards(List<Integer> shardIds, long nowNanos) {
        reportNanosByShardId.keySet().retainAll(shardIds);
        claimNanosByShardId.keySet().retainAll(shardIds);
        shardIds.forEach(shardId -> reportNanosByShardId.putIfAbsent(shardId, nowNanos));
        return claimNanosByShardId.values().stream().anyMatch(nanos -> nowNanos - nanos > MIN_CLAIM_AGE_NANOS);
    }

    /** Searches for the leaders of the reported shards, and records when each is first found. */
    void probeLeaders(long nowNanos) {
        reportNanosByShardId.forEach((shardId, reportNanos) -> {
            ShardLeader leader = routing.getLeader(shardId);
            if (leader.hasClaimAfter(reportNanos)) {
                claimNanosByShardId.putIfAbsent(shardId, nowNanos);
            } else {
                // The gateway stream reports a rejected token.
                leader.search(token, rejection -> {});
            }
        });
    }
}
