package org.gridmarket.server.http;

import java.time.Duration;

/**
 * The resource limits of one {@link HttpServer}.
 *
 * @param maxBodyBytes the size of one request body
 * @param maxBufferedBytes the total size of the large requests and responses that are in memory at once
 * @param maxConnections the number of open connections, event streams included
 * @param maxRequestsPerSecond the request rate of one remote address
 * @param idleTimeout the time in which a peer must send a whole request, or read a response or a stream's chunk
 * @param handlerTimeout the time after which an unanswered request gets status 503
 */
public record HttpLimits(
        int maxBodyBytes,
        int maxBufferedBytes,
        int maxConnections,
        int maxRequestsPerSecond,
        Duration idleTimeout,
        Duration handlerTimeout) {
    public static final HttpLimits DEFAULTS =
            new HttpLimits(1 << 20, 64 << 20, 2048, 20_000, Duration.ofSeconds(60), Duration.ofSeconds(30));
}
