package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ReplicaReport;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.protocol.control.ShardStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node a is the preferred leader. */
class LeaderReturnTest {
    @ParameterizedTest
    @CsvSource({"a, , false", "b, , true", "b, b, true", "b, a, false"})
    void shardReturnsUnlessItsPreferredLeaderIsInItsBackoff(String leaderId, String backoffId, boolean isPending) {
        ShardStatus shard = ShardStatus.newBuilder()
                .setAssignment(ShardAssignment.newBuilder().addAllReplicaNodeIds(List.of("a", "b")))
                .setLeaderNodeId(leaderId)
                .build();
        ClusterStatus cluster = ClusterStatus.newBuilder()
                .addNodes(createNode("a", backoffId))
                .addNodes(createNode("b", backoffId))
                .build();

        assertThat(StatusReports.isLeaderChangePending(cluster, shard)).isEqualTo(isPending);
    }

    /** Under sustained overload, a restarted node reports its warm-up for the full two minutes. */
    @Test
    @ExpectedFailure(
            "wait-ready waits for the preferred leader, whose warm-up needs idle time that an overload never leaves")
    void readinessDoesNotWaitForTheIdleTimeOfACaughtUpNode() {
        ShardStatus shard = ShardStatus.newBuilder()
                .setAssignment(ShardAssignment.newBuilder().addAllReplicaNodeIds(List.of("a", "b")))
                .setLeaderNodeId("b")
                .build();
        ClusterStatus cluster = ClusterStatus.newBuilder()
                .addNodes(NodeStatus.newBuilder()
                        .setMember(Member.newBuilder().setId("a"))
                        .setServing(true)
                        .addReplicas(ReplicaReport.newBuilder().setWarmingUp(true)))
                .build();

        assertThat(StatusReports.isLeaderChangePending(cluster, shard))
                .as("wait-ready waits for a")
                .isFalse();
    }

    private static NodeStatus createNode(String nodeId, String backoffId) {
        return NodeStatus.newBuilder()
                .setMember(Member.newBuilder().setId(nodeId))
                .addReplicas(ReplicaReport.newBuilder().setInLeadershipBackoff(nodeId.equals(backoffId)))
                .build();
    }
}
