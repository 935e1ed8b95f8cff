package org.gridmarket.client;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Chooses between a gateway and direct streams, from a token's command rate. It is not thread-safe.
 *
 * <p>Direct streams cost the cluster two messages for each shard and round. A gateway saves those, and costs a second
 * pass over each command instead. See journal/gateways.md.
 */
final class PathPolicy {

    private static final double MIN_DIRECT_RATE_PER_SHARD = 800;
    private static final double MAX_GATEWAY_RATE_PER_SHARD = 400;

    /** Beyond this, each gateway would hold about as many streams as its clients, unless the gateways are few and dedicated. */
    private static final int MAX_SHARED_GATEWAY_COUNT = 48;

    private static final double RISE_SECONDS = 0.25;
    private static final double FALL_SECONDS = 5;
    private static final long MIN_FAILURE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final ClientOptions.Path path;
    private double commandsPerSecond;
    private long commandCount;
    private long sampleNanos;
    private long backoffEndNanos;

    PathPolicy(ClientOptions.Path path, long nowNanos) {
        this.path = path;
        sampleNanos = nowNanos;
        backoffEndNanos = nowNanos;
    }

    void countCommand() {
        commandCount++;
    }

    void recordGatewayFailure(long nowNanos) {
        backoffEndNanos = nowNanos
                + ThreadLocalRandom.current().nextLong(MIN_FAILURE_BACKOFF_NANOS, 2 * MIN_FAILURE_BACKOFF_NANOS);
    }

    /** Samples the rate, and returns whether the token should use a gateway from now on. */
    boolean prefersGateway(RoutingTable table, boolean usesGateway, long nowNanos) {
        double seconds = Math.max(1, nowNanos - sampleNanos) / 1e9;
        double rate = commandCount / seconds;
        commandsPerSecond +=
                (rate - commandsPerSecond) * Math.min(1, seconds / (usesGateway ? RISE_SECONDS : FALL_SECONDS));
        commandCount = 0;
        sampleNanos = nowNanos;
        int shardCount = table.shards().size();
        if (path == ClientOptions.Path.DIRECT || shardCount == 0 || nowNanos - backoffEndNanos < 0) {
            return false;
        }
        double maxRate = shardCount * (usesGateway ? MIN_DIRECT_RATE_PER_SHARD : MAX_GATEWAY_RATE_PER_SHARD);
        return path == ClientOptions.Path.GATEWAY
                || (shardCount > 1
                        && commandsPerSecond < maxRate
                        && (shardCount <= MAX_SHARED_GATEWAY_COUNT
                                || table.listGatewayAddresses().size()
                                        < table.nodes().size()));
    }
}
