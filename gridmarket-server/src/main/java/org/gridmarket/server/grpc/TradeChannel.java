package org.gridmarket.server.grpc;

import com.google.protobuf.ByteString;
import io.grpc.Status;

/** The transport of one trading stream: a gRPC call, or a call that a relay carries. Any thread may call it. */
public interface TradeChannel {
    /** The unread bytes from which a channel is not ready. */
    int READY_THRESHOLD_BYTES = 256 << 10;

    boolean isReady();

    /** Returns whether the stream's token is valid now. */
    boolean hasValidToken();

    /** Asks for the next request. */
    void requestMessage();

    /**
     * Sends an encoded {@code TradeResponse}.
     *
     * @param isAnswer whether it answers a request, and so should not wait for other responses
     */
    void sendResponse(ByteString response, boolean isAnswer);

    void close(Status status);
}
