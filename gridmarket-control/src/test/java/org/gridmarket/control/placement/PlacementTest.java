package org.gridmarket.control.placement;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.summingInt;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MarketDefinition;
import org.gridmarket.protocol.control.MarketDefinition.Kind;
import org.gridmarket.protocol.control.ShardAssignment;

class PlacementTest {
    @Property(seed = "1", tries = 50)
    void eachCellNodeLeadsOneShardAndHasTwoPeers(@ForAll @IntRange(min = 3, max = 1000) int nodeCount) {
        List<String> nodeIds = listNodeIds(nodeCount);
        List<ShardAssignment> shards = CellLayout.assignShards(nodeIds, 0);
        List<String> cellNodeIds = nodeIds.subList(0, nodeCount - nodeCount % 3);

        assertThat(shards.stream().skip(1).map(shard -> shard.getReplicaNodeIds(0)))
                .containsExactlyInAnyOrderElementsOf(cellNodeIds);
        assertThat(shards.stream()
                        .map(shard -> Set.copyOf(shard.getReplicaNodeIdsList()))
                        .distinct())
                .hasSize(nodeCount / 3)
                .allMatch(cell -> cell.size() == 3);
    }

    @Example
    void sparesHoldNoReplicaAndLeaveOneCell() {
        assertThat(CellLayout.assignShards(listNodeIds(6), 1))
                .flatMap(ShardAssignment::getReplicaNodeIdsList)
                .containsOnly("n0", "n1", "n2");
        assertThatThrownBy(() -> CellLayout.assignShards(listNodeIds(6), 4)).hasMessageContaining("spare node count 4");
    }

    @Property(seed = "2", tries = 40)
    void noShardExceedsTheMeanByMoreThanTheToleranceOrOneFeeder(
            @ForAll long seed, @ForAll @IntRange(min = 3, max = 999) int shardCount) {
        Random random = new Random(seed);
        List<MarketDefinition> markets =
                createNetwork(random.ints(300, 2, 60).boxed().toList(), random);
        double meanDeviceCount =
                markets.stream().mapToInt(MarketDefinition::getDeviceCount).sum() / (double) shardCount;

        Map<Integer, Integer> deviceCounts = MarketPlacer.placeNetwork(markets, listShardIds(shardCount)).stream()
                .collect(groupingBy(
                        MarketAssignment::getShardId,
                        summingInt(market -> market.getMarket().getDeviceCount())));

        assertThat(deviceCounts).hasSize(shardCount);
        assertThat((double) Collections.max(deviceCounts.values()))
                .isLessThan(Math.max(meanDeviceCount * 1.06, meanDeviceCount * 1.05 + 800));
    }

    @Example
    void smallSubstationsStayWholeAndALargeOneSpreadsOverCells() {
        List<Integer> feederCounts = new ArrayList<>(List.of(600));
        feederCounts.addAll(Collections.nCopies(120, 5));
        List<ShardAssignment> shards = CellLayout.assignShards(listNodeIds(6), 0);
        List<MarketAssignment> placed =
                MarketPlacer.placeNetwork(createNetwork(feederCounts, new Random(3)), listShardIds(6));
        Map<String, Integer> shardIds =
                placed.stream().collect(toMap(market -> market.getMarket().getId(), MarketAssignment::getShardId));
        Map<String, Set<Integer>> childShardIds = placed.stream()
                .collect(groupingBy(
                        market -> market.getMarket().getParentId(), mapping(MarketAssignment::getShardId, toSet())));

        assertThat(childShardIds.get("s0").stream()
                        .flatMap(shardId -> shards.get(shardId).getReplicaNodeIdsList().stream()))
                .containsAll(listNodeIds(6));
        for (int index = 1; index < feederCounts.size(); index++) {
            assertThat(childShardIds.get("s" + index)).containsExactly(shardIds.get("s" + index));
        }
    }

    @Example
    void aFlatTreeUsesEveryShard() {
        List<MarketAssignment> placed =
                MarketPlacer.placeNetwork(createNetwork(List.of(9000), new Random(5)), listShardIds(3));

        assertThat(placed.stream()
                        .collect(groupingBy(MarketAssignment::getShardId))
                        .values())
                .hasSize(3)
                .allSatisfy(markets -> assertThat(markets.size()).isBetween(1800, 3700));
    }

    @Example
    void aNewFeederJoinsItsParentUnlessThatShardIsOverloaded() {
        List<MarketAssignment> placed = MarketPlacer.placeNetwork(
                List.of(
                        createMarket("s0", "", Kind.SUBSTATION, 0), createMarket("f0", "s0", Kind.FEEDER, 1020),
                        createMarket("s1", "", Kind.SUBSTATION, 0), createMarket("f1", "s1", Kind.FEEDER, 1000)),
                listShardIds(2));

        assertThat(MarketPlacer.placeMarket(createMarket("new", "s0", Kind.FEEDER, 0), placed, listShardIds(2))
                        .getShardId())
                .isEqualTo(1);
        assertThat(MarketPlacer.placeMarket(createMarket("new", "s0", Kind.FEEDER, 500), placed, listShardIds(2))
                        .getShardId())
                .isEqualTo(2);
    }

    @Example
    void aNetworkThatExceedsTheShardsIsRefused() {
        List<MarketDefinition> markets = createNetwork(List.of(20_000), new Random(4));
        assertThatThrownBy(() -> MarketPlacer.placeNetwork(markets, listShardIds(1)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("needs more nodes");
    }

    private static List<MarketDefinition> createNetwork(List<Integer> feederCounts, Random random) {
        List<MarketDefinition> markets = new ArrayList<>(List.of(createMarket("g", "", Kind.GSP, 0)));
        for (int index = 0; index < feederCounts.size(); index++) {
            markets.add(createMarket("s" + index, "g", Kind.SUBSTATION, 0));
            for (int feeder = 0; feeder < feederCounts.get(index); feeder++) {
                markets.add(createMarket("f" + markets.size(), "s" + index, Kind.FEEDER, 100 + random.nextInt(700)));
            }
        }
        return markets;
    }

    private static MarketDefinition createMarket(String id, String parentId, Kind kind, int deviceCount) {
        return MarketDefinition.newBuilder()
                .setId(id)
                .setParentId(parentId)
                .setKind(kind)
                .setDeviceCount(deviceCount)
                .build();
    }

    private static List<String> listNodeIds(int count) {
        return IntStream.range(0, count).mapToObj(index -> "n" + index).toList();
    }

    private static List<Integer> listShardIds(int count) {
        return IntStream.rangeClosed(1, count).boxed().toList();
    }
}
