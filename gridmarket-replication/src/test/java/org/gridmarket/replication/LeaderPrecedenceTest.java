package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.gridmarket.replication.LeaderPrecedence.Demand;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node c follows in the test's group, and other groups' leaders occupy its cores. */
@Timeout(120)
class LeaderPrecedenceTest {
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    /** An entry counts as at least 5 ms, so these exceed a short backlog. */
    private static final int LONG_BACKLOG_ENTRY_COUNT = 130;

    private TestCluster cluster;
    private ListStateMachine follower;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
        cluster.startNodes("a", "b", "c");
        cluster.moveLeadership("a");
        cluster.assertNoValueLost("c");
        follower = cluster.getNode("c").stateMachine();
        follower.batchesApply = true;
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void followerWaitsUntilACoreIsFree() {
        setDemands(CORE_COUNT, Demand.COMMANDS);
        cluster.commitValues(3);
        assertFollowerWaits();

        setDemands(1, Demand.NONE);
        cluster.waitFor(() -> follower.applyCount.get() >= 3);
    }

    @Test
    void followerWithALongBacklogWaitsOnlyForATakeover() {
        setDemands(CORE_COUNT, Demand.TAKEOVER);
        cluster.commitValues(LONG_BACKLOG_ENTRY_COUNT);
        assertFollowerWaits();

        setDemands(CORE_COUNT, Demand.COMMANDS);
        cluster.waitFor(() -> cluster.getNode("c").log().getBacklog().isShort());
    }

    @Test
    void readBarrierAndElectionEndTheWait() {
        setDemands(CORE_COUNT, Demand.TAKEOVER);
        cluster.commitValues(3);
        cluster.assertNoValueLost("c");

        cluster.commitValues(3);
        cluster.moveLeadership("c");
        cluster.commitValues(1);
        assertThat(follower.copyValues()).containsSubsequence(cluster.acknowledgedValues);
    }

    private void setDemands(int groupCount, Demand demand) {
        for (int index = 0; index < groupCount; index++) {
            cluster.getNode("c").host().getPrecedence().setDemand("other-" + index, demand);
        }
    }

    /** The apply loop checks the deferral in each of its steps. */
    private void assertFollowerWaits() {
        int checkCount = follower.deferralCheckCount.get();
        cluster.waitFor(() -> follower.applyCount.get() > 0 || follower.deferralCheckCount.get() > checkCount + 30);
        assertThat(follower.applyCount).hasValue(0);
    }
}
