package org.gridmarket.control.rebalancing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/** Markets that move together, and therefore pause together. */
public record PlannedMove(int sourceShardId, int destinationShardId, List<MarketLoad> markets) {
    // The pause grows with the size of a move, and both shards stop for the encoding and the decoding.
    private static final int MAX_MARKET_COUNT = 32;
    private static final int MAX_DEVICE_COUNT = 16_000;

    /** Groups the markets that change shard into moves of bounded size, keeping their order. */
    public static List<PlannedMove> createMoves(
            List<MarketLoad> markets, ToIntFunction<MarketLoad> destinationFunction) {
        List<PlannedMove> moves = new ArrayList<>();
        Map<List<Integer>, PlannedMove> lastMovesByShardIds = new HashMap<>();
        for (MarketLoad market : markets) {
            int destinationId = destinationFunction.applyAsInt(market);
            if (destinationId == market.shardId()) {
                continue;
            }
            List<Integer> shardIds = List.of(market.shardId(), destinationId);
            PlannedMove move = lastMovesByShardIds.get(shardIds);
            if (move == null
                    || move.markets.size() == MAX_MARKET_COUNT
                    || move.countDevices() + market.deviceCount() > MAX_DEVICE_COUNT) {
                move = new PlannedMove(market.shardId(), destinationId, new ArrayList<>());
                lastMovesByShardIds.put(shardIds, move);
                moves.add(move);
            }
            move.markets.add(market);
        }
        return moves;
    }

    public List<String> listMarketIds() {
        return markets.stream().map(MarketLoad::marketId).toList();
    }

    public long countDevices() {
        return markets.stream().mapToLong(MarketLoad::deviceCount).sum();
    }
}
