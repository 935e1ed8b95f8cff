package org.gridmarket.core.clearing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The most that one child, or one order below it, can take of a relief lot. Higher priorities take first. */
record ReliefShare(Child child, long maxWatts, long priority, int minWatts) {
    ReliefShare(Child child, long maxWatts, long priority) {
        this(child, maxWatts, priority, 0);
    }

    /** Divides up to {@code totalWatts} between the sorted {@code shares}, and skips each one whose minimum does not fit. */
    static List<ReliefShare> allocateWatts(List<ReliefShare> shares, long totalWatts) {
        List<ReliefShare> allocatedShares = new ArrayList<>();
        long remainingWatts = totalWatts;
        for (ReliefShare share : shares) {
            long watts = Math.min(remainingWatts, share.maxWatts);
            if (watts > 0 && watts >= share.minWatts) {
                remainingWatts -= watts;
                allocatedShares.add(new ReliefShare(share.child, watts, share.priority, share.minWatts));
            }
        }
        return allocatedShares;
    }

    /** Returns the non-empty shares of reachable children, highest priority first. */
    static List<ReliefShare> sortShares(Stream<ReliefShare> shares) {
        return sortAllShares(shares.filter(share -> share.child.getLink().isResponsive()));
    }

    /** Does the same for all children. */
    static List<ReliefShare> sortAllShares(Stream<ReliefShare> shares) {
        return shares.filter(share -> share.maxWatts > 0)
                .sorted(Comparator.comparingLong(ReliefShare::priority).reversed())
                .toList();
    }
}
