package org.gridmarket.server.relay;

import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.v1.CallMessage;
import org.gridmarket.protocol.v1.CallStatus;
import org.gridmarket.protocol.v1.RelayFrame;

/** One end of the calls between a relay and a leader's node. It numbers the frames, because the transport can lose them. */
abstract class Link {
    static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    final long id;
    final RelayHost host;
    private final String peerId;
    private final RelayFrame.Builder frame;
    private long sentFrameCount;
    private long sentByteCount;
    private long acknowledgedByteCount;
    private long receivedFrameCount;
    private long receivedByteCount;
    private long pendingByteCount;
    private long nanosSinceSend;
    private long nanosSinceAcknowledgement;

    Link(long id, String peerId, boolean isLeaderEnd, RelayHost host) {
        this.id = id;
        this.peerId = peerId;
        this.host = host;
        frame = RelayFrame.newBuilder().setLinkId(id).setIsFromLeader(isLeaderEnd);
    }

    abstract void handleMessage(CallMessage message);

    /** Ends all calls, without telling the other end. */
    abstract void close();

    static CallMessage createEnd(long callId, Status status) {
        return CallMessage.newBuilder()
                .setCallId(callId)
                .setEnd(CallStatus.newBuilder()
                        .setCode(status.getCode().value())
                        .setDescription(Objects.toString(status.getDescription(), "")))
                .build();
    }

    /** Handles the frame and returns true, unless it is out of sequence. */
    final boolean tryReceive(RelayFrame received) {
        if (received.getNumber() != receivedFrameCount + 1) {
            return false;
        }
        receivedFrameCount++;
        receivedByteCount += received.getSerializedSize();
        if (received.getReceivedByteCount() > acknowledgedByteCount) {
            acknowledgedByteCount = received.getReceivedByteCount();
            nanosSinceAcknowledgement = 0;
        }
        received.getMessagesList().forEach(this::handleMessage);
        return true;
    }

    final void addMessage(CallMessage message) {
        frame.addMessages(message);
        pendingByteCount += message.getSerializedSize();
    }

    final long getPendingByteCount() {
        return pendingByteCount;
    }

    final long getUnacknowledgedByteCount() {
        return sentByteCount - acknowledgedByteCount + pendingByteCount;
    }

    /** Returns the time since the other end last acknowledged a frame. */
    final long getSilenceNanos() {
        return nanosSinceAcknowledgement;
    }

    /** Advances the link's timers, which therefore do not count a pause of this process, and sends what is due. */
    final void runRound(long intervalNanos) {
        nanosSinceSend += intervalNanos;
        nanosSinceAcknowledgement += intervalNanos;
        if (pendingByteCount > 0 || nanosSinceSend >= HEARTBEAT_NANOS) {
            sendFrame(/* endsRound= */ pendingByteCount > 0);
        }
    }

    final void flush() {
        if (pendingByteCount > 0) {
            sendFrame(/* endsRound= */ false);
        }
    }

    private void sendFrame(boolean endsRound) {
        RelayFrame built = frame.setNumber(++sentFrameCount)
                .setReceivedByteCount(receivedByteCount)
                .setEndsRound(endsRound)
                .build();
        frame.clearMessages();
        sentByteCount += built.getSerializedSize();
        pendingByteCount = 0;
        nanosSinceSend = 0;
        host.sendFrame(peerId, built);
    }
}
