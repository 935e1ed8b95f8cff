package org.gridmarket.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.network.NodeKind;
import org.junit.jupiter.api.Test;

class MarketCacheTest {
    @Test
    void marketInNoListIsUnavailable() {
        RoutingTable.Market moving = new RoutingTable.Market("moving", null, NodeKind.FEEDER, 1, 1);
        RoutingTable table = new RoutingTable(
                1,
                Map.of(),
                Map.of(1, new RoutingTable.Shard(1, List.of(), null), 2, new RoutingTable.Shard(2, List.of(), null)),
                Map.of(moving.id(), moving));

        MarketCache.Listing listing = new MarketCache.Listing(table, Map.of(1, List.of(), 2, List.of()));

        assertThat(listing.listUnavailableMarkets()).containsExactly(moving);
        assertThat(listing.listUnavailableShardIds()).containsExactly(1);
    }
}
