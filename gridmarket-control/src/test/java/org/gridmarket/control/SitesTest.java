package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.protocol.control.AddNodesRequest;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ReplicaReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SitesTest {
    @ParameterizedTest
    @CsvSource({"xyz,0", "xxxyyyzzz,0", "xxxxyyyyzzzz,3", "wxxxyyzzz,0", "xxxxxyz,4"})
    void everyShardSpansThreeSites(String sites, int spareCount) {
        ControlView view = createView(sites, spareCount);

        assertThat(view.getState().getShardsList())
                .hasSize(1 + (sites.length() - spareCount) / 3 * 3)
                .allSatisfy(shard ->
                        assertThat(Sites.listOtherSites(view, shard, "")).hasSize(3));
    }

    @Test
    void silentNodeOrOneBacklogPostponesTheSpreadingOfACell() {
        NodeStatus.Builder node = NodeStatus.newBuilder().setServing(true).addReplicas(ReplicaReport.newBuilder());
        assertThat(StatusReports.isCaughtUp(node.build())).isTrue();

        node.addReplicas(ReplicaReport.newBuilder().setWaitingFor("the execution of 3000 entries"));
        assertThat(StatusReports.isCaughtUp(node.build())).isFalse();
        assertThat(StatusReports.isCaughtUp(NodeStatus.getDefaultInstance())).isFalse();
    }

    @Test
    void sparesAreSpreadOverTheSites() {
        ControlView view = createView("xxxyyyzzz", 3);

        assertThat(MembershipChanges.listSpareIds(view)).containsExactly("n2", "n5", "n8");
    }

    @Test
    void impossibleLayoutIsRefusedWithTheCounts() {
        assertThatThrownBy(() -> createView("xxxyyz", 0)).hasMessageContaining("{x=3, y=2, z=1} allow 1 of 2 cells");
    }

    @Test
    void replacementPrefersTheSiteOfTheReplacedNode() {
        ControlView view = createView("xyzxyz", 3);

        assertThat(view.applyChange(MembershipChanges.replaceNode(view, "n2", id -> true))
                        .getReplicaNodeIds(1))
                .containsExactly("n0", "n1", "n5", "n2");
    }

    @Test
    void drainIntoASharedSiteIsRefused() {
        ControlView view = createView("xyzx", 1);

        assertThatThrownBy(() -> Sites.drainNode(view, "n2", id -> true)).hasMessageContaining("a spare in site 'z'");
        assertThat(Sites.drainNode(view, "n0", id -> true).getShardsList()).hasSize(4);
    }

    @Test
    void cellInTwoSitesTakesOnlyAUsableSpareOfAThird() {
        ControlView initial = createView("xyzxz", 2);
        ControlView view = initial.applyChange(Sites.setSites(initial, Map.of("n2", "x")));

        assertThat(Sites.describeProblem(view, view.getShard(0)).orElseThrow()).contains("majority in site 'x'");
        assertThat(Sites.spreadCell(view, view.getShard(1), "n3"::equals)).isEqualTo(ControlChanges.NONE);
        ControlView spread = view.applyChange(Sites.spreadCell(view, view.getShard(1), id -> true));
        assertThat(spread.getReplicaNodeIds(1)).containsExactly("n0", "n1", "n4", "n2");
        assertThat(Sites.spreadCell(spread, view.getShard(2), id -> true)).isEqualTo(ControlChanges.NONE);
        assertThat(Sites.describeProblem(spread, spread.getShard(0))).isEmpty();
    }

    @Test
    void everyNodeHasASiteOrNoneHas() {
        ControlView view = createView("xyz", 0);
        AddNodesRequest addition =
                AddNodesRequest.newBuilder().addMembers(createMember(3, "")).build();

        assertThatThrownBy(() -> MembershipChanges.addNodes(view, addition)).hasMessageContaining("'n3' has no site");
        assertThatThrownBy(() -> Sites.setSites(view, Map.of("n1", ""))).hasMessageContaining("'n1' has no site");
        assertThatThrownBy(() -> Sites.setSites(view, Map.of("n1", "a b"))).hasMessageContaining("site 'a b'");
        assertThatThrownBy(() -> Sites.setSites(view, Map.of("n9", "x"))).hasMessageContaining("'n9' is not in");
    }

    /** Returns a cluster with one node for each letter of {@code sites}. */
    private static ControlView createView(String sites, int spareCount) {
        List<Member> members = IntStream.range(0, sites.length())
                .mapToObj(index -> createMember(index, sites.substring(index, index + 1)))
                .toList();
        return new ControlView(ControlState.newBuilder()
                .setFormatVersion(ControlView.FORMAT_VERSION)
                .setVersion(1)
                .addAllMembers(members)
                .addAllShards(CellLayout.assignShards(CellLayout.arrangeBySite(members, spareCount), spareCount))
                .build());
    }

    private static Member createMember(int index, String site) {
        return Member.newBuilder()
                .setId("n" + index)
                .setHost("host" + index)
                .setSite(site)
                .setHttpPort(1)
                .setGrpcPort(2)
                .setPeerPort(3)
                .build();
    }
}
