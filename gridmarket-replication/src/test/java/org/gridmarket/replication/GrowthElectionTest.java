package org.gridmarket.replication;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The survivor of a forced recovery is interrupted while its group grows, and no other replica can lead. */
class GrowthElectionTest extends ClusterFixture {
    private final AtomicBoolean dropsEntries = new AtomicBoolean(true);

    @Test
    void survivorLeadsAfterLosingContactDuringJointConsensus() throws IOException {
        enterJointConsensus();

        cluster.isolateNode("c");
        Conditions.pollCondition(
                TestCluster.OPTIONS.electionTimeout().multipliedBy(10),
                () -> cluster.getStatus("c").state() != ReplicaStatus.State.LEADER);
        dropsEntries.set(false);
        cluster.reconnectNode("c");

        cluster.commitValues(1);
        cluster.assertNoValueLost("a", "b", "c");
    }

    @Test
    void restartedSurvivorIsElectedByMembersWhoseLogsDoNotNameIt() throws IOException {
        enterJointConsensus();

        cluster.stopNodes("c");
        dropsEntries.set(false);
        cluster.startNodes("c");

        cluster.commitValues(1);
        cluster.assertNoValueLost("a", "b", "c");
    }

    /** Recovers c, and adds a and b in an entry that only c has. */
    private void enterJointConsensus() throws IOException {
        recoverAlone();
        for (String nodeId : List.of("a", "b")) {
            cluster.emptyDisk(nodeId);
            cluster.startNodes(nodeId);
            dropEntries(cluster.getNode(nodeId), append -> dropsEntries.get());
            cluster.waitFor(() -> cluster.getStatus(nodeId).state() == ReplicaStatus.State.CATCHING_UP);
        }

        // The log is short enough for an empty replica to count as caught up.
        cluster.waitFor(() -> {
            CompletableFuture<Void> change = cluster.getNode("c").log().changeMembers(Set.of("a", "b", "c"));
            cluster.waitFor(() -> change.isDone() || hasGrown());
            return hasGrown();
        });
    }

    private boolean hasGrown() {
        return cluster.getStatus("c").members().size() > 1;
    }
}
