package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.DiskState;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.protocol.control.ShardStatus;
import org.gridmarket.replication.ReplicaStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplacementTest {
    private static final NodeStatus SERVING = NodeStatus.newBuilder()
            .setServing(true)
            .setRulesVersion(MarketShard.RULES_VERSION)
            .build();
    private static final List<String> NODE_IDS = List.of("a", "b", "c", "d", "e");
    private static final long DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final ControlView VIEW = new ControlView(ControlState.newBuilder()
            .setFormatVersion(ControlView.FORMAT_VERSION)
            .setVersion(1)
            .addAllMembers(NODE_IDS.stream()
                    .map(id -> Member.newBuilder().setId(id).setHost(id).build())
                    .toList())
            .addAllShards(CellLayout.assignShards(NODE_IDS, 0))
            .build());

    private final FailureDetector detector = new FailureDetector();

    @Test
    void onlyAnUninterruptedAbsenceFromALeaderCounts() {
        assertThat(observeAbsence(ReplicaStatus.State.LEADER, 0)).isEmpty();
        assertThat(observeAbsence(ReplicaStatus.State.PROBING, DELAY_NANOS)).isEmpty();
        assertThat(observeAbsence(ReplicaStatus.State.LEADER, 2 * DELAY_NANOS)).isEmpty();
        assertThat(observeAbsence(ReplicaStatus.State.LEADER, 3 * DELAY_NANOS - 1))
                .isEmpty();
        assertThat(observeAbsence(ReplicaStatus.State.LEADER, 3 * DELAY_NANOS)).containsExactly("c");
    }

    @ParameterizedTest
    @CsvSource({"PROBING, false", "FAILED, false", "CATCHING_UP, true", "FOLLOWER, true"})
    void spareJoinsOnlyOnceItAnswersAppends(ReplicaStatus.State state, boolean canJoin) {
        ReplicaStatus status = new ReplicaStatus("shard-1", state, 1, null, List.of(), List.of(), 0, 0, 0, false, "");
        NodeStatus spare = SERVING.toBuilder()
                .addReplicas(StatusReports.describeReplica(1, status))
                .build();

        assertThat(MembershipReconciler.canJoin(spare, 1)).isEqualTo(canJoin);
    }

    @Test
    void statusNamesALeaderWhoseStateIsDisputed() {
        ReplicaStatus status = new ReplicaStatus(
                "shard-1", ReplicaStatus.State.LEADER, 1, "a", List.of(), List.of(), 0, 0, 0, false, "a confirmation");
        NodeStatus leader = SERVING.toBuilder()
                .setMember(Member.newBuilder().setId("a"))
                .addReplicas(StatusReports.describeReplica(1, status))
                .build();

        assertThat(StatusReports.describeCluster(VIEW, List.of(leader)).getShardsList())
                .flatExtracting(ShardStatus::getProblemsList)
                .contains("a waits for a confirmation");
    }

    @Test
    void replacementOfAReplacementKeepsEveryEarlierReplicaUntilItFinishes() {
        ControlView first = VIEW.applyChange(MembershipChanges.replaceNode(VIEW, "c", id -> true));
        ControlView second = first.applyChange(MembershipChanges.replaceNode(first, "d", "e"::equals));

        assertThat(second.getReplicaNodeIds(1)).containsExactly("a", "b", "e", "d", "c");
        assertThat(MembershipChanges.replaceNode(second, "d", id -> true)).isEqualTo(ControlChanges.NONE);
        assertThat(MembershipChanges.finishReplacement(second, first.getShard(1)))
                .isEqualTo(ControlChanges.NONE);
        assertThat(second.applyChange(MembershipChanges.finishReplacement(second, second.getShard(1)))
                        .getReplicaNodeIds(1))
                .containsExactly("a", "b", "e");
    }

    @Test
    void nodeWhoseRemovalWasLostRetiresAndIsNoSpare() {
        ControlView drained =
                finishReplacements(VIEW.applyChange(MembershipChanges.replaceNode(VIEW, "c", "d"::equals)));
        ControlView lost = drained.applyChange(MembershipChanges.removeNode(drained, "c"));
        ControlView recovered = new ControlView(VIEW.getState().toBuilder()
                .setVersion(1L << Integer.SIZE)
                .setRecoveredMembershipVersion(VIEW.getVersion())
                .build());

        ControlView restored = recovered.applyChange(MembershipChanges.restoreMembership(recovered, lost));

        assertThat(restored.getReplicaNodeIds(1)).containsExactly("a", "b", "d", "c");
        assertThat(restored.getNodeIds()).contains("c");
        assertThat(MembershipChanges.listSpareIds(restored)).containsExactly("e");
        ControlState finished = finishReplacements(restored).getState();
        assertThat(finished.getShardsList()).isEqualTo(lost.getState().getShardsList());
        assertThat(finished.getMembersList()).isEqualTo(lost.getState().getMembersList());
        assertThat(finished.getRemovedMemberIdsList()).containsExactly("c");
    }

    private static ControlView finishReplacements(ControlView start) {
        ControlView view = start;
        for (ShardAssignment shard : start.getState().getShardsList()) {
            view = view.applyChange(MembershipChanges.finishReplacement(view, shard));
        }
        return view;
    }

    @Test
    void spareWithAFullDiskIsPassedOver() {
        assertSpareIsSkipped(
                SERVING.toBuilder().setDiskState(DiskState.DISK_LOW).build());
    }

    @Test
    void spareWithAnEarlierReleaseIsSkipped() {
        assertSpareIsSkipped(SERVING.toBuilder().clearRulesVersion().build());
    }

    private static void assertSpareIsSkipped(NodeStatus spare) {
        Map<String, NodeStatus> spares = Map.of("d", spare, "e", SERVING);

        ControlView replaced = VIEW.applyChange(
                MembershipChanges.replaceNode(VIEW, "c", id -> MembershipChanges.canTakeReplicas(spares.get(id))));

        assertThat(replaced.getReplicaNodeIds(1)).containsExactly("a", "b", "e", "c");
    }

    private List<String> observeAbsence(ReplicaStatus.State state, long nowNanos) {
        ReplicaStatus status =
                new ReplicaStatus("shard-1", state, 1, "a", List.of("a", "b", "c"), List.of("c"), 1, 1, 0, false, "");
        return detector.listDeadNodeIds(VIEW, Map.of(1, status), nowNanos);
    }
}
