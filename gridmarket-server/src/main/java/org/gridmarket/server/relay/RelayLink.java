package org.gridmarket.server.relay;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.gridmarket.protocol.v1.CallMessage;

/** The relay's end of a link: the calls of all its clients to one leader's node. */
final class RelayLink extends Link {
    /** Raft shares the connection, so a herd waits at its clients and not in the write queue. */
    private static final long MAX_UNACKNOWLEDGED_BYTES = 4 << 20;

    /** A round's frame leaves early at this size. */
    private static final long FULL_FRAME_BYTES = 64 << 10;

    private final Map<Long, Listener> listenersByCallId = new HashMap<>();
    private long lastCallId;

    /** Receives a call's payloads and its end. */
    @FunctionalInterface
    interface Listener {
        void handleMessage(CallMessage message);
    }

    RelayLink(String leaderId, RelayHost host) {
        super(ThreadLocalRandom.current().nextLong(), leaderId, /* isLeaderEnd= */ false, host);
    }

    /** Returns the new call's id. */
    long startCall(ByteString secretHash, Listener listener) {
        listenersByCallId.put(++lastCallId, listener);
        addMessage(CallMessage.newBuilder()
                .setCallId(lastCallId)
                .setStartSecretSha256(secretHash)
                .build());
        return lastCallId;
    }

    void sendPayload(long callId, ByteString payload) {
        addMessage(
                CallMessage.newBuilder().setCallId(callId).setPayload(payload).build());
        if (getPendingByteCount() >= FULL_FRAME_BYTES) {
            flush();
        }
    }

    void reportRead(long callId, long byteCount) {
        addMessage(CallMessage.newBuilder()
                .setCallId(callId)
                .setReadByteCount(byteCount)
                .build());
        flush();
    }

    void cancelCall(long callId) {
        if (listenersByCallId.remove(callId) != null) {
            addMessage(createEnd(callId, Status.CANCELLED));
        }
    }

    boolean isCongested() {
        return getUnacknowledgedByteCount() > MAX_UNACKNOWLEDGED_BYTES;
    }

    boolean isUnused() {
        return listenersByCallId.isEmpty() && getPendingByteCount() == 0;
    }

    @Override
    void handleMessage(CallMessage message) {
        Listener listener = message.hasEnd()
                ? listenersByCallId.remove(message.getCallId())
                : listenersByCallId.get(message.getCallId());
        if (listener != null) {
            listener.handleMessage(message);
        }
    }

    @Override
    void close() {
        Status status = Status.UNAVAILABLE.withDescription("the relay has lost its link to the leader");
        List.copyOf(listenersByCallId.keySet()).forEach(callId -> handleMessage(createEnd(callId, status)));
    }
}
