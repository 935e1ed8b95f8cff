package org.gridmarket.core.reference;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A parent's division of its budget at the gate, computed from every order of every child, with no curves. Demand is
 * served tier by tier, and the tier in which the budget ends is shared in proportion.
 */
final class ReferenceParent {
    /** Queued power. A higher {@code priority} is served first. */
    record Request(long priority, long watts) {}

    record ChildBook(long limitWatts, long soldWatts, List<Request> requests) {
        long computeDemandWatts(long minPriority) {
            return Math.min(
                    limitWatts,
                    soldWatts
                            + requests.stream()
                                    .filter(request -> request.priority() >= minPriority)
                                    .mapToLong(Request::watts)
                                    .sum());
        }
    }

    private ReferenceParent() {}

    /** Returns each child's target. What no order requests is shared in proportion to spare capacity. */
    static double[] divideBudget(long budgetWatts, List<ChildBook> children) {
        double[] targets = children.stream().mapToDouble(ChildBook::soldWatts).toArray();
        children.stream()
                .flatMap(child -> child.requests().stream())
                .map(Request::priority)
                .sorted(Comparator.reverseOrder())
                .forEach(priority -> raiseTargets(
                        targets,
                        children.stream()
                                .mapToDouble(child -> child.computeDemandWatts(priority))
                                .toArray(),
                        budgetWatts));
        raiseTargets(
                targets, children.stream().mapToDouble(ChildBook::limitWatts).toArray(), budgetWatts);
        return targets;
    }

    private static void raiseTargets(double[] targets, double[] demands, long budgetWatts) {
        double assignedWatts = Arrays.stream(targets).sum();
        double requestedWatts = Arrays.stream(demands).sum() - assignedWatts;
        double share = requestedWatts <= 0 ? 0 : Math.min(1, (budgetWatts - assignedWatts) / requestedWatts);
        Arrays.setAll(targets, index -> targets[index] + share * (demands[index] - targets[index]));
    }
}
