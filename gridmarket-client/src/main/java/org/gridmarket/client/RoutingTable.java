package org.gridmarket.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.protocol.EnumCodec;
import org.gridmarket.protocol.NetworkCodec;
import org.gridmarket.protocol.v1.GetRoutingTableResponse;
import org.gridmarket.protocol.v1.MarketRoute;
import org.gridmarket.protocol.v1.NodeRoute;
import org.gridmarket.protocol.v1.ShardRoute;
import org.jspecify.annotations.Nullable;

/** One immutable version of a cluster's nodes, shards and markets. Its maps keep the order in which a node lists them. */
public record RoutingTable(
        long version, Map<String, Node> nodes, Map<Integer, Shard> shards, Map<String, Market> markets) {
    static final RoutingTable EMPTY = decode(GetRoutingTableResponse.getDefaultInstance());

    public record Node(String id, String grpcAddress, String httpUrl) {}

    /** A shard. {@code leaderHint} is the replica to try first, and may be out of date. */
    public record Shard(
            int id, List<String> replicaNodeIds, @Nullable String leaderHint) {}

    /** A market. No move changes {@code initialShardId}. */
    public record Market(String id, @Nullable String parentId, NodeKind kind, int shardId, int initialShardId) {}

    static RoutingTable decode(GetRoutingTableResponse response) {
        Map<String, Node> nodes = new LinkedHashMap<>();
        for (NodeRoute node : response.getNodesList()) {
            nodes.put(node.getNodeId(), new Node(node.getNodeId(), node.getGrpcAddress(), node.getHttpUrl()));
        }
        Map<Integer, Shard> shards = new LinkedHashMap<>();
        for (ShardRoute shard : response.getShardsList()) {
            String leaderHint = NetworkCodec.decodeOptionalId(shard.getLeaderNodeId());
            shards.put(
                    shard.getShardId(),
                    new Shard(shard.getShardId(), List.copyOf(shard.getReplicaNodeIdsList()), leaderHint));
        }
        Map<String, Market> markets = new LinkedHashMap<>();
        for (MarketRoute market : response.getMarketsList()) {
            String parentId = NetworkCodec.decodeOptionalId(market.getParentId());
            NodeKind kind = EnumCodec.NODE_KIND.decode(market.getKindValue());
            int initialShardId = market.getInitialShardId() == 0 ? market.getShardId() : market.getInitialShardId();
            markets.put(
                    market.getMarketId(),
                    new Market(market.getMarketId(), parentId, kind, market.getShardId(), initialShardId));
        }
        return new RoutingTable(
                response.getVersion(),
                Collections.unmodifiableMap(nodes),
                Collections.unmodifiableMap(shards),
                Collections.unmodifiableMap(markets));
    }

    /** Returns the shard that hosts {@code marketId}, or throws {@link ClientException}. */
    public int getShardId(String marketId) {
        Market market = markets.get(marketId);
        if (market == null) {
            throw new ClientException(ClientException.Kind.NOT_FOUND, "market '" + marketId + "' is unknown");
        }
        return market.shardId();
    }

    /** Returns the markets that {@code previous} has on another shard. */
    Set<String> findMovedMarketIds(RoutingTable previous) {
        return markets.values().stream()
                .filter(market ->
                        previous.markets.getOrDefault(market.id(), market).shardId() != market.shardId())
                .map(Market::id)
                .collect(Collectors.toSet());
    }

    /** Returns the ids from {@code marketId} up to its root, or none if the market is unknown. */
    public List<String> listPathIds(String marketId) {
        List<String> pathIds = new ArrayList<>();
        for (Market market = markets.get(marketId); market != null; market = markets.get(market.parentId())) {
            pathIds.add(market.id());
        }
        return pathIds;
    }

    List<Node> listReplicas(int shardId) {
        return Stream.ofNullable(shards.get(shardId))
                .flatMap(shard -> shard.replicaNodeIds().stream())
                .flatMap(nodeId -> Stream.ofNullable(nodes.get(nodeId)))
                .toList();
    }
}
