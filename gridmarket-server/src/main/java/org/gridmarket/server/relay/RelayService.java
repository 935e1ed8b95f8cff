package org.gridmarket.server.relay;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.CallerCounter;
import org.gridmarket.protocol.access.TokenInterceptor;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.v1.RelayFrame;
import org.gridmarket.protocol.v1.RelayRequest;
import org.gridmarket.protocol.v1.RelayResponse;
import org.gridmarket.protocol.v1.RelayServiceGrpc;
import org.gridmarket.server.grpc.TradeChannel;
import org.jspecify.annotations.Nullable;

/** Holds a node's client streams and both ends of its links, and runs their rounds. */
public final class RelayService extends RelayServiceGrpc.RelayServiceImplBase {
    private static final int MAX_STREAMS_PER_TOKEN = 64;
    private static final int MAX_STREAMS_PER_ROLE = 2048;

    /** A silent leader is usually replaced sooner. Its calls would only be repeated if it is merely busy. */
    private static final long RELAY_LINK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Longer, so that the relay decides unless it is gone. */
    private static final long LEADER_LINK_TIMEOUT_NANOS = 2 * RELAY_LINK_TIMEOUT_NANOS;

    /** A node that asks for rounds of this length has spare CPU, and forwards each request at once. */
    private static final int IDLE_INTERVAL_MILLIS = 10;

    private final RelayHost host;
    private final EventExecutor loop;
    private final CallerCounter streamCounts = new CallerCounter(MAX_STREAMS_PER_TOKEN, MAX_STREAMS_PER_ROLE);
    private final Set<ClientStream> streams = new HashSet<>();
    private final Map<String, RelayLink> linksByLeaderId = new HashMap<>();
    private final Map<String, LeaderLink> linksByRelayId = new HashMap<>();
    private final Map<Integer, Optional<String>> roundLeaderIdsByShardId = new HashMap<>();
    private final ForwardingSchedule schedule = new ForwardingSchedule();
    private boolean roundScheduled;
    private boolean forwardScheduled;

    public RelayService(RelayHost host, EventExecutor loop) {
        this.host = host;
        this.loop = loop;
    }

    @Override
    public StreamObserver<RelayRequest> trade(StreamObserver<RelayResponse> observer) {
        Caller caller = Caller.getCurrent();
        ServerCallStreamObserver<RelayResponse> call = (ServerCallStreamObserver<RelayResponse>) observer;
        ClientStream stream = new ClientStream(this, host, call, Tokens.hashSecret(TokenInterceptor.SECRET_KEY.get()));
        // Always queued, because gRPC can report these while the loop is inside a method of the stream.
        Runnable release = () -> loop.execute(() -> removeStream(caller, stream));
        call.disableAutoRequest();
        call.setOnReadyThreshold(TradeChannel.READY_THRESHOLD_BYTES);
        call.setOnReadyHandler(() -> loop.execute(stream::flush));
        call.setOnCancelHandler(release);
        call.setOnCloseHandler(release);
        loop.execute(() -> addStream(caller, stream, call));
        return new StreamObserver<>() {
            @Override
            public void onNext(RelayRequest request) {
                loop.execute(() -> stream.handleRequest(request));
            }

            @Override
            public void onError(Throwable failure) {
                release.run();
            }

            @Override
            public void onCompleted() {
                loop.execute(() -> stream.close(Status.CANCELLED.withDescription("the client has closed the stream")));
            }
        };
    }

    /** Takes a frame from a node, which may be this one. Any thread may call it. */
    public void receiveFrame(String senderId, RelayFrame frame) {
        loop.execute(() -> {
            if (frame.getIsFromLeader()) {
                receiveFromLeader(senderId, frame);
            } else {
                receiveFromRelay(senderId, frame);
            }
        });
    }

    RelayLink getLink(String leaderId) {
        return linksByLeaderId.computeIfAbsent(leaderId, id -> new RelayLink(id, host));
    }

    /** As {@link RelayHost#findLeaderId}, with one lookup for all calls of the round. */
    @Nullable
    String findLeaderIdOfRound(int shardId) {
        return roundLeaderIdsByShardId
                .computeIfAbsent(shardId, id -> Optional.ofNullable(host.findLeaderId(id)))
                .orElse(null);
    }

    /** Requests wait for the round's frame, unless the node has spare CPU, or that frame has left and they may still catch up. */
    void forwardIfDue(BatchSchedule rounds) {
        boolean isLate = schedule.recordRequest(rounds, System.nanoTime());
        if (!forwardScheduled && (isLate || rounds.getIntervalMillis() <= IDLE_INTERVAL_MILLIS)) {
            forwardScheduled = true;
            loop.execute(() -> {
                forwardScheduled = false;
                linksByLeaderId.values().forEach(Link::flush);
            });
        }
    }

    private void addStream(Caller caller, ClientStream stream, ServerCallStreamObserver<RelayResponse> call) {
        if (streamCounts.tryAdd(caller, 1)) {
            streams.add(stream);
            scheduleRound();
            call.request(1);
        } else {
            stream.close(Status.RESOURCE_EXHAUSTED.withDescription(
                    "token '" + caller.name() + "' has too many relay streams on this node"));
        }
    }

    private void removeStream(Caller caller, ClientStream stream) {
        if (streams.remove(stream)) {
            streamCounts.add(caller, -1);
            stream.release();
        }
    }

    private void receiveFromLeader(String leaderId, RelayFrame frame) {
        RelayLink link = linksByLeaderId.get(leaderId);
        if (link != null && link.id == frame.getLinkId() && !link.tryReceive(frame)) {
            linksByLeaderId.remove(leaderId);
            link.close();
        }
    }

    private void receiveFromRelay(String relayId, RelayFrame frame) {
        LeaderLink link = linksByRelayId.get(relayId);
        boolean isCurrent = link != null && link.id == frame.getLinkId();
        if (!isCurrent && frame.getNumber() == 1) {
            closeLeaderLink(relayId);
            link = new LeaderLink(frame.getLinkId(), relayId, host, loop);
            linksByRelayId.put(relayId, link);
            scheduleRound();
        }
        if (link == null || link.id != frame.getLinkId() || !link.tryReceive(frame)) {
            if (isCurrent) {
                closeLeaderLink(relayId);
            }
            host.sendFrame(
                    relayId,
                    RelayFrame.newBuilder()
                            .setLinkId(frame.getLinkId())
                            .setIsFromLeader(true)
                            .build());
        } else if (frame.getRoundIntervalNanos() > 0) {
            recordRoundEnd(link, frame.getRoundIntervalNanos());
        }
    }

    private void recordRoundEnd(LeaderLink link, long relayIntervalNanos) {
        long nowNanos = System.nanoTime();
        long intervalNanos = host.getRounds().intervalNanos();
        link.expectRoundEndAt(nowNanos + relayIntervalNanos);
        for (LeaderLink other : linksByRelayId.values()) {
            if (other.isRoundEndExpected(intervalNanos, nowNanos)) {
                host.holdRound();
                return;
            }
        }
        host.releaseRound();
    }

    private void closeLeaderLink(String relayId) {
        LeaderLink link = linksByRelayId.remove(relayId);
        if (link != null) {
            link.close();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The next round is scheduled before any work that could fail.
    private void scheduleRound() {
        if (!roundScheduled) {
            roundScheduled = true;
            BatchSchedule rounds = host.getRounds();
            long nowNanos = System.nanoTime();
            loop.schedule(
                    () -> runRound(rounds.intervalNanos()),
                    schedule.advanceRound(rounds, nowNanos) - nowNanos,
                    TimeUnit.NANOSECONDS);
        }
    }

    private void runRound(long intervalNanos) {
        roundScheduled = false;
        if (!streams.isEmpty() || !linksByLeaderId.isEmpty() || !linksByRelayId.isEmpty()) {
            scheduleRound();
        }
        runLinks(
                linksByLeaderId,
                intervalNanos,
                link -> link.isUnused() || link.getSilenceNanos() > RELAY_LINK_TIMEOUT_NANOS);
        runLinks(linksByRelayId, intervalNanos, link -> link.getSilenceNanos() > LEADER_LINK_TIMEOUT_NANOS);
        roundLeaderIdsByShardId.clear();
        streams.forEach(stream -> stream.runRound(intervalNanos));
    }

    private static <L extends Link> void runLinks(Map<String, L> links, long intervalNanos, Predicate<L> hasEnded) {
        links.values().removeIf(link -> {
            boolean isEnded = hasEnded.test(link);
            if (isEnded) {
                link.close();
            } else {
                link.runRound(intervalNanos);
            }
            return isEnded;
        });
    }
}
