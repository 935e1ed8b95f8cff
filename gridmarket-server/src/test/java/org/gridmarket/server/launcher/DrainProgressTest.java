package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.gridmarket.protocol.control.ClusterStatus;
import org.junit.jupiter.api.Test;

class DrainProgressTest {
    private static final long DRAIN_VERSION = 5;

    @Test
    void drainFailsOnlyIfALaterChangeHasReversedIt() {
        assertThat(ClusterMaintenance.listDrainProblems(createStatus(4, "other"), "a", DRAIN_VERSION))
                .containsExactly("a still holds shard 1");
        assertThat(ClusterMaintenance.listDrainProblems(createStatus(6, "a"), "a", DRAIN_VERSION))
                .containsExactly("a still holds shard 1");
        assertThatThrownBy(() -> ClusterMaintenance.listDrainProblems(createStatus(6, "other"), "a", DRAIN_VERSION))
                .hasMessageContaining("a keeps its replicas");
    }

    private static ClusterStatus createStatus(long controlVersion, String retiringNodeId) {
        ClusterStatus.Builder status = ClusterStatus.newBuilder().setControlVersion(controlVersion);
        status.addShardsBuilder()
                .getAssignmentBuilder()
                .setId(1)
                .addReplicaNodeIds("a")
                .addRetiringNodeIds(retiringNodeId);
        return status.build();
    }
}
