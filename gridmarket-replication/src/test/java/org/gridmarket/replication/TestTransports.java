package org.gridmarket.replication;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.replication.transport.TransportConfig;

/** Starts loopback transports that can reach each other, and closes them. */
public final class TestTransports implements AutoCloseable {
    public final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();

    private final EventLoopGroup eventLoopGroup = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final List<NodeTransport> transports = new ArrayList<>();

    public NodeTransport startTransport(String clusterId, String nodeId, TransportConfig.Tls tls) throws IOException {
        InetSocketAddress bindAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        NodeTransport transport = NodeTransport.start(
                new TransportConfig(clusterId, nodeId, bindAddress, addresses::get, eventLoopGroup, tls));
        transports.add(transport);
        addresses.put(nodeId, transport.getLocalAddress());
        return transport;
    }

    @Override
    public void close() {
        transports.forEach(NodeTransport::close);
        eventLoopGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
