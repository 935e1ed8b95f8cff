package org.gridmarket.client;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.ClientCall;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.v1.CallMessage;
import org.gridmarket.protocol.v1.CallStatus;
import org.gridmarket.protocol.v1.RelayRequest;
import org.gridmarket.protocol.v1.RelayResponse;
import org.gridmarket.protocol.v1.RelayServiceGrpc;
import org.gridmarket.protocol.v1.TradeRequest;
import org.gridmarket.protocol.v1.TradeResponse;
import org.jspecify.annotations.Nullable;

/**
 * Carries one token's calls to the shards of a cell on one gRPC stream, to the relay of any of the cell's nodes. When that node
 * fails, the calls end, and the next ones go to another.
 *
 * <p>A {@link ShardStream} may hold its lock when it calls this class, which therefore calls it only outside its own.
 */
final class CellStream {
    /** Over two heartbeats. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    /** A new stream may also need a TLS handshake, beside those of all clients of a failed node. */
    private static final long MAX_CONNECT_NANOS = 2 * MAX_SILENCE_NANOS;

    private static final int MAX_TIMEOUT_DOUBLINGS = 3;
    private static final long STABLE_STREAM_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** With a batch of the largest size, a request then stays below the node's limit. */
    private static final int FULL_REQUEST_BYTES = 1 << 20;

    private final Connections connections;
    private final String token;
    private final List<String> addresses;
    private final SendPacer pacer;
    private final Set<ShardStream> waitingStreams = new HashSet<>();
    private @Nullable Connection connection;
    private long flushNanos;
    private long lastCallId;

    /** Each timeout doubles the next, because in an overload every node is slow, and each move adds to the load. */
    private int timeoutCount;

    CellStream(Connections connections, String token, List<String> addresses) {
        this.connections = connections;
        this.token = token;
        this.addresses = new ArrayList<>(addresses);
        Collections.shuffle(this.addresses);
        pacer = new SendPacer(connections.getOptions().maxBatchDelay, System.nanoTime());
    }

    synchronized Call startCall(ShardStream stream, int shardId) {
        if (connection == null) {
            connection = new Connection(addresses.get(0));
        }
        Call call = new Call(connection, stream, ++lastCallId);
        connection.callsById.put(call.id, call);
        connection.addMessage(CallMessage.newBuilder().setCallId(call.id).setStartShardId(shardId));
        return call;
    }

    /** Leaves a node that is cut off from a leader. If it is isolated, it goes on accepting calls for its own shard for over a second. */
    synchronized void reportCutOff(long nowNanos) {
        if (connection != null && nowNanos - connection.startNanos > Target.SILENCE_NANOS) {
            connection.isCutOff = true;
        }
    }

    /** Replaces a silent or cut-off node, and closes a stream without calls. */
    void maintain(long nowNanos) {
        Connection failed = null;
        synchronized (this) {
            if (connection == null) {
                return;
            }
            if (!connection.callsById.isEmpty()) {
                connection.usedNanos = nowNanos;
            }
            if (nowNanos - connection.usedNanos > MAX_IDLE_NANOS) {
                close();
            } else if (!connection.delivering && nowNanos - connection.deadlineNanos > 0) {
                failed = connection;
                timeoutCount = Math.min(MAX_TIMEOUT_DOUBLINGS, timeoutCount + 1);
            } else if (connection.isCutOff) {
                failed = connection;
            }
        }
        if (failed != null) {
            connections.abandonConnection(failed.address);
            handleClose(failed, Status.UNAVAILABLE);
        }
    }

    /** Ends the stream, without telling its calls. */
    synchronized void close() {
        if (connection != null) {
            connection.grpcCall.cancel("the client left the stream", null);
            connection.callsById.clear();
            connection = null;
        }
    }

    /** The batches of all waiting shards leave at the earliest of their times, in one request. */
    private synchronized void scheduleFlush(ShardStream stream, long waitNanos) {
        long dueNanos = System.nanoTime() + waitNanos;
        if (waitingStreams.isEmpty() || dueNanos - flushNanos < 0) {
            flushNanos = dueNanos;
            connections.schedule(() -> flushWaitingStreams(dueNanos), waitNanos);
        }
        waitingStreams.add(stream);
    }

    private void flushWaitingStreams(long dueNanos) {
        List<ShardStream> streams;
        synchronized (this) {
            if (dueNanos != flushNanos) {
                return;
            }
            streams = List.copyOf(waitingStreams);
            waitingStreams.clear();
        }
        streams.forEach(ShardStream::flushNow);
    }

    private void handleResponse(Connection source, RelayResponse response) {
        synchronized (this) {
            source.delivering = true;
            source.hasResponded = true;
            pacer.adoptRounds(response.getBatchIntervalMillis(), response.getIdealSendNanos());
        }
        try {
            response.getMessagesList().forEach(message -> deliverMessage(source, message));
        } finally {
            synchronized (this) {
                long nowNanos = System.nanoTime();
                if (source == connection && nowNanos - source.startNanos > STABLE_STREAM_NANOS) {
                    timeoutCount = 0;
                }
                source.delivering = false;
                source.deadlineNanos = nowNanos + (MAX_SILENCE_NANOS << timeoutCount);
            }
        }
    }

    private void deliverMessage(Connection source, CallMessage message) {
        Call call;
        synchronized (this) {
            call = message.hasEnd()
                    ? source.callsById.remove(message.getCallId())
                    : source.callsById.get(message.getCallId());
        }
        if (call == null) {
            return;
        }
        if (message.hasEnd()) {
            CallStatus end = message.getEnd();
            call.stream.handleClose(call, Status.fromCodeValue(end.getCode()).withDescription(end.getDescription()));
            return;
        }
        try {
            TradeResponse response = TradeResponse.parseFrom(message.getPayload());
            call.accepted = true;
            call.stream.handleResponse(call, response);
        } catch (InvalidProtocolBufferException exception) {
            call.stream.handleClose(
                    call,
                    Status.INTERNAL.withDescription("invalid response from " + source.address + ": " + exception));
        }
    }

    /** Any refusal but that of the token may be this node's alone. A direct call reports one that is not. */
    private void handleClose(Connection source, Status status) {
        List<Call> calls;
        synchronized (this) {
            if (source != connection) {
                return;
            }
            calls = List.copyOf(source.callsById.values());
            close();
            Collections.rotate(addresses, -1);
        }
        Status callStatus = status.getCode() == Status.Code.UNAUTHENTICATED ? status : Status.UNAVAILABLE;
        calls.forEach(call -> call.stream.handleClose(call, callStatus));
    }

    /** One gRPC stream. The lock of the enclosing object guards it. */
    private final class Connection {
        final String address;
        final long startNanos = System.nanoTime();
        final Map<Long, Call> callsById = new HashMap<>();
        final ClientCall<RelayRequest, RelayResponse> grpcCall;
        private final RelayRequest.Builder request = RelayRequest.newBuilder();
        private long requestByteCount;
        long deadlineNanos = startNanos + (MAX_CONNECT_NANOS << timeoutCount);
        long usedNanos = startNanos;
        boolean delivering;
        boolean hasBatch;
        boolean isCutOff;
        volatile boolean hasResponded;

        Connection(String address) {
            this.address = address;
            grpcCall = connections.startStream(
                    address,
                    token,
                    RelayServiceGrpc.getTradeMethod(),
                    response -> handleResponse(this, response),
                    status -> handleClose(this, status));
        }

        /** The request leaves after the timer's present task, which adds the batches of a whole round. */
        void addMessage(CallMessage.Builder message) {
            if (request.getMessagesCount() == 0) {
                connections.schedule(this::sendRequest, 0);
            }
            request.addMessages(message);
            requestByteCount += message.getPayload().size();
            if (requestByteCount >= FULL_REQUEST_BYTES) {
                sendRequest();
            }
        }

        private void sendRequest() {
            synchronized (CellStream.this) {
                if (this == connection && request.getMessagesCount() > 0) {
                    grpcCall.sendMessage(request.setSendNanos(hasBatch ? System.nanoTime() : 0)
                            .build());
                }
                request.clear();
                requestByteCount = 0;
                hasBatch = false;
            }
        }
    }

    /** A call through the relay. */
    final class Call extends TradeCall {
        private final Connection carrier;
        private final ShardStream stream;
        private final long id;
        private volatile boolean accepted;

        private Call(Connection carrier, ShardStream stream, long id) {
            this.carrier = carrier;
            this.stream = stream;
            this.id = id;
        }

        /** Returns whether a leader has answered. Batches wait for that, so that an outage does not repeat them at each attempt. */
        boolean isAccepted() {
            return accepted;
        }

        /** Returns whether the relay has sent anything on this call's stream. */
        boolean hasRelayResponded() {
            return carrier.hasResponded;
        }

        void copyRoundsTo(SendPacer shardPacer) {
            synchronized (CellStream.this) {
                shardPacer.copyRounds(pacer);
            }
        }

        void scheduleFlush(long waitNanos) {
            CellStream.this.scheduleFlush(stream, waitNanos);
        }

        @Override
        String getAddress() {
            return carrier.address;
        }

        @Override
        void sendRequest(TradeRequest request) {
            CallMessage.Builder message = CallMessage.newBuilder().setCallId(id).setPayload(request.toByteString());
            synchronized (CellStream.this) {
                carrier.hasBatch |= request.hasBatch();
                carrier.addMessage(message);
            }
        }

        @Override
        void cancel() {
            synchronized (CellStream.this) {
                if (carrier.callsById.remove(id) != null) {
                    carrier.addMessage(CallMessage.newBuilder().setCallId(id).setEnd(CallStatus.getDefaultInstance()));
                }
            }
        }
    }
}
