package org.gridmarket.server.grpc;

import com.google.protobuf.ByteString;
import io.grpc.Status;

/** The transport of one trading stream: a gRPC call, or a call that a relay carries. Any thread may call it. */
public interface TradeChannel {
    /** The unread bytes from which a channel is not ready. */
    int READY_THRESHOLD_BYTES = 256 << 10;

    /** Decides how long a relay may hold a response, so that it shares a packet with others. */
    enum ResponseKind {
        ANSWER,
        /** The answer to a batch that was refused, or that has waited behind a backlog. */
        LATE_ANSWER,
        UPDATE,
        /** Nothing but a watermark. */
        PROGRESS
    }

    boolean isReady();

    /** Returns whether the stream's token is valid now. */
    boolean hasValidToken();

    /** Asks for the next request. */
    void requestMessage();

    /** Sends an encoded {@code TradeResponse}. */
    void sendResponse(ByteString response, ResponseKind kind);

    void close(Status status);
}
