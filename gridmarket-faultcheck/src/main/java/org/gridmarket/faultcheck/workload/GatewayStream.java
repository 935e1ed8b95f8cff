package org.gridmarket.faultcheck.workload;

import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.v1.GatewayRequest;
import org.gridmarket.protocol.v1.GatewayResponse;
import org.gridmarket.protocol.v1.GatewayServiceGrpc;
import org.gridmarket.protocol.v1.ShardEvents;
import org.jspecify.annotations.Nullable;

/** Sends commands and reads a token's events on the gateway stream, as docs/reference/client.md tells a client in another language to. It is thread-safe. */
final class GatewayStream implements AutoCloseable {
    private static final long MAX_CONNECT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);
    private static final Set<Status.Code> FINAL_CODES = Set.of(
            Status.Code.INVALID_ARGUMENT,
            Status.Code.OUT_OF_RANGE,
            Status.Code.UNAUTHENTICATED,
            Status.Code.PERMISSION_DENIED);

    private final ClusterFile cluster;
    private final String token;
    private final Supplier<List<Integer>> leaderlessShardIds;
    private final Consumer<DecodedEvent> listener;
    private final Consumer<String> log;
    private final Map<Integer, Long> positionsByShardId = new HashMap<>();
    private final StreamedCommands commands = new StreamedCommands();
    private String cursor = "start";
    private @Nullable StreamObserver<GatewayRequest> requests;
    private @Nullable ManagedChannel channel;
    private @Nullable Status failure;
    private long deadlineNanos = System.nanoTime();
    private int nodeIndex;
    private @Nullable GatewayResponse lastResponse;

    /** @param leaderlessShardIds returns the shards for which the client's own calls of {@code GetLeader} find no leader with a term */
    GatewayStream(
            ClusterFile cluster,
            String token,
            Supplier<List<Integer>> leaderlessShardIds,
            Consumer<DecodedEvent> listener,
            Consumer<String> log) {
        this.cluster = cluster;
        this.token = token;
        this.leaderlessShardIds = leaderlessShardIds;
        this.listener = listener;
        this.log = log;
    }

    /** Queues {@code command} for the next call of {@link #maintain}. */
    synchronized void sendCommand(Command command, String feederId, Consumer<CommandResult> callback) {
        commands.addCommand(command, feederId, callback);
    }

    /** Moves to the next node if the stream has ended, is silent or is cut off from a leader, and sends the due commands. Throws if no node would serve it. */
    synchronized void maintain() {
        if (failure != null) {
            throw failure.asRuntimeException();
        }
        if (System.nanoTime() - deadlineNanos >= 0) {
            openNextStream();
        }
        commands.sendDueCommands(Objects.requireNonNull(requests)::onNext);
    }

    private void openNextStream() {
        close();
        commands.resetStream();
        deadlineNanos = System.nanoTime() + MAX_CONNECT_NANOS;
        ClusterFile.Node node =
                cluster.nodes().get(nodeIndex++ % cluster.nodes().size());
        log.accept("Gateway stream opened: " + node.id() + ", after "
                + (lastResponse == null
                        ? "no response"
                        : "unreachable shards " + lastResponse.getUnreachableShardIdsList()));
        lastResponse = null;
        channel = Grpc.newChannelBuilder(node.grpcAddress(), createCredentials())
                .intercept(MetadataUtils.newAttachHeadersInterceptor(Tokens.createHeaders(token)))
                .build();
        requests = GatewayServiceGrpc.newStub(channel).trade(new Receiver(channel));
        requests.onNext(GatewayRequest.newBuilder().setEventCursor(cursor).build());
    }

    void awaitIdle() throws InterruptedException, TimeoutException {
        waitUntil(commands::isEmpty, () -> "the gateway stream has unanswered commands");
    }

    void awaitPositions(Map<Integer, Long> positions) throws InterruptedException, TimeoutException {
        waitUntil(
                () -> positions.entrySet().stream()
                        .allMatch(entry -> positionsByShardId.getOrDefault(entry.getKey(), -1L) >= entry.getValue()),
                () -> "the gateway stream is at " + positionsByShardId + ", not at " + positions);
    }

    private synchronized void waitUntil(BooleanSupplier condition, Supplier<String> timeoutMessage)
            throws InterruptedException, TimeoutException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > Workload.CLIENT_TIMEOUT.toNanos()) {
                throw new TimeoutException(timeoutMessage.get());
            }
            maintain();
            wait(100);
        }
    }

    @Override
    public synchronized void close() {
        if (channel != null) {
            channel.shutdownNow();
            channel = null;
        }
    }

    private ChannelCredentials createCredentials() {
        String certificate = cluster.caCertificate();
        try {
            return certificate == null
                    ? InsecureChannelCredentials.create()
                    : TlsChannelCredentials.newBuilder()
                            .trustManager(new ByteArrayInputStream(certificate.getBytes(StandardCharsets.UTF_8)))
                            .build();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private synchronized void handleResponse(ManagedChannel source, GatewayResponse response) {
        if (source != channel) {
            return;
        }
        if (lastResponse == null) {
            log.accept("Gateway stream responded");
        }
        lastResponse = response;
        try {
            commands.handleResponse(response);
        } catch (RuntimeException exception) {
            // gRPC would only cancel the stream, and the next node would hide the error.
            failure = Status.INTERNAL.withCause(exception);
        }
        for (ShardEvents events : response.getEventsList()) {
            DecodedEvent.decodeBatch(events.getBatch()).forEach(listener);
            positionsByShardId.put(events.getShardId(), events.getBatch().getWatermark());
        }
        if (!response.getEventCursor().isEmpty()) {
            cursor = response.getEventCursor();
        }
        // No other node could reach a shard that has no leader.
        if (leaderlessShardIds.get().containsAll(response.getUnreachableShardIdsList())) {
            deadlineNanos = System.nanoTime() + MAX_SILENCE_NANOS;
        }
    }

    private synchronized void handleEnd(ManagedChannel source, Status status) {
        if (source == channel) {
            deadlineNanos = System.nanoTime();
            failure = FINAL_CODES.contains(status.getCode()) ? status : failure;
        }
    }

    private final class Receiver implements StreamObserver<GatewayResponse> {
        private final ManagedChannel source;

        Receiver(ManagedChannel source) {
            this.source = source;
        }

        @Override
        public void onNext(GatewayResponse response) {
            handleResponse(source, response);
        }

        @Override
        public void onError(Throwable cause) {
            handleEnd(source, Status.fromThrowable(cause));
        }

        @Override
        public void onCompleted() {
            handleEnd(source, Status.OK);
        }
    }
}
