package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.gridmarket.replication.proto.SnapshotReadRequest;
import org.gridmarket.replication.transport.ChannelType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node a leads, b is the source, and c has missed entries that are slow to apply. */
class SnapshotPullTest extends ClusterFixture {
    private static final int MISSED_VALUE_COUNT = 50;

    @BeforeEach
    void stopNodeAndCommitSlowEntries() throws IOException {
        cluster.options = ReplicationOptions.DEFAULTS
                .withElectionTimeout(Duration.ofSeconds(2))
                .withMaxCatchUpReplay(Duration.ofMillis(30));
        startMembers();
        cluster.moveLeadership("a");
        cluster.getNode("c").log().takeSnapshot().join();
        cluster.stopNodes("c");
        cluster.getNode("b").stateMachine().applyCostNanos =
                Duration.ofMillis(2).toNanos();
        // More than one append request holds, so the leader's first request ends before the snapshot.
        cluster.callLeader(leader -> leader.appendValue("x".repeat(300_000)));
        cluster.commitValues(MISSED_VALUE_COUNT);
        cluster.assertNoValueLost("b");
    }

    @Test
    void copiesAFollowersStateAndKeepsItsOwnArchive() throws IOException {
        List<Path> archiveFiles = TestFiles.findFiles(cluster.getDirectory("c"), ".log.zst");
        restartAndAssertNoReplay();

        assertThat(archiveFiles)
                .isNotEmpty()
                .allSatisfy(file -> assertThat(file).exists());
    }

    @Test
    void fillsAnEmptyDisk() throws IOException {
        cluster.emptyDisk("c");
        restartAndAssertNoReplay();
    }

    @Test
    void requestsSeveralChunksAtOnce() throws IOException {
        cluster.callLeader(leader -> leader.appendValue("y".repeat(8 << 20)));
        cluster.assertNoValueLost("b");
        RaftNode<?> source = ((Replica<?>) cluster.getNode("b").log()).requireNode();
        AtomicInteger pendingCount = new AtomicInteger();
        AtomicInteger maxPendingCount = new AtomicInteger();
        cluster.getNode("b").transport().setRequestHandler(ChannelType.SNAPSHOT, (senderId, payload) -> {
            SnapshotReadRequest request = SnapshotReadRequest.parseFrom(payload);
            maxPendingCount.accumulateAndGet(pendingCount.incrementAndGet(), Math::max);
            return CompletableFuture.supplyAsync(
                            () -> source.readSnapshot(request),
                            CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS))
                    .whenComplete((chunk, error) -> pendingCount.decrementAndGet());
        });

        restartAndAssertNoReplay();

        assertThat(maxPendingCount).hasValueGreaterThan(1);
    }

    @Test
    void joinsTheLeaderWhenTheSourceIsCutOff() throws IOException {
        ListStateMachine source = cluster.getNode("b").stateMachine();
        source.snapshotPermission = new CompletableFuture<>();
        cluster.startNodes("c");
        cluster.waitFor(() -> source.captureCount.get() > 0);
        cluster.isolateNode("b");

        cluster.commitValues(1);
        cluster.assertNoValueLost("a", "c");
    }

    private void restartAndAssertNoReplay() throws IOException {
        cluster.startNodes("c");
        cluster.assertNoValueLost("c");
        assertThat(cluster.getNode("c").stateMachine().applyCount).hasValue(0);
        assertThat(cluster.getNode("a").stateMachine().captureCount).hasValue(0);

        cluster.commitValues(1);
        cluster.assertNoValueLost("c");
        cluster.getNode("c").log().takeSnapshot().join();
        cluster.stopNodes("a", "b", "c");
        cluster.assertReplayLosesNoValue("b", "c");
    }
}
