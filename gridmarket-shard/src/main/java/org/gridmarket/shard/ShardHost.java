package org.gridmarket.shard;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.sun.management.OperatingSystemMXBean;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.protocol.v1.log.PeerMessage;
import org.gridmarket.replication.CpuCores;
import org.gridmarket.replication.ReplicationException;
import org.gridmarket.replication.ReplicationHost;
import org.gridmarket.replication.ThreadPriority;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.shard.clock.ClockDefinition;
import org.gridmarket.shard.clock.ClockExchange;
import org.gridmarket.shard.clock.MarketClock;
import org.gridmarket.shard.clock.TimeSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's shard replicas and its market clock, on {@link ChannelType#SHARD}. It is thread-safe. */
public final class ShardHost implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardHost.class);
    private static final long CLOCK_POLL_MILLIS = 1000;
    private static final long UNCONFIRMED_CLOCK_POLL_MILLIS = 100;
    private static final long HASH_REPORT_MILLIS = 1000;
    private static final long CURVE_MEMORY_REPORT_MILLIS = 1000;
    private static final long DISK_POLL_MILLIS = 500;
    private static final long COMPRESSION_POLL_MILLIS = 1000;

    private final Path shardsDirectory;
    private final NodeTransport transport;
    private final ReplicationHost replication;
    private final NodeContext node;
    private final DiskMonitor disks;
    private final CurveMemoryExchange curveMemory;
    private final ScheduledExecutorService scheduler = new ScheduledThreadPoolExecutor(
            1, new DefaultThreadFactory("shard-host", true), new ThreadPoolExecutor.DiscardPolicy());
    private final SaturationDetector saturation = new SaturationDetector();
    private final ScheduledExecutorService compressionScheduler =
            new ScheduledThreadPoolExecutor(1, ThreadPriority.BACKGROUND.createThreadFactory("history-compression"));
    private final double clockSpeed;
    private volatile long memoryLimitBytes = MarketMemory.computeLimitBytes();
    private volatile long peerMemoryLimitBytes = Long.MAX_VALUE;
    private final AtomicLong reservedMemoryBytes = new AtomicLong();
    private final Map<Integer, ShardReplica> replicasByShardId = new ConcurrentSkipListMap<>();
    private CpuCores.Times sampledCoreTimes = CpuCores.Times.UNKNOWN;

    /** Creates a host with replaceable machine clocks, disk space and rules version, and an observer of every replica's entries. */
    public ShardHost(
            Path shardsDirectory,
            NodeTransport transport,
            ReplicationHost replication,
            ShardRouting routing,
            ClockDefinition clockDefinition,
            TimeSource time,
            Supplier<DiskSpace> diskProbe,
            ShardObserver observer,
            int rulesVersion) {
        this.shardsDirectory = shardsDirectory;
        this.transport = transport;
        this.replication = replication;
        this.disks = new DiskMonitor(transport.getNodeId(), diskProbe);
        this.curveMemory = new CurveMemoryExchange(routing, this::send, time);
        this.clockSpeed = clockDefinition.speed();
        MarketClock clock = MarketClock.create(clockDefinition, time);
        ClockExchange clockExchange = new ClockExchange(clock, time, transport, routing, this::isSoleReplica);
        MessageRouter router = new MessageRouter(routing, this::send, time);
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        int coreCount = Runtime.getRuntime().availableProcessors();
        this.node = new NodeContext(
                transport.getNodeId(),
                routing,
                router,
                clock,
                clockExchange,
                time,
                new CpuMeter(system::getProcessCpuTime, coreCount, System.nanoTime()),
                this::getCellMemory,
                new RoundClock(),
                new StandbyPolicy(StandbyPolicy.readMaxCpuPercent(), coreCount, System.nanoTime()),
                transport.getEventLoop(),
                observer,
                rulesVersion);
        transport.setMessageHandler(ChannelType.SHARD, this::parseAndReceive);
        schedulePeriodically(CLOCK_POLL_MILLIS, clockExchange::pollPeers);
        schedulePeriodically(UNCONFIRMED_CLOCK_POLL_MILLIS, this::confirmClock);
        schedulePeriodically(CpuMeter.SAMPLE_INTERVAL_MILLIS, this::sampleCpu);
        schedulePeriodically(DISK_POLL_MILLIS, this::updateDiskStates);
        schedulePeriodically(
                compressionScheduler,
                COMPRESSION_POLL_MILLIS,
                () -> listReplicas().forEach(replica -> HistoryCompressionTask.compressSegment(replica, node.cpu())));
        schedulePeriodically(HASH_REPORT_MILLIS, () -> listReplicas().forEach(this::sendHashReport));
        schedulePeriodically(
                CURVE_MEMORY_REPORT_MILLIS,
                () -> curveMemory.sendReports(
                        replicasByShardId.keySet(), computeOwnCurveBytesPerMarket(), memoryLimitBytes));
    }

    /** Starts this node's replica in the background, unless it runs. An empty directory recovers from the peers. */
    public synchronized void startReplica(int shardId) {
        if (!replicasByShardId.containsKey(shardId)) {
            ShardReplica replica = new ShardReplica(
                    shardId,
                    ShardDirectory.of(shardsDirectory, shardId),
                    node,
                    replication.getOptions().snapshotLogBytes() / 2);
            replica.start(replication);
            replicasByShardId.put(shardId, replica);
            // The leader needs this disk's state before a new replica becomes a member.
            scheduler.execute(() -> sendHashReport(replica));
        }
    }

    /** Stops this node's replica, if it runs, and keeps its files. */
    public synchronized void stopReplica(int shardId) {
        ShardReplica replica = replicasByShardId.remove(shardId);
        if (replica != null) {
            replica.close();
        }
    }

    public Path getShardsDirectory() {
        return shardsDirectory;
    }

    public @Nullable ShardReplica findReplica(int shardId) {
        return replicasByShardId.get(shardId);
    }

    /** Returns this node's replica, or throws {@link ReplicationException}. */
    public ShardReplica requireReplica(int shardId) {
        ShardReplica replica = findReplica(shardId);
        if (replica == null) {
            throw new ReplicationException(
                    ReplicationException.Reason.NOT_LEADER, "this node has no replica of shard " + shardId);
        }
        return replica;
    }

    /** Returns this node's leadership of the shard, or throws {@link ReplicationException}. */
    public ShardLeader requireLeader(int shardId) {
        ShardReplica replica = requireReplica(shardId);
        ShardLeader leader = replica.findLeader();
        if (leader == null) {
            throw replica.createNotLeaderException();
        }
        if (replica.isDisputed()) {
            throw new ReplicationException(
                    ReplicationException.Reason.UNAVAILABLE,
                    "the state of shard " + shardId + " on its leader differs from another replica's");
        }
        return leader;
    }

    /** Returns the running replicas by ascending shard id. */
    public List<ShardReplica> listReplicas() {
        return List.copyOf(replicasByShardId.values());
    }

    /** Returns this node's leaderships by ascending shard id. */
    public List<ShardLeader> listLeaders() {
        return replicasByShardId.values().stream()
                .flatMap(replica -> Stream.ofNullable(replica.findLeader()))
                .toList();
    }

    public BatchSchedule getRounds() {
        return node.roundClock().getSystemRounds(node.time());
    }

    /** Lets this node's leaders wait briefly with the coming round's entries, because more of its commands are expected. */
    public void holdRound() {
        forEachSequencer(Sequencer::holdRound);
    }

    /** Reports that no more relayed commands of the coming round are expected. */
    public void releaseRound(boolean mayStartEarly) {
        forEachSequencer(sequencer -> sequencer.releaseRound(mayStartEarly));
    }

    private void forEachSequencer(Consumer<Sequencer> action) {
        for (ShardReplica replica : replicasByShardId.values()) {
            ShardLeader leader = replica.findLeader();
            if (leader != null) {
                action.accept(leader.getSequencer());
            }
        }
    }

    public MarketClock getClock() {
        return node.clock();
    }

    @Override
    public synchronized void close() {
        replicasByShardId.keySet().forEach(this::stopReplica);
        scheduler.shutdownNow();
        MoreExecutors.shutdownAndAwaitTermination(compressionScheduler, Duration.ofSeconds(5));
    }

    public DiskSpace getDiskSpace() {
        return disks.getSpace();
    }

    public MarketMemory getMarketMemory() {
        return new MarketMemory(
                listReplicas().stream().mapToLong(ShardReplica::getMemoryBytes).sum(), memoryLimitBytes);
    }

    /** Like {@link #getMarketMemory}, with the least limit among the nodes that hold the same markets, whether or not they are running. */
    public MarketMemory getCellMemory() {
        return new MarketMemory(getMarketMemory().usedBytes(), Math.min(memoryLimitBytes, peerMemoryLimitBytes));
    }

    /** Adds to the memory of the operations that are admitted and not applied yet, and returns the total. */
    public long reserveMemory(long bytes) {
        return reservedMemoryBytes.addAndGet(bytes);
    }

    /** Returns the memory that a market has for its supply curves, on the node with the least among those that hold this node's markets or their descendants. */
    public long computeCurveBytesPerMarket() {
        return curveMemory.getMinBytesPerMarket(replicasByShardId.keySet(), computeOwnCurveBytesPerMarket());
    }

    private long computeOwnCurveBytesPerMarket() {
        int marketCount = listReplicas().stream()
                .mapToInt(replica ->
                        node.routing().listMarkets(replica.getShardId()).size())
                .sum();
        return getMarketMemory().getCurveLimitBytes() / Math.max(1, marketCount);
    }

    @VisibleForTesting
    void setMemoryLimitBytes(long limitBytes) {
        memoryLimitBytes = limitBytes;
    }

    private void sampleCpu() {
        long nowNanos = System.nanoTime();
        node.cpu().takeSample(nowNanos);
        CpuCores.Times coreTimes = CpuCores.readTimes();
        double coreUtilization =
                coreTimes.computeUtilizationSince(sampledCoreTimes).orElse(0);
        sampledCoreTimes = coreTimes;
        long commonMillis = (long) (node.clock().findMarketMillis().orElse(0) / clockSpeed);
        long commonNanos = node.time().getMonotonicNanos();
        boolean isSaturated = saturation.update(node.cpu().getUtilization(), coreUtilization, findMaxEntryWaitNanos());
        node.standbyPolicy().takeSample(node.cpu().getUtilization(), coreUtilization, isSaturated, nowNanos);
        double utilization =
                SaturationDetector.computeNodeUtilization(node.cpu().getUtilization(), coreUtilization);
        node.roundClock().update(utilization, isSaturated, commonMillis, commonNanos);
    }

    private long findMaxEntryWaitNanos() {
        return listLeaders().stream()
                .mapToLong(leader -> leader.getSequencer().getMeanWaitNanos())
                .max()
                .orElse(0);
    }

    private void updateDiskStates() {
        disks.takeSample(getMarketMemory().getState());
        peerMemoryLimitBytes =
                curveMemory.getMinLimitBytes(listReplicas().stream().flatMap(replica -> listPeerIds(replica).stream()));
        for (ShardReplica replica : listReplicas()) {
            List<String> nodeIds = node.routing().getReplicaNodeIds(replica.getShardId());
            List<String> memberIds = replica.getLog().getStatus().members();
            replica.getResources().setMemberIds(memberIds);
            replica.getResources().setDiskState(disks.getQuorumState(memberIds.isEmpty() ? nodeIds : memberIds));
            replica.getResources().setMemoryState(disks.getWorstMemoryState(nodeIds));
        }
    }

    private void schedulePeriodically(long periodMillis, Runnable task) {
        schedulePeriodically(scheduler, periodMillis, task);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
    private static void schedulePeriodically(ScheduledExecutorService scheduler, long periodMillis, Runnable task) {
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (RuntimeException exception) {
                LOGGER.error("A periodic task of the shard host failed", exception);
            }
        };
        scheduler.scheduleWithFixedDelay(guardedTask, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
    }

    private void sendHashReport(ShardReplica replica) {
        PeerMessage report = PeerMessage.newBuilder()
                .setShardId(replica.getShardId())
                .setHashes(replica.createHashReport())
                .setDiskState(getDiskSpace().getState())
                .setMemoryState(getMarketMemory().getState())
                .setIsSaturated(saturation.isSaturated())
                .setLeaderMemoryBytes(replica.findLeader() == null ? 0 : replica.getMemoryBytes())
                .build();
        listPeerIds(replica).forEach(nodeId -> send(nodeId, report));
    }

    /** Also asks the replicas' peers, so that a node that can win an election can always stamp entries. */
    private void confirmClock() {
        if (node.clock().findMarketMillis().isEmpty()) {
            node.clockExchange().pollPeers();
            node.clockExchange()
                    .pollNodes(listReplicas().stream()
                            .flatMap(replica -> listPeerIds(replica).stream())
                            .distinct()
                            .toList());
            if (isSoleReplica()) {
                node.clockExchange().pollSelfIfIsolated();
            }
        }
    }

    /** After a forced recovery, the survivor is the only member of its groups. */
    private boolean isSoleReplica() {
        return listReplicas().stream()
                .anyMatch(replica -> replica.findLeader() != null
                        && replica.getResources().getMemberIds().size() == 1);
    }

    private List<String> listPeerIds(ShardReplica replica) {
        return node.routing().getReplicaNodeIds(replica.getShardId()).stream()
                .filter(nodeId -> !nodeId.equals(transport.getNodeId()))
                .toList();
    }

    private boolean send(String nodeId, PeerMessage message) {
        if (!nodeId.equals(transport.getNodeId())) {
            return transport.sendMessage(nodeId, ChannelType.SHARD, message.toByteString());
        }
        receive(nodeId, message);
        return true;
    }

    private void parseAndReceive(String senderId, ByteString payload) {
        try {
            receive(senderId, PeerMessage.parseFrom(payload));
        } catch (InvalidProtocolBufferException exception) {
            LOGGER.warn("Node {} sent a malformed shard message", senderId, exception);
        }
    }

    private void receive(String senderId, PeerMessage message) {
        if (message.hasCurveBytesPerMarket()) {
            curveMemory.recordReport(senderId, message.getCurveBytesPerMarket(), message.getMemoryLimitBytes());
            return;
        }
        ShardReplica replica = findReplica(message.getShardId());
        if (replica == null) {
            return;
        }
        if (message.hasHashes()) {
            disks.recordState(senderId, message.getDiskState(), message.getMemoryState());
            if (message.getLeaderMemoryBytes() > 0) {
                replica.setLeaderMemoryBytes(message.getLeaderMemoryBytes());
            }
            if (message.getIsSaturated()) {
                saturation.recordSaturatedPeer();
            }
            replica.compareHashes(senderId, message.getHashes());
        } else if (message.hasMessages()) {
            receiveMarketMessages(senderId, replica, message);
        }
    }

    /** A batch that finds no leader or a full queue is dropped: the markets repeat what is not acknowledged. */
    private void receiveMarketMessages(String senderId, ShardReplica replica, PeerMessage message) {
        if (!message.getForwarded()) {
            node.router().recordLeader(message.getMessages().getSourceShardId(), senderId);
        }
        node.clock().observeMessageStamp(message.getMessages().getSourceMarketMillis());
        ShardLeader leader = replica.findLeader();
        if (leader != null) {
            leader.getSequencer().offerMessages(message.getMessages(), message.getIsDeferrable());
            return;
        }
        String leaderId = replica.getLog().getLeaderHint();
        if (leaderId != null && !message.getForwarded()) {
            send(leaderId, message.toBuilder().setForwarded(true).build());
        }
    }
}
