package org.gridmarket.server.grpc;

import io.grpc.Status;
import org.gridmarket.protocol.v1.TradeResponse;

/** The transport of one trading stream: a gRPC call, or a call that a relay carries. Any thread may call it. */
public interface TradeChannel {
    /** The unread bytes from which a channel is not ready. */
    int READY_THRESHOLD_BYTES = 256 << 10;

    boolean isReady();

    /** Asks for the next request. */
    void requestMessage();

    void sendResponse(TradeResponse response);

    void close(Status status);
}
