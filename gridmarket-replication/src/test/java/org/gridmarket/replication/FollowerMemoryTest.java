package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.COLLECTION;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.util.introspection.PropertyOrFieldSupport;
import org.gridmarket.replication.raft.RaftSettings;
import org.junit.jupiter.api.Test;

class FollowerMemoryTest extends ClusterFixture {
    /** Entries that outlive young collections are promoted, and are the largest part of the garbage in a node's heap after a herd. */
    @Test
    void laggingFollowerKeepsFewStoredEntriesOnTheHeap() throws IOException {
        startMembers();
        cluster.moveLeadership("a");
        TestCluster.Node follower = cluster.getNode("c");
        follower.stateMachine().applyPermission = new CompletableFuture<>();
        try {
            long lastIndex = cluster.getStatus(cluster.commitValues(2 * RaftSettings.MAX_CAUGHT_UP_LAG))
                    .appliedIndex();
            cluster.waitFor(() -> cluster.getStatus("c").lastLogIndex() >= lastIndex);

            // The library has no accessor for these entries, and releases them after its next callback.
            RaftNode<?> node = ((Replica<?>) follower.log()).requireNode();
            cluster.waitFor(
                    () -> (int) PropertyOrFieldSupport.EXTRACTION.getValueOf("node.logManager.logsInMemory.size", node)
                            <= RaftSettings.MAX_CAUGHT_UP_LAG);
            assertThat(node)
                    .extracting("applyQueue.entries", COLLECTION)
                    .hasSizeLessThanOrEqualTo(RaftSettings.MAX_CAUGHT_UP_LAG);
        } finally {
            follower.stateMachine().applyPermission.complete(null);
        }
    }
}
