package org.gridmarket.control.rebalancing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.gridmarket.core.InputBounds;

/**
 * Plans few moves that bring each shard's load within a tolerance of its target, which is proportional to its
 * capacity. A <i>group</i> is a parent with its
 * feeders, and a <i>part</i> is the markets of a group on one shard.
 *
 * <p>Load passes from the shards furthest above their targets to the one furthest below:
 * first as whole parts, and as single feeders only where no
 * part fits. Each transfer lowers the sum of the squared deviations, so the search ends. Last, a split group is reunited
 * where that keeps both shards within the tolerance.
 */
public final class RebalancePlanner {
    private final List<Shard> shards = new ArrayList<>();
    private final Map<String, Shard> shardsByMarketId = new HashMap<>();
    private final double tolerance;

    private static final class Shard {
        final int id;
        final double targetWeight;
        final Map<String, List<MarketLoad>> partsByGroupId = new TreeMap<>();
        double weight;
        int marketCount;

        Shard(int id, double targetWeight) {
            this.id = id;
            this.targetWeight = targetWeight;
        }

        double computeExcessWeight() {
            return weight - targetWeight;
        }

        /** Returns the deviation from the target after adding {@code addedWeight}, as a share of the target. */
        double computeDeviation(double addedWeight) {
            return (computeExcessWeight() + addedWeight) / targetWeight;
        }
    }

    private RebalancePlanner(List<MarketLoad> markets, Map<Integer, Double> capacitiesByShardId, double tolerance) {
        this.tolerance = tolerance;
        double weightPerCapacity = MarketLoad.sumWeights(markets)
                / capacitiesByShardId.values().stream().reduce(0.0, Double::sum);
        Map<Integer, Shard> shardsById = new TreeMap<>();
        capacitiesByShardId.forEach((id, capacity) -> shardsById.put(id, new Shard(id, capacity * weightPerCapacity)));
        shards.addAll(shardsById.values());
        markets.forEach(market -> assignMarket(market, Objects.requireNonNull(shardsById.get(market.shardId()))));
    }

    /** Returns the moves, in which no market appears twice. {@code tolerance} is a share of a shard's target. */
    public static List<PlannedMove> planMoves(
            List<MarketLoad> markets, Map<Integer, Double> capacitiesByShardId, double tolerance) {
        RebalancePlanner planner = new RebalancePlanner(markets, capacitiesByShardId, tolerance);
        while (planner.transferToLightest(planner::transferPart)
                || planner.transferToLightest(planner::transferFeeders)) {}
        planner.reuniteGroups();
        return PlannedMove.createMoves(
                markets.stream()
                        .sorted(Comparator.comparing(MarketLoad::groupId))
                        .toList(),
                market -> Objects.requireNonNull(planner.shardsByMarketId.get(market.marketId())).id);
    }

    private boolean transferToLightest(BiPredicate<Shard, Shard> transfer) {
        shards.sort(Comparator.comparingDouble(shard -> -shard.computeDeviation(0)));
        Shard destination = shards.get(shards.size() - 1);
        for (Shard source : shards) {
            boolean isUnbalanced =
                    source.computeDeviation(0) > tolerance || destination.computeDeviation(0) < -tolerance;
            if (isUnbalanced && source.computeExcessWeight() > 0 && transfer.test(source, destination)) {
                return true;
            }
        }
        return false;
    }

    /** Moves the heaviest part that fits. */
    private boolean transferPart(Shard source, Shard destination) {
        Optional<List<MarketLoad>> choice = source.partsByGroupId.values().stream()
                .filter(part -> fitsTolerance(part, source, destination)
                        && reducesImbalance(MarketLoad.sumWeights(part), source, destination))
                .max(Comparator.comparingDouble(MarketLoad::sumWeights));
        choice.ifPresent(part -> assignMarkets(part, destination));
        return choice.isPresent();
    }

    /** Splits one part, preferably of a group that the destination has, until either shard reaches its target. */
    private boolean transferFeeders(Shard source, Shard destination) {
        int initialCount = destination.marketCount;
        List<List<MarketLoad>> parts = source.partsByGroupId.values().stream()
                .sorted(Comparator.<List<MarketLoad>, Boolean>comparing(part -> destination.partsByGroupId.containsKey(
                                part.get(0).groupId()))
                        .thenComparingDouble(MarketLoad::sumWeights)
                        .reversed())
                .toList();
        for (List<MarketLoad> part : parts) {
            for (MarketLoad feeder : listFeedersByFallingWeight(part)) {
                boolean isNeeded = source.computeExcessWeight() > 0 && destination.computeExcessWeight() < 0;
                if (isNeeded
                        && fitsTolerance(List.of(feeder), source, destination)
                        && reducesImbalance(feeder.computeWeight(), source, destination)) {
                    assignMarket(feeder, destination);
                }
            }
            if (destination.marketCount > initialCount) {
                return true;
            }
        }
        return transferOversizedFeeder(source, destination);
    }

    /** Separates feeders that are each too heavy for the tolerance. */
    private boolean transferOversizedFeeder(Shard source, Shard destination) {
        Optional<MarketLoad> choice = source.partsByGroupId.values().stream()
                .flatMap(part -> listFeedersByFallingWeight(part).stream())
                .filter(feeder -> destination.marketCount < InputBounds.MAX_MARKETS_PER_SHARD
                        && reducesImbalance(
                                feeder.computeWeight() + tolerance * source.targetWeight, source, destination))
                .min(Comparator.comparingDouble(MarketLoad::computeWeight));
        choice.ifPresent(feeder -> assignMarket(feeder, destination));
        return choice.isPresent();
    }

    private void reuniteGroups() {
        for (Shard source : shards) {
            for (List<MarketLoad> part : List.copyOf(source.partsByGroupId.values())) {
                Shard parentShard = shardsByMarketId.getOrDefault(part.get(0).groupId(), source);
                if (parentShard.id != source.id && fitsTolerance(part, source, parentShard)) {
                    assignMarkets(part, parentShard);
                }
            }
        }
    }

    private boolean fitsTolerance(List<MarketLoad> markets, Shard source, Shard destination) {
        double weight = MarketLoad.sumWeights(markets);
        return destination.computeDeviation(weight) <= tolerance
                && source.computeDeviation(-weight) >= -tolerance
                && destination.marketCount + markets.size() <= InputBounds.MAX_MARKETS_PER_SHARD;
    }

    /** The margin of one device keeps rounding errors from passing a market back and forth. */
    private static boolean reducesImbalance(double weight, Shard source, Shard destination) {
        return weight + 1 < source.computeExcessWeight() - destination.computeExcessWeight();
    }

    private static List<MarketLoad> listFeedersByFallingWeight(List<MarketLoad> part) {
        return part.stream()
                .filter(market -> part.size() == 1 || !market.marketId().equals(market.groupId()))
                .sorted(Comparator.comparingDouble(MarketLoad::computeWeight).reversed())
                .toList();
    }

    private void assignMarkets(List<MarketLoad> markets, Shard destination) {
        List.copyOf(markets).forEach(market -> assignMarket(market, destination));
    }

    private void assignMarket(MarketLoad market, Shard destination) {
        Shard source = shardsByMarketId.put(market.marketId(), destination);
        if (source != null) {
            source.weight -= market.computeWeight();
            source.marketCount--;
            Objects.requireNonNull(source.partsByGroupId.get(market.groupId())).remove(market);
            source.partsByGroupId.remove(market.groupId(), List.of());
        }
        destination.weight += market.computeWeight();
        destination.marketCount++;
        destination
                .partsByGroupId
                .computeIfAbsent(market.groupId(), id -> new ArrayList<>())
                .add(market);
    }
}
