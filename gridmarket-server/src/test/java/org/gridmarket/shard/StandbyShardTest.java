package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.ShardCluster.awaitCondition;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;
import static org.gridmarket.shard.TestGrid.createCommands;

import java.io.IOException;
import java.nio.file.Path;
import org.gridmarket.protocol.v1.log.StateHashReport;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node a leads, and c is a standby that has deferred one command. */
class StandbyShardTest {
    private static final String CPU_PROPERTY = "gridmarket.standby.maxCpuPercent";

    @TempDir
    Path directory;

    private ShardCluster cluster;

    @BeforeEach
    void deferOneCommand() throws IOException {
        System.setProperty(CPU_PROPERTY, "0");
        try {
            cluster = new ShardCluster(directory);
        } finally {
            System.clearProperty(CPU_PROPERTY);
        }
        TestClient client = TestClient.loadGrid(cluster);
        ShardRecoveryTest.moveLeader(cluster, "a");
        awaitCondition().until(() -> getReplica("c").getLog().getStatus().hasDeferredEntries());
        client.submit(createCommands("far-0", 1, 1));
        // A standby receives its entries up to one heartbeat later.
        long commandIndex = getReplica("a").getLog().requestReadBarrier().join();
        awaitCondition().until(() -> getReplica("c").getLog().getStatus().lastLogIndex() >= commandIndex);
        assertThat(getReplica("c").getLoad().commandCount()).isZero();
    }

    @AfterEach
    void auditCluster() {
        cluster.close();
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void executesWhileThePeersHashesDiffer() {
        awaitCondition().until(() -> {
            StateHashReport.Builder report = getReplica("a").createHashReport().toBuilder();
            report.getHashesBuilderList().forEach(hash -> hash.setHash(hash.getHash() + 1));
            getReplica("c").compareHashes("b", report.build());
            return getReplica("c").getLoad().commandCount() == 1;
        });
    }

    @Test
    void appliesEverythingInAPause() {
        ShardCluster.NODE_IDS.forEach(nodeId -> getReplica(nodeId).setPaused(true));

        awaitCondition()
                .until(
                        getReplica("c").getLog()::getStatus,
                        status -> !status.hasDeferredEntries() && status.appliedIndex() == status.lastLogIndex());

        assertThat(getReplica("c").getLoad().commandCount()).isEqualTo(1);
    }

    private ShardReplica getReplica(String nodeId) {
        return cluster.getHost(nodeId).requireReplica(FAR_SHARD);
    }
}
