package org.gridmarket.control;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.MemoryModel;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MarketDefinition;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.shard.MarketMemory;

/** Refuses a network that cannot fit its nodes' memory, before any of it is stored. */
final class LoadCapacity {
    private LoadCapacity() {}

    /** Checks every node of {@code nodes} that has reported its limit. */
    static void checkMemory(ControlView view, List<MarketAssignment> markets, List<NodeStatus> nodes) {
        MarketParameters parameters = view.getParameters();
        Multiset<String> parentIds = HashMultiset.create();
        markets.forEach(market -> parentIds.add(market.getMarket().getParentId()));
        Map<Integer, Long> bytesByShardId = new HashMap<>();
        for (MarketAssignment assignment : markets) {
            MarketDefinition market = assignment.getMarket();
            long bytes = MemoryModel.estimateMarketBytes(parameters, parentIds.count(market.getId()))
                    + MemoryModel.TRADING_DEVICE_BYTES * Integer.toUnsignedLong(market.getDeviceCount());
            bytesByShardId.merge(assignment.getShardId(), bytes, Long::sum);
        }
        for (NodeStatus node : nodes) {
            long requiredBytes = view.listShardsOfNode(node.getMember().getId()).stream()
                    .mapToLong(shard -> bytesByShardId.getOrDefault(shard.getId(), 0L))
                    .sum();
            long limitBytes = new MarketMemory(0, node.getMemoryLimitBytes()).getEnrolmentLimitBytes();
            if (limitBytes > 0 && requiredBytes > limitBytes) {
                throw new InvalidInputException(
                        "the markets and devices of " + node.getMember().getId() + " need about "
                                + (requiredBytes >> 20) + " MiB, but its heap allows " + (limitBytes >> 20)
                                + " MiB; use more nodes, a larger heap, a longer slot_minutes or a shorter horizon_hours");
            }
        }
    }
}
