package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.replication.raft.RaftSettings;
import org.junit.jupiter.api.Test;

class FailoverTest extends ClusterFixture {
    @Test
    void electedReplicaWithAnApplyBacklogYieldsToACurrentPeer() throws IOException {
        startMembers();
        cluster.moveLeadership("a");
        cluster.getNode("b").stateMachine().applyPermission = new CompletableFuture<>();
        cluster.commitValues(RaftSettings.MAX_CAUGHT_UP_LAG + 1);
        cluster.assertNoValueLost("c");
        // With the longer log, only b can win the election.
        cluster.isolateNode("c");
        cluster.commitValues(1);

        cluster.stopNodes("a");
        cluster.reconnectNode("c");

        assertThat(cluster.commitValues(1)).isEqualTo("c");
        cluster.assertNoValueLost("c");
    }
}
