package org.gridmarket.simulation.statistics;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Energy by slot, which also divides at given <i>edges</i> inside slots. Joules are exact, whereas each fill rounds to whole Wh. */
final class EnergySeries {
    private final SlotGrid grid;
    private final SlotSeries joulesBySlot;

    /** The energy from the start of each edge's slot to the edge. */
    private final NavigableMap<Long, Long> joulesByEdge = new TreeMap<>();

    EnergySeries(SlotGrid grid) {
        this.grid = grid;
        joulesBySlot = new SlotSeries(grid);
    }

    /** Must precede all energy. */
    void addEdges(Collection<Long> edgesMillis) {
        edgesMillis.forEach(edgeMillis -> joulesByEdge.put(edgeMillis, 0L));
    }

    /** Adds {@code joules} at a constant power over {@code [startMillis, endMillis)}, which lies inside one slot. */
    void addEnergy(long startMillis, long endMillis, long joules) {
        joulesBySlot.add(startMillis, joules);
        if (!joulesByEdge.isEmpty()) {
            long slotEndMillis = grid.getSlotStartMillis(grid.getSlotIndex(startMillis) + 1);
            for (Map.Entry<Long, Long> edge : joulesByEdge
                    .subMap(startMillis, false, slotEndMillis, false)
                    .entrySet()) {
                double share =
                        Math.min(1, (double) (edge.getKey() - startMillis) / Math.max(1, endMillis - startMillis));
                edge.setValue(edge.getValue() + Math.round(joules * share));
            }
        }
    }

    /** {@code other} must have all edges of this series. */
    void addAll(EnergySeries other) {
        joulesBySlot.addAll(other.joulesBySlot);
        joulesByEdge.replaceAll((edgeMillis, joules) -> joules + other.joulesByEdge.getOrDefault(edgeMillis, 0L));
    }

    long getMeanWatts(int slotIndex) {
        return grid.toMeanWatts(joulesBySlot.get(slotIndex));
    }

    /** Returns the mean power between two edges or boundaries of one slot. */
    long getMeanWatts(long startMillis, long endMillis) {
        long slotJoules = joulesBySlot.get(grid.getSlotIndex(startMillis));
        long joules = joulesByEdge.getOrDefault(endMillis, slotJoules) - joulesByEdge.getOrDefault(startMillis, 0L);
        return joules * 1000 / (endMillis - startMillis);
    }
}
