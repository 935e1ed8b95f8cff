package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.replication.Conditions.waitUntil;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.replication.transport.TransportConfig;

/** One group on nodes in this JVM, with real sockets and files. Nodes a, b and c are formatted as its members. */
final class TestCluster implements Closeable {
    static final List<String> MEMBERS = List.of("a", "b", "c");
    static final ReplicationOptions OPTIONS = ReplicationOptions.DEFAULTS.withElectionTimeout(Duration.ofMillis(300));

    record Node(
            NodeTransport transport,
            ReplicationHost host,
            ReplicatedLog<CompletableFuture<Long>> log,
            ListStateMachine stateMachine) {
        CompletableFuture<Long> appendValue(String value) {
            return appendValue(value, stateMachine.leaderTerm);
        }

        CompletableFuture<Long> appendValue(String value, long expectedTerm) {
            CompletableFuture<Long> result = new CompletableFuture<>();
            log.append(StandardCharsets.UTF_8.encode(value), expectedTerm, result);
            return result;
        }
    }

    private record Link(String sourceId, String targetId) {}

    final List<String> acknowledgedValues = new CopyOnWriteArrayList<>();
    volatile List<String> memberHint = MEMBERS;
    volatile ReplicationOptions options = OPTIONS;
    boolean batchesApply;

    private final Path directory;
    private final String clusterId = UUID.randomUUID().toString();
    private final EventLoopGroup eventLoopGroup = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Map<String, Node> nodes = new ConcurrentSkipListMap<>();
    private final Map<Link, LinkProxy> proxies = new HashMap<>();
    private final Set<String> isolatedNodeIds = ConcurrentHashMap.newKeySet();
    private final AtomicInteger valueCount = new AtomicInteger();

    TestCluster(Path directory) throws IOException {
        this.directory = directory;
        for (String nodeId : MEMBERS) {
            ReplicaDirectories.format(getDirectory(nodeId), nodeId, Set.copyOf(MEMBERS));
        }
    }

    Path getDirectory(String nodeId) {
        return directory.resolve(nodeId);
    }

    Node getNode(String nodeId) {
        return nodes.get(nodeId);
    }

    ReplicaStatus getStatus(String nodeId) {
        return getNode(nodeId).log.getStatus();
    }

    void startNodes(String... nodeIds) throws IOException {
        for (String nodeId : nodeIds) {
            NodeTransport transport = NodeTransport.start(new TransportConfig(
                    clusterId,
                    nodeId,
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    targetId -> resolveLink(new Link(nodeId, targetId)),
                    eventLoopGroup,
                    null));
            ReplicationHost host = new ReplicationHost(transport, options);
            ListStateMachine stateMachine = new ListStateMachine(directory.resolve(nodeId + "-history"));
            stateMachine.batchesApply = batchesApply;
            nodes.put(
                    nodeId,
                    new Node(
                            transport,
                            host,
                            host.openLog("group", getDirectory(nodeId), () -> memberHint, stateMachine),
                            stateMachine));
        }
    }

    /** Closes the transports first, so that peers see a crash rather than a leadership transfer. */
    void stopNodes(String... nodeIds) {
        Stream.of(nodeIds).forEach(nodeId -> getNode(nodeId).transport.close());
        Stream.of(nodeIds).forEach(nodeId -> nodes.remove(nodeId).host.close());
    }

    private synchronized InetSocketAddress resolveLink(Link link) {
        if (isolatedNodeIds.contains(link.sourceId) || isolatedNodeIds.contains(link.targetId)) {
            return null;
        }
        return proxies.computeIfAbsent(link, this::createProxy).getAddress();
    }

    private LinkProxy createProxy(Link link) {
        try {
            return new LinkProxy(() -> Optional.ofNullable(getNode(link.targetId))
                    .map(node -> node.transport.getLocalAddress())
                    .orElse(null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    synchronized void isolateNode(String nodeId) throws IOException {
        isolatedNodeIds.add(nodeId);
        for (Link link : List.copyOf(proxies.keySet())) {
            if (link.sourceId.equals(nodeId) || link.targetId.equals(nodeId)) {
                proxies.remove(link).close();
            }
        }
    }

    void reconnectNode(String nodeId) {
        isolatedNodeIds.remove(nodeId);
    }

    void emptyDisk(String nodeId) throws IOException {
        FileUtils.deleteDirectory(getDirectory(nodeId).toFile());
    }

    void backUpDisk(String nodeId) throws IOException {
        copyDisk(nodeId, nodeId + "-backup");
    }

    void rollBackDisk(String nodeId) throws IOException {
        copyDisk(nodeId + "-backup", nodeId);
    }

    private void copyDisk(String source, String target) throws IOException {
        emptyDisk(target);
        FileUtils.copyDirectory(
                getDirectory(source).toFile(), getDirectory(target).toFile());
    }

    Optional<Node> findLeader() {
        return nodes.values().stream()
                .filter(node -> !isolatedNodeIds.contains(node.transport.getNodeId())
                        && node.log.getStatus().state() == ReplicaStatus.State.LEADER)
                .findAny();
    }

    /** Repeats {@code operation} on the current leader until it succeeds, and returns that leader's id. */
    String callLeader(Function<Node, CompletableFuture<?>> operation) {
        AtomicReference<Node> leader = new AtomicReference<>();
        waitFor(() -> {
            leader.set(findLeader().orElse(null));
            return leader.get() != null && isSuccessful(operation.apply(leader.get()));
        });
        return leader.get().transport.getNodeId();
    }

    static boolean isSuccessful(CompletableFuture<?> future) {
        return future.handle((result, error) -> error == null)
                .orTimeout(60, TimeUnit.SECONDS)
                .join();
    }

    /** Commits {@code count} unique values, and returns the id of the last one's leader. */
    String commitValues(int count) {
        String leaderId = null;
        for (int i = 0; i < count; i++) {
            leaderId = callLeader(leader -> {
                String value = "value-" + valueCount.incrementAndGet();
                return leader.appendValue(value).thenRun(() -> acknowledgedValues.add(value));
            });
        }
        return leaderId;
    }

    void moveLeadership(String nodeId) {
        waitFor(() ->
                callLeader(leader -> leader.log.transferLeadership(nodeId)).equals(nodeId));
    }

    void changeMembers(String... nodeIds) {
        callLeader(leader -> leader.log.changeMembers(Set.of(nodeIds)));
        memberHint = List.of(nodeIds);
    }

    void waitFor(BooleanSupplier condition) {
        waitUntil(
                () -> nodes.keySet().stream()
                        .map(nodeId -> nodeId + ": " + getStatus(nodeId))
                        .toList()
                        .toString(),
                condition);
    }

    /** Passes a read barrier on each node, and then requires every acknowledged value, once and in order. */
    void assertNoValueLost(String... nodeIds) {
        for (String nodeId : nodeIds) {
            List<String> expected = List.copyOf(acknowledgedValues);
            waitFor(() -> isSuccessful(getNode(nodeId).log.requestReadBarrier()));
            assertThat(getNode(nodeId).stateMachine.copyValues())
                    .as(nodeId)
                    .containsSubsequence(expected)
                    .doesNotHaveDuplicates();
        }
    }

    CommittedLog openCommittedLog(String... nodeIds) throws IOException {
        return CommittedLog.open(Stream.of(nodeIds).map(this::getDirectory).toList());
    }

    void assertReplayLosesNoValue(String... nodeIds) throws IOException {
        ListStateMachine replayed = new ListStateMachine(directory.resolve("replay-history"));
        try (CommittedLog log = openCommittedLog(nodeIds)) {
            replayed.restore(log.getBaseSnapshot());
            log.forEachEntry((index, term, data) -> replayed.apply(index, term, data, null));
        }
        assertThat(replayed.values).containsSubsequence(acknowledgedValues).doesNotHaveDuplicates();
    }

    @Override
    public void close() throws IOException {
        for (Node node : nodes.values()) {
            node.stateMachine.applyPermission.complete(null);
            node.stateMachine.snapshotPermission.complete(null);
        }
        stopNodes(nodes.keySet().toArray(String[]::new));
        for (LinkProxy proxy : proxies.values()) {
            proxy.close();
        }
        eventLoopGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
