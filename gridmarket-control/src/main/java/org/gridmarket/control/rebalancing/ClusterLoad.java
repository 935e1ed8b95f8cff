package org.gridmarket.control.rebalancing;

import com.google.common.math.Quantiles;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * One sample of a cluster's load.
 *
 * <p>The model of a machine is {@code utilization = (fixed cost + cost of its markets) / speed}, where the median machine
 * has the speed 1. Its capacity for markets is then its speed less the fixed cost.
 *
 * @param machines those that host a replica and reported their CPU time
 */
public record ClusterLoad(Set<Integer> shardIds, List<MarketLoad> markets, List<MachineLoad> machines) {
    /** The share of a median machine that log entries, heartbeats and ticks take, whatever the number of commands. */
    private static final double FIXED_UTILIZATION = 0.2;

    /** Below this median utilization, the markets are too small a part of it to tell a machine's speed. */
    private static final double MIN_MEDIAN_UTILIZATION = 0.3;

    /** A machine with less of the mean weight, such as a new one, writes few entries and would seem too fast. */
    private static final double MIN_RELATIVE_WEIGHT = 0.2;

    // These limit the harm of a sample that caught a stall, and the memory that a fast machine needs.
    private static final double MIN_CAPACITY = 0.3;
    private static final double MAX_CAPACITY = 1.5;

    /**
     * Returns each shard's capacity, relative to the median machine. Every replica applies every command, so it is the
     * capacity of the shard's slowest machine. It is 1 where the sample does not tell.
     */
    public Map<Integer, Double> estimateCapacities() {
        Map<Integer, Double> weightsByShardId =
                markets.stream().collect(Collectors.toMap(MarketLoad::shardId, MarketLoad::computeWeight, Double::sum));
        ToDoubleFunction<MachineLoad> weightFunction = machine -> machine.replicaShardIds().stream()
                .mapToDouble(id -> weightsByShardId.getOrDefault(id, 0.0))
                .sum();
        double minWeight = MIN_RELATIVE_WEIGHT
                * machines.stream().mapToDouble(weightFunction).average().orElse(0);
        List<MachineLoad> loaded = machines.stream()
                .filter(machine -> weightFunction.applyAsDouble(machine) > minWeight)
                .toList();
        Map<Integer, Double> capacitiesByShardId = new TreeMap<>();
        if (!loaded.isEmpty() && computeMedian(loaded, MachineLoad::utilization) >= MIN_MEDIAN_UTILIZATION) {
            double utilizationPerWeight = computeMedian(
                    loaded,
                    machine -> (machine.utilization() - FIXED_UTILIZATION) / weightFunction.applyAsDouble(machine));
            for (MachineLoad machine : loaded) {
                double capacity =
                        computeCapacity(machine, utilizationPerWeight * weightFunction.applyAsDouble(machine));
                machine.replicaShardIds().forEach(id -> capacitiesByShardId.merge(id, capacity, Math::min));
            }
        }
        shardIds.forEach(id -> capacitiesByShardId.putIfAbsent(id, 1.0));
        return capacitiesByShardId;
    }

    /** {@code marketUtilization} is the share of a median machine that the markets of {@code machine} would take. */
    private static double computeCapacity(MachineLoad machine, double marketUtilization) {
        double speed = (FIXED_UTILIZATION + marketUtilization) / machine.utilization();
        return Math.max(MIN_CAPACITY, Math.min(MAX_CAPACITY, (speed - FIXED_UTILIZATION) / (1 - FIXED_UTILIZATION)));
    }

    private static double computeMedian(List<MachineLoad> machines, ToDoubleFunction<MachineLoad> valueFunction) {
        return Quantiles.median()
                .compute(machines.stream().mapToDouble(valueFunction).toArray());
    }
}
