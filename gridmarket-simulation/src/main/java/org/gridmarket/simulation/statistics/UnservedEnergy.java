package org.gridmarket.simulation.statistics;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.gridmarket.core.network.Direction;

/**
 * Attributes each order's shortfall to the nodes that were at their limit during its window, in proportion to time. Where
 * several on its path were, the one nearest to the device counts. See journal/reinforcement-ranking.md.
 */
final class UnservedEnergy {
    private static final double HOUR_MILLIS = 3_600_000;

    private record Key(NodeLoading node, Direction direction) {}

    private record HeadroomKey(Key reinforced, NodeLoading node) {}

    private record Requirement(Direction direction, long minWatts) {}

    /** The energy that an order could have taken in one slot, had {@code node} not been at its limit. */
    private record BlockedSlot(int slotIndex, NodeLoading node, double energyWh) {}

    private final RunStatistics run;
    private final Map<Key, Double> unservedWh = new HashMap<>();
    private final Map<Key, Double> recoverableWh = new HashMap<>();

    /** By slot, a node's headroom that no earlier shortfall would use if another node were reinforced. */
    private final Map<HeadroomKey, double[]> headroomWh = new HashMap<>();

    UnservedEnergy(RunStatistics run) {
        this.run = run;
        for (FeederRecord feeder : run.feeders) {
            List<NodeLoading> path = run.getLoading().listPath(feeder.id);
            SupplyPrices prices = path.get(path.size() - 1).supplyPrices;
            Map<Requirement, List<Optional<NodeLoading>>> bindingNodes = new HashMap<>();
            for (Shortfall shortfall : feeder.shortfalls) {
                addShortfall(
                        shortfall,
                        path,
                        prices,
                        bindingNodes.computeIfAbsent(
                                new Requirement(shortfall.direction(), shortfall.minWatts()),
                                requirement ->
                                        findBindingNodes(path, requirement.direction(), requirement.minWatts())));
            }
        }
    }

    long getUnservedWh(NodeLoading node, Direction direction) {
        return Math.round(unservedWh.getOrDefault(new Key(node, direction), 0.0));
    }

    /** Returns the part of the unserved energy for which the other nodes on its orders' paths had headroom. */
    long getRecoverableWh(NodeLoading node, Direction direction) {
        return Math.min(
                getUnservedWh(node, direction), Math.round(recoverableWh.getOrDefault(new Key(node, direction), 0.0)));
    }

    /** Returns, for each slot, the first node of {@code path} that was at its limit, or had less than {@code minWatts} left. */
    private List<Optional<NodeLoading>> findBindingNodes(List<NodeLoading> path, Direction direction, long minWatts) {
        return IntStream.range(0, run.getSlotCount())
                .mapToObj(slotIndex -> path.stream()
                        .filter(node -> node.isAtLimit(
                                        node.computeCountedWatts(slotIndex, direction),
                                        node.computeLimit(slotIndex, direction).lowestWatts())
                                || node.computeUnsoldWatts(slotIndex, direction) < minWatts)
                        .findFirst())
                .toList();
    }

    private void addShortfall(
            Shortfall shortfall,
            List<NodeLoading> path,
            SupplyPrices prices,
            List<Optional<NodeLoading>> bindingNodeBySlot) {
        SlotGrid grid = run.getGrid();
        List<BlockedSlot> blockedSlots = new ArrayList<>();
        double blockedWh = 0;
        double unblockedWh = 0;
        Shortfall.EarlierRevisions earlier = shortfall.earlier();
        double earlierWh = 0;
        double earlierUnblockedWh = 0;
        int endIndex = Math.min(run.getSlotCount(), grid.getSlotIndex(shortfall.endMillis() - 1) + 1);
        for (int slotIndex = Math.max(0, grid.getSlotIndex(shortfall.startMillis()));
                slotIndex < endIndex;
                slotIndex++) {
            if (!prices.isAcceptable(slotIndex, shortfall.direction(), shortfall.limitPrice())) {
                continue;
            }
            double energyWh = computeUsableWh(shortfall, slotIndex, shortfall.endMillis());
            double earlierPartWh = Math.min(energyWh, computeUsableWh(shortfall, slotIndex, earlier.endMillis()));
            earlierWh += earlierPartWh;
            Optional<NodeLoading> bindingNode = bindingNodeBySlot.get(slotIndex);
            if (bindingNode.isPresent()) {
                blockedSlots.add(new BlockedSlot(slotIndex, bindingNode.get(), energyWh));
                blockedWh += energyWh;
            } else {
                unblockedWh += energyWh;
                earlierUnblockedWh += earlierPartWh;
            }
        }
        double unrequestedWh = Math.max(0, earlierWh - earlier.requestedWh());
        double usableWh = Math.min((double) shortfall.requestedWh(), blockedWh + unblockedWh - unrequestedWh);
        // What the order could have taken while no limit bound was lost to its limit price, its earlier terms or
        // supply.
        unblockedWh -= Math.max(0, earlierUnblockedWh - earlier.servedWh());
        usableWh = Math.min(usableWh, blockedWh + unblockedWh);
        double missedWh = Math.max(0, usableWh - Math.max((double) shortfall.servedWh(), unblockedWh));
        double share = Math.min(1, missedWh / blockedWh);
        for (BlockedSlot slot : blockedSlots) {
            Key key = new Key(slot.node(), shortfall.direction());
            unservedWh.merge(key, share * slot.energyWh(), Double::sum);
            double energyWh = fitsMinimumPower(shortfall, path, slot)
                    ? takeHeadroom(key, path, slot.slotIndex(), Math.min(missedWh, slot.energyWh()))
                    : 0;
            missedWh -= energyWh;
            recoverableWh.merge(key, energyWh, Double::sum);
        }
    }

    /** Returns the energy at full power in the part of the slot that is inside the window and before {@code untilMillis}. */
    private double computeUsableWh(Shortfall shortfall, int slotIndex, long untilMillis) {
        long overlapMillis = Math.min(untilMillis, run.getGrid().getSlotStartMillis(slotIndex + 1))
                - Math.max(shortfall.startMillis(), run.getGrid().getSlotStartMillis(slotIndex));
        return shortfall.watts() * (Math.max(0, overlapMillis) / HOUR_MILLIS);
    }

    /** An order with a range of powers can extend a fill that it holds by any amount. */
    private static boolean fitsMinimumPower(Shortfall shortfall, List<NodeLoading> path, BlockedSlot slot) {
        return (shortfall.servedWh() > 0 && shortfall.minWatts() < shortfall.watts())
                || path.stream()
                        .allMatch(node -> node.equals(slot.node())
                                || node.computeUnsoldWatts(slot.slotIndex(), shortfall.direction())
                                        >= shortfall.minWatts());
    }

    /** Takes up to {@code maxWh} at each node of {@code path} but the {@code reinforced} one, and returns what all of them had. */
    private double takeHeadroom(Key reinforced, List<NodeLoading> path, int slotIndex, double maxWh) {
        List<double[]> headroomsWh = path.stream()
                .filter(node -> !node.equals(reinforced.node()))
                .map(node -> headroomWh.computeIfAbsent(new HeadroomKey(reinforced, node), this::computeHeadroomWh))
                .toList();
        double energyWh =
                headroomsWh.stream().mapToDouble(values -> values[slotIndex]).reduce(maxWh, Math::min);
        headroomsWh.forEach(values -> values[slotIndex] -= energyWh);
        return energyWh;
    }

    private double[] computeHeadroomWh(HeadroomKey key) {
        double slotHours = run.getGrid().slotMillis() / HOUR_MILLIS;
        return IntStream.range(0, run.getSlotCount())
                .mapToDouble(slotIndex -> slotHours
                        * key.node()
                                .computeUnsoldWatts(slotIndex, key.reinforced().direction()))
                .toArray();
    }
}
