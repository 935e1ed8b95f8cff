package org.gridmarket.control;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Message;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.ControlUpdate;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.PeerRequest;
import org.gridmarket.protocol.control.ReplacementDelay;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.replication.transport.TransportConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node a leads shard 1, whose replica on c is unresponsive. Node d is the spare. Every peer accepts each proposal. */
class NodeReplacerTest {
    private static final List<String> NODE_IDS = List.of("a", "b", "c", "d");
    private static final int DELAY_SECONDS = 1;
    private static final ControlState STATE = ControlState.newBuilder()
            .setFormatVersion(ControlView.FORMAT_VERSION)
            .setVersion(1)
            .setRulesVersion(MarketShard.RULES_VERSION)
            .setReplacementDelay(ReplacementDelay.newBuilder().setSeconds(DELAY_SECONDS))
            .addAllMembers(NODE_IDS.stream()
                    .map(id -> Member.newBuilder().setId(id).setHost(id).build())
                    .toList())
            .addAllShards(CellLayout.assignShards(NODE_IDS, 0))
            .build();

    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Map<String, NodeTransport> transportsByNodeId = new ConcurrentHashMap<>();

    @TempDir
    Path directory;

    @AfterEach
    void stopTransports() {
        transportsByNodeId.values().forEach(NodeTransport::close);
        eventLoop.shutdownGracefully().syncUninterruptibly();
    }

    @ParameterizedTest
    @CsvSource({"false, d", "true, c"})
    void absentNodeThatAnswersIsReplacedUnlessItServes(boolean isServing, String expectedNodeId) throws Exception {
        startPeer("b", true);
        startPeer("c", isServing);
        startPeer("d", true);
        List<String> memberIds = List.of("a", "b", "c");
        Map<Integer, ReplicaStatus> statusesByShardId = Map.of(
                1,
                new ReplicaStatus(
                        "shard-1", ReplicaStatus.State.LEADER, 1, "a", memberIds, List.of("c"), 0, 0, 0, false, ""));
        ControlStateFile.writeState(directory.resolve("a"), STATE);
        try (ControlCache cache = new ControlCache(directory.resolve("a"), STATE)) {
            ControlPeers peers =
                    new ControlPeers(startTransport("a"), cache, () -> null, NodeStatus::getDefaultInstance);
            NodeReplacer replacer = new NodeReplacer(peers, new ControlProposer(cache, peers));
            await().until(() -> Stream.of("b", "c", "d")
                    .allMatch(id -> peers.fetchStatus(id).getReachable()));

            replacer.repairCell(statusesByShardId);
            Thread.sleep(DELAY_SECONDS * 1000L + 1);
            replacer.repairCell(statusesByShardId);

            assertThat(MembershipChanges.listTargetIds(cache.getView().getShard(1)))
                    .containsExactlyInAnyOrder("a", "b", expectedNodeId);
        }
    }

    private void startPeer(String nodeId, boolean isServing) throws IOException {
        NodeStatus status = NodeStatus.newBuilder()
                .setReachable(true)
                .setServing(isServing)
                .setRulesVersion(MarketShard.RULES_VERSION)
                .build();
        startTransport(nodeId).setRequestHandler(ChannelType.CONTROL, (senderId, payload) -> {
            PeerRequest request = PeerRequest.parseFrom(payload);
            Message response = request.hasProposal()
                    ? ControlUpdate.newBuilder()
                            .addChanges(request.getProposal())
                            .build()
                    : status;
            return completedFuture(response.toByteString());
        });
    }

    private NodeTransport startTransport(String nodeId) throws IOException {
        NodeTransport transport = NodeTransport.start(new TransportConfig(
                "cluster",
                nodeId,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                peerId -> transportsByNodeId.get(peerId).getLocalAddress(),
                eventLoop,
                null));
        transportsByNodeId.put(nodeId, transport);
        return transport;
    }
}
