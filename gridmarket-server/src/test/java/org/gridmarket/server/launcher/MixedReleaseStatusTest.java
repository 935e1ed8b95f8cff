package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.control.ClusterStatus;
import org.junit.jupiter.api.Test;

class MixedReleaseStatusTest {
    @Test
    void nodeThatMissedAnUpgradeIsAProblem() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        status.addNodesBuilder().setServing(true).getMemberBuilder().setId("node-1");
        status.addNodesBuilder().setServing(true).getMemberBuilder().setId("node-2");
        assertThat(ClusterMonitor.listProblems(status.build())).isEmpty();

        status.getNodesBuilder(0).setRulesVersion(MarketShard.RULES_VERSION);

        assertThat(ClusterMonitor.listProblems(status.build())).containsExactly("node-2 runs an earlier release");
    }
}
