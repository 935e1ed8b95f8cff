package org.gridmarket.simulation.bench;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.scenario.Scenario;

/**
 * Sizes import limits from the night's demand. Every fourth feeder, every third substation, the largest substation and
 * every root get less headroom than the level below them could use.
 */
final class BindingLimits {
    /** The half hours from 18:00 to 07:30. */
    private static final int PERIOD_COUNT = 27;

    // The night's headroom, as a multiple of the energy that the level below could use.
    private static final double TIGHT_FEEDER_RATIO = 0.8;
    private static final double TIGHT_SUBSTATION_RATIO = 0.9;
    private static final double ROOT_RATIO = 0.97;
    private static final double SLACK_RATIO = 1.5;

    @SuppressWarnings("ArrayRecordComponent") // A private return value that is never compared.
    private record Subtree(long[] baseLoadWatts, double servableWh) {}

    private final Scenario source;
    private final Network network;
    private final ToLongFunction<String> demandWhByFeederId;
    private final int maxChildCount;
    private final Map<String, NetworkNode> sizedNodesById = new HashMap<>();

    BindingLimits(Scenario source, ToLongFunction<String> demandWhByFeederId) {
        this.source = source;
        this.network = source.getNetwork();
        this.demandWhByFeederId = demandWhByFeederId;
        this.maxChildCount = network.getNodes().stream()
                .mapToInt(node -> source.getNetwork().getChildren(node.id()).size())
                .max()
                .orElse(0);
    }

    Network buildNetwork() {
        network.getRoots().forEach(root -> sizeSubtree(root, 0));
        return new Network(network.getNodes().stream()
                .map(node -> sizedNodesById.getOrDefault(node.id(), node))
                .toList());
    }

    private Subtree sizeSubtree(NetworkNode node, int siblingIndex) {
        long[] baseLoadWatts = readBaseLoad(node.id());
        double demandWh = node.kind() == NodeKind.FEEDER ? (double) demandWhByFeederId.applyAsLong(node.id()) : 0;
        List<NetworkNode> children = network.getChildren(node.id());
        for (int index = 0; index < children.size(); index++) {
            Subtree child = sizeSubtree(children.get(index), index);
            demandWh += child.servableWh();
            Arrays.setAll(baseLoadWatts, period -> baseLoadWatts[period] + child.baseLoadWatts()[period]);
        }
        double headroomWh = demandWh * selectRatio(node, siblingIndex);
        long limitWatts = computeLimitWatts(baseLoadWatts, headroomWh);
        sizedNodesById.put(
                node.id(),
                new NetworkNode(node.id(), node.parentId(), node.kind(), limitWatts, node.exportLimitWatts()));
        return new Subtree(baseLoadWatts, Math.min(demandWh, headroomWh));
    }

    private double selectRatio(NetworkNode node, int siblingIndex) {
        return switch (node.kind()) {
            case FEEDER -> siblingIndex % 4 == 0 ? TIGHT_FEEDER_RATIO : SLACK_RATIO;
            case SUBSTATION ->
                siblingIndex % 3 == 0 || network.getChildren(node.id()).size() == maxChildCount
                        ? TIGHT_SUBSTATION_RATIO
                        : SLACK_RATIO;
            case GSP -> ROOT_RATIO;
        };
    }

    private long[] readBaseLoad(String nodeId) {
        long[] watts = new long[PERIOD_COUNT];
        for (BaseLoad load : source.getBaseLoad(nodeId)) {
            long period = Math.floorDiv(load.startMillis() - BenchScenario.START_MILLIS, BaseLoad.PERIOD_MILLIS);
            if (period >= 0 && period < PERIOD_COUNT) {
                watts[(int) period] = load.watts();
            }
        }
        return watts;
    }

    /** Returns the limit that leaves {@code headroomWh} above the base load, but never less than its peak. */
    private static long computeLimitWatts(long[] baseLoadWatts, double headroomWh) {
        double meanHeadroomWatts = 2 * headroomWh / PERIOD_COUNT;
        long peakWatts = Arrays.stream(baseLoadWatts).reduce(0, Math::max);
        return Math.max(
                peakWatts, Math.round(Arrays.stream(baseLoadWatts).average().orElse(0) + meanHeadroomWatts));
    }
}
