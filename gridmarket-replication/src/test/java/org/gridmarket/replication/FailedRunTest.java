package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.gridmarket.files.DurableFiles;
import org.junit.jupiter.api.Test;

/** Replica b fails and restarts inside its process, while c is down. */
class FailedRunTest extends ClusterFixture {
    @Test
    void replicaWithAnIntactDiskRejoinsAMajority() throws IOException {
        startWithoutC();

        failReplicaB();

        cluster.commitValues(1);
        cluster.assertNoValueLost("a", "b");
    }

    @Test
    void replicaThatHasLostEntriesWaitsForBothPeers() throws IOException {
        startWithoutC();
        DurableFiles.deleteChildren(cluster.getDirectory("b").resolve("current/log"));

        failReplicaB();

        cluster.waitFor(() -> cluster.getStatus("b").waitingFor().equals("rejoin reports from [c]"));
        assertThat(Conditions.pollCondition(
                        Duration.ofSeconds(1), () -> cluster.getStatus("b").state() != ReplicaStatus.State.PROBING))
                .isFalse();
    }

    private void startWithoutC() throws IOException {
        startMembers();
        cluster.stopNodes("c");
        cluster.commitValues(1);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The append that fails a leader never completes.
    private void failReplicaB() {
        RaftNode<?> failedNode = ((Replica<?>) cluster.getNode("b").log()).requireNode();
        cluster.getNode("b").stateMachine().failNextApply.set(true);
        cluster.waitFor(() -> {
            cluster.findLeader().ifPresent(leader -> leader.appendValue("trigger-" + System.nanoTime()));
            return ((Replica<?>) cluster.getNode("b").log()).findNode() != failedNode;
        });
    }
}
