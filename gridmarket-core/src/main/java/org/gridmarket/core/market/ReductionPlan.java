package org.gridmarket.core.market;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.gridmarket.core.book.Reduction;
import org.gridmarket.core.network.Direction;

/** The parts of a subtree's waiting reductions that fit the headroom of each of its markets, if all execute at once. */
final class ReductionPlan {
    /** Bounds the search. Each pass reads all reductions once for each level. */
    private static final int MAX_PASS_COUNT = 16;

    /** The planned part of one feeder's reduction. */
    static final class Part {
        final Market feeder;
        final Reduction reduction;
        int watts;

        Part(Market feeder, Reduction reduction) {
            this.feeder = feeder;
            this.reduction = reduction;
        }

        /** Returns the least cut of this part that is at least {@code excessWatts}, or all of it. */
        int computeCutWatts(long excessWatts) {
            return watts - reduction.limitWatts(watts - excessWatts);
        }
    }

    private final List<ReductionPlan> children;
    private final List<Part> parts;

    /** By direction, how far the market's flow may rise. */
    private final long[] headroomWatts;

    ReductionPlan(List<Part> ownParts, List<ReductionPlan> children, long[] headroomWatts) {
        this.children = children;
        this.headroomWatts = headroomWatts;
        parts = new ArrayList<>(ownParts);
        children.forEach(child -> parts.addAll(child.parts));
        parts.sort(Comparator.comparingInt(part -> -part.reduction.watts()));
    }

    /**
     * Starts from all reductions, and cuts them until they fit. Returns whether some remain in both directions.
     *
     * @param keepsFlow whether the flow of the subtree's root must stay as it is
     */
    boolean selectParts(boolean keepsFlow) {
        parts.forEach(part -> part.watts = part.reduction.limitWatts(Long.MAX_VALUE));
        for (int passCount = 0; passCount < MAX_PASS_COUNT; passCount++) {
            if (!cutToHeadroom(keepsFlow)) {
                return sumWatts(Direction.IMPORT) > 0 && sumWatts(Direction.EXPORT) > 0;
            }
        }
        return false;
    }

    List<Part> listSelectedParts() {
        return parts.stream().filter(part -> part.watts > 0).toList();
    }

    /** Returns by how much the selected parts raise the flow in {@code direction}. It is negative if they lower it. */
    long computeRiseWatts(Direction direction) {
        return sumWatts(direction.getOpposite()) - sumWatts(direction);
    }

    private long sumWatts(Direction direction) {
        long watts = 0;
        for (Part part : parts) {
            watts += part.reduction.direction() == direction ? part.watts : 0;
        }
        return watts;
    }

    /** Returns whether it has cut a part. A cut for one market can exceed the opposite headroom of a descendant. */
    private boolean cutToHeadroom(boolean keepsFlow) {
        boolean hasCut = false;
        for (ReductionPlan child : children) {
            hasCut |= child.cutToHeadroom(false);
        }
        for (Direction direction : Direction.BOTH) {
            long excessWatts = computeRiseWatts(direction) - (keepsFlow ? 0 : headroomWatts[direction.getIndex()]);
            if (excessWatts > 0) {
                cutParts(direction.getOpposite(), excessWatts);
                hasCut = true;
            }
        }
        return hasCut;
    }

    /** Cuts at least {@code watts}: first the parts whose minimum power takes no more than that, then the one that takes least. */
    private void cutParts(Direction direction, long watts) {
        List<Part> candidates = parts.stream()
                .filter(part -> part.reduction.direction() == direction)
                .toList();
        long remainingWatts = watts;
        for (Part part : candidates) {
            int cutWatts = part.computeCutWatts(remainingWatts);
            if (cutWatts <= remainingWatts) {
                part.watts -= cutWatts;
                remainingWatts -= cutWatts;
            }
        }
        long excessWatts = remainingWatts;
        candidates.stream()
                .filter(part -> part.watts > 0)
                .min(Comparator.comparingInt(part -> part.computeCutWatts(excessWatts)))
                .ifPresent(part -> part.watts -= part.computeCutWatts(excessWatts));
    }
}
