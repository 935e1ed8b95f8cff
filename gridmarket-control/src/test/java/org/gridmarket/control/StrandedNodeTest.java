package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.replication.transport.TransportConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node d knows only nodes that have since been removed, so it has no address of node e. */
class StrandedNodeTest {
    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    @TempDir
    Path directory;

    @AfterEach
    void stopEventLoop() {
        eventLoop.shutdownGracefully().syncUninterruptibly();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeReceivesTheStateFromAnUnknownPeerThatRequestsItsStatus(boolean hasOldDisk) throws IOException {
        ControlState oldState = createState(1, List.of("a", "b", "c", "d"));
        ControlState newState = createState(20, List.of("d", "e", "f", "g"));
        ControlStateFile.writeState(directory.resolve("e"), newState);
        if (hasOldDisk) {
            ControlStateFile.writeState(directory.resolve("d"), oldState);
        }
        try (ControlCache strandedCache = new ControlCache(directory.resolve("d"), oldState);
                ControlCache currentCache = new ControlCache(directory.resolve("e"), newState);
                NodeTransport stranded = startTransport("d", null);
                NodeTransport current = startTransport("e", stranded.getLocalAddress())) {
            new ControlPeers(
                    stranded,
                    strandedCache,
                    () -> null,
                    () -> StatusReports.describeNode(false, strandedCache, Map.of()));
            ControlPeers peers = new ControlPeers(current, currentCache, () -> null, NodeStatus::getDefaultInstance);

            for (int attempt = 0; attempt < 30 && strandedCache.getView().getVersion() == 1; attempt++) {
                peers.fetchStatus("d");
                strandedCache
                        .awaitNewerVersion(1, Duration.ofSeconds(1).toMillis())
                        .join();
            }

            assertThat(strandedCache.getView().getState()).isEqualTo(newState);
            assertThat(strandedCache.isConfirmed()).isFalse();
        }
    }

    private NodeTransport startTransport(String nodeId, InetSocketAddress peerAddress) throws IOException {
        return NodeTransport.start(new TransportConfig(
                "cluster",
                nodeId,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                peerId -> peerAddress,
                eventLoop,
                null));
    }

    private static ControlState createState(long version, List<String> nodeIds) {
        return ControlState.newBuilder()
                .setFormatVersion(ControlView.FORMAT_VERSION)
                .setVersion(version)
                .addAllMembers(nodeIds.stream()
                        .map(id -> Member.newBuilder().setId(id).build())
                        .toList())
                .build();
    }
}
