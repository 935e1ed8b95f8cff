package org.gridmarket.simulation.statistics;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.gridmarket.core.network.Direction;

/**
 * One node in one direction: the figures from which a planner selects reinforcements.
 *
 * @param usage under the run's allocation
 * @param unmanagedUsage with every order at full power from the start of its window
 * @param unservedWh the requested energy that this limit blocked
 * @param recoverableWh the part of it that raising this limit alone could serve
 */
public record AssetLoading(
        NodeLoading node,
        Direction direction,
        LimitUsage usage,
        LimitUsage unmanagedUsage,
        long unservedWh,
        long recoverableWh) {
    private static final Comparator<AssetLoading> RANKING = Comparator.<AssetLoading>comparingLong(
                    asset -> asset.usage.excessWh() + asset.unservedWh)
            .thenComparingDouble(asset -> asset.usage.maxLoadingPercent())
            .reversed();

    /** Returns both directions of every node, by descending excess plus unserved energy, and then by peak loading. */
    static List<AssetLoading> rankAssets(RunStatistics run) {
        UnservedEnergy unserved = new UnservedEnergy(run);
        return run.getLoading().getNodes().stream()
                .flatMap(node -> Direction.BOTH.stream()
                        .map(direction -> new AssetLoading(
                                node,
                                direction,
                                LimitUsage.compute(run, node, direction, node.importJoules),
                                LimitUsage.compute(run, node, direction, node.unmanagedImportJoules),
                                unserved.getUnservedWh(node, direction),
                                unserved.getRecoverableWh(node, direction))))
                .sorted(RANKING)
                .toList();
    }

    /** Returns the ids of the overloaded nodes in the order of {@code assets}. Each node occurs under one cause. */
    public static Map<OverloadCause, List<String>> groupOverloadedNodes(
            List<AssetLoading> assets, Function<AssetLoading, LimitUsage> usageSelector) {
        Map<String, OverloadCause> causesById = new LinkedHashMap<>();
        for (AssetLoading asset : assets) {
            LimitUsage usage = usageSelector.apply(asset);
            if (usage.isOverloaded()) {
                causesById.merge(asset.getNodeId(), usage.cause(), Comparators::max);
            }
        }
        Map<OverloadCause, List<String>> idsByCause = new EnumMap<>(OverloadCause.class);
        causesById.forEach((id, cause) ->
                idsByCause.computeIfAbsent(cause, key -> new ArrayList<>()).add(id));
        return idsByCause;
    }

    public static int countOverloadedNodes(
            List<AssetLoading> assets, Function<AssetLoading, LimitUsage> usageSelector) {
        return groupOverloadedNodes(assets, usageSelector).values().stream()
                .mapToInt(List::size)
                .sum();
    }

    public String getNodeId() {
        return node.getNode().id();
    }

    /** Returns whether the limit was exceeded or left energy unserved. */
    public boolean isConstraint() {
        return usage.isOverloaded() || unservedWh > 0;
    }
}
