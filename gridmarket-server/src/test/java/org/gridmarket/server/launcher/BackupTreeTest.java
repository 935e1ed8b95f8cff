package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.gridmarket.control.ControlView;
import org.gridmarket.protocol.control.ControlState;
import org.junit.jupiter.api.Test;

class BackupTreeTest {
    @Test
    void addedParentIsExportedWithItsChildOnAnotherShard() {
        ControlState.Builder state = ControlState.newBuilder().setFormatVersion(ControlView.FORMAT_VERSION);
        addMarket(state, "gsp", "", 1);
        addMarket(state, "substation", "gsp", 1);
        addMarket(state, "feeder", "substation", 2);
        addMarket(state, "new-gsp", "", 3);
        addMarket(state, "new-feeder", "new-gsp", 2);
        ControlView view = new ControlView(state.build());

        assertThat(ClusterBackup.findUnexportedPeers(view, Set.of("gsp", "feeder", "new-feeder"), Set.of(2)))
                .isEqualTo(Map.of("substation", 1, "new-gsp", 3));
        assertThat(ClusterBackup.findUnexportedPeers(view, Set.of("gsp", "substation"), Set.of(1)))
                .isEqualTo(Map.of("feeder", 2));
    }

    private static void addMarket(ControlState.Builder state, String marketId, String parentId, int shardId) {
        state.addMarketsBuilder()
                .setShardId(shardId)
                .getMarketBuilder()
                .setId(marketId)
                .setParentId(parentId);
    }
}
