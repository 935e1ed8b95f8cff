package org.gridmarket.gateway.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;

/** Reads past a complete request to find the end of input. Jetty itself notices a disconnection only when a write fails. */
final class DisconnectionDetector {
    private static final int BUFFER_BYTES = 1024;
    private static final int MAX_DISCARDED_BYTES = 1 << 20;

    private final Response output;
    private final EndPoint endPoint;
    private int discardedBytes;
    private boolean responding;

    DisconnectionDetector(Response output) {
        this.output = output;
        endPoint = output.getRequest().getConnectionMetaData().getConnection().getEndPoint();
    }

    /** Returns whether the peer has disconnected, or already has a response such as a timeout. */
    synchronized boolean isAbandoned() {
        if (responding || hasInputEnded()) {
            return true;
        }
        if (discardedBytes > 0) {
            // This makes the peer repeat its pipelined requests on a new connection; see RFC 9112, section 9.3.2.
            output.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
        }
        return false;
    }

    /** Unlike {@link #isAbandoned}, it is false during the response, whose writer notices a disconnection itself. */
    synchronized boolean hasDisconnected() {
        return !responding && isAbandoned();
    }

    /** Must precede the response, after which Jetty reads the connection again. */
    synchronized void stopPolling() {
        responding = true;
    }

    /** Watches a connection that will serve no further request. */
    void closeOnDisconnection() {
        if (hasInputEnded()) {
            endPoint.close();
        } else {
            endPoint.tryFillInterested(Callback.from(this::closeOnDisconnection, endPoint::close));
        }
    }

    private boolean hasInputEnded() {
        ByteBuffer buffer = BufferUtil.allocate(BUFFER_BYTES);
        try {
            while (discardedBytes < MAX_DISCARDED_BYTES) {
                BufferUtil.clear(buffer);
                int byteCount = endPoint.fill(buffer);
                if (byteCount <= 0) {
                    return byteCount < 0;
                }
                discardedBytes += byteCount;
            }
            return true;
        } catch (IOException reset) {
            return true;
        }
    }
}
