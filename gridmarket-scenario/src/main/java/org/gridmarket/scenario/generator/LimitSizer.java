package org.gridmarket.scenario.generator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.jspecify.annotations.Nullable;

/**
 * Derives limits from the generated demand. A root's limit causes the requested shortage. Every third substation and
 * every fourth feeder is tighter than the level above it, so that limits bind at all levels; the others have slack.
 */
final class LimitSizer {
    private record Subtree(List<NetworkNode> nodes, SubtreeDemand demand) {}

    private final GeneratorOptions options;
    private final ScenarioCalendar calendar;
    private final Function<String, List<BaseLoad>> baseLoads;
    private final Function<String, List<Device>> devices;

    LimitSizer(
            GeneratorOptions options,
            ScenarioCalendar calendar,
            Function<String, List<BaseLoad>> baseLoads,
            Function<String, List<Device>> devices) {
        this.options = options;
        this.calendar = calendar;
        this.baseLoads = baseLoads;
        this.devices = devices;
    }

    Network buildNetwork(List<Topology> roots) {
        return new Network(sizeSiblings(roots, null).stream()
                .flatMap(subtree -> subtree.nodes().stream())
                .toList());
    }

    private List<Subtree> sizeSiblings(List<Topology> siblings, @Nullable String parentId) {
        return IntStream.range(0, siblings.size())
                .parallel()
                .mapToObj(index -> sizeSubtree(siblings.get(index), parentId, index))
                .toList();
    }

    private Subtree sizeSubtree(Topology node, @Nullable String parentId, int siblingIndex) {
        SubtreeDemand demand = computeOwnDemand(node.id());
        List<NetworkNode> nodes = new ArrayList<>();
        for (Subtree child : sizeSiblings(node.children(), node.id())) {
            demand.addChild(child.demand());
            nodes.addAll(child.nodes());
        }
        nodes.add(
                0,
                new NetworkNode(
                        node.id(),
                        parentId,
                        node.kind(),
                        computeLimitWatts(node, siblingIndex, demand, Direction.IMPORT),
                        computeLimitWatts(node, siblingIndex, demand, Direction.EXPORT)));
        return new Subtree(nodes, demand);
    }

    private SubtreeDemand computeOwnDemand(String nodeId) {
        SubtreeDemand demand = new SubtreeDemand(calendar, options.kind().getCongestedDirection());
        baseLoads.apply(nodeId).forEach(demand::addBaseLoad);
        for (Home home : Home.groupDevices(options.seed(), nodeId, devices.apply(nodeId))) {
            home.devices().forEach(demand::addRatings);
            RequestGenerator.generateRequests(options, calendar, home, demand::addRequest);
        }
        return demand;
    }

    private long computeLimitWatts(Topology node, int siblingIndex, SubtreeDemand demand, Direction direction) {
        boolean isCongested = options.kind() != ScenarioKind.AMPLE
                && direction == options.kind().getCongestedDirection();
        double watts = isCongested
                ? computeCongestedWatts(node, siblingIndex, demand)
                : demand.computeAmpleLimitWatts(direction);
        return (long) Math.ceil(watts / 100) * 100;
    }

    private double computeCongestedWatts(Topology node, int siblingIndex, SubtreeDemand demand) {
        double shortage = options.shortagePercent() / 100.0;
        if (node.kind() == NodeKind.FEEDER) {
            if (siblingIndex % 4 == 0) {
                return demand.findLimitWatts(1.15 * shortage + 0.04);
            }
        } else if (options.kind() == ScenarioKind.HOT_SPOT) {
            if (node.id().equals(Topology.HOT_SPOT_ID)) {
                return demand.findLimitWatts(shortage);
            }
        } else if (node.kind() == NodeKind.GSP) {
            return demand.findLimitWatts(shortage);
        } else if (siblingIndex % 3 == 0) {
            return demand.findLimitWatts(1.05 * shortage + 0.015);
        }
        return demand.findLimitWatts(0) * new RandomSource(options.seed(), "slack", node.id()).nextUniform(1.05, 1.4);
    }
}
