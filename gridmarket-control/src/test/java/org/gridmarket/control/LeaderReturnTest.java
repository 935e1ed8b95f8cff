package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ReplicaReport;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.protocol.control.ShardStatus;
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

    private static NodeStatus createNode(String nodeId, String backoffId) {
        return NodeStatus.newBuilder()
                .setMember(Member.newBuilder().setId(nodeId))
                .addReplicas(ReplicaReport.newBuilder().setInLeadershipBackoff(nodeId.equals(backoffId)))
                .build();
    }
}
