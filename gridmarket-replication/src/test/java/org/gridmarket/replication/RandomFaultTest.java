package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** Injects seeded faults, one node at a time, while a writer commits continuously. */
class RandomFaultTest extends ClusterFixture {
    private static final int FAULT_COUNT = Integer.getInteger("replication.faultCount", 12);
    private static final long SEED = Long.getLong("replication.seed", 1);

    private enum Fault {
        RESTART,
        EMPTY_DISK,
        OLD_DISK,
        PARTITION,
        RESTART_ALL,
        TRANSFER
    }

    @Test
    void losesNoAcknowledgedValue() throws IOException {
        cluster.options = TestCluster.OPTIONS.withSnapshotThresholds(4_000, 25);
        injectFaultsAndAssertNoValueLost();
    }

    @Test
    void losesNoAcknowledgedValueWithBatchedApplyAndSnapshotCopies() throws IOException {
        cluster.options =
                TestCluster.OPTIONS.withSnapshotThresholds(4_000, 25).withMaxCatchUpReplay(Duration.ofMillis(1));
        cluster.batchesApply = true;
        injectFaultsAndAssertNoValueLost();
    }

    private void injectFaultsAndAssertNoValueLost() throws IOException {
        for (String nodeId : TestCluster.MEMBERS) {
            cluster.backUpDisk(nodeId);
        }
        startMembers();
        AtomicBoolean writing = new AtomicBoolean(true);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> {
                    while (writing.get()) {
                        cluster.commitValues(1);
                        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(3));
                    }
                },
                task -> new Thread(task).start());
        try {
            Random random = new Random(SEED);
            for (int i = 0; i < FAULT_COUNT; i++) {
                injectFault(
                        Fault.values()[random.nextInt(Fault.values().length)],
                        TestCluster.MEMBERS.get(random.nextInt(3)));
                cluster.assertNoValueLost("a", "b", "c");
            }
        } finally {
            writing.set(false);
        }
        writer.join();
        cluster.stopNodes("a", "b", "c");
        cluster.assertReplayLosesNoValue("a", "b", "c");
    }

    private void injectFault(Fault fault, String nodeId) throws IOException {
        assertThat(cluster.getDirectory(nodeId).resolve("quarantine"))
                .as("no fault damages a file")
                .doesNotExist();
        switch (fault) {
            case RESTART, EMPTY_DISK, OLD_DISK -> restartNode(fault, nodeId);
            case PARTITION -> {
                cluster.isolateNode(nodeId);
                int expectedCount = cluster.acknowledgedValues.size() + 60;
                cluster.waitFor(() -> cluster.acknowledgedValues.size() >= expectedCount);
                cluster.reconnectNode(nodeId);
            }
            case RESTART_ALL -> {
                cluster.stopNodes("a", "b", "c");
                cluster.rollBackDisk(nodeId);
                cluster.startNodes("a", "b", "c");
            }
            case TRANSFER -> cluster.moveLeadership(nodeId);
        }
    }

    private void restartNode(Fault fault, String nodeId) throws IOException {
        cluster.stopNodes(nodeId);
        switch (fault) {
            case EMPTY_DISK -> cluster.emptyDisk(nodeId);
            case OLD_DISK -> cluster.rollBackDisk(nodeId);
            default -> cluster.backUpDisk(nodeId);
        }
        cluster.startNodes(nodeId);
    }
}
