package org.gridmarket.client;

import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.gridmarket.protocol.v1.GetLeaderRequest;
import org.gridmarket.protocol.v1.GetLeaderResponse;
import org.gridmarket.protocol.v1.TradingServiceGrpc;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the leader of one shard. A search asks each replica independently and believes a node that names itself, so a
 * paused or partitioned replica delays nothing. While the client has no connection to the leader, a follower forwards its calls.
 */
final class ShardLeader implements Target {
    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(75);

    // A leader that closes its connection or redirects usually has a successor within tens of milliseconds.
    private static final long FAST_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
    private static final long FAST_SEARCH_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    // The longer an outage lasts, the more the nodes need their CPU for elections and replay instead of probes.
    private static final long MAX_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int OUTAGE_TO_INTERVAL_RATIO = 16;

    // Votes queue behind the probes of all clients on a busy event loop, so a slow answer delays the next probe.
    private static final int INTERVAL_TO_RESPONSE_TIME_RATIO = 3;
    private static final long MAX_CONGESTION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A search that follows the last one by more than this time belongs to another outage. */
    private static final long MAX_SEARCH_GAP_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** While a leader is sought, the replicas themselves may have changed. */
    private static final Duration MAX_TABLE_AGE = Duration.ofSeconds(1);

    /** A deposed leader stops its claims within this time. A later claim of an older term is from a restored cluster. */
    private static final long OLDER_TERM_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** By then a dead leader's followers no longer name it, and a client has connected to a new one. */
    private static final long FORWARDING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A forwarder is silent once more consecutive claims than this have come through the other follower. */
    private static final int MAX_OTHER_FORWARDER_CLAIM_COUNT = 3;

    private record Probe(
            String token, RoutingTable.Node node, @Nullable String forwarderAddress) {}

    private final Routing routing;
    private final int shardId;
    private final Set<Probe> recentProbes = ConcurrentHashMap.newKeySet();
    private volatile @Nullable String leaderAddress;

    /** The follower through which the leader's last claim came, or null if it came directly. */
    private volatile @Nullable String forwarderAddress;

    private volatile long failureNanos = System.nanoTime() - FAST_SEARCH_NANOS;
    private long claimNanos = System.nanoTime() - PROBE_TIMEOUT_NANOS;
    private long confirmationNanos = claimNanos;
    private long lastSearchNanos = claimNanos;
    private volatile long outageStartNanos;
    private long leaderTerm;
    private int otherForwarderClaimCount;

    ShardLeader(Routing routing, int shardId) {
        this.routing = routing;
        this.shardId = shardId;
        RoutingTable table = routing.getTable();
        RoutingTable.Shard shard = table.shards().get(shardId);
        RoutingTable.Node hint = shard == null ? null : table.nodes().get(shard.leaderHint());
        leaderAddress = hint == null ? null : hint.grpcAddress();
    }

    @Override
    public @Nullable String findAddress() {
        String address = leaderAddress;
        return address == null ? null : selectRoute(address, forwarderAddress);
    }

    private String selectRoute(String address, @Nullable String forwarder) {
        return forwarder == null || routing.getConnections().isConnected(address)
                ? address
                : Connections.formatForwardedAddress(address, forwarder);
    }

    @Override
    public synchronized void reportFailure(String address) {
        if (address.equals(findAddress())) {
            leaderAddress = null;
            failureNanos = System.nanoTime();
        }
    }

    @Override
    public void search(String token, Consumer<Status> onRejection) {
        recordSearch(System.nanoTime());
        routing.refreshIfOlderThan(MAX_TABLE_AGE, token);
        RoutingTable table = routing.getTable();
        RoutingTable.Shard shard = table.shards().get(shardId);
        for (String nodeId : shard == null ? List.<String>of() : shard.replicaNodeIds()) {
            RoutingTable.Node node = table.nodes().get(nodeId);
            if (node != null) {
                sendProbe(new Probe(token, node, null), onRejection);
            }
        }
    }

    /**
     * Returns whether, after {@code nanos}, the present leader has named itself and another replica has named it too. An
     * isolated leader names itself for longer than an election takes.
     */
    synchronized boolean hasClaimAfter(long nanos) {
        return leaderAddress != null && claimNanos - nanos > 0 && confirmationNanos - nanos > 0;
    }

    @Override
    public String toString() {
        return "the leader of shard " + shardId;
    }

    private void sendProbe(Probe probe, Consumer<Status> onRejection) {
        if (!recentProbes.add(probe)) {
            return;
        }
        Connections connections = routing.getConnections();
        String address = selectRoute(probe.node().grpcAddress(), probe.forwarderAddress());
        GetLeaderRequest request =
                GetLeaderRequest.newBuilder().setShardId(shardId).build();
        // A handshake's time says nothing about the next probe's.
        boolean isConnected = connections.isConnected(address);
        long startNanos = System.nanoTime();
        connections.callUnary(
                address,
                new UnaryRequest<>(probe.token(), TradingServiceGrpc.getGetLeaderMethod(), request),
                PROBE_TIMEOUT_NANOS,
                response -> {
                    expireProbe(
                            probe,
                            response.getTerm() == 0
                                    && response.getLeaderNodeId()
                                            .equals(probe.node().id()),
                            isConnected ? System.nanoTime() - startNanos : 0);
                    adoptClaim(probe, response);
                    recordConfirmation(probe.node(), response);
                    probeThroughFollower(probe, response.getLeaderNodeId(), onRejection);
                },
                status -> {
                    expireProbe(probe, /* isElected= */ false, /* responseNanos= */ 0);
                    if (status.getCode() == Status.Code.UNAUTHENTICATED) {
                        onRejection.accept(status);
                    } else if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
                        connections.abandonConnection(address);
                    }
                });
    }

    private void probeThroughFollower(Probe answered, String leaderId, Consumer<Status> onRejection) {
        RoutingTable.Node leader = routing.getTable().nodes().get(leaderId);
        if (leader != null
                && answered.forwarderAddress() == null
                && (forwarderAddress != null || System.nanoTime() - outageStartNanos > FORWARDING_DELAY_NANOS)
                && !routing.getConnections().isConnected(leader.grpcAddress())) {
            sendProbe(new Probe(answered.token(), leader, answered.node().grpcAddress()), onRejection);
        }
    }

    private synchronized void recordSearch(long nowNanos) {
        if (nowNanos - lastSearchNanos > MAX_SEARCH_GAP_NANOS) {
            outageStartNanos = nowNanos;
        }
        lastSearchNanos = nowNanos;
    }

    /**
     * Returns the wait between two probes of one replica, after a search of {@code outageNanos} has found no leader.
     *
     * @param isElected whether the replica has won the election, and serves once it has applied its log
     */
    static long computeProbeIntervalNanos(long outageNanos, boolean isElected) {
        return Math.max(
                isElected ? FAST_PROBE_INTERVAL_NANOS : PROBE_INTERVAL_NANOS,
                Math.min(MAX_PROBE_INTERVAL_NANOS, outageNanos / OUTAGE_TO_INTERVAL_RATIO));
    }

    private void expireProbe(Probe probe, boolean isElected, long responseNanos) {
        long nowNanos = System.nanoTime();
        long intervalNanos = nowNanos - failureNanos < FAST_SEARCH_NANOS
                ? FAST_PROBE_INTERVAL_NANOS
                : computeProbeIntervalNanos(nowNanos - outageStartNanos, isElected);
        long congestionNanos = Math.min(MAX_CONGESTION_DELAY_NANOS, INTERVAL_TO_RESPONSE_TIME_RATIO * responseNanos);
        routing.getConnections().schedule(() -> recentProbes.remove(probe), Math.max(intervalNanos, congestionNanos));
    }

    private synchronized void recordConfirmation(RoutingTable.Node node, GetLeaderResponse response) {
        RoutingTable table = routing.getTable();
        RoutingTable.Shard shard = table.shards().get(shardId);
        RoutingTable.Node namedNode = table.nodes().get(response.getLeaderNodeId());
        boolean isOnlyReplica = shard != null && shard.replicaNodeIds().size() == 1;
        if (namedNode != null
                && namedNode.grpcAddress().equals(leaderAddress)
                && (isOnlyReplica || !namedNode.id().equals(node.id()))) {
            confirmationNanos = System.nanoTime();
        }
    }

    private synchronized void adoptClaim(Probe probe, GetLeaderResponse response) {
        RoutingTable.Node node = probe.node();
        if (response.getTerm() == 0) {
            // An elected replica names itself before it has applied its log, and would refuse every call until then.
            return;
        }
        boolean acceptsOlderTerm = leaderAddress == null && System.nanoTime() - failureNanos > OLDER_TERM_DELAY_NANOS;
        if (response.getLeaderNodeId().equals(node.id()) && (response.getTerm() >= leaderTerm || acceptsOlderTerm)) {
            claimNanos = System.nanoTime();
            outageStartNanos = claimNanos;
            adoptForwarder(probe.forwarderAddress());
            leaderAddress = node.grpcAddress();
            leaderTerm = response.getTerm();
        }
    }

    /** Both followers forward probes, and each change of route reopens the streams, so only a silent forwarder is replaced. */
    private void adoptForwarder(@Nullable String address) {
        if (leaderAddress == null
                || forwarderAddress == null
                || address == null
                || address.equals(forwarderAddress)
                || ++otherForwarderClaimCount > MAX_OTHER_FORWARDER_CLAIM_COUNT) {
            forwarderAddress = address;
            otherForwarderClaimCount = 0;
        }
    }
}
