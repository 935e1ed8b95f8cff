package org.gridmarket.shard.clock;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.protocol.v1.log.ClockReading;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges clock readings with a few peers, whatever the size of the cluster. */
public final class ClockExchange {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClockExchange.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MEASUREMENT_TIMEOUT = Duration.ofSeconds(1);

    private final MarketClock clock;
    private final TimeSource time;
    private final NodeTransport transport;
    private final ClockTopology topology;
    private final BooleanSupplier isSoleReplica;
    private final SuspensionDetector suspensions;
    private final long processId = new SecureRandom().nextLong();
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
        suspensions = new SuspensionDetector(time);
        lastResponseMillis = time.getMonotonicMillis();
        transport.setRequestHandler(ChannelType.SHARD, (senderId, payload) -> {
            clock.observeRequest(ClockReading.parseFrom(payload));
            return CompletableFuture.completedFuture(createReading());
        });
    }

    /** Sends one request to each of the clock's peers and to the other nodes of the cell, without blocking. */
    public void pollPeers() {
        String ownId = transport.getNodeId();
        pollNodes(Stream.concat(
                        clock.selectPeers(topology, ownId, isSoleReplica).stream(),
                        topology.getCellNodeIds(ownId).stream().filter(id -> !id.equals(ownId)))
                .distinct()
                .toList());
    }

    /** Sends one request to each of {@code peerIds}, without blocking. */
    @SuppressWarnings("FutureReturnValueIgnored") // A peer that does not answer contributes no sample.
    public void pollNodes(List<String> peerIds) {
        for (String peerId : peerIds) {
            long sentMillis = time.getMonotonicMillis();
            if (peerId.equals(transport.getNodeId())) {
                receiveReading(peerId, clock.createReading(), sentMillis);
            } else {
                requestReading(peerId, TIMEOUT)
                        .thenAccept(response -> receiveReading(peerId, response.reading(), sentMillis));
            }
        }
    }

    /** Returns the time that this machine's monotonic clock is known to have missed. */
    public long getSuspendedMillis() {
        return suspensions.getSuspendedMillis();
    }

    /**
     * Completes once {@link #getSuspendedMillis} includes every suspension between {@code sinceStampMillis} and the call. One of the
     * {@code memberIds} suffices: if this machine was suspended while a majority ran, both others ran.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The result has the outcome.
    public CompletableFuture<?> measureSuspensions(List<String> memberIds, long sinceStampMillis) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        CompletableFuture<?>[] requests = memberIds.stream()
                .filter(id -> !id.equals(transport.getNodeId()))
                .map(id -> requestReading(id, MEASUREMENT_TIMEOUT)
                        .thenApply(response ->
                                response.comparedSinceMillis() <= sinceStampMillis && result.complete(true)))
                .toArray(CompletableFuture<?>[]::new);
        if (requests.length == 0) {
            result.complete(true);
        }
        CompletableFuture.allOf(requests).whenComplete((ignored, failure) -> {
            if (!result.isDone()) {
                result.completeExceptionally(
                        new IOException("none of " + memberIds + " has confirmed the monotonic clock", failure));
            }
        });
        return result;
    }

    private record Response(ClockReading reading, long comparedSinceMillis) {}

    private CompletableFuture<Response> requestReading(String peerId, Duration timeout) {
        long sentStampMillis = suspensions.getStampMillis();
        return transport
                .sendRequest(peerId, ChannelType.SHARD, createReading(), timeout)
                .thenApply(payload -> {
                    try {
                        ClockReading reading = ClockReading.parseFrom(payload);
                        return new Response(reading, suspensions.observePeer(peerId, reading, sentStampMillis));
                    } catch (InvalidProtocolBufferException exception) {
                        LOGGER.warn("Node {} sent a malformed clock reading", peerId, exception);
                        throw new UncheckedIOException(exception);
                    }
                });
    }

    private ByteString createReading() {
        return clock.createReading().toBuilder()
                .setMonotonicMillis(time.getMonotonicMillis())
                .setProcessId(processId)
                .build()
                .toByteString();
    }

    /** Lets the node confirm its own clock, unless a peer has responded within {@link #TIMEOUT}, or still may. */
    public void pollSelfIfIsolated() {
        if (time.getMonotonicMillis() - lastResponseMillis >= TIMEOUT.toMillis()) {
            pollNodes(List.of(transport.getNodeId()));
        }
    }

    private void receiveReading(String peerId, ClockReading reading, long sentMillis) {
        lastResponseMillis = time.getMonotonicMillis();
        clock.observeResponse(peerId, reading, time.getMonotonicMillis() - sentMillis);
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
