package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebalancePlannerTest {
    private static final double TOLERANCE = 0.1;

    private final List<MarketLoad> markets = new ArrayList<>();

    @Test
    void balancedShardsNeedNoMove() {
        addGroup("a", 1, 10, 5);
        addGroup("b", 2, 11, 5);

        assertThat(RebalancePlanner.planMoves(markets, Map.of(1, 1.0, 2, 1.0), TOLERANCE))
                .isEmpty();
    }

    @Test
    void emptyShardsReceiveWholeGroups() {
        IntStream.range(0, 12).forEach(index -> addGroup("group-" + index, index % 2 + 1, 10, 5));

        List<MarketLoad> placed = applyPlan(markets, 4);

        assertThat(sumWeightsByShard(placed)).hasSize(4).containsOnly(MarketLoad.sumWeights(markets) / 4);
        assertThat(countParts(placed)).isEqualTo(12);
        assertThat(placed.stream().filter(markets::contains)).hasSize(markets.size() / 2);
    }

    @Test
    void onlyAGroupWithMoreTrafficThanOneShardTakesIsSplit() {
        addGroup("hot", 1, 60, 100);
        addGroup("b", 2, 60, 0);
        addGroup("c", 3, 60, 0);

        List<MarketLoad> placed = applyPlan(markets, 3);

        assertThat(Collections.max(sumWeightsByShard(placed)))
                .isLessThan((1 + TOLERANCE) * MarketLoad.sumWeights(markets) / 3);
        assertThat(countParts(placed)).isEqualTo(5);
    }

    @Test
    void eachShardEndsWithinTheToleranceOfItsCapacity() {
        IntStream.range(0, 12).forEach(index -> addGroup("group-" + index, index % 3 + 1, 20, 5));
        double meanWeight = MarketLoad.sumWeights(markets) / 3;
        Map<Integer, Double> capacities = Map.of(1, 0.4, 2, 1.2, 3, 1.4);

        List<MarketLoad> placed = applyPlan(markets, capacities);

        capacities.forEach((id, capacity) -> assertThat(MarketLoad.sumWeights(
                        placed.stream().filter(market -> market.shardId() == id).toList()))
                .isCloseTo(capacity * meanWeight, withinPercentage(100 * TOLERANCE)));
    }

    @Test
    void aFeederReturnsToItsParentIfItFits() {
        addGroup("a", 1, 29, 5);
        addGroup("b", 2, 30, 5);
        markets.add(new MarketLoad("remote", "a", 2, 400, 5, 0));

        assertThat(countParts(applyPlan(markets, 2))).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 12, 99, 999})
    void aSkewedFullSizeNetworkEndsWithinTheToleranceOrOneFeeder(int shardCount) {
        SplittableRandom random = new SplittableRandom(shardCount);
        for (int index = 0; index < 300; index++) {
            addGroup(
                    "group-" + index,
                    random.nextInt(shardCount / 2) + 1,
                    index == 0 ? 600 : random.nextInt(5, 50),
                    Math.exp(4 * random.nextDouble()));
        }
        double meanWeight = MarketLoad.sumWeights(markets) / shardCount;
        double maxFeederWeight =
                markets.stream().mapToDouble(MarketLoad::computeWeight).max().orElseThrow();

        Collection<Double> weights = sumWeightsByShard(applyPlan(markets, shardCount));

        assertThat(weights).hasSize(shardCount);
        assertThat(Collections.max(weights))
                .isLessThanOrEqualTo(meanWeight + Math.max(TOLERANCE * meanWeight, maxFeederWeight));
    }

    private void addGroup(String groupId, int shardId, int feederCount, double eventsPerSecond) {
        markets.add(new MarketLoad(groupId, groupId, shardId, 0, 0, 0));
        IntStream.range(0, feederCount)
                .forEach(index ->
                        markets.add(new MarketLoad(groupId + "/" + index, groupId, shardId, 400, eventsPerSecond, 0)));
    }

    private static List<MarketLoad> applyPlan(List<MarketLoad> markets, int shardCount) {
        return applyPlan(
                markets, IntStream.rangeClosed(1, shardCount).boxed().collect(Collectors.toMap(id -> id, id -> 1.0)));
    }

    private static List<MarketLoad> applyPlan(List<MarketLoad> markets, Map<Integer, Double> capacitiesByShardId) {
        Map<String, Integer> destinations = new HashMap<>();
        for (PlannedMove move : RebalancePlanner.planMoves(markets, capacitiesByShardId, TOLERANCE)) {
            move.listMarketIds()
                    .forEach(id -> assertThat(destinations.put(id, move.destinationShardId()))
                            .isNull());
        }
        return markets.stream()
                .map(market -> new MarketLoad(
                        market.marketId(),
                        market.groupId(),
                        destinations.getOrDefault(market.marketId(), market.shardId()),
                        market.deviceCount(),
                        market.eventsPerSecond(),
                        market.parentWeight()))
                .toList();
    }

    private static Collection<Double> sumWeightsByShard(List<MarketLoad> markets) {
        return markets.stream()
                .collect(Collectors.toMap(MarketLoad::shardId, MarketLoad::computeWeight, Double::sum))
                .values();
    }

    private static long countParts(List<MarketLoad> markets) {
        return markets.stream()
                .map(market -> market.groupId() + " " + market.shardId())
                .distinct()
                .count();
    }
}
