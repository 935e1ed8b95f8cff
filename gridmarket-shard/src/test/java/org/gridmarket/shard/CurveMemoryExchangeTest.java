package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MarketDefinition;
import org.gridmarket.shard.clock.ManualTime;
import org.junit.jupiter.api.Test;

class CurveMemoryExchangeTest {
    private static final List<MarketAssignment> MARKETS = List.of(
            createAssignment("root", "", 1),
            createAssignment("substation", "root", 2),
            createAssignment("near", "substation", 1),
            createAssignment("far", "substation", 3),
            createAssignment("other-root", "", 4));

    private final ManualTime time = new ManualTime();
    private final List<String> deliveries = new ArrayList<>();
    private final CurveMemoryExchange exchange = new CurveMemoryExchange(
            new CellPerShardRouting(),
            (nodeId, message) -> deliveries.add(message.getCurveBytesPerMarket() + " to " + nodeId),
            time);

    @Test
    void reportsToTheCellsOfAllAncestors() {
        exchange.sendReports(List.of(3), 500, 9000);

        assertThat(deliveries).containsExactlyInAnyOrder("500 to node-1", "500 to node-2", "500 to node-3");
    }

    @Test
    void silentNodeCountsWhileItHoldsADescendant() {
        exchange.recordReport("node-4", 500, 5000);
        time.advance(CurveMemoryExchange.MAX_REPORT_AGE_MILLIS - 1);
        exchange.recordReport("node-3", 700, 7000);

        assertThat(exchange.getMinBytesPerMarket(List.of(1), 1000)).isEqualTo(500);
        assertThat(exchange.getMinBytesPerMarket(List.of(1), 300)).isEqualTo(300);

        time.advance(2 * CurveMemoryExchange.MAX_REPORT_AGE_MILLIS);

        assertThat(exchange.getMinBytesPerMarket(List.of(1), 1000)).isEqualTo(700);
    }

    private static MarketAssignment createAssignment(String marketId, String parentId, int shardId) {
        return MarketAssignment.newBuilder()
                .setMarket(MarketDefinition.newBuilder().setId(marketId).setParentId(parentId))
                .setShardId(shardId)
                .build();
    }

    private static final class CellPerShardRouting implements ShardRouting {
        @Override
        public int findShardId(String marketId) {
            return MARKETS.stream()
                    .filter(assignment -> assignment.getMarket().getId().equals(marketId))
                    .mapToInt(MarketAssignment::getShardId)
                    .findAny()
                    .orElse(NO_SHARD);
        }

        @Override
        public List<MarketAssignment> listMarkets(int shardId) {
            return MARKETS.stream()
                    .filter(assignment -> assignment.getShardId() == shardId)
                    .toList();
        }

        @Override
        public List<String> getReplicaNodeIds(int shardId) {
            return List.of("node-" + shardId);
        }

        @Override
        public List<Integer> listShardIds() {
            return List.of(1, 2, 3, 4);
        }

        @Override
        public List<String> getNodeIds() {
            return List.of("node-1", "node-2", "node-3", "node-4");
        }

        @Override
        public boolean isClockStarted() {
            return true;
        }
    }
}
