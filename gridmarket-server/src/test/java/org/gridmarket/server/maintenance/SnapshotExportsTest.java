package org.gridmarket.server.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.replication.ReplicatedLog;
import org.gridmarket.replication.ReplicationException;
import org.gridmarket.shard.ShardCluster;
import org.gridmarket.shard.TestClient;
import org.gridmarket.shard.TestGrid;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class SnapshotExportsTest {
    private final SnapshotExports exports = new SnapshotExports();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatAcceptsASnapshotThatOutlastedTheFirstRequest(boolean isAnotherSnapshotRunning, @TempDir Path directory)
            throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            ReplicatedLog<?> log = cluster.getHost(cluster.awaitLeaderId(FAR_SHARD))
                    .requireReplica(FAR_SHARD)
                    .getLog();
            CompletableFuture<Void> snapshot = isAnotherSnapshotRunning
                    ? CompletableFuture.failedFuture(new ReplicationException(ReplicationException.Reason.BUSY, "busy"))
                    : new CompletableFuture<>();
            ReplicatedLog<?> slowLog = Reflection.newProxy(
                    ReplicatedLog.class,
                    (proxy, method, arguments) ->
                            method.getName().equals("takeSnapshot") ? snapshot : method.invoke(log, arguments));
            long committedIndex = log.requestReadBarrier().join();

            NodeResponse first = requestExport(slowLog, 0);
            assertThat(first.getExportId()).isEmpty();
            assertThat(first.getPendingExportIndex()).isGreaterThanOrEqualTo(committedIndex);

            log.takeSnapshot().join();
            client.submit(TestGrid.createCommands("far-10", 1, 1));

            assertThat(requestExport(slowLog, first.getPendingExportIndex()).getExportId())
                    .isNotEmpty();
            assertThat(requestExport(slowLog, 0).getExportId())
                    .as("a new backup needs the later command")
                    .isEmpty();
        }
    }

    private NodeResponse requestExport(ReplicatedLog<?> log, long minIndex) {
        return exports.exportSnapshot(
                        log,
                        NodeRequest.newBuilder().setMinExportIndex(minIndex).build())
                .join();
    }
}
