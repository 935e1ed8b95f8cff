package org.gridmarket.gateway.http;

import java.time.Duration;
import org.gridmarket.protocol.access.ConnectionLimiter;

/**
 * The resource limits of one {@link HttpServer}. All but the body size and the timeouts apply to each token.
 *
 * @param maxBodyBytes the size of one request body
 * @param maxBufferedBytes the total size of the large requests and responses in memory; a role has twice as much
 * @param maxConnections the number of open connections, of which half may be streams
 * @param maxRequestsPerSecond the request rate; without a token, that of a remote address
 * @param idleTimeout the time after which a connection that neither sends nor reads is closed
 * @param handlerTimeout the time after which an unanswered request gets status 503
 */
public record HttpLimits(
        int maxBodyBytes,
        int maxBufferedBytes,
        int maxConnections,
        int maxRequestsPerSecond,
        Duration idleTimeout,
        Duration handlerTimeout) {
    public static final HttpLimits DEFAULTS = new HttpLimits(
            1 << 20,
            32 << 20,
            ConnectionLimiter.DEFAULT_MAX_CONNECTIONS_PER_TOKEN,
            20_000,
            Duration.ofSeconds(60),
            Duration.ofSeconds(30));

    int getMaxStreams() {
        return maxConnections / 2;
    }
}
