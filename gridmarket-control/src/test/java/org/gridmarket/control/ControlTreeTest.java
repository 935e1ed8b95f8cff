package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.util.concurrent.MoreExecutors;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.ControlUpdate;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.PeerRequest;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.replication.transport.TransportConfig;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Counts each node's peers in a cluster with three levels, whose nodes have a transport and a control cache, but no shards. */
@Timeout(120)
class ControlTreeTest {
    private static final List<String> NODE_IDS =
            IntStream.rangeClosed(1, 300).mapToObj(index -> "node-" + index).toList();
    private static final ControlState STATE = ControlState.newBuilder()
            .setFormatVersion(ControlView.FORMAT_VERSION)
            .setVersion(1)
            .addAllMembers(NODE_IDS.stream()
                    .map(id -> Member.newBuilder().setId(id).setHost(id).build())
                    .toList())
            .addAllShards(CellLayout.assignShards(NODE_IDS, 0))
            .build();
    private static final ControlView VIEW = new ControlView(STATE);
    private static final List<String> CONTROL_IDS = VIEW.getReplicaNodeIds(CellLayout.CONTROL_SHARD_ID);
    private static final ControlUpdate SECOND_VERSION =
            ControlUpdate.newBuilder().setState(STATE.toBuilder().setVersion(2)).build();

    /** A node's children, and a parent. A delegate can serve two levels. */
    private static final int MAX_PEER_COUNT = 36;

    private record TestNode(NodeTransport transport, ControlCache cache, ControlPeers peers) {}

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Map<String, TestNode> nodesById = new ConcurrentHashMap<>();
    private final Multimap<String, String> peerIdsByNodeId = Multimaps.synchronizedMultimap(HashMultimap.create());
    private final Set<List<String>> cutLinks = ConcurrentHashMap.newKeySet();

    @BeforeEach
    void startNodes(@TempDir Path directory) throws IOException {
        for (String nodeId : NODE_IDS) {
            ControlStateFile.writeState(directory.resolve(nodeId), STATE);
            ControlCache cache = new ControlCache(directory.resolve(nodeId), STATE);
            NodeTransport transport = NodeTransport.start(new TransportConfig(
                    "test",
                    nodeId,
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    peerId -> resolveAddress(nodeId, peerId),
                    eventLoops,
                    null));
            ControlPeers peers = new ControlPeers(
                    transport,
                    cache,
                    () -> null,
                    () -> NodeStatus.newBuilder()
                            .setMember(Member.newBuilder().setId(nodeId))
                            .setControlVersion(cache.getView().getVersion())
                            .build());
            nodesById.put(nodeId, new TestNode(transport, cache, peers));
        }
    }

    @AfterEach
    void stopNodes() {
        threads.shutdownNow();
        MoreExecutors.shutdownAndAwaitTermination(threads, Duration.ofSeconds(30));
        for (TestNode node : nodesById.values()) {
            node.transport().close();
            node.cache().close();
        }
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void statusHasEveryNodeWithFewConnectionsOnEach() {
        Map<String, NodeStatus> statuses = collectStatuses("node-150");

        assertThat(statuses)
                .containsOnlyKeys(NODE_IDS)
                .allSatisfy((nodeId, status) ->
                        assertThat(status.getMember().getId()).isEqualTo(nodeId));
        assertThat(countMaxPeers()).isLessThanOrEqualTo(MAX_PEER_COUNT);
    }

    @Test
    void statusOmitsExactlyTheStoppedNodes() {
        List<String> runningIds = new ArrayList<>();
        for (int index = 0; index < NODE_IDS.size(); index++) {
            if (index % 3 == 0 || index < 50) {
                getNode(NODE_IDS.get(index)).transport().close();
            } else {
                runningIds.add(NODE_IDS.get(index));
            }
        }

        assertThat(collectStatuses("node-150")).containsOnlyKeys(runningIds);
    }

    @Test
    void statusPassesOverADelegateThatCannotCollect() {
        NodeStatus status = NodeStatus.newBuilder().setRulesVersion(1).build();
        getNode("node-1")
                .transport()
                .setRequestHandler(
                        ChannelType.CONTROL,
                        (senderId, payload) -> PeerRequest.parseFrom(payload).getGetStatus()
                                ? CompletableFuture.completedFuture(status.toByteString())
                                : CompletableFuture.failedFuture(new IOException("unknown kind of request")));

        assertThat(collectStatuses("node-150")).containsOnlyKeys(NODE_IDS).containsEntry("node-1", status);
    }

    @Test
    void changeReachesEveryNodeWithFewPollsOnEach() {
        // A node refuses its children until its own first poll has had a response.
        nodesById.values().forEach(node -> node.cache().markFollowingControlShard());
        commitSecondVersion();
        startFollowers(NODE_IDS);

        awaitSecondVersion(NODE_IDS);

        assertThat(countMaxPeers()).isLessThanOrEqualTo(MAX_PEER_COUNT);
    }

    @Test
    void nodePassesOverAnAncestorThatIsCutOffFromTheControlShard() {
        String parentId = ControlTree.listAncestorIds(VIEW, "node-30").get(0);
        CONTROL_IDS.forEach(controlId -> cutLinks.add(List.of(parentId, controlId)));
        commitSecondVersion();
        startFollowers(List.of(parentId, "node-30"));

        awaitSecondVersion(List.of("node-30"));

        assertThat(peerIdsByNodeId.get("node-30")).contains(parentId).containsAnyElementsOf(CONTROL_IDS);
    }

    @Test
    void announcementListsOnlyTheNodesWithoutTheVersion() {
        NODE_IDS.stream()
                .filter(nodeId -> !nodeId.equals("node-1") && !nodeId.equals("node-77"))
                .forEach(nodeId -> getNode(nodeId).cache().applyUpdate(SECOND_VERSION));
        getNode("node-200").transport().close();
        TestNode announcer = getNode("node-150");

        assertThat(new ControlProposer(announcer.cache(), announcer.peers())
                        .announceVersion(announcer.cache().getView())
                        .join())
                .containsExactly("node-1", "node-77", "node-200");
        assertThat(countMaxPeers()).isLessThanOrEqualTo(MAX_PEER_COUNT);
    }

    @Test
    void simultaneousReadsGetTheLatestVersionWithFewConnectionsOnEach() throws Exception {
        for (String controlId : CONTROL_IDS) {
            getNode(controlId)
                    .transport()
                    .setRequestHandler(
                            ChannelType.CONTROL,
                            (senderId, payload) -> CompletableFuture.completedFuture(SECOND_VERSION.toByteString()));
        }
        List<Callable<ControlView>> reads = NODE_IDS.stream()
                .map(this::getNode)
                .<Callable<ControlView>>map(
                        node -> new ControlProposer(node.cache(), node.peers())::readLatestViewThroughTree)
                .toList();

        for (Future<ControlView> read : threads.invokeAll(reads)) {
            assertThat(read.get().getVersion()).isEqualTo(2);
        }
        assertThat(countMaxPeers()).isLessThanOrEqualTo(MAX_PEER_COUNT);
    }

    private @Nullable InetSocketAddress resolveAddress(String nodeId, String peerId) {
        peerIdsByNodeId.put(nodeId, peerId);
        peerIdsByNodeId.put(peerId, nodeId);
        return cutLinks.contains(List.of(nodeId, peerId))
                ? null
                : getNode(peerId).transport().getLocalAddress();
    }

    private TestNode getNode(String nodeId) {
        return Objects.requireNonNull(nodesById.get(nodeId));
    }

    private Map<String, NodeStatus> collectStatuses(String nodeId) {
        return new StatusCollector(getNode(nodeId).peers(), 1, Duration.ZERO)
                .collectStatuses(NODE_IDS)
                .join();
    }

    private int countMaxPeers() {
        return NODE_IDS.stream()
                .mapToInt(nodeId -> peerIdsByNodeId.get(nodeId).size())
                .max()
                .orElseThrow();
    }

    private void commitSecondVersion() {
        CONTROL_IDS.forEach(nodeId -> getNode(nodeId).cache().applyUpdate(SECOND_VERSION));
    }

    private void startFollowers(List<String> nodeIds) {
        for (String nodeId : nodeIds) {
            TestNode node = getNode(nodeId);
            node.cache().markConfirmed(System.nanoTime());
            ControlFollower follower = new ControlFollower(nodeId, node.cache(), node.peers());
            threads.execute(() -> followUntilSecondVersion(follower, node.cache()));
        }
    }

    private static void followUntilSecondVersion(ControlFollower follower, ControlCache cache) {
        try {
            while (cache.getView().getVersion() < 2) {
                follower.followChanges();
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void awaitSecondVersion(List<String> nodeIds) {
        for (String nodeId : nodeIds) {
            ControlCache cache = getNode(nodeId).cache();
            cache.awaitNewerVersion(1, 30_000).join();
            assertThat(cache.getView().getVersion()).as(nodeId).isEqualTo(2);
        }
    }
}
