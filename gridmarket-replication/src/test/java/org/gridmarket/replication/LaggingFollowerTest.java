package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.replication.raft.RaftSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node a leads, and c is behind. */
class LaggingFollowerTest extends ClusterFixture {
    @BeforeEach
    void electNodeA() throws IOException {
        cluster.options = ReplicationOptions.DEFAULTS.withElectionTimeout(Duration.ofSeconds(2));
        startMembers();
        cluster.moveLeadership("a");
    }

    /** Each commit takes a slot in the queue of the library's callback thread. */
    @Test
    void votesAndAcknowledgesWhileItsStateMachineIsBlocked() throws IOException {
        ListStateMachine follower = getStateMachine("c");
        follower.applyPermission = new CompletableFuture<>();
        cluster.isolateNode("b");
        cluster.commitValues(2 * RaftSettings.MAX_PENDING_ENTRIES + 100);
        cluster.reconnectNode("b");
        cluster.assertNoValueLost("b");
        cluster.stopNodes("a");

        assertThat(cluster.commitValues(1)).isEqualTo("b");

        follower.applyPermission.complete(null);
        cluster.assertNoValueLost("c");
    }

    @Test
    void reportsItsBacklogUntilItHasCaughtUp() {
        ListStateMachine follower = getStateMachine("c");
        follower.applyPermission = new CompletableFuture<>();
        cluster.commitValues(250);

        cluster.waitFor(() -> cluster.getStatus("c").waitingFor().matches("the execution of 25\\d entries"));
        assertThat(cluster.getNode("c").log().getBacklog().isExcessive()).isTrue();

        follower.applyPermission.complete(null);
        cluster.assertNoValueLost("c");
        assertThat(cluster.getStatus("c").waitingFor()).isEmpty();
    }

    @Test
    void leaderWaitsUntilOneFollowerHasCaughtUp() {
        getStateMachine("b").applyPermission = new CompletableFuture<>();
        getStateMachine("c").applyPermission = new CompletableFuture<>();
        getStateMachine("a").applyCostNanos = Duration.ofMillis(100).toNanos();
        ReplicatedLog<?> leader = cluster.getNode("a").log();
        cluster.waitFor(() -> {
            cluster.commitValues(1);
            return leader.isTooFarAhead();
        });
        cluster.waitFor(leader::isNearBacklogLimit);

        getStateMachine("b").applyPermission.complete(null);
        cluster.waitFor(() -> !leader.isTooFarAhead());
        cluster.waitFor(() -> !leader.isNearBacklogLimit());
    }

    @Test
    void copiesTheOtherFollowersSnapshotAndRetriesAfterAFailure() throws IOException {
        ListStateMachine source = getStateMachine("b");
        source.snapshotPermission = new CompletableFuture<>();
        int applyCount = buildSlowBacklog("b");
        cluster.waitFor(() -> source.captureCount.get() > 0);
        cluster.isolateNode("b");
        cluster.waitFor(() -> cluster.getStatus("a").unresponsiveMembers().contains("b"));
        cluster.reconnectNode("b");
        source.snapshotPermission.complete(null);

        assertSkipsBacklog(applyCount);
        assertThat(getStateMachine("a").captureCount).hasValue(0);
    }

    @Test
    void copiesTheLeadersSnapshotIfTheOtherFollowerIsBehindToo() {
        getStateMachine("b").applyPermission = new CompletableFuture<>();

        assertSkipsBacklog(buildSlowBacklog("a"));
    }

    /** Leaves c with 300 entries that it applies at five a second, and returns how many it has applied before. */
    private int buildSlowBacklog(String sourceId) {
        ListStateMachine follower = getStateMachine("c");
        int applyCount = follower.applyCount.get();
        follower.applyPermission = new CompletableFuture<>();
        getStateMachine(sourceId).applyCostNanos = Duration.ofMillis(8).toNanos();
        cluster.commitValues(300);
        cluster.assertNoValueLost(sourceId);
        follower.applyCostNanos = Duration.ofMillis(200).toNanos();
        follower.applyPermission.complete(null);
        return applyCount;
    }

    private void assertSkipsBacklog(int previousApplyCount) {
        cluster.assertNoValueLost("c");
        assertThat(getStateMachine("c").applyCount.get() - previousApplyCount).isLessThan(300);
    }

    private ListStateMachine getStateMachine(String nodeId) {
        return cluster.getNode(nodeId).stateMachine();
    }
}
