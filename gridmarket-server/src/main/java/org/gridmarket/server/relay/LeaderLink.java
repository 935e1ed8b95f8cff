package org.gridmarket.server.relay;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.gridmarket.protocol.v1.CallMessage;
import org.gridmarket.protocol.v1.TradeRequest;
import org.gridmarket.server.grpc.TradeChannel;
import org.gridmarket.server.grpc.TradeStream;
import org.jspecify.annotations.Nullable;

/** The leader's end of a link: it serves each call of one relay as a trading stream, with the rights of the caller's own token. */
final class LeaderLink extends Link {
    /** The tokens of the two nodes differ for a moment after a change. The relay reports a token that stays invalid. */
    private static final Status INVALID_TOKEN =
            Status.UNAVAILABLE.withDescription("the leader's node does not accept the token");

    private static final long MAX_FRAME_BYTES = 1 << 20;

    private final EventExecutor loop;
    private final Map<Long, Call> callsById = new HashMap<>();
    private @Nullable Long nextRoundEndNanos;

    LeaderLink(long id, String relayId, RelayHost host, EventExecutor loop) {
        super(id, relayId, /* isLeaderEnd= */ true, host);
        this.loop = loop;
    }

    @Override
    void handleMessage(CallMessage message) {
        if (message.hasStartSecretSha256()) {
            new Call(message.getCallId(), message.getStartSecretSha256()).start();
            return;
        }
        Call call = callsById.get(message.getCallId());
        if (call == null) {
            return;
        }
        switch (message.getKindCase()) {
            case PAYLOAD -> call.handleRequest(message.getPayload());
            case READ_BYTE_COUNT -> call.recordRead(message.getReadByteCount());
            default -> call.release();
        }
    }

    @Override
    void close() {
        Map.copyOf(callsById).values().forEach(Call::release);
    }

    void expectRoundEndAt(long nanos) {
        nextRoundEndNanos = nanos;
    }

    /** Returns whether the relay delivered requests in its last round, and its next one is the present round of this node. */
    boolean isRoundEndExpected(long intervalNanos, long nowNanos) {
        return nextRoundEndNanos != null && Math.abs(nowNanos - nextRoundEndNanos) < intervalNanos / 2;
    }

    /** The frame leaves after the loop's present task, which adds the responses of a whole entry. */
    private void sendMessage(CallMessage message) {
        if (getPendingByteCount() == 0) {
            loop.execute(this::flush);
        }
        addMessage(message);
        if (getPendingByteCount() >= MAX_FRAME_BYTES) {
            flush();
        }
    }

    private final class Call implements TradeChannel {
        private final long callId;
        private final ByteString secretHash;
        private final BooleanSupplier tokenCheck;
        private final AtomicLong unreadByteCount = new AtomicLong();
        private final AtomicInteger queuedCount = new AtomicInteger();
        private @Nullable TradeStream stream;

        Call(long callId, ByteString secretHash) {
            this.callId = callId;
            this.secretHash = secretHash;
            tokenCheck = host.createTokenCheck(secretHash);
        }

        void start() {
            callsById.put(callId, this);
            stream = host.openStream(secretHash, this);
            if (stream == null) {
                close(INVALID_TOKEN);
            }
        }

        void handleRequest(ByteString payload) {
            if (stream == null || !tokenCheck.getAsBoolean()) {
                close(INVALID_TOKEN);
                return;
            }
            try {
                TradeRequest request = TradeRequest.parseFrom(payload);
                if (stream.handleRequest(request) && request.hasOpen()) {
                    sendResponse(ByteString.EMPTY, ResponseKind.ANSWER);
                }
            } catch (InvalidProtocolBufferException exception) {
                close(Status.INVALID_ARGUMENT.withDescription(
                        "the payload is not a TradeRequest: " + exception.getMessage()));
            }
        }

        void recordRead(long byteCount) {
            unreadByteCount.addAndGet(-byteCount);
            if (stream != null) {
                stream.onReady();
            }
        }

        void release() {
            callsById.remove(callId);
            if (stream != null) {
                stream.release();
                stream = null;
            }
        }

        @Override
        public boolean hasValidToken() {
            // The call's own check is confined to the event loop.
            return host.createTokenCheck(secretHash).getAsBoolean();
        }

        @Override
        public boolean isReady() {
            return unreadByteCount.get() < READY_THRESHOLD_BYTES;
        }

        /** The relay reads no request from a client that does not read its responses. */
        @Override
        public void requestMessage() {}

        @Override
        public void sendResponse(ByteString response, ResponseKind kind) {
            unreadByteCount.addAndGet(response.size());
            send(CallMessage.newBuilder()
                    .setCallId(callId)
                    .setPayload(response)
                    .setIsAnswer(kind == ResponseKind.ANSWER || kind == ResponseKind.LATE_ANSWER)
                    .setIsLate(kind == ResponseKind.LATE_ANSWER)
                    .setIsProgress(kind == ResponseKind.PROGRESS)
                    .build());
        }

        @Override
        public void close(Status status) {
            send(createEnd(callId, status));
        }

        /** Messages keep their order across threads, because the loop sends one at once only if none of this call is queued. */
        private void send(CallMessage message) {
            if (loop.inEventLoop() && queuedCount.get() == 0) {
                sendOnLoop(message);
            } else {
                queuedCount.incrementAndGet();
                try {
                    loop.execute(() -> {
                        queuedCount.decrementAndGet();
                        sendOnLoop(message);
                    });
                } catch (RejectedExecutionException exception) {
                    // The node has shut down, so the relay ends the call when it loses the link.
                    queuedCount.decrementAndGet();
                }
            }
        }

        private void sendOnLoop(CallMessage message) {
            if (callsById.get(callId) != this) {
                return;
            }
            CallMessage sent =
                    message.hasEnd() || tokenCheck.getAsBoolean() ? message : createEnd(callId, INVALID_TOKEN);
            sendMessage(sent);
            if (sent.hasEnd()) {
                release();
            }
        }
    }
}
