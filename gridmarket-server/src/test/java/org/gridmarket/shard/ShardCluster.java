package org.gridmarket.shard;

import static org.awaitility.Awaitility.await;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.awaitility.core.ConditionFactory;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.replication.ReplicaDirectories;
import org.gridmarket.replication.ReplicationHost;
import org.gridmarket.replication.ReplicationOptions;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.replication.transport.TransportConfig;
import org.gridmarket.server.grpc.CallerRates;
import org.gridmarket.server.grpc.EnrolmentGuard;
import org.gridmarket.server.grpc.LiftGuard;
import org.gridmarket.server.grpc.ShardServices;
import org.gridmarket.shard.clock.ClockDefinition;
import org.gridmarket.shard.clock.TimeSource;

/** Three shard hosts in one process, with real sockets and disks, the placement of {@link TestGrid} and no control shard. */
public final class ShardCluster implements AutoCloseable {
    public static final List<String> NODE_IDS = TestGrid.NODE_IDS;

    private final Path directory;
    private final Function<String, TimeSource> times;
    private final ReplicationOptions options;
    private final Function<String, ShardObserver> observers;
    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Map<String, Node> nodesById = new ConcurrentHashMap<>();
    private final List<Runnable> cleanups = new ArrayList<>();

    private final Map<String, Integer> freePercentByNodeId = new ConcurrentHashMap<>();
    private int rulesVersion = MarketShard.RULES_VERSION;

    private record Node(NodeTransport transport, ReplicationHost replication, ShardHost host) {}

    public ShardCluster(Path directory) throws IOException {
        this(directory, ReplicationOptions.DEFAULTS, nodeId -> ShardObserver.NONE);
    }

    public ShardCluster(Path directory, ReplicationOptions options, Function<String, ShardObserver> observers)
            throws IOException {
        this(directory, options, observers, nodeId -> TimeSource.SYSTEM);
    }

    public ShardCluster(Path directory, Function<String, TimeSource> times) throws IOException {
        this(directory, ReplicationOptions.DEFAULTS, nodeId -> ShardObserver.NONE, times);
    }

    private ShardCluster(
            Path directory,
            ReplicationOptions options,
            Function<String, ShardObserver> observers,
            Function<String, TimeSource> times)
            throws IOException {
        this.directory = directory;
        this.times = times;
        this.options = options;
        this.observers = observers;
        for (String nodeId : NODE_IDS) {
            for (int shardId : TestGrid.SHARD_IDS) {
                ReplicaDirectories.format(
                        getDirectory(nodeId, shardId).getLogDirectory(), nodeId, Set.copyOf(NODE_IDS));
            }
            startNode(nodeId);
        }
    }

    public static ConditionFactory awaitCondition() {
        return await().atMost(Duration.ofSeconds(60))
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(20))
                .pollInSameThread()
                .dontCatchUncaughtExceptions();
    }

    public void startNode(String nodeId) throws IOException {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        NodeTransport transport = NodeTransport.start(
                new TransportConfig(directory.toString(), nodeId, address, this::findAddress, eventLoop, null));
        ReplicationHost replication = new ReplicationHost(transport, options);
        ShardHost host = new ShardHost(
                getShardsDirectory(nodeId),
                transport,
                replication,
                new TestRouting(),
                new ClockDefinition(true, TestGrid.START_MILLIS, 1),
                times.apply(nodeId),
                () -> new DiskSpace(freePercentByNodeId.getOrDefault(nodeId, 100), 100),
                observers.apply(nodeId),
                rulesVersion);
        TestGrid.SHARD_IDS.forEach(host::startReplica);
        nodesById.put(nodeId, new Node(transport, replication, host));
    }

    /** Sets the rules version of the nodes that start from now on. */
    public void setRulesVersion(int rulesVersion) {
        this.rulesVersion = rulesVersion;
    }

    public void setFreeDiskPercent(String nodeId, int percent) {
        freePercentByNodeId.put(nodeId, percent);
    }

    public void stopNode(String nodeId) {
        Node node = nodesById.remove(nodeId);
        node.host().close();
        node.replication().close();
        node.transport().close();
    }

    public ShardHost getHost(String nodeId) {
        return nodesById.get(nodeId).host();
    }

    public ShardDirectory getDirectory(String nodeId, int shardId) {
        return ShardDirectory.of(getShardsDirectory(nodeId), shardId);
    }

    public String awaitLeaderId(int shardId) {
        return awaitCondition().until(() -> findLeaderId(shardId), Objects::nonNull);
    }

    /** Waits until a replica has every event that the leader has now. */
    public void awaitHistory(String nodeId, int shardId) {
        long position = getHost(awaitLeaderId(shardId))
                .requireReplica(shardId)
                .getLoad()
                .historyBytes();
        awaitCondition()
                .until(() -> getHost(nodeId).requireReplica(shardId).getLoad().historyBytes() >= position);
    }

    /** Takes a snapshot on each replica. The read barrier makes a follower's snapshot cover every acknowledged entry. */
    public void takeSnapshots() {
        for (Node node : nodesById.values()) {
            for (ShardReplica replica : node.host().listReplicas()) {
                awaitCondition().ignoreExceptions().untilAsserted(() -> {
                    replica.getLog().requestReadBarrier().join();
                    replica.getLog().takeSnapshot().join();
                });
            }
        }
    }

    public void advanceClock(long marketMillis) {
        nodesById.values().forEach(node -> node.host().getClock().observeStamp(marketMillis));
    }

    /** Returns a channel to a node's services, on which every call is authenticated as {@code caller}. */
    public ManagedChannel connect(String nodeId, Caller caller) {
        return connect(nodeId, caller, new CallerRates(new SimpleMeterRegistry()));
    }

    public ManagedChannel connect(String nodeId, Caller caller, CallerRates rates) {
        String name = InProcessServerBuilder.generateName();
        Server server = InProcessServerBuilder.forName(name)
                .directExecutor()
                .addServices(new ShardServices(getHost(nodeId), rates, ForkJoinPool.commonPool())
                        .bindServices(EnrolmentGuard.NONE, LiftGuard.NONE))
                .intercept(rates)
                .intercept(new ServerInterceptor() {
                    @Override
                    public <I, O> ServerCall.Listener<I> interceptCall(
                            ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
                        return Contexts.interceptCall(
                                Context.current().withValue(Caller.CONTEXT_KEY, caller), call, headers, next);
                    }
                })
                .build();
        try {
            cleanups.add(server.start()::shutdownNow);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        ManagedChannel channel = InProcessChannelBuilder.forName(name).build();
        cleanups.add(channel::shutdownNow);
        return channel;
    }

    @Override
    public void close() {
        cleanups.forEach(Runnable::run);
        nodesById.keySet().forEach(this::stopNode);
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private Path getShardsDirectory(String nodeId) {
        return directory.resolve(nodeId).resolve(ShardDirectory.PARENT_NAME);
    }

    private String findLeaderId(int shardId) {
        return nodesById.keySet().stream()
                .filter(nodeId -> getHost(nodeId).requireReplica(shardId).findLeader() != null)
                .findAny()
                .orElse(null);
    }

    private InetSocketAddress findAddress(String nodeId) {
        Node node = nodesById.get(nodeId);
        return node == null ? null : node.transport().getLocalAddress();
    }
}
