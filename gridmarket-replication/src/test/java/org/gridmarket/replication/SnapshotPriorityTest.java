package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SnapshotPriorityTest {
    @Test
    void requestedSnapshotRunsLikeAnEntryAndARoutineOneOneLevelBelow(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.options = TestCluster.OPTIONS.withSnapshotThresholds(1 << 20, 40);
            cluster.startNodes("a", "b", "c");
            cluster.commitValues(3);
            cluster.assertNoValueLost("c");
            ListStateMachine stateMachine = cluster.getNode("c").stateMachine();

            cluster.getNode("c").log().takeSnapshot().join();
            cluster.commitValues(60);
            cluster.waitFor(() -> stateMachine.snapshotThreadPriorities.size() > 1);

            assertThat(stateMachine.snapshotThreadPriorities).startsWith(4, 2);
        }
    }
}
