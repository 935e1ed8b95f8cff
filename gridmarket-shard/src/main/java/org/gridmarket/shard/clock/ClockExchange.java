package org.gridmarket.shard.clock;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.gridmarket.protocol.v1.log.ClockReading;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges clock readings with a few peers, whatever the size of the cluster. */
public final class ClockExchange {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClockExchange.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final MarketClock clock;
    private final TimeSource time;
    private final NodeTransport transport;
    private final ClockTopology topology;
    private final BooleanSupplier isSoleReplica;
    private volatile long lastResponseMillis;

    /** Starts to answer the peers' requests. */
    public ClockExchange(
            MarketClock clock,
            TimeSource time,
            NodeTransport transport,
            ClockTopology topology,
            BooleanSupplier isSoleReplica) {
        this.clock = clock;
        this.time = time;
        this.transport = transport;
        this.topology = topology;
        this.isSoleReplica = isSoleReplica;
        lastResponseMillis = time.getMonotonicMillis();
        transport.setRequestHandler(ChannelType.SHARD, (senderId, payload) -> {
            clock.observeRequest(ClockReading.parseFrom(payload));
            return CompletableFuture.completedFuture(clock.createReading().toByteString());
        });
    }

    /** Sends one request to each peer, without blocking. */
    public void pollPeers() {
        pollNodes(clock.selectPeers(topology, transport.getNodeId(), isSoleReplica));
    }

    /** Sends one request to each of {@code peerIds}, without blocking. */
    @SuppressWarnings("FutureReturnValueIgnored") // A peer that does not answer contributes no sample.
    public void pollNodes(List<String> peerIds) {
        for (String peerId : peerIds) {
            long sentMillis = time.getMonotonicMillis();
            ByteString request = clock.createReading().toByteString();
            if (peerId.equals(transport.getNodeId())) {
                receiveResponse(peerId, request, sentMillis);
            } else {
                transport
                        .sendRequest(peerId, ChannelType.SHARD, request, TIMEOUT)
                        .thenAccept(response -> receiveResponse(peerId, response, sentMillis));
            }
        }
    }

    /** Lets the node confirm its own clock, unless a peer has responded within {@link #TIMEOUT}, or still may. */
    public void pollSelfIfIsolated() {
        if (time.getMonotonicMillis() - lastResponseMillis >= TIMEOUT.toMillis()) {
            pollNodes(List.of(transport.getNodeId()));
        }
    }

    private void receiveResponse(String peerId, ByteString response, long sentMillis) {
        lastResponseMillis = time.getMonotonicMillis();
        try {
            clock.observeResponse(peerId, ClockReading.parseFrom(response), time.getMonotonicMillis() - sentMillis);
        } catch (InvalidProtocolBufferException exception) {
            LOGGER.warn("Node {} sent a malformed clock reading", peerId, exception);
        }
    }

    /**
     * Returns the nodes at geometrically growing distances along the list, so that a reading reaches all nodes in few
     * steps. The only node of a cluster is its own peer.
     */
    static List<String> selectPeers(List<String> nodeIds, String ownId) {
        int count = nodeIds.size();
        if (count <= 1) {
            return nodeIds;
        }
        int ownIndex = nodeIds.indexOf(ownId);
        int ratio = (int) Math.max(2, Math.round(Math.pow(count, 0.25)));
        return IntStream.of(1, ratio, ratio * ratio, ratio * ratio * ratio + 1, 3)
                .mapToObj(distance -> nodeIds.get((ownIndex + distance) % count))
                .filter(nodeId -> !nodeId.equals(ownId))
                .distinct()
                .limit(4)
                .toList();
    }
}
