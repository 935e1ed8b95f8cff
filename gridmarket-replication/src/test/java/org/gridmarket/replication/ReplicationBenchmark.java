package org.gridmarket.replication;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.gridmarket.replication.transport.AddressResolver;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.replication.transport.TransportConfig;

/**
 * One node of a three-node, three-group benchmark with a state machine that does nothing. It leads group number {@code
 * nodeIndex} when it can. {@code replication_benchmark.py} starts the nodes and reads their output.
 */
public final class ReplicationBenchmark implements StateMachine<Long> {
    private static final List<String> NODE_IDS = List.of("0", "1", "2");
    private static final int DISTINCT_ENTRY_COUNT = 64;

    private final String groupId;
    private volatile long leaderTerm;
    private int appendCount;

    private ReplicationBenchmark(String groupId) {
        this.groupId = groupId;
    }

    /** Arguments: nodeIndex, directory, basePort, entryBytes, intervalMillis. */
    public static void main(String[] arguments) throws IOException {
        String nodeId = arguments[0];
        AddressResolver resolver = id -> new InetSocketAddress(
                InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[2]) + Integer.parseInt(id));
        EventLoopGroup eventLoopGroup = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        NodeTransport transport = NodeTransport.start(new TransportConfig(
                "benchmark", nodeId, resolver.resolveAddress(nodeId), resolver, eventLoopGroup, null));
        ReplicationHost host = new ReplicationHost(transport, ReplicationOptions.DEFAULTS);
        List<byte[]> entries = createEntries(Integer.parseInt(arguments[3]));
        for (String preferredLeaderId : NODE_IDS) {
            ReplicationBenchmark group = new ReplicationBenchmark("group" + preferredLeaderId);
            Path directory = Path.of(arguments[1], nodeId, group.groupId);
            if (Files.notExists(directory)) {
                ReplicaDirectories.format(directory, nodeId, Set.copyOf(NODE_IDS));
            }
            ReplicatedLog<Long> log = host.openLog(group.groupId, directory, () -> NODE_IDS, group);
            repeatTask(eventLoopGroup, Long.parseLong(arguments[4]), () -> group.appendEntry(log, entries));
            repeatTask(eventLoopGroup, 2_000, () -> {
                if (group.leaderTerm != 0) {
                    var unused = log.transferLeadership(preferredLeaderId);
                }
            });
        }
    }

    private static void repeatTask(ScheduledExecutorService scheduler, long intervalMillis, Runnable task) {
        var unused = scheduler.scheduleAtFixedRate(task, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }

    /** Returns entries that compress to half their size. */
    private static List<byte[]> createEntries(int entryBytes) {
        Random random = new Random(1);
        List<byte[]> entries = Stream.generate(() -> new byte[entryBytes])
                .limit(DISTINCT_ENTRY_COUNT)
                .toList();
        for (byte[] entry : entries) {
            for (int i = 0; i < entry.length; i++) {
                entry[i] = (byte) random.nextInt(16);
            }
        }
        return entries;
    }

    private void appendEntry(ReplicatedLog<Long> log, List<byte[]> entries) {
        if (leaderTerm != 0) {
            log.append(ByteBuffer.wrap(entries.get(appendCount++ % entries.size())), leaderTerm, System.nanoTime());
        }
    }

    @Override
    public void apply(long index, long term, ByteBuffer data, Long appendNanos) {
        if (appendNanos != null) {
            System.out.println(
                    groupId + " " + term + " " + System.currentTimeMillis() + " " + (System.nanoTime() - appendNanos));
        }
    }

    @Override
    public void onLeaderStart(long term) {
        leaderTerm = term;
    }

    @Override
    public void onLeaderStop() {
        leaderTerm = 0;
    }

    @Override
    public SnapshotTask captureSnapshot() {
        return sink -> {};
    }

    @Override
    public void restore(SnapshotSource snapshot) {}

    @Override
    public void onAppendFailed(Long appendNanos, ReplicationException cause) {}
}
