package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.protocol.control.ShardStatus;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ClusterBackupTest {
    private static final int LEADERLESS_STATUS_COUNT = 20;

    private final AtomicInteger statusCount = new AtomicInteger();

    @Test
    void waitsForLeadersThatAreMissingForTenSeconds(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(
                        directory.resolve("cluster"), 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                        .withChannelCustomizer(channel -> channel.intercept(new StatusInterceptor())))) {
            assertThat(new ClusterBackup(directory.resolve("backup")).writeBackup(new ClusterMaintenance(client)))
                    .isEqualTo(3);
        }
        assertThat(statusCount).hasValueGreaterThan(LEADERLESS_STATUS_COUNT);
    }

    @Test
    void repeatsAPendingExportWithItsIndex(@TempDir Path directory) throws Exception {
        ExportDelayer delayer = new ExportDelayer(new ConcurrentLinkedQueue<>());
        try (LocalCluster cluster = InProcessCluster.start(
                        directory.resolve("cluster"), 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                        .withChannelCustomizer(channel -> channel.intercept(delayer)))) {
            assertThat(new ClusterBackup(directory.resolve("backup")).writeBackup(new ClusterMaintenance(client)))
                    .isEqualTo(3);
        }
        assertThat(delayer.minIndexes()).contains(0L, ExportDelayer.PENDING_INDEX);
    }

    /** Reports each shard's first export as pending, and records the index of every export request. */
    private record ExportDelayer(Queue<Long> minIndexes) implements ClientInterceptor {
        static final long PENDING_INDEX = 2;

        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
                private volatile boolean isFirstExport;

                @Override
                public void sendMessage(Q message) {
                    if (message instanceof NodeRequest request && request.hasExportShardId()) {
                        minIndexes.add(request.getMinExportIndex());
                        isFirstExport = request.getMinExportIndex() == 0;
                    }
                    super.sendMessage(message);
                }

                @Override
                public void start(Listener<R> listener, Metadata headers) {
                    NodeResponse pending = NodeResponse.newBuilder()
                            .setPendingExportIndex(PENDING_INDEX)
                            .build();
                    Listener<R> delayingListener = new SimpleForwardingClientCallListener<>(listener) {
                        @Override
                        @SuppressWarnings("unchecked") // The replacement has the message's own type.
                        public void onMessage(R message) {
                            super.onMessage(isFirstExport ? (R) pending : message);
                        }
                    };
                    super.start(delayingListener, headers);
                }
            };
        }
    }

    @Test
    void readsThroughAPeerFromALeaderThatItsHostCannotReach(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster =
                InProcessCluster.start(directory.resolve("cluster"), 3, TestClusters.SCENARIO, TestClusters.CLOCK)) {
            AddressBlocker blocker =
                    new AddressBlocker(cluster.getClusterFile().nodes().get(2).grpcAddress(), new AtomicInteger());
            ClientOptions options = ClientOptions.of(cluster.getClusterFile())
                    .withTimeout(Duration.ofSeconds(3))
                    .withChannelCustomizer(channel -> channel.intercept(blocker));
            try (GridClient client = GridClient.create(options)) {
                assertThat(new ClusterBackup(directory.resolve("backup")).writeBackup(new ClusterMaintenance(client)))
                        .isEqualTo(3);
            }
            assertThat(blocker.blockedCount()).hasPositiveValue();
        }
        assertThat(Audit.checkCluster(directory.resolve("backup")).violations().listExamples())
                .isEmpty();
    }

    @Test
    void restoresAfterFeedersWereAddedBetweenTheExports(@TempDir Path directory) throws Exception {
        ClusterBackup backup = new ClusterBackup(directory.resolve("backup"));
        try (LocalCluster cluster = InProcessCluster.start(
                        directory.resolve("cluster"), 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile());
                GridClient backupClient = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                        .withChannelCustomizer(
                                channel -> channel.intercept(new FeederAdder(client, new AtomicInteger()))))) {
            assertThat(backup.writeBackup(new ClusterMaintenance(backupClient))).isEqualTo(3);
        }

        Path restored = directory.resolve("restored");
        new ClusterDirectory(restored)
                .createCluster(
                        new ClusterSpecification(
                                Collections.nCopies(3, LoopbackPorts.HOST),
                                LoopbackPorts.findFreeRange(9),
                                0,
                                TestClusters.CLOCK,
                                false),
                        backup);

        try (LocalCluster cluster = LocalCluster.start(TestClusters.createOptions(restored), null);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            awaitCondition().untilAsserted(() -> {
                List<MarketOverview> markets = client.getQueries().listMarkets().join();
                assertThat(markets).hasSizeGreaterThan(5).allMatch(MarketOverview::quoting);
                for (String parentId : FeederAdder.PARENT_IDS) {
                    assertThat(client.getQueries().getMarket(parentId).join().childIds())
                            .containsExactlyInAnyOrderElementsOf(markets.stream()
                                    .map(MarketOverview::node)
                                    .filter(node -> parentId.equals(node.parentId()))
                                    .map(NetworkNode::id)
                                    .toList());
                }
            });
        }
    }

    @Test
    void leaderWithADamagedArchiveRecoversAndTheBackupSucceeds(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(
                        directory.resolve("cluster"), 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            new ClusterBackup(directory.resolve("first")).writeBackup(maintenance);
            String leaderId = cluster.awaitHealthy().getShards(1).getLeaderNodeId();
            Path logDirectory = directory.resolve("cluster/nodes/" + leaderId + "/data/shards/1/log");
            damageArchiveFile(logDirectory);

            new ClusterBackup(directory.resolve("second")).writeBackup(maintenance);

            awaitCondition().until(() -> Files.exists(logDirectory.resolve("quarantine")));
            cluster.awaitHealthy();
        }
        assertThat(Audit.checkCluster(directory.resolve("second")).violations().listExamples())
                .isEmpty();
    }

    @Test
    void backupAvoidsAReplicaWithADamagedExternalFileAndFailsIfAllHaveOne(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(
                        directory.resolve("cluster"), 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            ShardStatus shard = cluster.awaitHealthy().getShards(1);
            List<String> followerIds = new ArrayList<>(shard.getAssignment().getReplicaNodeIdsList());
            followerIds.remove(shard.getLeaderNodeId());
            linkDamagedExternalFile(maintenance, directory, shard.getLeaderNodeId());

            new ClusterBackup(directory.resolve("first")).writeBackup(maintenance);

            for (String nodeId : followerIds) {
                linkDamagedExternalFile(maintenance, directory, nodeId);
            }
            assertThatThrownBy(() -> new ClusterBackup(directory.resolve("second")).writeBackup(maintenance))
                    .hasMessageContainingAll(
                            "no replica of shard 1", directory.resolve("external-node-1") + " of the external archive");
        }
        assertThat(Audit.checkCluster(directory.resolve("first")).violations().listExamples())
                .isEmpty();
    }

    private static void linkDamagedExternalFile(ClusterMaintenance maintenance, Path directory, String nodeId)
            throws IOException {
        // An export takes a snapshot, which archives the log.
        maintenance
                .callNode(nodeId, NodeRequest.newBuilder().setExportShardId(1))
                .join();
        Path file = damageArchiveFile(directory.resolve("cluster/nodes/" + nodeId + "/data/shards/1/log"));
        Path link = Files.createSymbolicLink(
                directory.resolve("link"), Files.copy(file, directory.resolve("external-" + nodeId)));
        Files.move(link, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static Path damageArchiveFile(Path logDirectory) throws IOException {
        File[] archiveFiles = logDirectory
                .resolve("current/snapshots/shared")
                .toFile()
                .listFiles((parent, name) -> name.endsWith(".zst"));
        try (RandomAccessFile file = new RandomAccessFile(archiveFiles[0], "rw")) {
            int firstByte = file.read();
            file.seek(0);
            file.write(firstByte ^ 1);
        }
        return archiveFiles[0].toPath();
    }

    @Test
    void restoreRefusesSwappedShardDirectories(@TempDir Path directory) throws Exception {
        ClusterBackup backup = new ClusterBackup(directory.resolve("backup"));
        try (LocalCluster cluster = InProcessCluster.start(
                        directory.resolve("cluster"), 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            backup.writeBackup(new ClusterMaintenance(client));
        }
        Path shards = backup.getShardsDirectory();
        Files.move(shards.resolve("1"), shards.resolve("temporary"));
        Files.move(shards.resolve("2"), shards.resolve("1"));
        Files.move(shards.resolve("temporary"), shards.resolve("2"));
        Path restored = directory.resolve("restored");
        ClusterSpecification specification = new ClusterSpecification(
                Collections.nCopies(3, LoopbackPorts.HOST),
                LoopbackPorts.findFreeRange(9),
                0,
                TestClusters.CLOCK,
                false);

        assertThatThrownBy(() -> new ClusterDirectory(restored).createCluster(specification, backup))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll(shards.resolve("1").toString(), "which belongs to shard 2");
        assertThat(restored).doesNotExist();
    }

    /** Adds a feeder to each parent before each of the first three exports. */
    private record FeederAdder(GridClient client, AtomicInteger exportCount) implements ClientInterceptor {
        static final List<String> PARENT_IDS = List.of("gsp", "north");

        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
                @Override
                public void sendMessage(Q message) {
                    if (message instanceof NodeRequest request && request.hasExportShardId()) {
                        addFeeders(exportCount.getAndIncrement());
                    }
                    super.sendMessage(message);
                }
            };
        }

        private void addFeeders(int exportIndex) {
            for (String parentId : exportIndex < 3 ? PARENT_IDS : List.<String>of()) {
                client.callAnyNode(
                                ControlGrpc.getAddFeederMethod(),
                                AddFeederRequest.newBuilder()
                                        .setId(parentId + "-new-" + exportIndex)
                                        .setParentId(parentId)
                                        .setImportLimitWatts(1000)
                                        .build())
                        .join();
            }
        }
    }

    /** Makes every call to {@code address} time out at once. */
    private record AddressBlocker(String address, AtomicInteger blockedCount) implements ClientInterceptor {
        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            if (!next.authority().equals(address)) {
                return next.newCall(method, options);
            }
            blockedCount.incrementAndGet();
            return next.newCall(method, options.withDeadlineAfter(-1, TimeUnit.SECONDS));
        }
    }

    private ClusterStatus hideLeaders(ClusterStatus status) {
        ClusterStatus.Builder result = status.toBuilder();
        if (statusCount.incrementAndGet() <= LEADERLESS_STATUS_COUNT) {
            result.getShardsBuilderList().forEach(ShardStatus.Builder::clearLeaderNodeId);
        }
        return result.build();
    }

    private final class StatusInterceptor implements ClientInterceptor {
        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
                @Override
                public void start(Listener<R> listener, Metadata headers) {
                    super.start(new StatusListener<>(listener), headers);
                }
            };
        }
    }

    private final class StatusListener<R> extends SimpleForwardingClientCallListener<R> {
        StatusListener(ClientCall.Listener<R> listener) {
            super(listener);
        }

        @Override
        @SuppressWarnings("unchecked") // The replacement has the message's own type.
        public void onMessage(R message) {
            super.onMessage(message instanceof ClusterStatus status ? (R) hideLeaders(status) : message);
        }
    }
}
