package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.INTEGER;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.replication.raft.RaftSettings;
import org.junit.jupiter.api.Test;

class FollowerMemoryTest extends ClusterFixture {
    /** Entries that outlive young collections are promoted, and are the largest part of the garbage in a node's heap after a herd. */
    @Test
    @ExpectedFailure(
            "the Raft library keeps a follower's stored entries on the heap until they are applied, up to 128 MiB")
    void laggingFollowerKeepsFewStoredEntriesOnTheHeap() throws IOException {
        startMembers();
        cluster.moveLeadership("a");
        TestCluster.Node follower = cluster.getNode("c");
        follower.stateMachine().applyPermission = new CompletableFuture<>();
        try {
            long lastIndex = cluster.getStatus(cluster.commitValues(2 * RaftSettings.MAX_CAUGHT_UP_LAG))
                    .appliedIndex();
            cluster.waitFor(() -> cluster.getStatus("c").lastLogIndex() >= lastIndex);

            // The library has no accessor for these entries.
            assertThat(((Replica<?>) follower.log()).requireNode())
                    .extracting("node.logManager.logsInMemory.size", INTEGER)
                    .isLessThanOrEqualTo(RaftSettings.MAX_CAUGHT_UP_LAG);
        } finally {
            follower.stateMachine().applyPermission.complete(null);
        }
    }
}
