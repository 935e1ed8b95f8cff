package org.gridmarket.gateway.http;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Connection;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.CallerCounter;
import org.gridmarket.protocol.access.ConnectionLimiter;
import org.gridmarket.protocol.access.RateLimiter;
import org.gridmarket.protocol.access.Role;

/** Enforces the {@link HttpLimits} of each token. A refusal is an {@link HttpException}. It is thread-safe. */
final class Quotas implements Connection.Listener {
    /** This much of a request or response is outside the quota, so large transfers cannot starve commands. */
    static final int UNCOUNTED_BYTES = 16 << 10;

    private final HttpLimits limits;
    private final ConnectionLimiter<Connection> connections;
    private final RateLimiter<Object> requests;
    private final CallerCounter streams;
    private final CallerCounter bufferedBytes;

    Quotas(HttpLimits limits) {
        this.limits = limits;
        connections = new ConnectionLimiter<>(
                limits.maxConnections(), connection -> connection.getEndPoint().close());
        requests = new RateLimiter<>(limits.maxRequestsPerSecond());
        streams = new CallerCounter(limits.getMaxStreams());
        bufferedBytes = new CallerCounter(limits.maxBufferedBytes(), 2L * limits.maxBufferedBytes());
    }

    @Override
    public void onOpened(Connection connection) {
        if (connection.getEndPoint().getRemoteSocketAddress() instanceof InetSocketAddress remote) {
            connections.addConnection(connection, remote.getAddress());
        }
    }

    @Override
    public void onClosed(Connection connection) {
        connections.removeConnection(connection);
    }

    void admitUnauthenticated(InetAddress remoteAddress) {
        checkRate(remoteAddress);
    }

    Reservation admit(Connection connection, Caller caller) {
        if (!connections.tryAuthenticate(connection, caller)) {
            throw createRefusal("too_many_connections", caller, "has too many connections to this node");
        }
        if (caller.role() != Role.OPERATOR) {
            checkRate(caller.name());
        }
        return new Reservation(caller);
    }

    private void checkRate(Object key) {
        if (!requests.tryAcquire(key, 1, System.nanoTime())) {
            String message = "request rate exceeds " + limits.maxRequestsPerSecond() + " per second";
            throw new HttpException(HttpStatus.TOO_MANY_REQUESTS_429, "rate_limited", message);
        }
    }

    private static HttpException createRefusal(String code, Caller caller, String reason) {
        return new HttpException(HttpStatus.TOO_MANY_REQUESTS_429, code, "token '" + caller.name() + "' " + reason)
                .withHeader("Connection", "close");
    }

    /** What one request holds of its token's quotas. */
    final class Reservation {
        private final Caller caller;
        private int reservedBytes;
        private int streamCount;

        private Reservation(Caller caller) {
            this.caller = caller;
        }

        /** Grows or shrinks the reserved memory to {@code byteCount}. */
        void resize(int byteCount) {
            int extraBytes = Math.max(0, byteCount - UNCOUNTED_BYTES) - reservedBytes;
            if (extraBytes != 0 && !bufferedBytes.tryAdd(caller, extraBytes)) {
                throw HttpException.unavailable("too many large requests and responses are in progress");
            }
            reservedBytes += extraBytes;
        }

        void addStream() {
            if (!streams.tryAdd(caller, 1)) {
                throw createRefusal(
                        "too_many_streams", caller, "has " + limits.getMaxStreams() + " streams open on this node");
            }
            streamCount++;
        }

        void release() {
            resize(0);
            streams.add(caller, -streamCount);
        }
    }
}
