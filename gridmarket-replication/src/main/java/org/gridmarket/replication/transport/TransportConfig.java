package org.gridmarket.replication.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a {@link NodeTransport}.
 *
 * @param nodeId letters, digits, dots, hyphens and underscores
 * @param bindAddress the listening address; port 0 selects a free port
 * @param eventLoopGroup an NIO group, which the caller owns and shuts down
 * @param tls null for plain TCP
 */
public record TransportConfig(
        String clusterId,
        String nodeId,
        InetSocketAddress bindAddress,
        AddressResolver resolver,
        EventLoopGroup eventLoopGroup,
        @Nullable Tls tls) {

    /** Contexts for mutual TLS. The transport always requires a client certificate. */
    public record Tls(SslContext serverContext, SslContext clientContext) {}

    public TransportConfig {
        if (!nodeId.matches("[A-Za-z0-9._-]{1,64}")) {
            throw new IllegalArgumentException(
                    "nodeId must be 1 to 64 letters, digits, dots, hyphens or underscores, but is '" + nodeId + "'");
        }
    }
}
